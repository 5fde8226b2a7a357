package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// The drives of newFullSiteModel. Both are in site 0.
const sourceDriveID, emptyDriveID = 4 << 8, 13 << 8

// newFullSiteModel returns a cluster in which only the empty drive has space for a slot. It has space for all slots of the source drive.
func newFullSiteModel(t *testing.T) *model {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.75)
	for driveID := range m.Map.Drives {
		m.findReport(driveID).AvailableBytes = testDriveBytes / 50
	}
	m.Nodes[emptyDriveID>>8] = NodeObservation{Heartbeat: &controlpb.HeartbeatRequest{
		Node:   &clusterpb.Node{Id: emptyDriveID >> 8, Name: "added", Roles: &clusterpb.Roles{Storage: true}},
		Drives: []*clusterpb.DriveReport{{Id: emptyDriveID, Path: "/0", CapacityBytes: testDriveBytes, AvailableBytes: testDriveBytes, MountPoint: true}},
	}}
	m.updateMembership()
	return m
}

func (m *model) drainDrive(driveID uint64) {
	draining := m.Map.Drives[driveID].CloneVT()
	draining.State = clusterpb.Drive_DRAINING
	m.apply(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{draining}})
}

// requireSpaceForSource requires that the empty drive has space for the slots of the source drive beside the moves from other drives.
func (m *model) requireSpaceForSource() {
	m.t.Helper()
	var neededBytes, movedBytes uint64
	for _, group := range m.Map.Groups {
		slotBytes := cluster.CountSlotBlocks(m.Summaries[group.Id]) * drive.BlockSize
		if slices.Contains(group.DriveIds, sourceDriveID) {
			neededBytes += slotBytes
		}
		if group.Move.GetDestinationDriveId() == emptyDriveID && group.DriveIds[group.Move.Slot] != sourceDriveID {
			movedBytes += slotBytes
		}
	}
	if neededBytes+movedBytes > testDriveBytes {
		m.t.Errorf("moves take %d of the %d bytes of the empty drive, and the source drive's slots need %d", movedBytes, uint64(testDriveBytes), neededBytes)
	}
}

func TestMovesLeaveSpaceForALostDrive(t *testing.T) {
	for name, causeMoves := range map[string]func(*model){
		"balancing": func(*model) {},
		"drain":     func(m *model) { m.drainDrive(7 << 8) },
		"blocked rebuilds": func(m *model) {
			for _, group := range m.Map.Groups {
				if slot := slices.Index(group.DriveIds, 7<<8); slot >= 0 {
					m.Summaries[group.Id].Classes[0].SetMissingSlots(erasure.SlotSetOf(slot))
				}
			}
			m.findReport(7<<8).AvailableBytes, m.findReport(7<<8).Full = 0, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFullSiteModel(t)
			causeMoves(m)
			m.failDrives(sourceDriveID)
			m.growOnce()
			m.requireSpaceForSource()
			m.replaceLostSlots()
		})
	}
}

func TestBalancingLeavesSpaceForAnOfflineDrive(t *testing.T) {
	m := newFullSiteModel(t)
	m.failDrives(sourceDriveID)
	m.SinceOutage[0] = 0 // The drive does not count as lost yet.
	m.growOnce()
	m.requireSpaceForSource()
}

func TestBalancingLeavesSpaceForADrainWhoseGroupsAreFenced(t *testing.T) {
	m := newFullSiteModel(t)
	m.drainDrive(sourceDriveID)
	for _, group := range m.Map.Groups {
		if slices.Contains(group.DriveIds, sourceDriveID) {
			group.State = clusterpb.Group_FENCING
		}
	}
	m.growOnce()
	m.requireSpaceForSource()
}

func TestRunningMovesAreCancelledOnlyIfTheirSpaceIsNeeded(t *testing.T) {
	for name, retireSource := range map[string]func(*model){
		"rebuild": func(m *model) { m.failDrives(sourceDriveID) },
		"drain":   func(m *model) { m.drainDrive(sourceDriveID) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newFullSiteModel(t)
			m.growOnce()
			retireSource(m)
			m.growOnce()
			m.requireSpaceForSource()

			m = newModel(t, 4, 3)
			m.writeUntilFill(0.3)
			m.addNodes(1, 3, testDriveBytes)
			startedIDs := m.growOnce()
			retireSource(m)
			if actualIDs := m.growOnce(); len(startedIDs) == 0 || !slices.Equal(actualIDs, startedIDs) {
				t.Errorf("with free space, the moving groups are %v, expected %v", actualIDs, startedIDs)
			}
		})
	}
}

// The empty drive cannot take a second slot of its group, so only moves can make space for that slot.
func TestBalancingContinuesBesideALostSlotThatFitsNowhere(t *testing.T) {
	m := newFullSiteModel(t)
	for _, group := range m.Map.Groups {
		if slot := slices.Index(group.DriveIds, sourceDriveID); slot >= 0 && CountSlots(m.Map)[emptyDriveID] == 0 {
			group.DriveIds[(slot+cluster.SiteCount)%len(group.DriveIds)] = emptyDriveID
		} else if slot >= 0 {
			delete(m.Summaries, group.Id)
		}
	}
	m.failDrives(sourceDriveID)
	m.growOnce()
	if movingIDs := m.growOnce(); !slices.ContainsFunc(movingIDs, func(groupID uint32) bool { return m.Map.Groups[groupID].Move.DestinationDriveId == emptyDriveID }) {
		t.Errorf("none of the moves of groups %v goes to the empty drive", movingIDs)
	}
}
