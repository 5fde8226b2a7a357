package logstore

import (
	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// View is a point-in-time state of one replica: its descriptor and the rows that belong to that
// descriptor. Only rows inside the descriptor's span may be read. A View is not safe for concurrent
// use, and must be closed promptly, because it pins memtables and delays Host.Close.
type View struct {
	descriptor *Descriptor
	// iterator pins the state. Unlike a Pebble snapshot, it takes no store-wide mutex.
	iterator *Iterator
	users    *usageCounter
}

// Descriptor returns the descriptor that was current when the view was created.
func (v *View) Descriptor() *Descriptor { return v.descriptor }

// Get returns the row at key. The value is valid until the next Get, GetLocal or Close.
func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	return v.iterator.seekRow(key)
}

// GetLocal is Get for a group-local row.
func (v *View) GetLocal(key []byte) (value []byte, found bool, err error) {
	return v.Get(MakeLocalRowKey(v.descriptor.GroupId, key))
}

// NewIterator returns an iterator over the rows in span, which must be closed before the view.
func (v *View) NewIterator(span Span) (*Iterator, error) {
	clone, err := v.iterator.Clone(pebble.CloneOptions{IterOptions: span.makeIterOptions()})
	if err != nil {
		return nil, err
	}
	return &Iterator{Iterator: clone, budget: v.iterator.budget}, nil
}

// Scan calls visit, in key order, for each row in span, until visit returns an error.
// The arguments of visit are valid during the call only.
func (v *View) Scan(span Span, visit func(key, value []byte) error) error {
	return scanSpan(v.NewIterator, span, visit)
}

// ScanLocalSpan is Scan for group-local rows.
func (v *View) ScanLocalSpan(span Span, visit func(key, value []byte) error) error {
	groupID := v.descriptor.GroupId
	return v.Scan(Span{Start: MakeLocalRowKey(groupID, span.Start), End: MakeLocalRowKey(groupID, span.End)}, func(key, value []byte) error {
		return visit(key[GroupPrefixLength:], value)
	})
}

// Close releases the view.
func (v *View) Close() {
	// Close only repeats a read error, which the failed read has returned.
	_ = v.iterator.Close()
	v.users.release()
}

func (s Span) makeIterOptions() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End}
}

type iteratorFactory func(Span) (*Iterator, error)

func scanSpan(newIterator iteratorFactory, span Span, visit func(key, value []byte) error) error {
	iterator, err := newIterator(span)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := visit(iterator.Key(), value); err != nil {
			return err
		}
	}
	return iterator.Error()
}

// LoadAppliedPosition returns the position of the last entry that the view's rows include.
func (v *View) LoadAppliedPosition() (*pb.LogPosition, error) {
	value, _, err := v.Get(MakeStateKey(v.descriptor.GroupId, SuffixApplied))
	if err != nil {
		return nil, err
	}
	position := &pb.LogPosition{}
	return position, position.UnmarshalVT(value)
}
