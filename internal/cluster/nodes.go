package cluster

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// IsInService reports whether node is neither down nor removed.
func IsInService(node *clusterpb.Node) bool {
	return !node.Down && node.State != clusterpb.Node_REMOVED
}

// IsInMaintenance reports whether the maintenance period of node ends after the cluster time nowMs.
func IsInMaintenance(node *clusterpb.Node, nowMs int64) bool { return node.MaintenanceUntilMs > nowMs }

// ListNodesInService returns, in no particular order, the nodes in service whose roles satisfy hasRole.
func (m *Map) ListNodesInService(hasRole func(*clusterpb.Roles) bool) (nodes []*clusterpb.Node) {
	for _, node := range m.Nodes {
		if hasRole(node.Roles) && IsInService(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
