package pebblestore

import (
	"errors"
	"os"
	"testing"
	"time"
)

// A restore that compares modification times then replaces the lock file, also within one run of the store.
func TestDriveCheckTouchesLockFileAndKeepsItsBirthTime(t *testing.T) {
	store := openWithRow(t, t.TempDir(), "value")
	defer store.Close()
	birthTime, copyTime := store.ReadBirthTime(), time.Now().Add(-time.Hour)
	if err := os.Chtimes(store.pinned.lockPath, copyTime, copyTime); err != nil {
		t.Fatal(err)
	}
	store.checkDrive()
	info, err := os.Stat(store.pinned.lockPath)
	if err != nil {
		t.Fatal(err)
	}
	if !info.ModTime().After(copyTime.Add(time.Minute)) || store.ReadBirthTime() != birthTime {
		t.Errorf("modification time %v and birth time %d, expected the present and %d", info.ModTime(), store.ReadBirthTime(), birthTime)
	}
}

// A restore that compares sizes or contents then replaces the lock file.
func TestDriveCheckResizesLockFileAndKeepsItsBirthTime(t *testing.T) {
	directory := t.TempDir()
	store := openWithRow(t, directory, "value")
	birthTime, sizes := store.ReadBirthTime(), map[int64]bool{}
	for range 10 {
		store.checkDrive()
		info, err := os.Stat(store.pinned.lockPath)
		if err != nil {
			t.Fatal(err)
		}
		sizes[info.Size()] = true
	}
	if err := errors.Join(store.Err(), store.Close()); err != nil {
		t.Fatal(err)
	}
	store = openWithRow(t, directory, "value")
	defer store.Close()
	if len(sizes) < 5 || store.ReadBirthTime() != birthTime {
		t.Errorf("%d distinct sizes and birth time %d, expected at least 5 and %d", len(sizes), store.ReadBirthTime(), birthTime)
	}
}
