package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Ingestion writes table files, each with a range tombstone for the old rows of its keys. A table
// is about as large as a memtable, because a lookup loads its whole filter, and a compaction rewrites all of it.
type Ingestion struct {
	store     *Store
	sessionID uint64
	paths     []string
	writer    *sstable.Writer
	span      pebble.KeyRange // From the start of the writer's table to the end of the current span.
	rowBytes  uint64          // In the writer's table.
	err       error
}

// NewIngestion returns an empty ingestion. No other one in progress may have sessionID.
func (s *Store) NewIngestion(sessionID uint64) *Ingestion {
	return &Ingestion{store: s, sessionID: sessionID}
}

// BeginSpan deletes the rows from start to before end. The following rows ascend inside that span.
func (t *Ingestion) BeginSpan(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		t.beginTable(pebble.KeyRange{Start: start, End: end})
	}
}

// beginTable starts a table that deletes the old rows of span, which may be the zero value.
func (t *Ingestion) beginTable(span pebble.KeyRange) {
	t.closeWriter()
	if t.err != nil {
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

// Set writes a row. Commit returns its error.
func (t *Ingestion) Set(key, value []byte) {
	if t.err == nil && t.rowBytes >= t.store.config.MemTableBytes {
		remainder := pebble.KeyRange{Start: bytes.Clone(key), End: t.span.End}
		t.span.End = remainder.Start
		t.BeginSpan(remainder.Start, remainder.End)
	}
	if t.err == nil {
		t.rowBytes += uint64(len(key) + len(value))
		t.err = t.writer.Set(key, value)
	}
}

func (t *Ingestion) closeWriter() {
	if t.writer == nil {
		return
	}
	if t.span.End != nil {
		t.err = errors.Join(t.err, t.writer.DeleteRange(t.span.Start, t.span.End))
	}
	t.err = errors.Join(t.err, t.writer.Close())
	t.writer = nil
}

// Commit replaces all spans atomically and durably. An error has failed the store.
func (t *Ingestion) Commit() error {
	t.store.writeStall.wait(t.store.failure)
	streamIndex, operand := t.store.ledger.beginCommit()
	t.beginTable(pebble.KeyRange{})
	if t.err == nil {
		t.err = t.writer.Merge([]byte(ingestionLedgerKey), operand)
	}
	defer t.store.hasDeletions.Store(true)
	return t.store.endCommit(streamIndex, t.ingestTables())
}

// ingestTables begins with a flush. An ingestion bypasses the WAL, so a crash could otherwise keep it and
// lose earlier batches, such as the deletion of an overlapping replica. Without the flush, Pebble would
// also block all commits while it flushes the rows that the tables overlap.
func (t *Ingestion) ingestTables() error {
	t.closeWriter()
	if t.err != nil {
		return t.err
	}
	if err := t.store.flushCommits(context.Background()); err != nil {
		return err
	}
	return t.store.database.Ingest(context.Background(), t.paths)
}

// Discard releases whatever was not committed.
func (t *Ingestion) Discard() {
	t.closeWriter()
	for _, path := range t.paths {
		_ = t.store.fs.Remove(path) // an ingestion has removed it; Open removes any other leftover
	}
}
