package pebblestore

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
)

// writeExchangeableTables writes two tables of one size with different keys, and returns the path of
// the newer one and the contents of the older one.
func (s *diskStore) writeExchangeableTables() (path string, olderContents []byte) {
	var contents []byte
	for _, key := range []string{"ka", "kb"} {
		ingestion := s.NewIngestion(1)
		ingestion.beginTable(pebble.KeyRange{}) // A compaction would rewrite a table with a tombstone.
		ingestion.Set([]byte(key), []byte("value"))
		s.image.requireNoError(ingestion.Commit())
		ingestion.Discard()
		synctest.Wait()
		tables, err := s.listTables()
		s.image.requireNoError(err)
		var lastName string
		for _, table := range tables {
			if table.Smallest.UserKey[0] == 'k' {
				lastName = max(lastName, table.BackingSSTNum.String()+tableSuffix)
			}
		}
		olderContents = contents
		path, contents = s.readLastFile(lastName)
	}
	if len(contents) != len(olderContents) {
		s.image.t.Fatalf("the tables have %d and %d bytes, expected one size", len(olderContents), len(contents))
	}
	return path, olderContents
}

func TestStoreWithExchangedTableIsMovedAside(t *testing.T) {
	runWithDiskStore(t, "while it is closed", func(t *testing.T, s *diskStore) {
		path, olderContents := s.writeExchangeableTables()
		s.image.requireNoError(s.Close(), os.WriteFile(path, olderContents, 0o600))
		s.openStore()
		if !s.HasQuarantine() {
			t.Error("the store was not moved aside")
		}
	})
	runWithDiskStore(t, "while it is open", func(t *testing.T, s *diskStore) {
		path, olderContents := s.writeExchangeableTables()
		s.checkTables()
		s.image.requireNoError(s.Err(), os.WriteFile(path, olderContents, 0o600))
		if file, err := s.fingerprints.Open(path); !errors.Is(err, errFileChanged) {
			t.Errorf("opening the table gave %v and error %v, expected errFileChanged", file, err)
		}
		if s.checkTables(); s.Err() == nil {
			t.Error("the store has not failed")
		}
		s.reopenStore()
		if !s.HasQuarantine() {
			t.Error("the store was not moved aside")
		}
	})
}

func TestCopiedStoreKeepsItsTablesAndOnlyTheirFingerprints(t *testing.T) {
	runWithDiskStore(t, "after a purge", func(t *testing.T, s *diskStore) {
		s.writeExchangeableTables()
		s.checkTables()
		directory := s.config.Directory
		s.image.requireNoError(s.Purge(t.Context()), s.Close(), os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		s.openStore()
		s.checkTables()
		liveNames, err := listTableNames(s.database)
		s.image.requireNoError(err, s.Err())
		rowCount := 0
		s.image.requireNoError(scanKeys(s.Store, []byte(fingerprintKeyPrefix), func(key []byte) error {
			if key[0] < MinKeyByte {
				rowCount++
			}
			return nil
		}))
		if s.HasQuarantine() || rowCount != len(liveNames) {
			t.Errorf("the store has %d fingerprints for %d tables, and quarantine %t", rowCount, len(liveNames), s.HasQuarantine())
		}
	})
}
