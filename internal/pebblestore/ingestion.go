package pebblestore

import (
	"bytes"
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
	span := pebble.KeyRange{Start: start, End: end}
	t.closeWriter()
	if t.err != nil || bytes.Compare(span.Start, span.End) >= 0 {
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
	if t.writer != nil {
		t.err = errors.Join(t.err, t.writer.DeleteRange(t.span.Start, t.span.End), t.writer.Close())
		t.writer = nil
	}
}

// Commit replaces all spans atomically and durably.
func (t *Ingestion) Commit() error {
	t.closeWriter()
	if t.err != nil {
		return t.err
	}
	return t.store.ingest(t.paths)
}

// Discard releases whatever was not committed.
func (t *Ingestion) Discard() {
	t.closeWriter()
	for _, path := range t.paths {
		_ = t.store.fs.Remove(path) // an ingestion has removed it; Open removes any other leftover
	}
}
