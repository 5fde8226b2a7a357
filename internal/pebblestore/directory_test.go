package pebblestore

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openWithRow opens a store in a directory of the operating system, and flushes one row.
func openWithRow(t *testing.T, directory, value string) *Store {
	t.Helper()
	config := Config{FS: vfs.Default, Directory: directory, CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(config, func(store *Store) error {
		return errors.Join(store.Database().Set([]byte("key"), []byte(value), pebble.Sync), store.Database().Flush())
	})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func readDirectoryContents(t *testing.T, directory string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	if err != nil {
		t.Fatal(err)
	}
	contents := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			t.Fatal(err)
		}
		contents[entry.Name()] = string(data)
	}
	return contents
}

func TestDirectorySwappedUnderOpenStoreIsNotModified(t *testing.T) {
	for name, useStore := range map[string]func(*Store){
		"idle": (*Store).checkDrive,
		"flush": func(store *Store) {
			_ = store.Database().Set([]byte("key"), []byte("late"), pebble.Sync) // The test checks Err.
			_, _ = store.Database().AsyncFlush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "store")
			if err := openWithRow(t, directory+".other", "other").Close(); err != nil {
				t.Fatal(err)
			}
			store := openWithRow(t, directory, "own")
			if err := errors.Join(os.Rename(directory, directory+".hidden"), os.Rename(directory+".other", directory)); err != nil {
				t.Fatal(err)
			}
			expected := readDirectoryContents(t, filepath.Join(directory, databaseDirectory))
			useStore(store)
			if store.Err() == nil {
				t.Error("the store has not failed")
			}
			if err := store.Close(); err != nil {
				t.Error(err)
			}
			if !maps.Equal(readDirectoryContents(t, filepath.Join(directory, databaseDirectory)), expected) {
				t.Error("the other store's files were modified")
			}
		})
	}
}

func TestLaterCorruptStoresKeepEarlierOnes(t *testing.T) {
	directory := t.TempDir()
	expected := map[string]map[string]string{}
	for _, name := range []string{"corrupt", "corrupt.2", "corrupt.3"} {
		store := openWithRow(t, directory, name)
		if store.HasQuarantine() != (len(expected) > 0) {
			t.Errorf("HasQuarantine is %t after %d corrupt stores", store.HasQuarantine(), len(expected))
		}
		store.Fail(ErrCorrupt)
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
		expected[name] = readDirectoryContents(t, filepath.Join(directory, name))
	}
	for name, contents := range expected {
		if !maps.Equal(readDirectoryContents(t, filepath.Join(directory, name)), contents) {
			t.Errorf("%s was modified", name)
		}
	}
}
