package server

import (
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// recordForeignHeartbeat records the refused heartbeat of a member whose directories all belong to
// another cluster, as a report that its stores and drives have failed. The node gets no map, so it cannot
// report that itself, and would otherwise be down without a reason.
func (l *leader) recordForeignHeartbeat(nodeID uint32, refused *controlpb.HeartbeatRequest) {
	m := l.getMap()
	node := m.Nodes[nodeID]
	if node == nil {
		return
	}
	failure := fmt.Sprintf("each formatted directory of the node belongs to cluster %016x, and this is cluster %016x; "+
		"keep their contents, mount the right drives and restart the node", refused.ClusterId, m.Header.ClusterId)
	heartbeat := &controlpb.HeartbeatRequest{WriterId: refused.WriterId}
	if node.Roles.GetIndex() {
		heartbeat.IndexFailure = failure
	}
	if node.Roles.GetControl() {
		heartbeat.ControlFailure = failure
	}
	for _, drive := range m.Drives {
		if drive.NodeId == nodeID && drive.State != clusterpb.Drive_REMOVED {
			heartbeat.Drives = append(heartbeat.Drives, &clusterpb.DriveReport{Path: drive.Path, Failure: failure})
		}
	}
	l.liveness.recordHeartbeat(nodeID, heartbeat)
}
