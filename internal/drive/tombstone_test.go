package drive_test

import (
	"path"
	"reflect"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

func (f *fixture) requireTombstones(expected ...drive.Tombstone) {
	f.Helper()
	_, actual, err := f.Client.ListGroupFiles(f.Context(), f.shard.Address, 1)
	if err != nil || !reflect.DeepEqual(actual, expected) {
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
		f.requireTombstones(drive.Tombstone{ExtentID: f.shard.ExtentID})
		f.requireError(f.repairBlocks(0, 1), drive.ErrFenced)
		for range 2 {
			f.requireError(f.Client.DeleteTombstone(f.Context(), f.shard.Address, f.shard.ExtentID), nil)
		}
		f.requireTombstones()
		f.requireFailure("")
	})
}

func TestTombstoneHasTheOutputsOfItsExtent(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		row := &clusterpb.Extent{}
		for sequence := range uint64(100) {
			cluster.AddOutput(row, cluster.ExtentID(2, 1+sequence/2))
		}
		const maxNameLength = 255
		name := path.Base(drive.TombstonePath(f.shard.ExtentID, row.OutputIds...))
		if len(name) > maxNameLength || row.OutputIds[len(row.OutputIds)-1] != cluster.UnknownOutputID {
			f.Fatalf("the name is %s, expected at most %d bytes and cluster.UnknownOutputID as the last output", name, maxNameLength)
		}
		f.requireError(f.appendBlocks(0, 2), nil)
		f.requireError(f.Client.ReplaceWithTombstone(f.Context(), f.shard, row.OutputIds...), nil)
		f.requireTombstones(drive.Tombstone{ExtentID: f.shard.ExtentID, OutputIDs: row.OutputIds})
		f.requireError(f.Client.DeleteTombstone(f.Context(), f.shard.Address, f.shard.ExtentID, row.OutputIds...), nil)
		f.requireTombstones()
	})
}
