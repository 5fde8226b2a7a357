package logstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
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
	// TimeMs is zero, or the commit time of its entry as the leader has estimated it. It is equal on all replicas.
	TimeMs int64
	// Entry is zero for a write of StateMachine.Flush, and in a group without a change digest.
	Entry EntryDigests
}

// EntryDigests has the values of the ChangeDigest before and after the entry at Index.
type EntryDigests struct{ Index, Before, After uint64 }

// entryStart has the length of a batch's writes before an entry, and what the changes of that entry have in common.
type entryStart struct {
	offset  int
	timeMs  int64
	digests EntryDigests
}

// deletedRow has the length of a batch's writes before a call of DeleteRow, and the value of that call.
type deletedRow struct {
	offset int
	value  []byte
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

func MakeStoreKey(groupID uint64, portableKey []byte) []byte {
	if !IsLocalRow(portableKey) {
		return portableKey
	}
	return MakeLocalRowKey(groupID, portableKey[1:])
}

// IterateChanges yields the writes of the batch in order. An error fails its commit.
func (b *Batch) IterateChanges(yield func(Change) bool) { b.readChanges(b.entryStarts, yield) }

// IterateEntryChanges is IterateChanges for the writes of the current entry.
func (b *Batch) IterateEntryChanges(yield func(Change) bool) {
	b.readChanges(b.entryStarts[len(b.entryStarts)-1:], yield)
}

func (b *Batch) readChanges(starts []entryStart, yield func(Change) bool) {
	reader := batchrepr.Reader(b.writes.Repr()[starts[0].offset:])
	deletedIndex, _ := slices.BinarySearchFunc(b.deletedRows, starts[0].offset, func(row deletedRow, offset int) int { return row.offset - offset })
	for {
		offset := b.writes.Len() - len(reader)
		for len(starts) > 1 && starts[1].offset <= offset {
			starts = starts[1:]
		}
		kind, key, value, found, err := reader.Next()
		if !found {
			b.recordError(err)
			return
		}
		change := Change{Kind: ChangeSet, Key: makePortableKey(key), Value: value, TimeMs: starts[0].timeMs, Entry: starts[0].digests}
		if deletedIndex < len(b.deletedRows) && b.deletedRows[deletedIndex].offset == offset {
			rewrite := change
			rewrite.Value = b.deletedRows[deletedIndex].value
			if deletedIndex++; !yield(rewrite) {
				return
			}
		}
		switch kind {
		case pebble.InternalKeyKindDelete:
			change.Kind = ChangeDelete
		case pebble.InternalKeyKindRangeDelete:
			change.Kind = ChangeDeleteSpan
		}
		if !yield(change) {
			return
		}
	}
}

// ReadPosition returns the descriptor and the applied index that were stored with the rows of the view.
func (v *View) ReadPosition() (descriptor *Descriptor, appliedIndex uint64, err error) {
	descriptor, digest, err := v.ReadChangeDigest()
	return descriptor, digest.Index, err
}

// ReadChangeDigest is ReadPosition with the change digest at the applied index.
func (v *View) ReadChangeDigest() (descriptor *Descriptor, digest ChangeDigest, err error) {
	readState := func(suffix byte, message rpc.Message) error {
		value, found, err := v.Get(MakeStateKey(v.descriptor.GroupId, suffix))
		if !found {
			return cmp.Or(err, ErrGroupNotFound)
		}
		return message.UnmarshalVT(value)
	}
	descriptor = &Descriptor{}
	applied := &pb.LogPosition{}
	err = errors.Join(readState(SuffixDescriptor, descriptor), readState(SuffixApplied, applied))
	return descriptor, ChangeDigest{Index: applied.Index, Value: applied.ChangeDigest}, err
}

// ScanPortable is Scan with the keys of a Change. A span of group-local rows extends to the last of them.
func (v *View) ScanPortable(span Span, visit func(key, value []byte) error) error {
	if groupID := v.descriptor.GroupId; IsLocalRow(span.Start) {
		span = Span{Start: MakeStoreKey(groupID, span.Start), End: MakeGroupSpan(PrefixLocalRow, groupID).End}
	}
	return v.Scan(span, func(key, value []byte) error { return visit(makePortableKey(key), value) })
}

// ChangeDigest is a hash chain over the changes that StateMachine.Apply has made in the entries up to Index.
//
// Replicas whose rows differ can compute different changes from one entry, and later entries can make their rows
// equal again. Their change digests differ from then on. It is stored with the applied position, so snapshots carry it,
// and the children of a split continue it. In a group that a release before 0.5.0 has created, Value is zero until
// the first marker.
type ChangeDigest struct{ Index, Value uint64 }
