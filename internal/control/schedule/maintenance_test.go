package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestMaintenanceDoesNotDeferRebuildOfReplacedDrive(t *testing.T) {
	const driveID, newID = 1 << 8, 99 << 8
	m := newModel(t, 4, 3)
	node := m.Map.Nodes[1].CloneVT()
	node.MaintenanceUntilMs = m.NowMs + 1000
	m.apply(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
	m.failDrives(driveID)
	if groups := m.planSlotChanges(); len(groups) > 0 {
		t.Fatalf("the failed drive may return, but the plan has %v", groups)
	}
	report := m.findReport(driveID)
	report.Id, report.Failure = newID, ""
	m.updateMembership()
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	for _, group := range m.Map.Groups {
		if slices.Contains(group.DriveIds, driveID) {
			t.Errorf("group %d still has the replaced drive", group.Id)
		}
	}
}
