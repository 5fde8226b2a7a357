package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/test/knownissue"
)

// Each drive holds a few extents per slot. Each round deletes the extents of one group, and writes as many bytes again.
func TestChurnOnFullDrivesMovesNoSlotBack(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `moves returned a slot to a drive that it had left`})
	const fill = 0.7
	m := newModel(t, 4, 3)
	m.writeUntilFill(fill)
	m.completeGrowth()
	hasLeft := map[[2]uint64]bool{}
	var moveCount, returnCount int
	groupIDs := m.Map.ListGroupIDs()
	for round := range 200 {
		before, emptiedID := m.Map, groupIDs[round%len(groupIDs)]
		for _, driveID := range before.Groups[emptiedID].DriveIds {
			m.findReport(driveID).AvailableBytes += cluster.CountSlotBlocks(m.Summaries[emptiedID]) * drive.BlockSize
		}
		m.Summaries[emptiedID] = nil
		m.addExtent(emptiedID, 0)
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
