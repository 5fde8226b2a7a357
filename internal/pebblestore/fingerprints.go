package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A fingerprint's key is the prefix and the file name of its table.
	fingerprintKeyPrefix = "\x00t"
	fingerprintKeyEnd    = "\x00u"
	// fingerprintBytes at the end of a table hold its properties and the last part of its index.
	fingerprintBytes = 8 << 10
	// maxRecheckedTableCount bounds the known tables that one call of updateFingerprints reads.
	maxRecheckedTableCount = 64
)

// fingerprintFS refuses to open a table that was exchanged for another valid one. Pebble does not notice that: no
// checksum depends on the name of a table, and only its start compares the sizes with the MANIFEST.
//
// Tables are immutable, and the number of one that the MANIFEST has listed is never used again. A fingerprint is
// therefore valid forever. A table has none for its first second, or if an earlier release wrote it, and is then accepted.
type fingerprintFS struct {
	vfs.FS
	// uncheckedNames remain in the current pass of updateFingerprints, which has one caller at a time.
	uncheckedNames []string
	// fingerprints maps the file name of a table to its uint64.
	fingerprints sync.Map
}

func (fs *fingerprintFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	expected, isKnown := fs.fingerprints.Load(fs.PathBase(path))
	if err != nil || !isKnown {
		return file, err
	}
	actual, err := computeFingerprint(file)
	if err == nil && actual != expected {
		err = fmt.Errorf("%w: table %s has fingerprint %x, expected %x", errFileChanged, path, actual, expected)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs *fingerprintFS) Unwrap() vfs.FS { return fs.FS }

func (fs *fingerprintFS) checkTable(path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	return file.Close()
}

func (fs *fingerprintFS) readFingerprint(path string) (uint64, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return 0, err
	}
	fingerprint, err := computeFingerprint(file)
	return fingerprint, errors.Join(err, file.Close())
}

func computeFingerprint(file vfs.File) (uint64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	tail := make([]byte, min(info.Size(), fingerprintBytes))
	_, err = io.ReadFull(io.NewSectionReader(file, info.Size()-int64(len(tail)), int64(len(tail))), tail)
	return xxhash.Sum64(tail), err
}

func listTableNames(database *pebble.DB) (map[string]bool, error) {
	levels, err := database.SSTables()
	names := map[string]bool{}
	for _, level := range levels {
		for _, table := range level {
			names[table.BackingSSTNum.String()+tableSuffix] = true
		}
	}
	return names, err
}

// loadFingerprints returns ErrCorrupt if a table of database was exchanged.
func (s *Store) loadFingerprints(database *pebble.DB) error {
	liveNames, err := listTableNames(database)
	if err != nil {
		return err
	}
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte(fingerprintKeyPrefix), UpperBound: []byte(fingerprintKeyEnd)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		name := string(iterator.Key()[len(fingerprintKeyPrefix):])
		fingerprint, _ := binary.Uvarint(iterator.Value())
		s.fingerprints.fingerprints.Store(name, fingerprint)
		if liveNames[name] {
			err = s.fingerprints.checkTable(s.joinPath(databaseDirectory, name))
		}
	}
	if errors.Is(err, errFileChanged) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return errors.Join(err, iterator.Close())
}

// isInconclusive reports whether err says nothing about the contents of a table. A compaction can remove one at any
// time, and trackingFS finds any other removal.
func isInconclusive(err error) bool {
	return errors.Is(err, os.ErrNotExist) || IsDescriptorShortage(err)
}

// updateFingerprints stores those of the new tables, deletes those of the obsolete ones, and continues a pass that
// finds an open table that was overwritten in place. Its commit bypasses the ledger, because no row depends on it.
func (s *Store) updateFingerprints() error {
	fs := s.fingerprints
	liveNames, err := listTableNames(s.database)
	if err != nil {
		return err
	}
	if len(fs.uncheckedNames) == 0 {
		fs.uncheckedNames = slices.Collect(maps.Keys(liveNames))
	}
	names := fs.uncheckedNames[:min(len(fs.uncheckedNames), maxRecheckedTableCount)]
	fs.uncheckedNames = fs.uncheckedNames[len(names):]
	for _, name := range names {
		if err := fs.checkTable(s.joinPath(databaseDirectory, name)); err != nil && !isInconclusive(err) {
			return err
		}
	}

	batch := s.database.NewBatch()
	defer batch.Close()
	for key := range fs.fingerprints.Range {
		name := key.(string)
		if !liveNames[name] {
			fs.fingerprints.Delete(name)
			err = errors.Join(err, batch.Delete([]byte(fingerprintKeyPrefix+name), nil))
		}
		delete(liveNames, name)
	}
	for name := range liveNames {
		switch fingerprint, readErr := fs.readFingerprint(s.joinPath(databaseDirectory, name)); {
		case readErr == nil:
			fs.fingerprints.Store(name, fingerprint)
			err = errors.Join(err, batch.Set([]byte(fingerprintKeyPrefix+name), binary.AppendUvarint(nil, fingerprint), nil))
		case !isInconclusive(readErr):
			return readErr
		}
	}
	if err != nil || batch.Empty() || s.Err() != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}
