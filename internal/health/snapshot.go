// Package health computes the status, the findings and the guards' decisions from a Snapshot. It
// performs no I/O.
//
// Invariants:
//  1. A voter counts only if its leader reports that very store as caught up, and the store reports
//     its replica as confirmed and verified.
//  2. Unknown is not healthy: keys without a serving leader are a critical finding, and a guard that
//     lacks evidence refuses.
//  3. Drives that share a device count as one failure in every margin.
package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/jobs/jobspb"
)

// Evidence is what control and the stores have reported.
type Evidence struct {
	// Map is at least as new as Status.
	*cluster.Map
	Now time.Time
	// Status is nil, and ControlErr is set, if the control leader did not answer.
	Status        *controlpb.Status
	ControlErr    error
	ControlSurvey Survey
	IndexSurvey   Survey
	JobReports    []*jobspb.JobReport
	// Only the guards need PingResults.
	PingResults
}

// PingResults reveals the failures that the map shows only some seconds later.
type PingResults struct {
	// Unreachable has the nodes that are up in the map and did not answer.
	Unreachable map[uint32]bool
	// WorkingDrives has the drives that their nodes examined for this snapshot.
	WorkingDrives map[uint64]bool
}

// Snapshot is Evidence with lookup tables.
type Snapshot struct {
	Evidence
	summaries  map[uint32]*clusterpb.GroupSummary
	heartbeats map[uint32]*controlpb.HeartbeatRequest
	openEpochs map[uint32]*controlpb.OpenEpochs
}

// NewSnapshot indexes evidence, which must not be modified afterwards.
func NewSnapshot(evidence Evidence) *Snapshot {
	s := &Snapshot{Evidence: evidence, summaries: map[uint32]*clusterpb.GroupSummary{}, heartbeats: map[uint32]*controlpb.HeartbeatRequest{}}
	s.openEpochs = s.Status.GetOpenEpochs()
	for _, summary := range s.Status.GetGroups() {
		s.summaries[summary.GroupId] = summary
	}
	for _, node := range s.Status.GetNodes() {
		s.heartbeats[node.Id] = node.LastHeartbeat
	}
	return s
}

// withChange returns the snapshot that would result from change.
func (s *Snapshot) withChange(change *clusterpb.MapUpdate) *Snapshot {
	update := change.CloneVT()
	update.BaseVersion = s.Version
	update.Version = s.Version + 1
	changedMap, err := s.Apply(update)
	if err != nil {
		panic(err) // Apply rejects only a base version above the map's
	}
	changed := *s
	changed.Map = changedMap
	return &changed
}

// IsDriveReported reports whether the last heartbeat of the drive's node names the drive.
func (s *Snapshot) IsDriveReported(drive *clusterpb.Drive) bool {
	return slices.ContainsFunc(s.heartbeats[drive.NodeId].GetDrives(), func(report *clusterpb.DriveReport) bool { return report.Id == drive.Id })
}

// listSortedNodes returns all nodes, ordered by site and name.
func (s *Snapshot) listSortedNodes() []*clusterpb.Node {
	return slices.SortedFunc(maps.Values(s.Nodes), func(a, b *clusterpb.Node) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
}

// isUnreported reports whether node is up in the map, but has sent no heartbeat to the current control
// leader. A new leader marks it down only after node_down_timeout.
func (s *Snapshot) isUnreported(node *clusterpb.Node) bool {
	return s.Status != nil && !node.Down && node.State != clusterpb.Node_REMOVED && s.heartbeats[node.Id] == nil
}

// isLivenessUnproved reports whether node may have stopped before the map could say so.
func (s *Snapshot) isLivenessUnproved(node *clusterpb.Node) bool {
	return s.Unreachable[node.Id] || s.isUnreported(node)
}

func (s *Snapshot) isInMaintenance(node *clusterpb.Node) bool {
	return cluster.IsInMaintenance(node, s.Now.UnixMilli())
}

// findKnownUnavailableSites reports no site without control, because the cached map may be outdated.
func (s *Snapshot) findKnownUnavailableSites() [cluster.SiteCount]bool {
	if s.Status == nil {
		return [cluster.SiteCount]bool{}
	}
	return s.FindUnavailableSites()
}

// listControlVoters returns the actual voters, or the desired ones if control did not answer.
func (s *Snapshot) listControlVoters() []uint32 {
	if s.Status == nil {
		return s.Header.ControlNodes
	}
	return s.Status.VoterNodeIds
}

// ListNodeNames returns the names of nodeIDs.
func ListNodeNames(m *cluster.Map, nodeIDs []uint32) []string {
	names := make([]string, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		names[index] = m.Nodes[nodeID].GetName()
	}
	return names
}

// FormatDrive returns NODE:PATH.
func FormatDrive(m *cluster.Map, drive *clusterpb.Drive) string {
	return m.Nodes[drive.NodeId].GetName() + ":" + drive.Path
}

// GetSiteName returns the name of the site with that index.
func GetSiteName(m *cluster.Map, site uint32) string { return m.Header.Sites[site].Name }
