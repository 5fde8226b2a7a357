package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
)

func TestHungDestinationBlocksOtherSlotsOnlyUntilItFails(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, hung := f.writeExtent(1, true, 100_000), f.Nodes[2]
		rebuildMethod.Handle(hung.Transport, func(ctx context.Context, _ *repairpb.RebuildRequest) (*repairpb.RebuildResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		f.table.ReportDamage(stored.Id, erasure.SlotSetOf(2))
		time.Sleep(2 * pollInterval)
		f.replaceSlots(1, 0)
		failed := f.Source.Map().Drives[hung.Address().DriveID].CloneVT()
		failed.State = clusterpb.Drive_FAILED
		f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{failed}})
		f.requireRestored(stored, erasure.SlotSetOf(2))
	})
}

func TestSourceThatTimesOutIsAwaitedOnce(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{4_000_000}, 12)...)
		f.Nodes[3].Throttled.SetSpeed(drivefs.Speed{SeekTime: 2 * callTimeout})
		defer f.Nodes[3].Throttled.SetSpeed(drivefs.Speed{})
		f.replaceSlots(1, 0)
		start := time.Now()
		f.requireRestored(stored, erasure.SlotSet{})
		if elapsed := time.Since(start); elapsed > callTimeout*3/2 {
			f.Errorf("the rebuild took %v of virtual time, expected at most one timeout of %v", elapsed, callTimeout)
		}
	})
}
