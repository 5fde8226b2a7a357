package drivefs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// macOS is supported for development: I/O is buffered, and space is not preallocated.
const directFlag = 0

func allocate(int, int64, int64) error { return errors.ErrUnsupported }

func syncData(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_FULLFSYNC, 0)
	return err
}

func disableReadahead(int) {}

func evictCachedPages(int) error { return nil }

func getBlockSize(volume *unix.Statfs_t) uint64 { return uint64(volume.Bsize) }
