package schedule

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// PlanDeletionSuspension returns the nodes that hold a contradicted replica, and the reason for which
// deletions stop meanwhile. A node stays listed until it reports that it has none, or is removed: a node
// that is down, or whose store does not open, still holds the replica.
func PlanDeletionSuspension(o *Observation) (nodeIDs []uint32, reason string) {
	var names []string
	for _, node := range listByID(o.Map.Nodes) {
		report := o.Nodes[node.Id].Heartbeat.GetContradiction()
		isStillListed := report == controlpb.Contradiction_CONTRADICTION_UNKNOWN && slices.Contains(o.Map.Header.ContradictedNodes, node.Id)
		if node.State != clusterpb.Node_REMOVED && (report == controlpb.Contradiction_CONTRADICTION_FOUND || isStillListed) {
			nodeIDs = append(nodeIDs, node.Id)
			names = append(names, node.Name)
		}
	}
	if len(nodeIDs) == 0 {
		return nil, ""
	}
	return nodeIDs, fmt.Sprintf("replicas on %s hold committed entries that their leaders lack", strings.Join(names, ", "))
}
