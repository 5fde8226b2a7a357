package drive_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestGroupFencesOfOneRoundShareOneWrite(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		other := f.selectExtent(2, 1)
		f.requireError(<-f.startAppend(other, 1, 0, 1), nil)
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{
			{Id: 1, Generation: 2, State: clusterpb.Group_FENCING}, {Id: 2, Generation: 2, State: clusterpb.Group_FENCING},
		}})
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), nil)
		f.node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationSync {
				f.Errorf("the second fence synced %s, expected no sync", name)
			}
			return nil
		})
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 2, 2), nil)
		f.node.Memory.InjectErrors(nil)

		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 2, Generation: 1}}}) // Only the superblock has generation 2.
		f.node.PowerCycle()
		time.Sleep(10 * time.Second)
		f.requireError(<-f.startAppend(other, 1, 1, 1), drive.ErrFenced)
		f.requireError(<-f.startAppend(f.selectExtent(2, 2), 2, 0, 1), nil)
	})
}

func TestAppendToAGroupThatTheMapLacksIsRefused(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		shard := f.selectExtent(7, 1)
		f.requireError(<-f.startAppend(shard, 1, 0, 1), drive.ErrUnavailable)
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 7, Generation: 1}}})
		f.requireError(<-f.startAppend(shard, 1, 0, 1), nil)
	})
}

func TestFenceInMapSurvivesARollbackOfTheDrive(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		oldDisk := f.node.Memory.Clone()
		f.requireError(f.Client.FenceGroupInMap(f.Context(), f.shard.Address, 1, 2), drive.ErrUnavailable) // The map has generation 1.
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 1, Generation: 2}}})
		f.requireError(f.Client.FenceGroupInMap(f.Context(), f.shard.Address, 1, 2), nil)
		f.node.Stop()
		f.node.Start(oldDisk)
		time.Sleep(10 * time.Second)
		f.requireError(f.appendBlocks(1, 1), drive.ErrFenced)
	})
}

// The fences of the extents outgrow the block of the superblock.
func TestGroupFenceNeedsNoSpace(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Memory.SetCapacity(2 * drive.BlockSize)
		var err error
		for sequence := uint64(1); err == nil && sequence < 1000; sequence++ {
			_, err = f.Client.FenceExtent(f.Context(), f.selectExtent(2, sequence), 1)
		}
		f.requireError(err, drive.ErrNoSpace)
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), drive.ErrNoSpace) // The map has generation 1.
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 1, Generation: 2}}})
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), nil)
		f.node.Memory.SetCapacity(1 << 30)
		f.node.PowerCycle()
		time.Sleep(10 * time.Second)
		f.requireError(f.appendBlocks(0, 1), drive.ErrFenced)
	})
}
