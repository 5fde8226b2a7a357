package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

const modelNodeCount = 15

// model is a healthy cluster that a test modifies. Node n is in site (n-1) mod 3, and has store n and
// drive n. Nodes 1 to 9 are the voters, and drives 1 to 12 form a group with one sealed 6+6 extent.
type model struct {
	Evidence
	group *clusterpb.Group
	class *clusterpb.ExtentClass
	// ranges are led by node 1.
	ranges []*Span
	// indexStores holds each node's report without its replica sets.
	indexStores map[uint32]*replicationpb.StoreReport
	members     []*replicationpb.MemberReport
}

func newModel() *model {
	m := &model{
		Evidence:    Evidence{Map: cluster.NewEmptyMap(), Now: time.Unix(1000, 0), Status: &controlpb.Status{ClusterTimeMs: 1}},
		group:       &clusterpb.Group{Id: 1},
		class:       &clusterpb.ExtentClass{State: clusterpb.Extent_SEALED, Geometry: uint32(erasure.DefaultGeometry(12)), ExtentCount: 1, BlockCount: 1},
		ranges:      []*Span{{GroupId: 1, EndKey: []byte("g")}, {GroupId: 2, StartKey: []byte("g"), EndKey: []byte("p")}, {GroupId: 3, StartKey: []byte("p")}},
		indexStores: newStores(), members: newMembers(),
	}
	m.MasterKey = &clusterpb.MasterKey{Id: 1}
	m.KeyRing = &clusterpb.KeyRing{Keys: []*clusterpb.ClusterKey{{Id: 2, MasterKeyId: 1, IsArchived: true}}}
	m.Header.Sites = []*clusterpb.Site{{Name: "site1"}, {Name: "site2"}, {Name: "site3"}}
	m.Header.IndexBootstrapped = true
	m.Header.ClusterVersion = uint32(release.SupportedVersions().Newest)
	m.Nodes = map[uint32]*clusterpb.Node{}
	m.Drives = map[uint64]*clusterpb.Drive{}
	m.WorkingDrives = map[uint64]bool{}
	m.Groups = map[uint32]*clusterpb.Group{1: m.group}
	m.Status.Groups = []*clusterpb.GroupSummary{{GroupId: 1, Classes: []*clusterpb.ExtentClass{m.class}}}
	for nodeID := uint32(1); nodeID <= modelNodeCount; nodeID++ {
		name := fmt.Sprint("node", nodeID)
		driveID := uint64(nodeID)
		roles := &clusterpb.Roles{Gateway: true, Index: true, Storage: true, Control: true}
		m.Nodes[nodeID] = &clusterpb.Node{Id: nodeID, Name: name, Machine: name, Site: (nodeID - 1) % cluster.SiteCount, Roles: roles}
		m.Drives[driveID] = &clusterpb.Drive{Id: driveID, NodeId: nodeID, Path: "/drive"}
		m.WorkingDrives[driveID] = true
		heartbeat := &controlpb.HeartbeatRequest{Drives: []*clusterpb.DriveReport{{Id: driveID}}}
		m.Status.Nodes = append(m.Status.Nodes, &controlpb.NodeStatus{Id: nodeID, LastHeartbeat: heartbeat})
		if nodeID <= 12 {
			m.group.DriveIds = append(m.group.DriveIds, driveID)
		}
	}
	return m
}

func newStores() map[uint32]*replicationpb.StoreReport {
	stores := map[uint32]*replicationpb.StoreReport{}
	for nodeID := uint32(1); nodeID <= modelNodeCount; nodeID++ {
		stores[nodeID] = &replicationpb.StoreReport{StoreId: uint64(nodeID)}
	}
	return stores
}

func newMembers() (members []*replicationpb.MemberReport) {
	for nodeID := uint32(1); nodeID <= placement.VoterCount; nodeID++ {
		members = append(members, &replicationpb.MemberReport{NodeId: nodeID, StoreId: uint64(nodeID), IsCaughtUp: true})
	}
	return members
}

// addRound answers the next request of survey. Node 1 serves ranges.
func addRound(survey *Survey, stores map[uint32]*replicationpb.StoreReport, members []*replicationpb.MemberReport, ranges []*Span) {
	request := survey.NextRequest()
	set := &replicationpb.ReplicaSetReport{IsServing: true, CellId: 1, Members: members}
	for _, span := range ranges {
		set.GroupCount++
		set.BoundaryDigest += span.ComputeBoundaryDigest()
		if span.OverlapsAny(request.Spans) {
			set.Groups = append(set.Groups, span)
		}
	}
	responses := map[uint32]*adminpb.StoreStatus{}
	for nodeID, report := range stores {
		responses[nodeID] = &adminpb.StoreStatus{Report: report.CloneVT()}
	}
	responses[1].Report.ReplicaSets = []*replicationpb.ReplicaSetReport{set}
	survey.AddRound(responses)
}

func (m *model) takeSnapshot() *Snapshot {
	evidence := m.Evidence
	addRound(&evidence.ControlSurvey, newStores(), newMembers(), []*Span{{GroupId: 1}})
	for round := 0; round < 4 && !evidence.IndexSurvey.IsSettled(); round++ {
		addRound(&evidence.IndexSurvey, m.indexStores, m.members, m.ranges)
	}
	return NewSnapshot(evidence)
}

func (m *model) markDown(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		m.Nodes[nodeID].Down = true
		delete(m.indexStores, nodeID)
	}
}

func (m *model) markUnready(reason replicationpb.UnreadyReplicas_Reason, groupID uint64, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		m.indexStores[nodeID].Unready = []*replicationpb.UnreadyReplicas{{Reason: reason, GroupIds: []uint64{groupID}}}
	}
}

// replaceLastSlots gives the slots of drives 10 to 12 to the empty drives 13 to 15.
func (m *model) replaceLastSlots() {
	for slot := uint32(9); slot < 12; slot++ {
		m.group.FormerDrives = append(m.group.FormerDrives, &clusterpb.FormerDrive{Slot: slot, DriveId: m.group.DriveIds[slot]})
		m.group.DriveIds[slot] += 3
		m.group.SetRebuildingSlots(m.group.RebuildingSlots().With(int(slot)))
		m.class.SetMissingSlots(m.class.MissingSlots().With(int(slot)))
	}
}

// damageSevenSlots marks more slots than the code tolerates. Each may lack only one block, of a different stripe.
func (m *model) damageSevenSlots() { m.class.SetMissingSlots(erasure.AllSlots(7)) }

func (m *model) shareDevice(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		m.Nodes[nodeID].Machine = "shared"
		m.Drives[uint64(nodeID)].DeviceId = 7
	}
}

func (m *model) selectTargets(nodeIDs []uint32) Targets {
	targets := Targets{Nodes: map[uint32]*clusterpb.Node{}}
	for _, nodeID := range nodeIDs {
		targets.Nodes[nodeID] = m.Nodes[nodeID].CloneVT()
	}
	return targets
}

// guardCase expects a refusal that contains expectedReason, or an approval if that is empty.
type guardCase struct {
	name           string
	modify         func(*model)
	targets        []uint32
	expectedReason string
}

func runGuardCases(t *testing.T, guard func(*Snapshot, Targets) []string, cases []guardCase) {
	t.Helper()
	for _, test := range cases {
		m := newModel()
		test.modify(m)
		reasons := guard(m.takeSnapshot(), m.selectTargets(test.targets))
		hasReason := slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(reason, test.expectedReason) })
		if hasReason != (test.expectedReason != "") {
			t.Errorf("%s: the reasons are %q, expected %q", test.name, reasons, test.expectedReason)
		}
	}
}
