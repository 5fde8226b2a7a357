package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestGroupThatLostSevenDrivesIsReassignedOnceAllAreRemoved(t *testing.T) {
	m := newModel(t, 4, 3)
	m.addExtent(1, 1e9)
	var lostIDs []uint64
	for _, slot := range []int{0, 3, 6, 9, 1, 4, 7} {
		lostIDs = append(lostIDs, m.Map.Groups[1].DriveIds[slot])
	}
	m.failDrives(lostIDs...)
	for index, driveID := range lostIDs {
		m.Map.Drives[driveID].State = clusterpb.Drive_REMOVED
		isReassigned := slices.ContainsFunc(m.planSlotChanges(), func(group *clusterpb.Group) bool {
			return group.Id == 1 && group.RebuildingSlots().Count() == len(lostIDs)
		})
		if expected := index == len(lostIDs)-1; isReassigned != expected {
			t.Errorf("with %d removed drives, isReassigned is %t, expected %t", index+1, isReassigned, expected)
		}
	}
}
