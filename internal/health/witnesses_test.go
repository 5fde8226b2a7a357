package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// addRegisters gives the index store of node 1 registers on the nodes 13 to 15, which hold nothing else.
func addRegisters(m *model) {
	registers := []*replicationpb.WitnessRegister{{NodeId: 13}, {NodeId: 14}, {NodeId: 15}}
	m.indexStores[1].WitnessSets = []*replicationpb.WitnessSet{{Registers: registers, WriteQuorum: 2}}
}

// keepMasterKeyOn gives all other nodes a former master key.
func keepMasterKeyOn(nodeID uint32) func(*model) {
	return func(m *model) {
		for _, node := range m.Status.Nodes {
			node.LastHeartbeat.Keys = &controlpb.KeyReport{MasterKeyIds: []uint64{7}}
		}
		m.Status.Nodes[nodeID-1].LastHeartbeat.Keys.MasterKeyIds = []uint64{m.MasterKey.Id, 7}
	}
}

// addStorageNodes adds six nodes without drives or stores to site 1, and returns their IDs.
func (m *model) addStorageNodes() (nodeIDs []uint32) {
	for nodeID := uint32(modelNodeCount + 1); len(nodeIDs) < 6; nodeID++ {
		m.Nodes[nodeID] = &clusterpb.Node{Id: nodeID, Machine: string(rune('a' + nodeID)), Roles: &clusterpb.Roles{Storage: true}}
		m.Status.Nodes = append(m.Status.Nodes, &controlpb.NodeStatus{Id: nodeID, LastHeartbeat: &controlpb.HeartbeatRequest{}})
		nodeIDs = append(nodeIDs, nodeID)
	}
	m.Version = 1
	m.Header.ControlNodes = []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}
	return nodeIDs
}

func TestGuardsCountWitnessesAndMasterKeys(t *testing.T) {
	const isBlocked = "would lack a write quorum of its witnesses"
	storageIDs := newModel().addStorageNodes()
	siteAndStorageIDs := append([]uint32{3, 6, 9, 12, 15, 10, 13}, storageIDs...)
	runGuardCases(t, (*Snapshot).CheckStop, []guardCase{
		{"one witness", addRegisters, []uint32{13}, ""},
		{"two witnesses", addRegisters, []uint32{13, 14}, "the index store of node1 " + isBlocked},
		{"two witnesses with their store", addRegisters, []uint32{1, 13, 14}, ""},
		{"a witness after another", func(m *model) { addRegisters(m); m.markDown(14) }, []uint32{13}, isBlocked},
		{"storage nodes", func(m *model) { m.addStorageNodes() }, storageIDs, ""},
		{"the witnesses of the outage that the stop causes", func(m *model) { m.addStorageNodes() }, siteAndStorageIDs, isBlocked},
		{"the same after a request to stop", func(m *model) {
			for _, nodeID := range append(m.addStorageNodes(), 10, 13) {
				m.Nodes[nodeID].StopRequestedUntilMs = m.Now.UnixMilli() + 1
			}
		}, siteAndStorageIDs, ""},
		{"a gateway without the master key", keepMasterKeyOn(13), []uint32{14}, ""},
		{"the last gateway with the master key", keepMasterKeyOn(13), []uint32{13}, "no gateway with the active master key"},
	})
	runGuardCases(t, (*Snapshot).CheckRemove, []guardCase{
		{"an empty node", func(*model) {}, []uint32{13}, ""},
		{"a witness", addRegisters, []uint32{13}, "node13 holds registers"},
		{"the last gateway with the master key", keepMasterKeyOn(13), []uint32{13}, "the last gateways"},
	})
	runGuardCases(t, (*Snapshot).ListDataLossRisks, []guardCase{
		{"witnesses that are down", func(m *model) { addRegisters(m); m.markDown(13, 14) }, []uint32{13}, isBlocked},
	})
}
