package drivefs

import "golang.org/x/sys/unix"

const directFlag = unix.O_DIRECT

func allocate(descriptor int, offset, length int64) error {
	return unix.Fallocate(descriptor, 0, offset, length)
}

func syncData(descriptor int) error { return unix.Fdatasync(descriptor) }

// disableReadahead keeps a read from loading the neighboring blocks, which belong to other objects.
func disableReadahead(descriptor int) {
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // Advice affects only speed.
}

// evictCachedPages covers the whole file, because the kernel keeps a folio that a range covers in part.
func evictCachedPages(descriptor int) error {
	return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
}

// getBlockSize returns the unit of the block counts of volume. Bsize is the preferred size of a transfer.
func getBlockSize(volume *unix.Statfs_t) uint64 { return uint64(volume.Frsize) }
