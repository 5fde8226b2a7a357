package client

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// partitionTimeoutFactor times the down timeout outlasts the time in which control marks a failed node down.
const partitionTimeoutFactor = 2

// partitionDetector finds out whether this node cannot reach a storage node that control can.
type partitionDetector struct {
	unreachableSince map[uint32]time.Time // By node ID.
}

// detectPartition reports whether a storage node that is up in clusterMap has been unreachable at every call for the timeout.
func (d *partitionDetector) detectPartition(clusterMap *cluster.Map, isReachable func(nodeID uint32) bool, now time.Time) (isPartitioned bool) {
	timeout := partitionTimeoutFactor * cluster.Duration(clusterMap.Settings().NodeDownTimeoutMs)
	previous := d.unreachableSince
	d.unreachableSince = map[uint32]time.Time{}
	for nodeID, node := range clusterMap.Nodes {
		if node.Down || node.State == clusterpb.Node_REMOVED || !node.Roles.GetStorage() || isReachable(nodeID) {
			continue
		}
		since, isKnown := previous[nodeID]
		if !isKnown {
			since = now
		}
		d.unreachableSince[nodeID] = since
		isPartitioned = isPartitioned || now.Sub(since) >= timeout
	}
	return isPartitioned
}
