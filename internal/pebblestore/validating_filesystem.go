package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// validatingFS reads every block of a table that pebble.Open opens in a database that predates the ledger.
//
// The WAL of such a database can hold a queued ingestion, whose flush pebble.Open repeats until it succeeds. Pebble keeps
// an opened table in its file cache, so failStopFS could not replace one with a damaged block by an empty table.
type validatingFS struct {
	vfs.FS
	store *Store
}

func (fs validatingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if s := fs.store; s.isOpening.Load() && s.predatesLedger && strings.HasSuffix(name, tableSuffix) {
		err := fs.validateTable(name)
		if pebble.IsCorruptionError(err) {
			s.failure.set(fmt.Errorf("%w: file %s: %w", ErrCorrupt, name, err))
		}
		if err != nil {
			return nil, err
		}
	}
	return fs.FS.Open(name, options...)
}

func (fs validatingFS) Unwrap() vfs.FS { return fs.FS }

func (fs validatingFS) validateTable(name string) error {
	file, err := fs.FS.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, fs.store.options.MakeReaderOptions())
	if err != nil {
		_ = readable.Close() // The file was only read.
		return err
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}
