package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

const absentSite = 2

func TestAddedDrivesFillInsideTheLiveSites(t *testing.T) {
	for name, stopSite := range map[string]func(*model){
		"unavailable site":        func(m *model) { m.setSilence(time.Minute, 3, 6, 9, 12, 15) },
		"partly unavailable site": func(m *model) { m.setSilence(time.Minute, 3, 6, 9) },
		"removed site": func(m *model) {
			m.setSilence(time.Minute, 3, 6, 9, 12, 15)
			for nodeID := uint32(3); nodeID <= 15; nodeID += 3 {
				removed := m.Map.Nodes[nodeID].CloneVT()
				removed.State = clusterpb.Node_REMOVED
				m.apply(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{removed}})
			}
		},
	} {
		m := newModel(t, 4, 3)
		m.writeUntilFill(0.3)
		m.addNodes(1, 3, testDriveBytes)
		stopSite(m)
		m.SinceOutage[absentSite] = 0
		for _, summary := range m.Summaries {
			summary.Classes[0].SetMissingSlots(erasure.SlotSetOf(absentSite))
		}
		groupCount := len(m.Map.Groups)
		m.completeGrowth()
		for driveID, entity := range m.Map.Drives {
			fill := 1 - float64(m.findReport(driveID).AvailableBytes)/testDriveBytes
			if entity.NodeId > 12 && (fill > 0.15) != (m.Map.Nodes[entity.NodeId].Site != absentSite) {
				t.Errorf("%s: added drive %x has a fill of %.2f, expected about 0.24 in a live site and 0 in the other", name, driveID, fill)
			}
		}
		if len(m.Map.Groups) != groupCount {
			t.Errorf("%s: there are %d groups, expected %d", name, len(m.Map.Groups), groupCount)
		}
	}
}

func TestNoBalancingMoveStartsDuringAnUrgentRebuild(t *testing.T) {
	m := newModel(t, 4, 3)
	m.writeUntilFill(0.3)
	m.addNodes(1, 3, testDriveBytes)
	m.setSilence(time.Minute, 3, 6, 9, 12, 15)
	rebuilding := m.Map.Groups[1].CloneVT()
	rebuilding.SetRebuildingSlots(erasure.SlotSetOf(0))
	m.Summaries[1].Classes[0].SetMissingSlots(erasure.SlotSetOf(0))
	m.apply(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{rebuilding}})
	if movingIDs := m.growOnce(); len(movingIDs) > 0 {
		t.Errorf("groups %v are moving", movingIDs)
	}
}

func TestOnlyAbsentVoterIsAwaitedForFiveMinutes(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*model)
		expectedDelay time.Duration
	}{
		"eight working voters": {func(*model) {}, 5 * time.Minute},
		"another absent voter": {func(m *model) { m.setSilence(6*time.Second, 2) }, 20 * time.Second},
		"an unavailable site":  {func(m *model) { m.setSilence(6*time.Second, 3, 6, 9, 12) }, 20 * time.Second},
		"a voter in maintenance": {func(m *model) {
			node := m.Map.Nodes[2].CloneVT()
			node.MaintenanceUntilMs = m.NowMs + 1
			m.apply(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
		}, 20 * time.Second},
		"a voter that still receives its store": {func(m *model) {
			for nodeID := uint32(3); nodeID <= 9; nodeID++ {
				m.Nodes[nodeID].Heartbeat.IndexSpace = &controlpb.IndexSpace{StoreBytes: 900 << 30}
			}
		}, 20 * time.Second},
	} {
		m := newModel(t, 4, 1)
		m.apply(&clusterpb.MapUpdate{Cells: PlanCells(m.Observation)})
		test.modify(m)
		for _, silence := range []time.Duration{test.expectedDelay, test.expectedDelay + time.Second} {
			m.setSilence(silence, 1)
			cells := PlanCells(m.Observation)
			if isReplaced := len(cells) == 1 && !slices.Contains(cells[0].NodeIds, 1); isReplaced != (silence > test.expectedDelay) {
				t.Errorf("%s: after %v, the plan is %v", name, silence, cells)
			}
		}
	}
}

func TestDownEpochEndsWithTheReturnOfItsNode(t *testing.T) {
	m := newModel(t, 4, 1)
	m.Map.Header.ClusterVersion = uint32(release.DownEpochs)
	for _, step := range []struct {
		silence                   time.Duration
		nextEpoch, expectedResult uint64
	}{{time.Minute, 7, 7}, {time.Minute, 8, 7}, {0, 9, 0}, {time.Minute, 10, 10}} {
		m.setSilence(step.silence, 1)
		m.apply(&clusterpb.MapUpdate{Nodes: RecordDownEpoch(m.Map, nil, step.nextEpoch)})
		if actual := m.Map.Nodes[1].DownEpoch; actual != step.expectedResult || m.Map.Nodes[2].DownEpoch != 0 {
			t.Errorf("%+v: down_epoch is %d", step, actual)
		}
	}
}
