package repair

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
)

func TestRebuildIntoDeletedFileIsNotRecorded(t *testing.T) {
	runWithCluster(t, 6, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 4_000_000)
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointAfterWrite)
		f.requireNoError(f.FindNode(stored.Id, 0).Memory.Remove(drive.ShardFilePath(stored.Id, 0)))
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestRebuildIsNotRecordedIfItsFileIsDeletedBetweenTimeSlices(t *testing.T) {
	runWithCluster(t, 6, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 5)...)
		f.replaceSlots(1, 0)
		destination := f.FindNode(stored.Id, 0)
		destination.Throttled.SetSpeed(drivefs.Speed{BytesPerSecond: 1 << 19})
		var deletion sync.Once
		rebuildMethod.Handle(destination.Transport, func(ctx context.Context, request *repairpb.RebuildRequest) (*repairpb.RebuildResponse, error) {
			if request.FirstBlock > 0 {
				deletion.Do(func() { f.requireNoError(destination.Memory.Remove(drive.ShardFilePath(stored.Id, 0))) })
			}
			return f.services[destination.ID].handleRebuild(ctx, request)
		})
		f.requireRestored(stored, erasure.SlotSet{})
		deletion.Do(func() { f.Error("the rebuild had one time slice, expected several") })
	})
}

// With two slots, one is rebuilt as a secondary shard.
func TestDamageReportedDuringRebuildIsRepaired(t *testing.T) {
	for _, slot := range []int{0, 3} {
		runWithCluster(t, 12, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, 100_000, 100_000)
			f.replaceSlots(1, 0, 3)
			f.cutOffSite(2)
			resume := f.pauseAt(PointBeforeRecord)
			f.corruptBlock(stored, slot, 1)
			f.table.ReportDamage(stored.Id, erasure.SlotSetOf(slot))
			resume()
			f.requireRestored(stored, erasure.SlotSet{})
		})
	}
}
