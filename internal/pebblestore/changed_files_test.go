package pebblestore

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileFaults change the file at path, whose contents were olderContents before the last commit.
var fileFaults = map[string]func(path string, olderContents []byte) error{
	"deleted": func(path string, _ []byte) error { return os.Remove(path) },
	"deleted with all WALs": func(path string, _ []byte) error {
		removalError := os.Remove(path)
		walPaths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "*.log"))
		for _, walPath := range walPaths {
			err = errors.Join(err, os.Remove(walPath))
		}
		return errors.Join(removalError, err)
	},
	"truncated": func(path string, _ []byte) error { return os.Truncate(path, 0) },
	"renamed over": func(path string, olderContents []byte) error {
		return errors.Join(os.WriteFile(path+".copy", olderContents, 0o600), os.Rename(path+".copy", path))
	},
	"rolled back in place": func(path string, olderContents []byte) error { return os.WriteFile(path, olderContents, 0o600) },
}

// diskStore is an open store in a directory of the operating system.
type diskStore struct {
	*testStore
	image    *storeImage
	rowCount int
}

func runWithDiskStore(t *testing.T, name string, test func(*testing.T, *diskStore)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &diskStore{image: &storeImage{t: t, config: Config{Directory: filepath.Join(t.TempDir(), "store"), MemTableBytes: 256 << 10}}}
			s.openStore()
			defer func() { s.image.requireNoError(s.Close()) }()
			test(t, s)
		})
	})
}

func (s *diskStore) openStore() {
	var err error
	s.testStore, err = s.image.open(vfs.Default)
	s.image.requireNoError(err)
	synctest.Wait()
}

func (s *diskStore) reopenStore() {
	s.image.requireNoError(s.Close())
	s.openStore()
}

func (s *diskStore) appendRow(method writeMethod) {
	s.image.requireNoError(writeRow(s.testStore, s.rowCount, method))
	s.rowCount++
	synctest.Wait()
}

func (s *diskStore) readLastFile(pattern string) (path string, contents []byte) {
	paths, err := filepath.Glob(s.joinPath(databaseDirectory, pattern))
	s.image.requireNoError(err)
	path = slices.Max(paths)
	contents, err = os.ReadFile(path)
	s.image.requireNoError(err)
	return path, contents
}

func TestStoreWithChangedWALAcknowledgesNothingAndKeepsItsRows(t *testing.T) {
	for faultName, applyFault := range fileFaults {
		for walKind, flushCount := range map[string]int{"new": 0, "recycled": 4} {
			runWithDiskStore(t, walKind+" WAL "+faultName, func(t *testing.T, s *diskStore) {
				s.reopenStore()
				for range flushCount {
					s.appendRow(writeLargeBatch)
				}
				s.appendRow(writeSynced)
				path, olderContents := s.readLastFile("*.log")
				s.appendRow(writeSynced)
				s.image.requireNoError(applyFault(path, olderContents))
				if writeRow(s.testStore, s.rowCount, writeSynced) == nil || s.Sync() == nil {
					t.Error("the store acknowledged a sync")
				}
				storeID := s.id
				s.reopenStore()
				if rowCount, err := countRows(s.testStore); err != nil || s.id != storeID || rowCount < s.rowCount {
					t.Errorf("store %x has %d rows (error %v), expected store %x with %d", s.id, rowCount, err, storeID, s.rowCount)
				}
			})
		}
	}
}

func TestStoreWithChangedManifestAcknowledgesNoIngestion(t *testing.T) {
	for faultName, applyFault := range fileFaults {
		runWithDiskStore(t, faultName, func(t *testing.T, s *diskStore) {
			// An edit that starts a new MANIFEST does not depend on the previous one. With many tables, the
			// next edits after such a start are appended.
			for previousPath, path := "", ""; s.rowCount < 20 || path == previousPath; {
				previousPath = path
				s.appendRow(ingestDirectly)
				path, _ = s.readLastFile("MANIFEST-*")
			}
			path, olderContents := s.readLastFile("MANIFEST-*")
			s.image.requireNoError(applyFault(path, olderContents[:len(olderContents)/2]))
			if writeRow(s.testStore, s.rowCount, ingestDirectly) == nil {
				t.Error("the store acknowledged an ingestion")
			}
		})
	}
}

func TestStoreInMovedDirectoryAcknowledgesNothing(t *testing.T) {
	runWithDiskStore(t, "replaced by a copy", func(t *testing.T, s *diskStore) {
		s.appendRow(writeSynced)
		directory := s.config.Directory
		s.image.requireNoError(os.Rename(directory, directory+".hidden"), os.CopyFS(directory, os.DirFS(directory+".hidden")))
		if writeRow(s.testStore, s.rowCount, writeSynced) == nil {
			t.Error("the store acknowledged a sync")
		}
	})
}

func TestIdleStoreFailsWhenItsFilesChange(t *testing.T) {
	for _, test := range []struct{ pattern, faultName string }{
		{"*.sst", "deleted"}, {"*.sst", "truncated"}, {"*.sst", "renamed over"},
		{"MANIFEST-*", "deleted"}, {"MANIFEST-*", "truncated"}, {"*.log", "deleted"},
		{"marker.manifest.*", "deleted"}, {"marker.format-version.*", "deleted"},
	} {
		for origin, createFiles := range map[string]func(*diskStore){
			"flush":     func(s *diskStore) { s.appendRow(writeLargeBatch) },
			"ingestion": func(s *diskStore) { s.appendRow(ingestDirectly) },
			"restart":   func(s *diskStore) { s.appendRow(ingestDirectly); s.reopenStore() },
		} {
			runWithDiskStore(t, test.pattern+" "+test.faultName+" after "+origin, func(t *testing.T, s *diskStore) {
				createFiles(s)
				s.checkDrive()
				s.image.requireNoError(s.Err(), fileFaults[test.faultName](s.readLastFile(test.pattern)))
				if s.checkDrive(); s.Err() == nil || errors.Is(s.Err(), ErrCorrupt) {
					t.Errorf("store failure %v, expected one that leaves the decision to the next Open", s.Err())
				}
			})
		}
	}
}

func TestFilesThatPebbleRemovesDoNotFailStore(t *testing.T) {
	image := newStoreImage(t)
	opened, err := image.open(image.disk)
	image.requireNoError(err)
	result := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 100 && err == nil; index++ {
			err = writeRow(opened, index, writeMethod(index)%writeMethodCount)
		}
		result <- errors.Join(err, opened.Purge(t.Context()))
	}()
	for len(result) == 0 && opened.Err() == nil {
		opened.checkDrive()
	}
	image.requireNoError(opened.Err())
	image.requireNoError(<-result, opened.Close())
}

func TestReadOfTruncatedTableFailsStore(t *testing.T) {
	runWithDiskStore(t, "open table", func(t *testing.T, s *diskStore) {
		s.appendRow(writeLargeBatch)
		_, err := s.listTables(pebble.WithProperties()) // Opens the table, and caches none of its rows.
		path, _ := s.readLastFile("*.sst")
		s.image.requireNoError(err, os.Truncate(path, 0))
		if _, err := countRows(s.testStore); err == nil || s.Err() == nil {
			t.Errorf("read error %v and store failure %v, expected both", err, s.Err())
		}
		if s.reopenStore(); !s.HasQuarantine() {
			t.Error("the store was not moved aside")
		}
	})
}

// Pebble expects Fatalf to end the process. After a fatal commit error, its later commits and flushes never return.
func TestStoreRefusesCommitsAfterFatalErrorOfPebble(t *testing.T) {
	runWithDiskStore(t, "wrong count in a batch", func(t *testing.T, s *diskStore) {
		const countOffset = 8
		s.appendRow(writeSynced)
		batch := s.database.NewBatch()
		s.image.requireNoError(batch.Set([]byte("key"), nil, nil))
		encoded := slices.Clone(batch.Repr())
		binary.LittleEndian.PutUint32(encoded[countOffset:], 5)
		s.image.requireNoError(batch.SetRepr(encoded))
		if s.Commit(batch, pebble.NoSync) == nil || s.Sync() == nil {
			t.Error("the store acknowledged the invalid batch")
		}
		for method := range writeMethodCount {
			if writeRow(s.testStore, s.rowCount, method) == nil {
				t.Errorf("the failed store acknowledged a write with method %d", method)
			}
		}
	})
}
