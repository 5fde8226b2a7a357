package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
)

func (m *model) emptyGroup(groupID uint32) {
	for _, driveID := range m.Map.Groups[groupID].DriveIds {
		m.findReport(driveID).AvailableBytes += cluster.CountSlotBlocks(m.Summaries[groupID]) * drive.BlockSize
	}
	m.Summaries[groupID] = nil
	m.addExtent(groupID, 0)
}

func TestChurnDoesNotPreventRebalancing(t *testing.T) {
	for _, addsDrives := range []bool{true, false} {
		m := newModel(t, 4, 3)
		m.writeUntilFill(0.7)
		m.completeGrowth()
		m.emptyGroup(1)
		m.completeGrowth()
		expected := 0.1
		if addsDrives {
			m.addNodes(2, 3, testDriveBytes)
			expected += 0.15 // A drive can have the empty slot.
		} else {
			m.NowMs += churnPeriodMs
		}
		movedBytes := m.completeGrowth()
		if _, deviation := m.measureFill(); movedBytes == 0 || deviation > expected {
			t.Errorf("with addsDrives %t, %d bytes moved, and the deviation is %.2f, expected at most %.2f", addsDrives, movedBytes, deviation, expected)
		}
	}
}

// Each drive holds a few extents per slot. Each round deletes the extents of one group, and writes as many bytes again.
func TestChurnOnFullDrivesMovesNoSlotBack(t *testing.T) {
	const fill = 0.7
	m := newModel(t, 4, 3)
	m.writeUntilFill(fill)
	m.completeGrowth()
	hasLeft := map[[2]uint64]bool{}
	var moveCount, returnCount int
	groupIDs := m.Map.ListGroupIDs()
	for round := range 200 {
		before, emptiedID := m.Map, groupIDs[round%len(groupIDs)]
		m.emptyGroup(emptiedID)
		m.completeGrowth()
		m.writeUntilFill(fill)
		for _, groupID := range groupIDs {
			for slot, driveID := range m.Map.Groups[groupID].DriveIds {
				if formerID := before.Groups[groupID].DriveIds[slot]; formerID != driveID {
					moveCount++
					hasLeft[[2]uint64{uint64(groupID), formerID}] = true
					if hasLeft[[2]uint64{uint64(groupID), driveID}] {
						returnCount++
					}
				}
			}
		}
	}
	if returnCount > 0 {
		t.Errorf("%d of %d moves returned a slot to a drive that it had left", returnCount, moveCount)
	}
}
