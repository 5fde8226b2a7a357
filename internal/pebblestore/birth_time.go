package pebblestore

import "golang.org/x/sys/unix"

// ReadBirthTime returns the creation time of the inode of the database's lock file, in Unix nanoseconds, or 0 if
// the filesystem reports none. A restart, a power loss, a rename and a change of the owner keep it. A copy of the
// files has another, because no system call sets it. A snapshot of the block device or the filesystem has the same.
func (s *Store) ReadBirthTime() int64 {
	var status unix.Statx_t
	if !s.hasOSFiles() || unix.Statx(unix.AT_FDCWD, s.pinned.lockPath, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}

// touchLockFile advances its modification time, so that a restore that skips unmodified files replaces it.
func (s *Store) touchLockFile() {
	if s.hasOSFiles() {
		_ = unix.Utimes(s.pinned.lockPath, nil) // The next sync reports a failed drive.
	}
}

func (s *Store) hasOSFiles() bool { return *s.pinned.lockID.Load() != fileID{} }
