package logstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// ChangeKind is the operation of a Change.
type ChangeKind byte

// The kinds of changes. Their values are stored.
const (
	ChangeSet ChangeKind = iota + 1
	ChangeDelete
	// ChangeDeleteSpan has the end of its span as the value.
	ChangeDeleteSpan
)

// Change is one write of a state machine. Its key is portable: that of a group-local row is in
// GetLocalRowSpan, and lacks the group ID.
type Change struct {
	Kind       ChangeKind
	Key, Value []byte
}

// GetLocalRowSpan returns the portable keys of the group-local rows. Each is one byte and then the row's key.
func GetLocalRowSpan() Span { return MakePrefixSpan([]byte{PrefixLocalRow}) }

// IsLocalRow reports whether a portable key is that of a group-local row.
func IsLocalRow(key []byte) bool { return key[0] == PrefixLocalRow }

func makePortableKey(storeKey []byte) []byte {
	if !IsLocalRow(storeKey) {
		return storeKey
	}
	return append([]byte{PrefixLocalRow}, storeKey[GroupPrefixLength:]...)
}

// MakeStoreKey returns the stored key for the key of a Change.
func MakeStoreKey(groupID uint64, portableKey []byte) []byte {
	if !IsLocalRow(portableKey) {
		return portableKey
	}
	return MakeLocalRowKey(groupID, portableKey[1:])
}

// IterateChanges yields the writes of the batch in order. An error fails its commit.
func (b *Batch) IterateChanges(yield func(Change) bool) { b.readChanges(b.writes.Reader(), yield) }

// IterateEntryChanges is IterateChanges for the writes since the last BeginEntry.
func (b *Batch) IterateEntryChanges(yield func(Change) bool) {
	b.readChanges(b.writes.Repr()[b.entryOffset:], yield)
}

func (b *Batch) readChanges(reader batchrepr.Reader, yield func(Change) bool) {
	for {
		kind, key, value, found, err := reader.Next()
		if !found {
			b.recordError(err)
			return
		}
		change := Change{Kind: ChangeSet, Key: makePortableKey(key), Value: value}
		switch kind {
		case pebble.InternalKeyKindDelete:
			change.Kind = ChangeDelete
			deletedValue, hasValue := b.deletedValues[b.writes.Len()-len(reader)]
			if hasValue && !yield(Change{Kind: ChangeSet, Key: change.Key, Value: deletedValue}) {
				return
			}
		case pebble.InternalKeyKindRangeDelete:
			change.Kind = ChangeDeleteSpan
		}
		if !yield(change) {
			return
		}
	}
}

// ScanPortable is Scan with the keys of a Change. A span of group-local rows extends to the last of them.
func (v *View) ScanPortable(span Span, visit func(key, value []byte) error) error {
	if groupID := v.descriptor.GroupId; IsLocalRow(span.Start) {
		span = Span{Start: MakeStoreKey(groupID, span.Start), End: MakeGroupSpan(PrefixLocalRow, groupID).End}
	}
	return v.Scan(span, func(key, value []byte) error { return visit(makePortableKey(key), value) })
}
