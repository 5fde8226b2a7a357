package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// NodeObservation is what the current leader has seen of one node.
type NodeObservation struct {
	// Heartbeat is the last one received, or nil.
	Heartbeat *controlpb.HeartbeatRequest
	// HeartbeatAge is the time since Heartbeat arrived.
	HeartbeatAge time.Duration
	// Silence is the time for which the node could have reached this leader and has not.
	Silence time.Duration
}

// Observation is the input of every decision. Its durations come from a monotonic clock.
type Observation struct {
	Map       *cluster.Map
	Summaries map[uint32]*clusterpb.GroupSummary
	Nodes     map[uint32]NodeObservation
	NowMs     int64
	// TermDuration is the time since this leader took office.
	TermDuration time.Duration
	// SinceOutage is the time since each site was last unavailable, at most TermDuration.
	SinceOutage [cluster.SiteCount]time.Duration
	// Churn is the history that PlanGrowth reads and extends. It may be nil.
	Churn *ChurnDetector
}

// isAbsent reports whether node has been down for delay, not counting an outage of its site, and
// is not in maintenance.
func (o *Observation) isAbsent(node *clusterpb.Node, delay time.Duration) bool {
	absence := min(o.Nodes[node.Id].Silence, o.SinceOutage[node.Site])
	return node.Down && absence > delay && !o.isInMaintenance(node)
}

func (o *Observation) isInMaintenance(node *clusterpb.Node) bool {
	return cluster.IsInMaintenance(node, o.NowMs)
}

// getCurrentHeartbeat returns the last heartbeat of a node that is not overdue, or nil.
func (o *Observation) getCurrentHeartbeat(nodeID uint32) *controlpb.HeartbeatRequest {
	node := o.Nodes[nodeID]
	if node.HeartbeatAge >= cluster.Duration(o.Map.Settings().NodeDownTimeoutMs) {
		return nil
	}
	return node.Heartbeat
}

// SumPartialProgress adds up the current heartbeats.
func (o *Observation) SumPartialProgress() *controlpb.PartialProgress {
	total := &controlpb.PartialProgress{}
	for nodeID := range o.Nodes {
		progress := o.getCurrentHeartbeat(nodeID).GetPartialProgress()
		total.RepairedBlocks += progress.GetRepairedBlocks()
		total.CopiedBlocks += progress.GetCopiedBlocks()
	}
	return total
}

// listByID returns the values of entities in ascending order of their keys.
func listByID[Key cmp.Ordered, Entity any](entities map[Key]Entity) []Entity {
	list := make([]Entity, 0, len(entities))
	for _, key := range slices.Sorted(maps.Keys(entities)) {
		list = append(list, entities[key])
	}
	return list
}
