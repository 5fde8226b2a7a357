package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/repair"
)

// startSlotMove commits the change with which the rebalancer starts a move. The destination is the node's other drive.
func (f *fixture) startSlotMove(groupID uint32, slot int) {
	requireError(f.t, f.Node(0).Control.ChangeMap(f.t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
		group := current.Groups[groupID].CloneVT()
		group.State, group.Generation = clusterpb.Group_FENCING, group.Generation+1
		source := current.Drives[group.DriveIds[slot]]
		for _, candidate := range current.Drives {
			if candidate.NodeId == source.NodeId && candidate.Id != source.Id {
				group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: uint32(slot), DestinationDriveId: candidate.Id}
			}
		}
		return &clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}}, nil
	}), nil)
}

// The move copies the extent, and lasts until after the deletion of that extent.
func TestCompletedErasureLeavesNoFileOnDestinationOfMove(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		keptContent := f.putErasedAndKeptObjects()
		locator := f.getFirstLocator(erasedKey)
		time.Sleep(15 * time.Second)
		resumed := make(chan struct{})
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == repair.PointBeforeRecord {
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
		})
		groupID := cluster.ExtentGroupID(locator.ExtentId)
		f.WaitUntil(func() error { // The copy of a second extent keeps the move in progress.
			f.putObject("other", generateBytes(2, 1000))
			if extentID := f.getFirstLocator("other").ExtentId; cluster.ExtentGroupID(extentID) != groupID {
				return fmt.Errorf("extent %#x is not in group %d", extentID, groupID)
			}
			return nil
		})
		f.startSlotMove(groupID, erasure.Geometry(locator.Geometry).DataSlot(0))
		time.Sleep(10 * time.Second)
		f.deleteObject(erasedKey)
		time.Sleep(2 * time.Second) // The change log has the deletion, so only shards of the object are tested.
		f.startErasure()
		f.waitUntilDeleted(locator.ExtentId)
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			for _, location := range f.listRemainingLocations() {
				if location.Kind != "moved_files" {
					return fmt.Errorf("the erasure is incomplete in %v", location)
				}
			}
			return nil
		})
		f.setCollectionInterval(time.Minute) // The default.
		close(resumed)
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "audit_period=720h")
}

// The rebuild has decoded its units, and waits for its write until the erasure is complete.
func TestCompletedErasureLeavesNoFileOfADelayedRebuild(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		keptContent := f.putErasedAndKeptObjects()
		locator := f.getFirstLocator(erasedKey)
		time.Sleep(15 * time.Second)
		var hasStarted atomic.Bool
		resumed := make(chan struct{})
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == repair.PointBeforeWrite && !hasStarted.Swap(true) {
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
		})
		member := f.Node(0)
		shard := drive.LocateShard(member.Control.Map(), locator.ExtentId, erasure.Geometry(locator.Geometry).DataSlot(0))
		requireError(t, member.Drives.Delete(t.Context(), shard), nil)
		row, err := member.Control.GetExtent(t.Context(), locator.ExtentId)
		requireError(t, err, nil)
		_, err = cluster.ModifyExtent(t.Context(), member.Control, row, func(current *clusterpb.Extent) bool {
			current.SetMissingSlots(erasure.SlotSetOf(shard.Slot))
			return true
		})
		requireError(t, err, nil)
		f.WaitUntil(func() error {
			if !hasStarted.Load() {
				return errors.New("no rebuild has started")
			}
			return nil
		})
		f.deleteObject(erasedKey)
		time.Sleep(2 * time.Second) // The change log has the deletion, so only shards of the object are tested.
		f.startErasure()
		f.waitForErasure()
		close(resumed)
		time.Sleep(time.Second)
		files, err := member.Drives.ListShardFiles(t.Context(), shard.Address, cluster.ExtentGroupID(shard.ExtentID))
		if err != nil || slices.ContainsFunc(files, func(file drive.ShardFile) bool { return file.ExtentID == shard.ExtentID }) {
			t.Errorf("the drive has the files %v, with error %v, expected none of the erased extent %d", files, err, shard.ExtentID)
		}
		f.requireErased(keptContent)
	}, "audit_period=720h")
}
