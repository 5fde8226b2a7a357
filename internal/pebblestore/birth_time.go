package pebblestore

import (
	"math/rand/v2"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// maxLockFileBytes is also the number of sizes, and so the odds against a copy that has the present one.
const maxLockFileBytes = 1 << 16

// ReadBirthTime returns the creation time of the inode of the database's lock file, in Unix nanoseconds, or 0 if
// the filesystem reports none. A restart, a power loss, a rename and a change of the owner keep it. A copy of the
// files has another, because no system call sets it. A snapshot of the block device or the filesystem has the same.
func (s *Store) ReadBirthTime() int64 {
	if !s.hasOSFiles() {
		return 0
	}
	return drivefs.OS(filepath.Dir(s.pinned.lockPath)).ReadBirthTime(filepath.Base(s.pinned.lockPath))
}

// touchLockFile advances its modification time and changes its size, so that a restore replaces it whether it compares
// times, sizes or contents. The file is a hole, which needs no space. It is not opened: closing it would release the lock.
func (s *Store) touchLockFile() {
	if s.hasOSFiles() {
		// The next sync reports a failed drive.
		_ = unix.Truncate(s.pinned.lockPath, 1+rand.Int64N(maxLockFileBytes))
		_ = unix.Utimes(s.pinned.lockPath, nil)
	}
}

func (s *Store) hasOSFiles() bool { return *s.pinned.lockID.Load() != fileID{} }
