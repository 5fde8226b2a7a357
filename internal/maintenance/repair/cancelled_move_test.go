package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestCancelledMoveStopsItsRunningCopy(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 8)...)
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = 50_000 })
		destination := f.addNode(3)
		f.modifyGroup(1, func(group *clusterpb.Group) {
			group.Generation++
			group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: 3, DestinationDriveId: destination.Address().DriveID}
		})
		f.pauseAt(PointAfterWrite)()
		f.modifyGroup(1, func(group *clusterpb.Group) { group.Move = nil })
		time.Sleep(2 * pollInterval)
		expectedBytes, _ := f.sumBytes()
		time.Sleep(5 * time.Minute)
		if actualBytes, _ := f.sumBytes(); actualBytes != expectedBytes || actualBytes >= len(stored.shards[3]) {
			f.Errorf("%d of %d bytes were copied, expected the %d from before the cancellation", actualBytes, len(stored.shards[3]), expectedBytes)
		}
	})
}
