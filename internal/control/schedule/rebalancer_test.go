package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func newBalancedModel(t *testing.T, nodesPerSite, drivesPerNode int) *model {
	m := newModel(t, nodesPerSite, drivesPerNode)
	for _, groupID := range m.Map.ListGroupIDs() {
		m.addExtent(groupID, 1e9)
	}
	m.writeUntilFill(0.5)
	m.completeGrowth()
	return m
}

// startRebuilds replaces the slots of lost drives and marks them missing. It returns their destinations.
func (m *model) startRebuilds() (destinations []uint64) {
	replaced := m.planSlotChanges()
	m.apply(&clusterpb.MapUpdate{Groups: replaced})
	for _, group := range replaced {
		m.Summaries[group.Id].Classes[0].SetMissingSlots(group.RebuildingSlots())
		for slot := range group.RebuildingSlots().All() {
			destinations = append(destinations, group.DriveIds[slot])
		}
	}
	return destinations
}

func (m *model) finishRebuilds() {
	for _, summary := range m.Summaries {
		summary.Classes[0].SetMissingSlots(erasure.SlotSet{})
	}
}

func (m *model) plansMove() bool {
	return slices.ContainsFunc(m.planGrowth(), func(group *clusterpb.Group) bool { return group.Move != nil })
}

func TestFailureStartsNoRebalancing(t *testing.T) {
	m := newBalancedModel(t, 20, 3)
	m.failDrives(1<<8, 2<<8, 4<<8)
	if m.plansMove() {
		t.Error("a move is planned before the slots are replaced")
	}
	m.startRebuilds()
	m.finishRebuilds()
	for _, planner := range []GrowthPlanner{m.planner, {}} { // The second is that of a new leader.
		m.planner = planner
		m.TermDuration += 24 * time.Hour
		if movedBytes := m.completeGrowth(); movedBytes > 0 {
			t.Errorf("%d bytes were moved after the rebuild, expected none", movedBytes)
		}
	}
}

func TestMovesWaitForRebuildsForLimitedTime(t *testing.T) {
	causes := map[string]func(*model){
		"added drives": func(m *model) { m.addNodes(1, 3, testDriveBytes) },
		"drain":        func(m *model) { m.Map.Drives[3<<8].State = clusterpb.Drive_DRAINING },
	}
	ends := map[string]func(*model){
		"rebuilt": func(m *model) {
			m.finishRebuilds()
			m.apply(&clusterpb.MapUpdate{Groups: m.planGrowth()})
		},
		"timeout": func(m *model) { m.TermDuration += maxMoveDeferral },
	}
	for causeName, cause := range causes {
		for endName, end := range ends {
			m := newBalancedModel(t, 16, 3)
			m.failDrives(1 << 8)
			cause(m)
			movesBeforeReplacement := m.plansMove()
			m.startRebuilds()
			if movesBeforeReplacement || m.plansMove() {
				t.Errorf("%s: a move is planned before the end of the rebuild", causeName)
			}
			if end(m); !m.plansMove() {
				t.Errorf("%s, %s: no move is planned", causeName, endName)
			}
		}
	}
}

func TestNewLeaderFillsAddedDrives(t *testing.T) {
	m := newBalancedModel(t, 16, 3)
	m.addNodes(1, 3, testDriveBytes)
	m.planner = GrowthPlanner{}
	m.completeGrowth()
	if _, deviation := m.measureFill(); deviation > 0.1 {
		t.Errorf("the deviation is %.2f, expected at most 0.1", deviation)
	}
}

func TestChurnMovesNoSlotBackAndForth(t *testing.T) {
	m := newBalancedModel(t, 6, 3)
	meanBlockCount := m.Summaries[1].Classes[0].BlockCount
	moveCount := 0
	for second := range 360 {
		m.TermDuration += time.Second
		for _, groupID := range m.Map.ListGroupIDs() {
			m.Summaries[groupID].Classes[0].BlockCount = meanBlockCount/2 + m.random.Uint64N(meanBlockCount)
		}
		if second == 0 {
			m.TermDuration += minPassInterval
			m.Map.Drives[1<<8].Full = true
		}
		changed := m.planGrowth()
		m.apply(&clusterpb.MapUpdate{Groups: changed})
		for _, group := range changed {
			m.Summaries[group.Id].Classes[0].CopiedMoveId = group.Move.GetId()
		}
		m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
		moveCount += len(changed)
	}
	t.Logf("%d moves", moveCount)
	if slotCount := 12 * len(m.Map.Groups); moveCount == 0 || moveCount > slotCount/5 {
		t.Errorf("%d moves among %d slots, expected from one to a fifth", moveCount, slotCount)
	}
}

func TestSlotsOfReplacedDriveAreSpreadOverMachines(t *testing.T) {
	m := newBalancedModel(t, 30, 3)
	m.findReport(1 << 8).Id = 1<<8 | 9 // An empty drive has the lowest load.
	m.updateMembership()
	m.updateMembership()
	m.startRebuilds()
	m.failDrives(4 << 8)
	m.startRebuilds()
	rebuildCounts := map[uint32]int{}
	for _, group := range m.Map.Groups {
		for slot := range group.RebuildingSlots().All() {
			rebuildCounts[m.Map.Drives[group.DriveIds[slot]].NodeId]++
		}
	}
	// Each drive has about 8 ingest slots and 8 wide ones. A wide group excludes two thirds of the machines.
	if highestCount := slices.Max(slices.Collect(maps.Values(rebuildCounts))); highestCount > 2 || len(rebuildCounts) < 25 {
		t.Errorf("the rebuilds by node are %v, expected at most 2 each, on at least 25 of the 30 nodes", rebuildCounts)
	}
}

func TestSmallSlotsAreRebuiltOnTheReplacementDrive(t *testing.T) {
	const replacementID = 1<<8 | 9
	m := newModel(t, 30, 3)
	for _, groupID := range m.Map.ListGroupIDs() {
		m.addExtent(groupID, 1e6)
	}
	m.findReport(1 << 8).Id = replacementID
	m.updateMembership()
	m.updateMembership()
	destinations := m.startRebuilds()
	if others := slices.DeleteFunc(slices.Clone(destinations), func(driveID uint64) bool { return driveID == replacementID }); len(others) > len(destinations)/3 {
		t.Errorf("the destinations are %x, expected at least two thirds to be %x", destinations, replacementID)
	}
}
