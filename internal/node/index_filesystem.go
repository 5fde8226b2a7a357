package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// indexFS reports no available bytes once only the reserve of inodes is free. A store then refuses new
// data while it can still create its logs and tables.
type indexFS struct {
	vfs.FS
	statVolume func(path string) (drivefs.Volume, error)
}

// newIndexFS returns the operating system's filesystem.
func newIndexFS() vfs.FS {
	return &indexFS{FS: vfs.Default, statVolume: func(path string) (drivefs.Volume, error) { return drivefs.OS(path).Stat(".") }}
}

// GetDiskUsage implements vfs.FS.
func (f *indexFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		return usage, err
	}
	volume, err := f.statVolume(path)
	if volume.LacksInodes(volume.ComputeInodeReserve()) {
		usage.AvailBytes = 0
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (f *indexFS) Unwrap() vfs.FS { return f.FS }
