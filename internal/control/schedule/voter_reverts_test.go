package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

func (m *model) setReplicaCount(replicaCount uint32, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		m.Nodes[nodeID].Heartbeat.IndexSpace = &controlpb.IndexSpace{IndexReplicaCount: replicaCount}
	}
}

func (m *model) updateCells() { m.apply(&clusterpb.MapUpdate{Cells: PlanCells(m.Observation)}) }

func TestReplacementIsRevertedUntilItIsHalfDone(t *testing.T) {
	const memberID = 1
	for name, test := range map[string]struct {
		modify             func(m *model, spareID uint32)
		version            release.Version
		isReverted, isKept bool
	}{
		"no replica copied": {modify: func(*model, uint32) {}, isReverted: true},
		"nearly half":       {modify: func(m *model, spareID uint32) { m.setReplicaCount(49, spareID) }, isReverted: true},
		"half":              {modify: func(m *model, spareID uint32) { m.setReplicaCount(50, spareID) }},
		"an empty store":    {modify: func(m *model, _ uint32) { m.setReplicaCount(0, memberID) }, isKept: true},
		"a failed store":    {modify: func(m *model, _ uint32) { m.Nodes[memberID].Heartbeat.IndexFailure = "failed" }, isKept: true},
		"an unknown spare":  {modify: func(m *model, spareID uint32) { m.Nodes[spareID].Heartbeat.IndexSpace = nil }, isKept: true},
		"release 0.4.0":     {modify: func(*model, uint32) {}, version: release.Release040},
		"a second spare": {isReverted: true, modify: func(m *model, spareID uint32) {
			m.setSilence(time.Hour, spareID)
			m.updateCells()
		}},
	} {
		m := newModel(t, 5, 1)
		m.Map.Header.ClusterVersion = uint32(release.VoterReverts)
		if test.version != 0 {
			m.Map.Header.ClusterVersion = uint32(test.version)
		}
		m.updateCells()
		for nodeID := range m.Nodes {
			m.setReplicaCount(0, nodeID)
		}
		original := m.Map.Cells[1].NodeIds
		m.setReplicaCount(100, original...)
		m.setSilence(time.Hour, memberID)
		m.updateCells()
		spareID := m.Map.Cells[1].NodeIds[slices.Index(original, memberID)]
		if spareID == memberID {
			t.Fatalf("%s: node %d was not replaced", name, memberID)
		}
		test.modify(m, spareID)
		m.updateCells()
		m.setSilence(0, memberID)
		m.updateCells()
		if cell := m.Map.Cells[1]; slices.Equal(cell.NodeIds, original) != test.isReverted || len(cell.Replacements) > 0 != test.isKept {
			t.Errorf("%s: the cell is %v after the return of node %d", name, cell, memberID)
		}
	}
}

func TestVoterThatFailsTwiceInADayIsReplacedPermanently(t *testing.T) {
	const memberID = 1
	for interval, isReverted := range map[time.Duration]bool{time.Hour: false, 25 * time.Hour: true} {
		m := newModel(t, 5, 1)
		m.Map.Header.ClusterVersion = uint32(release.VoterReverts)
		m.updateCells()
		for nodeID := range m.Nodes {
			m.setReplicaCount(0, nodeID)
		}
		m.setReplicaCount(100, m.Map.Cells[1].NodeIds...)
		for _, expected := range []bool{true, isReverted} {
			m.setSilence(time.Hour, memberID)
			m.updateCells()
			m.setSilence(0, memberID)
			m.updateCells()
			if cell := m.Map.Cells[1]; slices.Contains(cell.NodeIds, memberID) != expected {
				t.Errorf("failures %v apart: the cell is %v, expected the membership of node %d to be %t", interval, cell, memberID, expected)
			}
			m.NowMs += interval.Milliseconds()
		}
	}
}
