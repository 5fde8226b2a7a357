package replication

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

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
}

// GetLocalRowSpan returns the portable keys of the group-local rows. Each is one byte and then the row's key.
func GetLocalRowSpan() Span { return makePrefixSpan([]byte{prefixLocalRow}) }

// IsLocalRow reports whether a portable key is that of a group-local row.
func IsLocalRow(key []byte) bool { return key[0] == prefixLocalRow }

func makePortableKey(storeKey []byte) []byte {
	if !IsLocalRow(storeKey) {
		return storeKey
	}
	return append([]byte{prefixLocalRow}, storeKey[groupPrefixLength:]...)
}

func makeStoreKey(groupID uint64, portableKey []byte) []byte {
	if !IsLocalRow(portableKey) {
		return portableKey
	}
	return makeLocalRowKey(groupID, portableKey[1:])
}

// ChangeObserver follows the committed changes of the rows of every local replica. The calls for one group
// are in log order, precede the change of its ReplicaStatus, and must not block.
type ChangeObserver interface {
	// ObserveReset reports a replica that was loaded or created, or has installed a snapshot.
	ObserveReset(descriptor *Descriptor, appliedIndex uint64)
	// ObserveSplit reports a new child of the group parentID.
	ObserveSplit(parentID uint64, child *Descriptor)
	// ObserveChanges reports the changes of the entries up to index. They are valid during the call only.
	ObserveChanges(descriptor *Descriptor, index uint64, changes iter.Seq[Change])
	// Run is called once the host is open. It returns when ctx ends.
	Run(ctx context.Context, host *Host)
}

// nullObserver is the default ChangeObserver.
type nullObserver struct{}

func (nullObserver) ObserveReset(*Descriptor, uint64)                     {}
func (nullObserver) ObserveSplit(uint64, *Descriptor)                     {}
func (nullObserver) ObserveChanges(*Descriptor, uint64, iter.Seq[Change]) {}
func (nullObserver) Run(context.Context, *Host)                           {}

// iterateChanges yields the writes of the batch in order. An error fails its commit.
func (b *Batch) iterateChanges(yield func(Change) bool) {
	reader := b.writes.Reader()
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
	readState := func(suffix byte, message rpc.Message) error {
		value, found, err := v.Get(makeStateKey(v.descriptor.GroupId, suffix))
		if !found {
			return cmp.Or(err, ErrGroupNotFound)
		}
		return message.UnmarshalVT(value)
	}
	descriptor = &Descriptor{}
	applied := &pb.LogPosition{}
	err = errors.Join(readState(suffixDescriptor, descriptor), readState(suffixApplied, applied))
	return descriptor, applied.Index, err
}

// ScanPortable is Scan with the keys of a Change. A span of group-local rows extends to the last of them.
func (v *View) ScanPortable(span Span, visit func(key, value []byte) error) error {
	if groupID := v.descriptor.GroupId; IsLocalRow(span.Start) {
		span = Span{Start: makeStoreKey(groupID, span.Start), End: makeGroupSpan(prefixLocalRow, groupID).End}
	}
	return v.Scan(span, func(key, value []byte) error { return visit(makePortableKey(key), value) })
}

// ReadNotes returns what WriteNotes has stored, by group ID. Only ChangeObserver.Run may call either.
func (h *Host) ReadNotes() (map[uint64][]byte, error) {
	prefix := []byte{prefixStore, kindObserverNote}
	notes := map[uint64][]byte{}
	return notes, scanSpan(h.store.newIterator, makePrefixSpan(prefix), func(key, value []byte) error {
		notes[binary.BigEndian.Uint64(key[len(prefix):])] = bytes.Clone(value)
		return nil
	})
}

// WriteNotes stores a value for each group ID, or deletes it if it is nil. Notes are neither replicated nor synced.
func (h *Host) WriteNotes(notes map[uint64][]byte) error {
	batch := newBatch(h.store.database, nil)
	for groupID, note := range notes {
		key := makeStoreRowKey(kindObserverNote, groupID)
		if note == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, note)
		}
	}
	return h.store.commit(batch, pebble.NoSync)
}
