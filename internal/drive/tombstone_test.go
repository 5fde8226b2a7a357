package drive_test

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/drive"
)

func (f *fixture) requireTombstones(expected ...uint64) {
	f.Helper()
	_, actual, err := f.Client.ListGroupFiles(f.Context(), f.shard.Address, 1)
	if err != nil || !slices.Equal(actual, expected) {
		f.Fatalf("tombstones %x and error %v, expected %x", actual, err, expected)
	}
}

func TestTombstoneNeedsNoFreeBlockOrInode(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 2), nil)
		filesystem := f.node.Memory
		const inodeCount = 1000
		filesystem.SetInodeCount(inodeCount)
		volume, err := filesystem.Stat(".")
		f.requireError(err, nil)
		filesystem.SetInodeCount(inodeCount - volume.AvailableInodeCount)
		filesystem.SetCapacity(volume.CapacityBytes - volume.AvailableBytes)
		f.requireError(f.Client.ReplaceWithTombstone(f.Context(), f.shard), nil)
		f.requireFiles()
		f.requireTombstones(f.shard.ExtentID)
		f.requireError(f.repairBlocks(0, 1), drive.ErrFenced)
		for range 2 {
			f.requireError(f.Client.DeleteTombstone(f.Context(), f.shard.Address, f.shard.ExtentID), nil)
		}
		f.requireTombstones()
		f.requireFailure("")
	})
}
