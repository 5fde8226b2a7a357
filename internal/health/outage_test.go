package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

const outageEpoch = 10

// startOutage takes the third site down before outageEpoch, and opens the extent in extentEpoch.
func (m *model) startOutage(extentEpoch uint64) {
	m.Header.Epoch = outageEpoch + 1
	m.Header.ControlNodes = []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}
	m.Cells = map[uint32]*clusterpb.Cell{1: {Id: 1, NodeIds: slices.Clone(m.Header.ControlNodes)}}
	for nodeID := uint32(3); nodeID <= modelNodeCount; nodeID += 3 {
		m.markDown(nodeID)
		m.Nodes[nodeID].DownEpoch = outageEpoch
	}
	m.class.State, m.class.BlockCount = clusterpb.Extent_OPEN, 0
	m.Status.OpenEpochs = map[uint32]*controlpb.OpenEpochs{1: {Oldest: extentEpoch, OldestInUse: extentEpoch}}
}

func TestCheckStopDuringOutage(t *testing.T) {
	const noMargin = "margin of 0"
	modifyOutage := func(modify func(*model)) func(*model) {
		return func(m *model) {
			m.startOutage(outageEpoch)
			modify(m)
		}
	}
	runGuardCases(t, (*Snapshot).CheckStop, []guardCase{
		{"an extent of the outage", modifyOutage(func(*model) {}), []uint32{10}, ""},
		{"an earlier extent", func(m *model) { m.startOutage(outageEpoch - 1) }, []uint32{10}, noMargin},
		{"an extent of an unknown epoch", modifyOutage(func(m *model) { m.Status.OpenEpochs = nil }), []uint32{10}, noMargin},
		{"nodes that were up meanwhile", modifyOutage(func(m *model) {
			m.Nodes[3].DownEpoch, m.Nodes[6].DownEpoch, m.Nodes[9].DownEpoch = 0, outageEpoch+1, outageEpoch+1
		}), []uint32{10}, noMargin},
		{"slots that had other drives", modifyOutage(func(m *model) { m.class.SetMissingSlots(erasure.SlotSetOf(2, 5, 8)) }), []uint32{10}, noMargin},
		{"an empty provisional seal", func(m *model) {
			m.startOutage(outageEpoch - 1)
			m.class.HasProvisionalSeal = true
		}, []uint32{10}, ""},
		{"the destination of a move", modifyOutage(func(m *model) { m.group.Move = &clusterpb.SlotMove{Slot: 0, DestinationDriveId: 13} }), []uint32{10, 13}, noMargin},
		{"a node without slots", modifyOutage(func(*model) {}), []uint32{10, 13}, ""},
		{"a voter", modifyOutage(func(*model) {}), []uint32{2}, "would have 5 live voters"},
	})
}

func TestPlanStop(t *testing.T) {
	for name, test := range map[string]struct {
		modify                           func(*model)
		targetID, expectedSpareID        uint32
		expectsFence, expectsPendingStep bool
	}{
		"a voter":                      {func(m *model) { m.startOutage(outageEpoch) }, 2, 11, false, true},
		"an earlier extent":            {func(m *model) { m.startOutage(outageEpoch - 1) }, 10, 0, true, true},
		"an extent that awaits a seal": {func(m *model) { m.startOutage(outageEpoch - 1); m.Status.OpenEpochs[1].OldestInUse = 0 }, 10, 0, false, true},
		"a spare that is still a member": {func(m *model) {
			m.startOutage(outageEpoch)
			m.markDown(14)
			m.addLearner(11)
		}, 2, 0, false, false},
		"a spare that another request is to stop": {func(m *model) {
			m.startOutage(outageEpoch)
			m.markDown(14)
			m.Nodes[11].StopRequestedUntilMs = m.Now.Add(time.Second).UnixMilli()
		}, 2, 0, false, false},
		"a spare whose stop request has expired": {func(m *model) {
			m.startOutage(outageEpoch)
			m.Nodes[11].StopRequestedUntilMs = m.Now.UnixMilli()
		}, 2, 11, false, true},
		"no margin after the steps": {func(m *model) { m.startOutage(outageEpoch - 1); m.markDown(10) }, 2, 0, false, false},
	} {
		m := newModel()
		test.modify(m)
		change, steps := m.takeSnapshot().PlanStop(m.selectTargets([]uint32{test.targetID}))
		if (len(change.GetGroups()) > 0) != test.expectsFence || (len(steps) > 0) != test.expectsPendingStep || (len(change.GetCells()) > 0) != (test.expectedSpareID != 0) {
			t.Errorf("%s: the change is {%v} and the steps are %q", name, change, steps)
		} else if test.expectedSpareID != 0 && (change.Cells[0].NodeIds[1] != test.expectedSpareID || change.Header.ControlNodes[1] != test.expectedSpareID) {
			t.Errorf("%s: the change is {%v}, expected node %d in position 1", name, change, test.expectedSpareID)
		}
	}
}

func (m *model) addLearner(nodeID uint32) {
	m.members = append(m.members, &replicationpb.MemberReport{NodeId: nodeID, StoreId: uint64(nodeID), Role: replicationpb.Role_ROLE_LEARNER})
}

func TestOutageReportsTheDaysOfWritesThatFit(t *testing.T) {
	const capacityBytes, slotBytes = 1 << 40, 1 << 30
	m := newModel()
	m.Now = m.Now.Add(48 * time.Hour)
	m.startOutage(outageEpoch)
	geometry, _ := erasure.TwoSiteGeometry(12, 2)
	m.class.State, m.class.Geometry, m.class.BlockCount = clusterpb.Extent_SEALED, uint32(geometry), slotBytes/drive.BlockSize
	for _, node := range m.Status.Nodes {
		report := node.LastHeartbeat.Drives[0]
		report.CapacityBytes = capacityBytes
		// The first site is the fuller one, with 20 GiB in five drives.
		report.AvailableBytes = uint64(drive.ComputeDefaultReserve(capacityBytes, drive.ClassClient)) + 4*slotBytes*uint64(m.Nodes[node.Id].Site+1)
		m.Nodes[node.Id].DownSinceMs = m.Now.Add(-24*time.Hour - 5*time.Minute).UnixMilli()
	}
	status := m.takeSnapshot().DescribeStatus()
	if capacity := status.Capacity; capacity.TwoSiteWriteBytes != 10*slotBytes || capacity.TwoSiteWriteDays == nil || *capacity.TwoSiteWriteDays != 5 {
		t.Fatalf("the capacity is %+v, expected 10 GiB and 5 days", capacity)
	}
	for id, expected := range map[string]string{"SITE_DARK": "space for 5.0 more days", "OUTAGE_SPACE_LOW": "5.0 days"} {
		if !slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool {
			return finding.ID == id && strings.Contains(finding.Affected[0], expected)
		}) {
			t.Errorf("the findings are %+v, expected %s with %q", status.Findings, id, expected)
		}
	}
}
