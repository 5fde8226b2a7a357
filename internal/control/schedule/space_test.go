package schedule

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// writeSlot charges a slot of the group to the drive, and releases nothing on its former drive.
func (m *model) writeSlot(groupID uint32, driveID uint64) {
	m.t.Helper()
	slotBytes, report := cluster.CountSlotBlocks(m.Summaries[groupID])*drive.BlockSize, m.findReport(driveID)
	if slotBytes > report.AvailableBytes {
		m.t.Fatalf("drive %x has %d bytes available, and received a slot of %d bytes", driveID, report.AvailableBytes, slotBytes)
	}
	report.AvailableBytes -= slotBytes
}

// replaceLostSlots rebuilds the slots of lost drives, and requires that none remains.
func (m *model) replaceLostSlots() {
	m.t.Helper()
	changed := m.planSlotChanges()
	for _, group := range changed {
		for slot := range group.RebuildingSlots().All() {
			m.writeSlot(group.Id, group.DriveIds[slot])
		}
	}
	m.apply(&clusterpb.MapUpdate{Groups: changed})
	for driveID, slotCount := range CountSlots(m.Map) {
		if !m.Map.IsDriveOnline(driveID) {
			m.t.Fatalf("%d slots of the lost drive %x were not replaced", slotCount, driveID)
		}
	}
}

// addExtentsWithoutSite gives every group two-site extents that are factor times as large as its first class.
func (m *model) addExtentsWithoutSite(site int, factor uint64) {
	for groupID, summary := range m.Summaries {
		geometry, err := erasure.TwoSiteGeometry(len(m.Map.Groups[groupID].DriveIds), site)
		if err != nil {
			m.t.Fatal(err)
		}
		summary.Classes = append(summary.Classes, &clusterpb.ExtentClass{
			State: clusterpb.Extent_SEALED, Geometry: uint32(geometry), BlockCount: factor * summary.Classes[0].BlockCount,
		})
	}
}

func TestExtentsThatOmitASiteNeedNoSpaceThere(t *testing.T) {
	const driveID = 4 << 8
	newFullModel := func(t *testing.T) *model {
		m := newModel(t, 4, 3)
		m.writeUntilFill(0.3)
		m.addExtentsWithoutSite(int(m.Map.Nodes[m.Map.Drives[driveID].NodeId].Site), 3)
		return m
	}
	t.Run("rebuild", func(t *testing.T) {
		m := newFullModel(t)
		m.failDrives(driveID)
		m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
		if slotCount := CountSlots(m.Map)[driveID]; slotCount > 0 {
			t.Errorf("%d slots of the failed drive were not replaced", slotCount)
		}
	})
	t.Run("drain", func(t *testing.T) {
		m := newFullModel(t)
		m.drainDrive(driveID)
		changed := PlanGrowth(m.Observation, m.random)
		if len(changed) == 0 || changed[0].DriveIds[changed[0].Move.Slot] != driveID {
			t.Fatalf("the changed groups are %v, expected a move from the draining drive", changed)
		}
		group := changed[0]
		m.apply(&clusterpb.MapUpdate{Groups: changed})
		for _, class := range m.Summaries[group.Id].Classes {
			if m.isMoveComplete(group) {
				t.Fatalf("the move is complete without a recorded copy of %v", class)
			}
			class.CopiedMoveId = group.Move.Id
		}
	})
}

func TestRebalancingLeavesSpaceForARebuild(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.6)
	m.setSilence(time.Hour, 1)
	m.replaceLostSlots()
	m.setSilence(0, 1)
	moveCount := 0
	for changed := PlanGrowth(m.Observation, m.random); len(changed) > 0; changed = PlanGrowth(m.Observation, m.random) {
		m.apply(&clusterpb.MapUpdate{Groups: changed})
		for _, group := range changed {
			if group.Move != nil {
				moveCount++
				m.writeSlot(group.Id, group.Move.DestinationDriveId)
				slotBytes := cluster.CountSlotBlocks(m.Summaries[group.Id]) * drive.BlockSize
				report := m.findReport(group.Move.DestinationDriveId)
				clientBytes := int64(report.AvailableBytes) - drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassClient)
				if clientBytes < int64(slotBytes) {
					t.Errorf("a move of %d bytes has left %d bytes for clients, expected at least as many", slotBytes, clientBytes)
				}
				m.Summaries[group.Id].Classes[0].CopiedMoveId = group.Move.Id
			}
		}
		m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	}
	if moveCount == 0 {
		t.Fatal("no slot moved to the node that returned")
	}
	m.failDrives(4 << 8)
	m.replaceLostSlots()
}

func TestRebuildAvoidsADriveThatIsFilledByFormerSlots(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.6)
	m.setSilence(time.Hour, 1)
	m.replaceLostSlots()
	m.completeGrowth()
	m.setSilence(0, 1)
	for _, report := range m.Nodes[1].Heartbeat.Drives {
		report.AvailableBytes = testDriveBytes / 100
	}
	m.failDrives(4 << 8)
	m.replaceLostSlots()
}
