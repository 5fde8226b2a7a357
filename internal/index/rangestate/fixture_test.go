package rangestate

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

const testBucketID = 7

// testStore holds one replica of each range in an in-memory Pebble database, without Raft.
type testStore struct {
	t          *testing.T
	database   *pebble.DB
	isProposer bool
	replicas   []*testReplica // By group ID.
}

// testReplica implements Batch and View over its uncommitted writes.
type testReplica struct {
	*testStore
	descriptor *replication.Descriptor
	machine    *Machine
	writes     *pebble.Batch
	logIndex   uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// newTestStore returns a store whose only range owns all keys.
func newTestStore(t *testing.T, isProposer bool) *testStore {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	s := &testStore{t: t, database: database, isProposer: isProposer}
	s.requireNoError(err)
	t.Cleanup(func() { s.requireNoError(database.Close()) })
	s.addReplica(indexkey.Span{}).restart()
	return s
}

func (s *testStore) requireNoError(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatal(err)
	}
}

func (s *testStore) addReplica(keys indexkey.Span) *testReplica {
	r := &testReplica{
		testStore: s, machine: new(Machine), writes: s.database.NewIndexedBatch(),
		descriptor: &replication.Descriptor{GroupId: uint64(len(s.replicas)), StartKey: keys.Start, EndKey: keys.End},
	}
	s.replicas = append(s.replicas, r)
	return r
}

func (s *testStore) findOwner(key []byte) *testReplica {
	return s.replicas[slices.IndexFunc(s.replicas, func(r *testReplica) bool { return GetSpan(r.descriptor).Contains(key) })]
}

// readAllRows commits every batch, and returns the rows and the group-local rows of all ranges.
func (s *testStore) readAllRows() map[string]string {
	for _, r := range s.replicas {
		r.commitBatch()
	}
	rows := map[string]string{}
	s.requireNoError(s.replicas[0].Scan(replication.Span{}, func(key, value []byte) error {
		rows[string(key)] = string(value)
		return nil
	}))
	return rows
}

func (r *testReplica) commitBatch() {
	r.machine.Flush(r)
	r.requireNoError(r.writes.Commit(pebble.NoSync))
	r.writes = r.database.NewIndexedBatch()
}

// restart commits the batch and loads the machine from its rows.
func (r *testReplica) restart() {
	r.commitBatch()
	var err error
	r.machine, err = Load(r)
	r.requireNoError(err)
}

// splitAt returns the replica of the keys from key on. As on a replication host, it inherits the group-local rows.
func (r *testReplica) splitAt(key []byte) *testReplica {
	r.restart()
	child := r.addReplica(indexkey.Span{Start: key, End: r.descriptor.EndKey})
	r.descriptor.EndKey = key
	r.descriptor.Generation++
	child.descriptor.Generation = r.descriptor.Generation
	r.requireNoError(r.ScanLocalSpan(replication.Span{End: []byte{0xff}}, func(key, value []byte) error {
		child.SetLocal(key, value)
		return nil
	}))
	for _, replica := range []*testReplica{r, child} {
		for _, span := range ListForeignLocalSpans(replica.descriptor) {
			r.requireNoError(replica.writes.DeleteRange(replica.makeLocalKey(span.Start), replica.makeLocalKey(span.End), nil))
		}
	}
	child.restart()
	return child
}

// applyMutation applies a log entry with one mutation. The result is nil unless the store is the proposer.
func (r *testReplica) applyMutation(writerID, watermark uint64, mutation *indexpb.Mutation) *indexpb.Result {
	r.logIndex++
	results, err := r.machine.Apply(r, EncodeCommand(writerID, watermark, mutation))
	r.requireNoError(err)
	if !r.isProposer {
		return nil
	}
	return &results[0]
}

// requireStatus applies mutation for writer 1, whose watermark stays zero.
func (r *testReplica) requireStatus(expected indexpb.Status, mutation *indexpb.Mutation) {
	r.t.Helper()
	if actual := r.applyMutation(1, 0, mutation).Status; actual != expected {
		r.t.Fatalf("mutation {%v} has status %v, expected %v", mutation, actual, expected)
	}
}

func (r *testReplica) executeRead(read *indexpb.Read) *indexpb.Result {
	result := new(indexpb.Result)
	r.requireNoError(NewReader(r).Read(read, result))
	return result
}

// requireVersionID requires that GET returns the object with the version ID expected, or none if that is zero.
func (r *testReplica) requireVersionID(key []byte, expected uint64) {
	r.t.Helper()
	var object indexpb.Object
	result := r.executeRead(&indexpb.Read{Kind: indexpb.Read_GET, Key: key})
	if result.Status != indexpb.Status_NOT_FOUND {
		r.requireNoError(indexpb.DecodeRow(result.Row, &object))
	}
	if object.VersionId != expected {
		r.t.Fatalf("key %s has version ID %d, expected %d", indexkey.Format(key), object.VersionId, expected)
	}
}

func (r *testReplica) makeLocalKey(key []byte) []byte {
	return append([]byte{0, byte(r.descriptor.GroupId)}, key...)
}

func readRow(reader pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

func (r *testReplica) Descriptor() *replication.Descriptor       { return r.descriptor }
func (r *testReplica) Index() uint64                             { return r.logIndex }
func (r *testReplica) IsProposer() bool                          { return r.isProposer }
func (r *testReplica) Set(key, value []byte)                     { r.requireNoError(r.writes.Set(key, value, nil)) }
func (r *testReplica) SetLocal(key, value []byte)                { r.Set(r.makeLocalKey(key), value) }
func (r *testReplica) DeleteRow(key, _ []byte)                   { r.Delete(key) }
func (r *testReplica) Delete(key []byte)                         { r.requireNoError(r.writes.Delete(key, nil)) }
func (r *testReplica) Get(key []byte) ([]byte, bool, error)      { return readRow(r.writes, key) }
func (r *testReplica) GetLocal(key []byte) ([]byte, bool, error) { return r.Get(r.makeLocalKey(key)) }

func (r *testReplica) PeekCommitted(key []byte) ([]byte, bool, error) {
	return readRow(r.database, key)
}

func (r *testReplica) NewIterator(span replication.Span) (*replication.Iterator, error) {
	iterator, err := r.writes.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	return &replication.Iterator{Iterator: iterator}, err
}

func (r *testReplica) Scan(span replication.Span, visit func(key, value []byte) error) error {
	iterator, err := r.NewIterator(span)
	r.requireNoError(err)
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (r *testReplica) ScanLocalSpan(span replication.Span, visit func(key, value []byte) error) error {
	return r.Scan(replication.Span{Start: r.makeLocalKey(span.Start), End: r.makeLocalKey(span.End)}, func(key, value []byte) error {
		return visit(bytes.TrimPrefix(key, r.makeLocalKey(nil)), value)
	})
}
