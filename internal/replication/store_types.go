package replication

import "github.com/tristore/tristore/internal/replication/logstore"

// The types of package logstore that applications use.
type (
	Batch        = logstore.Batch
	Change       = logstore.Change
	ChangeDigest = logstore.ChangeDigest
	ChangeKind   = logstore.ChangeKind
	EntryDigests = logstore.EntryDigests
	Iterator     = logstore.Iterator
	Owner        = logstore.Owner
	Span         = logstore.Span
	View         = logstore.View
)

// The kinds of a Change.
const (
	ChangeSet        = logstore.ChangeSet
	ChangeDelete     = logstore.ChangeDelete
	ChangeDeleteSpan = logstore.ChangeDeleteSpan
)

// MinRowKeyByte is the lowest first byte of an application's row key. The host uses the lower ones.
const MinRowKeyByte = logstore.MinRowKeyByte

// GetLocalRowSpan returns the portable keys of the group-local rows. Each is one byte and then the row's key.
func GetLocalRowSpan() Span { return logstore.GetLocalRowSpan() }

// IsLocalRow reports whether a portable key is that of a group-local row.
func IsLocalRow(key []byte) bool { return logstore.IsLocalRow(key) }
