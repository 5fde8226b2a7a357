package node

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	controlclient "github.com/tristore/tristore/internal/control/client"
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
	n.counters.Serve(n.Transport)
}

func (n *Node) newCounterTable() *nodewitness.CounterTable {
	if !n.self.HasRole(config.RoleStorage) {
		return nodewitness.NewCounterTable(nil)
	}
	return nodewitness.NewCounterTable(n.storeWitness)
}

// witnessDirectory implements nodewitness.NodeDirectory.
type witnessDirectory struct{ control *controlclient.Client }

// ListNodes returns the nodes of the cluster file until there is a map, because control may be the store that asks.
// It ignores the cluster version, which a restore of control lowers.
func (d witnessDirectory) ListNodes() (nodes []*clusterpb.Node) {
	m := d.control.Map()
	if m.Version == 0 {
		return d.control.Config().Seeds
	}
	for _, node := range m.Nodes {
		if node.State != clusterpb.Node_REMOVED {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (d witnessDirectory) FindNodesWithDrives() map[uint32]bool {
	return nodewitness.FindDriveOwners(d.control.Map())
}

func (d witnessDirectory) SupportsAsyncWitnesses() bool {
	m := d.control.Map()
	return m.Version != 0 && m.Supports(release.AsyncWitnesses)
}

func (n *Node) listWitnessNodes() []*clusterpb.Node {
	return nodewitness.ListCandidates(n.Control.Map(), n.Control.Now().UnixMilli())
}

func (n *Node) keepsWitnesses() bool { return n.Control.Map().Settings().GetPermanentWitnesses() }
