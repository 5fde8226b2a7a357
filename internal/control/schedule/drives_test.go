package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func (m *model) expectDriveState(driveID uint64, expected clusterpb.Drive_State) {
	m.t.Helper()
	m.updateMembership()
	if actual := m.Map.Drives[driveID].State; actual != expected {
		m.t.Fatalf("drive %x is %v, expected %v", driveID, actual, expected)
	}
}

func (m *model) completeRebuilds() {
	for _, group := range m.Map.Groups {
		rebuilt := group.CloneVT()
		rebuilt.FormerDrives = nil
		m.apply(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{rebuilt}})
	}
}

func TestSupersededDriveIsRemovedOnlyAfterItsRebuild(t *testing.T) {
	m := newModel(t, 4, 3)
	driveID := m.Map.Groups[1].DriveIds[0]
	m.findReport(driveID).Id = 1 << 40
	m.expectDriveState(driveID, clusterpb.Drive_FAILED)
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	if slotCount := CountSlots(m.Map)[driveID]; slotCount != 0 {
		t.Fatalf("the failed drive has %d slots, expected 0", slotCount)
	}
	m.expectDriveState(driveID, clusterpb.Drive_FAILED)
	m.completeRebuilds()
	m.expectDriveState(driveID, clusterpb.Drive_REMOVED)
}

func TestDrainResumesAfterATransientFailure(t *testing.T) {
	m := newModel(t, 4, 3)
	drive := m.Map.Drives[m.Map.Groups[1].DriveIds[0]].CloneVT()
	drive.State = clusterpb.Drive_DRAINING
	m.apply(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{drive}})
	m.failDrives(drive.Id)
	m.expectDriveState(drive.Id, clusterpb.Drive_FAILED)
	m.findReport(drive.Id).Failure = ""
	m.expectDriveState(drive.Id, clusterpb.Drive_DRAINING)
}
