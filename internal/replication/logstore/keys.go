package logstore

import (
	"encoding/binary"

	"github.com/tristore/tristore/internal/keyspan"
)

// The first byte of each kind of host key; see docs/formats/replication.md.
const (
	PrefixStore          = 0x01
	PrefixTombstone      = 0x02
	PrefixState          = 0x03
	PrefixLocalRow       = 0x04
	PrefixLog            = 0x05
	PrefixObserverRecord = 0x06
)

// MinRowKeyByte is the lowest first byte of an application's row key. The host uses the lower ones.
const MinRowKeyByte = 0x10

// Span is the Pebble keys in [Start, End). Both bounds are required.
type Span struct{ Start, End []byte }

// The last byte of the keys under PrefixState.
const (
	SuffixApplied       = 'a'
	SuffixCompared      = 'c'
	SuffixDescriptor    = 'd'
	SuffixHardState     = 'h'
	SuffixTruncated     = 't'
	SuffixDiverged      = 'v'
	SuffixTermHistory   = 'w'
	SuffixContradiction = 'x'
	SuffixTermArchive   = 'y'
)

// The second byte of the keys under PrefixStore.
const (
	KindEvidenceState  = 'e'
	KindPeerCounter    = 'p'
	KindOwnCounter     = 'r'
	KindComparisonTime = 't'
	KindObserverNote   = 'n'
	KindSecretPurge    = 's'
	KindErasureTimes   = 'x'
)

const GroupPrefixLength = 9

func MakeGroupPrefix(prefix byte, groupID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), prefix), groupID)
}

func MakeStateKey(groupID uint64, suffix byte) []byte {
	return append(MakeGroupPrefix(PrefixState, groupID), suffix)
}

func MakeLocalRowKey(groupID uint64, key []byte) []byte {
	return append(MakeGroupPrefix(PrefixLocalRow, groupID), key...)
}

func MakeLogKey(groupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeGroupPrefix(PrefixLog, groupID), index)
}

func MakeRecordKey(recordID uint64) []byte { return MakeGroupPrefix(PrefixObserverRecord, recordID) }

// MakePrefixSpan returns the keys that start with prefix, whose first byte is below 0xff.
func MakePrefixSpan(prefix []byte) Span {
	return Span{Start: prefix, End: keyspan.PrefixEnd(prefix)}
}

func MakeGroupSpan(prefix byte, groupID uint64) Span {
	return MakePrefixSpan(MakeGroupPrefix(prefix, groupID))
}

// MakeStoreRowKey returns the key of one of the store's own rows. id is a run number, a store ID or a group ID, depending on kind.
func MakeStoreRowKey(kind byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{PrefixStore, kind}, id)
}
