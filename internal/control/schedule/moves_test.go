package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestRebuildDuringOutageCancelsOnlyBalancingMoves(t *testing.T) {
	for _, test := range []struct{ hasOutage, hasRebuild, isDrain, expectsCancellation bool }{
		{hasOutage: true, hasRebuild: true, expectsCancellation: true},
		{hasOutage: true, hasRebuild: true, isDrain: true},
		{hasOutage: true},
		{hasRebuild: true},
	} {
		m := newModel(t, 4, 3)
		m.addNodes(1, 3, testDriveBytes)
		moving := PlanGrowth(m.Observation, m.random)[0]
		update := &clusterpb.MapUpdate{Groups: []*clusterpb.Group{moving}}
		source := m.Map.Drives[moving.DriveIds[moving.Move.Slot]].CloneVT()
		if test.isDrain {
			source.State = clusterpb.Drive_DRAINING
			update.Drives = append(update.Drives, source)
		}
		if test.hasRebuild {
			rebuilding := m.Map.Groups[moving.Id%2+1].CloneVT()
			rebuilding.SetRebuildingSlots(erasure.SlotSetOf(int(moving.Move.Slot)))
			update.Groups = append(update.Groups, rebuilding)
		}
		m.apply(update)
		for _, node := range m.Map.Nodes {
			if test.hasOutage && node.Site == (m.Map.Nodes[source.NodeId].Site+1)%3 {
				m.setSilence(time.Minute, node.Id)
			}
		}
		isCancelled := slices.ContainsFunc(PlanGrowth(m.Observation, m.random), func(group *clusterpb.Group) bool {
			return group.Id == moving.Id && group.Move == nil
		})
		if isCancelled != test.expectsCancellation {
			t.Errorf("%+v: isCancelled is %t", test, isCancelled)
		}
	}
}
