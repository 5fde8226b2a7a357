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

func (m *model) setMaxConcurrentMoves(moveCount uint32) {
	header := m.Map.Header.CloneVT()
	header.Settings.MaxConcurrentMoves = moveCount
	m.apply(&clusterpb.MapUpdate{Header: header})
}

// growOnce applies one plan, and returns the IDs of the groups that then have a move.
func (m *model) growOnce() []uint32 {
	m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)})
	return slices.DeleteFunc(m.Map.ListGroupIDs(), func(groupID uint32) bool { return m.Map.Groups[groupID].Move == nil })
}

func TestLoweredLimitCancelsTheMovesWithTheMostUncopiedBlocks(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.3)
	m.addNodes(1, 3, testDriveBytes)
	startedIDs := m.growOnce()
	if len(startedIDs) < 2 {
		t.Fatalf("the moving groups are %v, expected at least 2", startedIDs)
	}
	copiedID := startedIDs[len(startedIDs)-1]
	m.Summaries[copiedID].Classes[0].CopiedMoveId = m.Map.Groups[copiedID].Move.Id
	for _, expectedIDs := range [][]uint32{{copiedID}, {}} {
		m.setMaxConcurrentMoves(uint32(len(expectedIDs)))
		for range 2 {
			if actualIDs := m.growOnce(); !slices.Equal(actualIDs, expectedIDs) {
				t.Fatalf("with max_concurrent_moves=%d, the moving groups are %v, expected %v", len(expectedIDs), actualIDs, expectedIDs)
			}
		}
	}
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	m.setMaxConcurrentMoves(256)
	if len(m.growOnce()) == 0 {
		t.Error("no move started after max_concurrent_moves was raised")
	}
}

func TestPauseOfMovesNeitherPreventsNorCancelsTheMoveOfABlockedRebuild(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.3)
	m.setMaxConcurrentMoves(0)
	m.Summaries[1].Classes[0].SetMissingSlots(erasure.SlotSetOf(0))
	report := m.findReport(m.Map.Groups[1].DriveIds[0])
	report.AvailableBytes, report.Full = 0, true
	m.updateMembership()
	for range 2 {
		if actualIDs := m.growOnce(); !slices.Equal(actualIDs, []uint32{1}) {
			t.Fatalf("the moving groups are %v, expected only group 1", actualIDs)
		}
	}
}
