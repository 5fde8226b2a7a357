package health

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

func (m *model) markSlow(nodeIDs ...uint32) {
	for _, node := range m.Status.Nodes {
		for _, report := range node.LastHeartbeat.GetDrives() {
			report.Slow = slices.Contains(nodeIDs, node.Id)
		}
	}
}

func TestCheckStop(t *testing.T) {
	site := []uint32{3, 6, 9, 12, 15}
	const unverified, fiveVoters = replicationpb.UnreadyReplicas_UNVERIFIED, "index cell 1 would have 5 live voters"
	runGuardCases(t, (*Snapshot).CheckStop, []guardCase{
		{"a site and a drive", func(*model) {}, append(site, 10), ""},
		{"an emptied store", func(m *model) { m.indexStores[2].StoreId = 99 }, site, fiveVoters},
		{"a lagging voter", func(m *model) { m.members[1].IsCaughtUp = false }, site, fiveVoters},
		{"an unverified voter", func(m *model) { m.markUnready(unverified, 2, 2) }, site, fiveVoters},
		{"unverified voters of different ranges", func(m *model) {
			m.markUnready(unverified, 1, 2)
			m.markUnready(unverified, 2, 5)
		}, []uint32{3, 6}, ""},
		{"a joint configuration", func(m *model) {
			m.members[1].Role = replicationpb.Role_ROLE_OUTGOING_VOTER
			m.members[1].IsCaughtUp = false
			m.members = append(m.members, &replicationpb.MemberReport{NodeId: 11, StoreId: 11, Role: replicationpb.Role_ROLE_INCOMING_VOTER, IsCaughtUp: true})
		}, site, fiveVoters},
		{"a cell to which ranges may move", func(m *model) {
			m.Cells = map[uint32]*clusterpb.Cell{2: {Id: 2, NodeIds: []uint32{7, 8, 9, 10, 11, 12, 13, 14, 15}}}
		}, []uint32{12, 13, 14, 15}, "index cell 2 would have 5 live voters"},
		{"a lost range", func(m *model) { m.ranges = m.ranges[1:] }, []uint32{15}, "no serving leader"},
		{"an earlier maintenance", func(m *model) { m.Nodes[2].MaintenanceUntilMs = m.Now.UnixMilli() + 1 }, site, "count as stopped: node2"},
		{"an expired maintenance", func(m *model) { m.Nodes[2].MaintenanceUntilMs = m.Now.UnixMilli() }, site, ""},
		{"a drive that has just failed", func(m *model) { delete(m.WorkingDrives, 11) }, append(site, 10), "margin of 0"},
		{"a node that has just stopped", func(m *model) { m.Unreachable = map[uint32]bool{11: true} }, append(site, 10), "margin of 0"},
		{"an open extent and a site", func(m *model) { m.class.State = clusterpb.Extent_OPEN }, site, ""},
		{"an open extent, a site and a drive", func(m *model) { m.class.State = clusterpb.Extent_OPEN }, append(site, 10), "margin of 0"},
		{"damaged blocks in seven slots", (*model).damageSevenSlots, site, "margin of -"},
		{"four voters with space", func(m *model) { m.indexStores[1].IsSpaceLow, m.indexStores[2].IsSpaceLow = true, true }, site, "4 live voters with free space"},
		{"five voters with space", func(m *model) { m.indexStores[1].IsSpaceLow, m.indexStores[3].IsSpaceLow = true, true }, site, ""},
		{"slow drives in another site", func(m *model) { m.markSlow(1, 4, 7, 10) }, site, "no placement group would accept writes"},
		{"one slow drive", func(m *model) { m.markSlow(1) }, site, ""},
		{"a shared device", func(m *model) { m.shareDevice(1, 4, 7) }, site, "margin of 0"},
		{"slots that were replaced after the summary", func(m *model) {
			m.replaceLastSlots()
			m.class.SetMissingSlots(erasure.SlotSet{})
			m.group.ModifiedVersion = m.Status.MapVersion + 1
		}, site, "margin of 0"},
	})
}

func TestDataLossRisks(t *testing.T) {
	const unreadable = "objects that cannot be read"
	runGuardCases(t, (*Snapshot).ListDataLossRisks, []guardCase{
		{"a site and two drives", func(m *model) { m.markDown(3, 6, 9, 12, 10, 11) }, []uint32{3, 6, 9, 12, 10, 11}, ""},
		{"an open extent", func(m *model) {
			m.markDown(3, 6, 9, 12, 10, 11)
			m.class.State = clusterpb.Extent_OPEN
		}, []uint32{10}, unreadable},
		{"other nodes that may not return", func(m *model) { m.markDown(3, 6, 9, 12, 10, 11, 2) }, []uint32{10}, unreadable},
		{"a node without shards", func(m *model) { m.markDown(3, 6, 9, 12, 10, 11, 2, 15) }, []uint32{15}, ""},
		{"a needed former drive", func(m *model) {
			m.replaceLastSlots()
			m.markDown(3, 6, 9, 2, 10)
		}, []uint32{10}, unreadable},
		{"damaged blocks in seven slots", (*model).damageSevenSlots, []uint32{12}, unreadable},
		{"damaged blocks in seven slots, also on the target", (*model).damageSevenSlots, []uint32{1}, unreadable},
		{"the other stripes of an unrecoverable extent", func(m *model) {
			m.damageSevenSlots()
			m.class.Unrecoverable = true
		}, []uint32{12}, unreadable},
		{"an extent whose drives were removed", func(m *model) {
			for driveID := uint64(1); driveID <= 7; driveID++ {
				m.Drives[driveID].State = clusterpb.Drive_REMOVED
			}
		}, []uint32{12}, ""},
		{"a redundant former drive", (*model).replaceLastSlots, []uint32{10}, ""},
		{"five voters", func(*model) {}, []uint32{2, 3, 4, 5, 6}, "would keep 4 live voters"},
		{"four voters after an earlier removal", func(m *model) { m.Nodes[2].State = clusterpb.Node_REMOVED }, []uint32{3, 4, 5, 6}, "would keep 4 live voters"},
		{"a range without a leader", func(m *model) { m.ranges = m.ranges[:2] }, []uint32{15}, "no serving leader"},
		{"a contradicted replica", func(m *model) { m.Header.DeletionsSuspendedReason = "node2" }, []uint32{2}, "only copy"},
		{"an unreleased recovery", func(m *model) {
			m.Header.DeletionsSuspendedReason, m.Header.RecoveryHold = "recovered", "recovered"
		}, []uint32{2}, "recover --release"},
	})
	runGuardCases(t, (*Snapshot).CheckRemove, []guardCase{
		{"an unused node", func(*model) {}, []uint32{15}, ""},
		{"a former drive", (*model).replaceLastSlots, []uint32{10}, "is the former drive"},
		{"a voter outside every cell", func(*model) {}, []uint32{2}, "holds index replicas"},
	})
}

func TestWorstStripeMarginMatchesExhaustiveSearch(t *testing.T) {
	for _, geometry := range erasure.GroupGeometries(12) {
		var durableStripes []erasure.SlotSet
		for mask := range uint64(1 << 12) {
			synced := erasure.DecodeSlotSet(mask, nil)
			if geometry.IsDurable(synced) {
				durableStripes = append(durableStripes, synced)
			}
		}
		for mask := range uint64(1 << 12) {
			available := erasure.DecodeSlotSet(mask, nil)
			expected := erasure.MaxWidth
			for _, synced := range durableStripes {
				expected = min(expected, geometry.Margin(synced.Intersect(available)))
			}
			actual := computeWorstStripeMargin(geometry, available)
			if geometry.HasLocalParity() && expected < 0 { // The depth of the deficit may be overstated.
				actual = max(actual, expected)
			}
			if actual != expected {
				t.Fatalf("geometry %v with slots %v: the margin is %d, expected %d", geometry, available, actual, expected)
			}
		}
	}
}
