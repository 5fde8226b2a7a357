package node

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/nodewitness"
)

// serveWitness lets the node answer for the stores of others from its start on, with or without control.
func (n *Node) serveWitness() {
	var resumptions nodewitness.ResumptionStore
	if n.self.HasRole(config.RoleStorage) {
		resumptions = drive.ResumptionFiles{Directories: n.environment.Drives, NodeID: n.self.ID(), GetClusterID: n.identity.ClusterID}
	}
	nodewitness.Serve(n.Transport, resumptions)
}

// listWitnessNodes omits the nodes that are only gateways, which come and go, and the removed ones.
// A spare is listed without the roles of its stores, so that it is preferred to a voter.
func (n *Node) listWitnessNodes() (nodes []*clusterpb.Node) {
	m := n.Control.Map()
	if m.Version == 0 || !m.Supports(release.NodeWitnesses) {
		return nil
	}
	voterIDs := slices.Clone(m.Header.ControlNodes)
	for _, cell := range m.Cells {
		voterIDs = append(voterIDs, cell.NodeIds...)
	}
	for _, node := range m.Nodes {
		hasStore := node.Roles.GetIndex() || node.Roles.GetControl()
		if !hasStore && !node.Roles.GetStorage() || node.State == clusterpb.Node_REMOVED {
			continue
		}
		if hasStore && !slices.Contains(voterIDs, node.Id) {
			node = node.CloneVT()
			node.Roles = &clusterpb.Roles{Storage: node.Roles.Storage}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func (n *Node) keepsWitnesses() bool { return n.Control.Map().Settings().GetPermanentWitnesses() }
