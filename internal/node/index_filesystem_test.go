package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestIndexDriveWithoutInodesHasNoSpace(t *testing.T) {
	const availableBytes = 1 << 40
	memory := vfs.NewMem()
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: availableBytes, AvailBytes: availableBytes})
	for volume, expected := range map[drivefs.Volume]uint64{
		{}:                    availableBytes,
		{InodeCount: 1 << 20}: 0,
		{InodeCount: 1 << 20, AvailableInodeCount: 4096}: 0,
		{InodeCount: 1 << 20, AvailableInodeCount: 4097}: availableBytes,
	} {
		filesystem := &indexFS{FS: memory, statVolume: func(string) (drivefs.Volume, error) { return volume, nil }}
		if usage, err := filesystem.GetDiskUsage("/"); err != nil || usage.AvailBytes != expected {
			t.Errorf("volume %+v has %d available bytes and error %v, expected %d", volume, usage.AvailBytes, err, expected)
		}
	}
}
