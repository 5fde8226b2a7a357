package replication

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// spanReplacer replaces the contents of disjoint spans atomically. It reports errors at commit.
type spanReplacer interface {
	// beginSpan deletes the rows of span. The following rows ascend inside it.
	beginSpan(span Span)
	Set(key, value []byte)
	setMessage(key []byte, message sizedMessage)
	commitReplacement() error
	// discard releases whatever was not committed.
	discard()
}

// snapshotStager sorts the rows of a snapshot into their spans.
type snapshotStager struct {
	spanReplacer
	offer *pb.SnapshotOffer
	// currentSpan is the last span that was begun, and remainingSpans are those after it.
	currentSpan    Span
	remainingSpans []Span
}

// newSnapshotStager stages a snapshot of one chunk in a batch, because an ingestion forces a
// memtable flush, and a larger one in table files, because a batch is held in memory.
func (h *Host) newSnapshotStager(offer *pb.SnapshotOffer, isSingleChunk bool) *snapshotStager {
	stager := &snapshotStager{offer: offer, remainingSpans: h.listDataSpans(offer.GroupDescriptor)}
	if isSingleChunk {
		stager.spanReplacer = batchReplacer{newBatch(h.store.database, nil), h.store}
	} else {
		stager.spanReplacer = &tableReplacer{store: h.store, sessionID: offer.SessionId}
	}
	return stager
}

func (s *snapshotStager) beginNextSpan() {
	s.currentSpan, s.remainingSpans = s.remainingSpans[0], s.remainingSpans[1:]
	s.beginSpan(s.currentSpan)
}

func (s *snapshotStager) addRows(payload []byte) (err error) {
	for len(payload) > 0 {
		var key, value []byte
		if key, payload, err = cutField(payload); err != nil {
			return err
		}
		if value, payload, err = cutField(payload); err != nil {
			return err
		}
		for len(s.remainingSpans) > 0 && bytes.Compare(key, s.currentSpan.End) >= 0 {
			s.beginNextSpan()
		}
		if bytes.Compare(key, s.currentSpan.Start) < 0 || bytes.Compare(key, s.currentSpan.End) >= 0 {
			return fmt.Errorf("snapshot row %x is outside the spans of group %d", key, s.offer.GroupDescriptor.GroupId)
		}
		s.Set(key, value)
	}
	return nil
}

// commit durably installs the rows with the replica's state, and clears obsoleteSpans.
func (s *snapshotStager) commit(obsoleteSpans []Span, state hardState) error {
	descriptor := s.offer.GroupDescriptor
	s.remainingSpans = append(append(s.remainingSpans, obsoleteSpans...), makeGroupSpan(prefixState, descriptor.GroupId))
	for len(s.remainingSpans) > 0 {
		s.beginNextSpan()
	}
	writeReplicaState(s.setMessage, descriptor, state, decodePosition(s.offer.Applied))
	return s.commitReplacement()
}

// batchReplacer must be used only while the spans are frozen, because it reads them.
type batchReplacer struct {
	*Batch
	store *store
}

func (b batchReplacer) beginSpan(span Span)      { b.clearSpan(span) }
func (b batchReplacer) commitReplacement() error { return b.store.commit(b.Batch, pebble.Sync) }
func (b batchReplacer) discard()                 {}

// tableReplacer writes table files, each with a range tombstone for the old rows of its keys. A table
// is about as large as a memtable, because a lookup loads its whole filter, and a compaction rewrites all of it.
type tableReplacer struct {
	store     *store
	sessionID uint64
	paths     []string
	writer    *sstable.Writer
	span      Span   // From the start of the writer's table to the end of the current span.
	rowBytes  uint64 // In the writer's table.
	err       error
}

func (t *tableReplacer) beginSpan(span Span) {
	if t.closeWriter(); t.err != nil || bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	path := t.store.joinPath(snapshotDirectory, fmt.Sprintf("%016x-%d.sst", t.sessionID, len(t.paths)))
	var file vfs.File
	if file, t.err = t.store.fs.Create(path, vfs.WriteCategoryUnspecified); t.err != nil {
		return
	}
	t.paths, t.span = append(t.paths, path), span
	// Periodic syncs keep one large sync from stalling the log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: t.store.options.BytesPerSync})
	t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.store.options.MakeWriterOptions(0, t.store.database.TableFormat()))
	t.rowBytes = 0
}

func (t *tableReplacer) Set(key, value []byte) {
	if t.err == nil && t.rowBytes >= t.store.config.MemTableBytes {
		remainder := Span{Start: bytes.Clone(key), End: t.span.End}
		t.span.End = remainder.Start
		t.beginSpan(remainder)
	}
	if t.err == nil {
		t.rowBytes += uint64(len(key) + len(value))
		t.err = t.writer.Set(key, value)
	}
}

func (t *tableReplacer) setMessage(key []byte, message sizedMessage) {
	value := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(value)
	t.err = errors.Join(t.err, err)
	t.Set(key, value)
}

func (t *tableReplacer) closeWriter() {
	if t.writer != nil {
		t.err = errors.Join(t.err, t.writer.DeleteRange(t.span.Start, t.span.End), t.writer.Close())
		t.writer = nil
	}
}

func (t *tableReplacer) commitReplacement() error {
	if t.closeWriter(); t.err != nil {
		return t.err
	}
	return t.store.ingest(t.paths)
}

func (t *tableReplacer) discard() {
	t.closeWriter()
	for _, path := range t.paths {
		_ = t.store.fs.Remove(path) // an ingestion has removed it; Open removes any other leftover
	}
}
