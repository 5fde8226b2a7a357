package schedule

import (
	"maps"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// setSiteDrives gives the drives of the nodes of site 0 from firstNodeID to lastNodeID the state.
func (m *model) setSiteDrives(firstNodeID, lastNodeID uint32, state clusterpb.Drive_State) {
	update := &clusterpb.MapUpdate{}
	for _, entity := range m.Map.Drives {
		if m.Map.Nodes[entity.NodeId].Site == 0 && entity.NodeId >= firstNodeID && entity.NodeId <= lastNodeID {
			changed := entity.CloneVT()
			changed.State = state
			update.Drives = append(update.Drives, changed)
		}
	}
	m.apply(update)
}

// countRebuildsByNode returns the number of rebuilding slots of each node.
func (m *model) countRebuildsByNode() map[uint32]int {
	slotCounts := map[uint32]int{}
	for _, group := range m.Map.Groups {
		for slot := range group.RebuildingSlots().All() {
			slotCounts[m.Map.Drives[group.DriveIds[slot]].NodeId]++
		}
	}
	return slotCounts
}

// newModelWithLostSite returns eight machines per site, and a site 0 whose drives are removed. Its eight replacements
// have node IDs from 25, and only the first is eligible. The other sites have no further drives.
func newModelWithLostSite(t *testing.T) *model {
	m := newModel(t, 8, 5)
	for groupID := range m.Map.Groups {
		m.addExtent(groupID, 1<<30)
	}
	m.addNodes(8, 5, testDriveBytes)
	for _, entity := range m.Map.Drives {
		if node := m.Map.Nodes[entity.NodeId]; node.Id > 24 && node.Site != 0 {
			entity.State = clusterpb.Drive_REMOVED
		}
	}
	m.setSiteDrives(1, 24, clusterpb.Drive_REMOVED)
	m.setSiteDrives(26, 48, clusterpb.Drive_FAILED)
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	return m
}

func TestFirstReplacementMachineLeavesSlotsToLaterOnes(t *testing.T) {
	m := newModelWithLostSite(t)
	const slotsPerMachine = 5 * 8
	if changed := m.planSlotChanges(); len(changed) > 0 || m.countRebuildsByNode()[25] != slotsPerMachine {
		t.Fatalf("the first machine has %v slots, and %d more groups change, expected %d and none", m.countRebuildsByNode(), len(changed), slotsPerMachine)
	}
	m.setSiteDrives(26, 48, clusterpb.Drive_ACTIVE)
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	if slotCounts := slices.Collect(maps.Values(m.countRebuildsByNode())); len(slotCounts) != 8 || slices.Min(slotCounts) < slotsPerMachine-3 || slices.Max(slotCounts) > slotsPerMachine+3 {
		t.Errorf("the machines rebuild %v slots, expected about %d each", slotCounts, slotsPerMachine)
	}
}

func TestSmallerReplacementSiteReceivesEverySlotInTurn(t *testing.T) {
	m := newModelWithLostSite(t)
	for range 8 {
		m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)}) // No extent lacks a shard, so the rebuilds end.
		m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	}
	for _, group := range m.Map.Groups {
		if unusable := cluster.SelectSlots(group, func(driveID uint64) bool { return !m.Map.IsDriveUsable(driveID) }); !unusable.IsEmpty() {
			t.Fatalf("slots %v of group %d were not replaced", unusable, group.Id)
		}
	}
}

func TestSlotsOfLostDriveAreRebuiltOnDifferentMachines(t *testing.T) {
	m := newModel(t, 10, 3)
	for groupID := range m.Map.Groups {
		m.addExtent(groupID, 300<<30)
	}
	m.addNodes(1, 1, testDriveBytes) // An empty drive has the lowest load.
	m.failDrives(m.Map.Groups[1].DriveIds[0])
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	if slotCounts := slices.Collect(maps.Values(m.countRebuildsByNode())); len(slotCounts) < 6 || slices.Max(slotCounts) > 2 {
		t.Errorf("the machines rebuild %v slots, expected at least 6 machines with at most 2 each", slotCounts)
	}
}
