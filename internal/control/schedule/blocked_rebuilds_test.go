package schedule

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestSlotIsReassignedIfItsDriveFillsDuringTheRebuild(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.3)
	groupID := m.Map.ListGroupIDs()[0]
	m.failDrives(m.Map.Groups[groupID].DriveIds[0])
	m.replaceLostSlots()
	m.Summaries[groupID].Classes[0].SetMissingSlots(m.Map.Groups[groupID].RebuildingSlots())
	fullDriveID := m.Map.Groups[groupID].DriveIds[0]
	m.findReport(fullDriveID).AvailableBytes = 0
	m.updateMembership()
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	m.completeGrowth()
	if m.Map.Groups[groupID].DriveIds[0] == fullDriveID {
		t.Errorf("slot 0 of group %d still awaits its rebuild on the full drive %x", groupID, fullDriveID)
	}
}

func TestBlockedRebuildMovesDuringAnOutageOnlyToADriveWithSpace(t *testing.T) {
	for _, hasSpace := range []bool{true, false} {
		m := newModel(t, 4, 3)
		m.writeUntilFill(0.3)
		group := m.Map.Groups[1]
		m.Summaries[1].Classes[0].SetMissingSlots(erasure.SlotSetOf(0))
		slotBytes := uint64(m.countMissingBytes(group)[0])
		for driveID := range m.Map.Drives {
			if !hasSpace {
				m.findReport(driveID).AvailableBytes = slotBytes + 1<<30 // The slot would reach into the reserve.
			}
		}
		report := m.findReport(group.DriveIds[0])
		report.AvailableBytes, report.Full = 1<<30, true
		m.setSilence(time.Minute, 3, 6, 9, 12)
		changed := PlanGrowth(m.Observation, m.random)
		isMoved := len(changed) == 1 && changed[0].Id == 1 && changed[0].Move != nil && changed[0].Move.Slot == 0
		if isMoved != hasSpace || !hasSpace && len(changed) > 0 {
			t.Errorf("with hasSpace %t, the changed groups are %v", hasSpace, changed)
		}
	}
}
