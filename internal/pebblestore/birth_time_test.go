package pebblestore

import (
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
