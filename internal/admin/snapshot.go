package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/placement"
)

// snapshotTimeout is how long a report waits for control and the index before it does without them.
const snapshotTimeout = 4 * time.Second

// snapshot is the state from which reports and checks are computed.
type snapshot struct {
	*cluster.Map
	now time.Time
	// status is nil, and controlErr is set, if the control leader did not answer.
	status     *controlpb.Status
	controlErr error
	summaries  map[uint32]*clusterpb.GroupSummary
	heartbeats map[uint32]*controlpb.HeartbeatRequest
	ranges     []*indexpb.RangeStatus
	indexErr   error
}

// takeSnapshot collects whatever control and the index can tell.
func (s *Service) takeSnapshot(ctx context.Context) *snapshot {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	state := &snapshot{summaries: map[uint32]*clusterpb.GroupSummary{}, heartbeats: map[uint32]*controlpb.HeartbeatRequest{}}
	var calls sync.WaitGroup
	calls.Go(func() { state.ranges, state.indexErr = s.Index.ListRanges(ctx) })
	if status, err := s.Control.GetStatus(ctx); err != nil {
		state.controlErr = err
	} else {
		state.status = status
	}
	state.Map, state.now = s.Control.Map(), s.Now()
	calls.Wait()
	for _, summary := range state.status.GetGroups() {
		state.summaries[summary.GroupId] = summary
	}
	for _, node := range state.status.GetNodes() {
		state.heartbeats[node.Id] = node.LastHeartbeat
	}
	return state
}

// takeCompleteSnapshot fails unless control and the index answer.
func (s *Service) takeCompleteSnapshot(ctx context.Context) (*snapshot, error) {
	state := s.takeSnapshot(ctx)
	if err := cmp.Or(state.controlErr, state.indexErr); err != nil {
		return nil, fmt.Errorf("read the cluster's state: %w", err)
	}
	return state, nil
}

// withChange returns the snapshot that would result from change.
func (s *snapshot) withChange(change *clusterpb.MapUpdate) (*snapshot, error) {
	update := change.CloneVT()
	update.BaseVersion, update.Version = s.Version, s.Version+1
	changed := *s
	var err error
	changed.Map, err = s.Apply(update)
	return &changed, err
}

// listSortedNodes returns all nodes, ordered by site and name.
func (s *snapshot) listSortedNodes() []*clusterpb.Node {
	return slices.SortedFunc(maps.Values(s.Nodes), func(a, b *clusterpb.Node) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
}

// listUnreportedNodes returns the nodes that are up in the map, but have sent no heartbeat to the
// current control leader. A new leader marks them down only after node_down_timeout.
func (s *snapshot) listUnreportedNodes() []*clusterpb.Node {
	return slices.DeleteFunc(s.listSortedNodes(), func(node *clusterpb.Node) bool {
		return s.status == nil || node.Down || node.State == clusterpb.Node_REMOVED || s.heartbeats[node.Id] != nil
	})
}

// listControlVoters returns the actual voters, or the desired ones if control did not answer.
func (s *snapshot) listControlVoters() []uint32 {
	if s.status == nil {
		return s.Header.ControlNodes
	}
	return s.status.VoterNodeIds
}

func (s *snapshot) countLiveControlVoters() int {
	return s.countLiveNodes(s.listControlVoters(), (*controlpb.HeartbeatRequest).GetControlFailure)
}

// countLiveIndexVoters returns the number of live voters of a range.
func (s *snapshot) countLiveIndexVoters(status *indexpb.RangeStatus) int {
	return s.countLiveNodes(status.VoterNodeIds, (*controlpb.HeartbeatRequest).GetIndexFailure)
}

func (s *snapshot) countLiveNodes(nodeIDs []uint32, getStoreFailure func(*controlpb.HeartbeatRequest) string) int {
	liveCount := 0
	for _, nodeID := range nodeIDs {
		if node := s.Nodes[nodeID]; node != nil && !node.Down && getStoreFailure(s.heartbeats[nodeID]) == "" {
			liveCount++
		}
	}
	return min(liveCount, placement.VoterCount) // a joint configuration has one more
}

func listNodeNames(m *cluster.Map, nodeIDs []uint32) []string {
	names := make([]string, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		names[index] = m.Nodes[nodeID].GetName()
	}
	return names
}

func formatDrive(m *cluster.Map, drive *clusterpb.Drive) string {
	return m.Nodes[drive.NodeId].GetName() + ":" + drive.Path
}

func getSiteName(m *cluster.Map, site uint32) string { return m.Header.Sites[site].Name }

func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}
