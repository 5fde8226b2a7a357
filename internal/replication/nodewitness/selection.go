package nodewitness

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxProbedNodesPerSite leaves maxLocalRegisterCount nodes when a third of them do not answer.
const maxProbedNodesPerSite = 9

// ListCandidates is Config.ListNodes for a cluster with the map m at the cluster time nowMs. It omits the nodes that are
// only gateways, which come and go, and the removed ones. A spare is listed without the roles of its stores, so that it
// is preferred to a voter. A node that an operator has asked to stop is listed as draining.
func ListCandidates(m *cluster.Map, nowMs int64) (nodes []*clusterpb.Node) {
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
		if cluster.IsInMaintenance(node, nowMs) || node.StopRequestedUntilMs > nowMs {
			node = node.CloneVT()
			node.State = clusterpb.Node_DRAINING
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// PlanRegisters returns the set that a store on self chooses among nodes, or nil if there are too few. It takes draining
// nodes only if the others do not suffice, so that they can stop. selectAnswering removes the candidates that are silent.
func PlanRegisters(nodes []*clusterpb.Node, self *clusterpb.Node, selectAnswering func(candidates []*clusterpb.Node) []*clusterpb.Node) *pb.WitnessSet {
	plan := func(nodes []*clusterpb.Node) *pb.WitnessSet {
		return planWitnessSet(selectAnswering(orderCandidates(nodes, uint64(self.GetId()), maxProbedNodesPerSite)), self.GetSite())
	}
	others := slices.DeleteFunc(slices.Clone(nodes), func(node *clusterpb.Node) bool { return node.Machine == self.Machine })
	remaining := slices.DeleteFunc(slices.Clone(others), func(node *clusterpb.Node) bool { return node.State == clusterpb.Node_DRAINING })
	if set := plan(remaining); set != nil || len(remaining) == len(others) {
		return set
	}
	return plan(others)
}

// orderCandidates returns at most limit nodes of each site, on distinct machines, in the order of preference. The racks
// of a site take turns. Nodes without a vote come first, so that voters can restart together, and seed spreads the
// stores of a large cluster over its nodes.
func orderCandidates(nodes []*clusterpb.Node, seed uint64, limit int) []*clusterpb.Node {
	type candidate struct {
		*clusterpb.Node
		priority, rackRank uint64
	}
	var candidates []candidate
	for _, node := range nodes {
		priority := uint64(uint32(rand.NewPCG(seed, uint64(node.Id)).Uint64()))
		if node.Roles.GetIndex() || node.Roles.GetControl() {
			priority |= 1 << 32
		}
		if !cluster.IsInService(node) {
			priority |= 1 << 33
		}
		candidates = append(candidates, candidate{Node: node, priority: priority})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.priority, b.priority) })
	machines := map[string]bool{}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		isRepeated := machines[c.Machine]
		machines[c.Machine] = true
		return isRepeated
	})
	var rackCounts [cluster.SiteCount]map[string]uint64
	for index, c := range candidates {
		if rackCounts[c.Site] == nil {
			rackCounts[c.Site] = map[string]uint64{}
		}
		candidates[index].rackRank = rackCounts[c.Site][c.Rack]
		rackCounts[c.Site][c.Rack]++
		if !cluster.IsInService(c.Node) {
			candidates[index].rackRank += uint64(len(nodes))
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rackRank, b.rackRank) })
	var ordered []*clusterpb.Node
	var siteCounts [cluster.SiteCount]int
	for _, c := range candidates {
		if siteCounts[c.Site]++; siteCounts[c.Site] <= limit {
			ordered = append(ordered, c.Node)
		}
	}
	return ordered
}

// planWitnessSet chooses among candidates, which are in the order of preference, for a store in ownSite. The registers
// of the result have no IDs yet. It is nil if there are too few candidates.
func planWitnessSet(candidates []*clusterpb.Node, ownSite uint32) *pb.WitnessSet {
	var local, remote []*pb.WitnessRegister
	for _, node := range candidates {
		switch register := (&pb.WitnessRegister{NodeId: node.Id, IsLocal: node.Site == ownSite}); {
		case !register.IsLocal:
			remote = append(remote, register)
		case len(local) < maxLocalRegisterCount:
			local = append(local, register)
		}
	}
	remoteCount := min(len(remote), max(remoteRegisterCount, minRegisterCount+1-len(local)))
	registers := slices.Concat(local, remote[:remoteCount])
	if len(registers) < minRegisterCount {
		return nil
	}
	return &pb.WitnessSet{Registers: registers, WriteQuorum: uint32(computeWriteQuorum(len(local), len(registers)))}
}

// chooseStorageNodes returns up to limit storage machines of each site.
func chooseStorageNodes(nodes []*clusterpb.Node, seed uint64, limit int) (witnesses []*pb.StopWitness) {
	storageNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *clusterpb.Node) bool { return !node.Roles.GetStorage() })
	for _, node := range orderCandidates(storageNodes, seed, limit) {
		witnesses = append(witnesses, &pb.StopWitness{NodeId: node.Id, Site: node.Site})
	}
	return witnesses
}

// chooseStopWitnesses returns nil if a site has too few storage machines.
func chooseStopWitnesses(nodes []*clusterpb.Node, seed uint64) []*pb.StopWitness {
	witnesses := chooseStorageNodes(nodes, seed, maxStopWitnessesPerSite)
	var siteCounts [cluster.SiteCount]int
	for _, witness := range witnesses {
		siteCounts[witness.Site]++
	}
	if slices.Min(siteCounts[:]) < minStopWitnessesPerSite {
		return nil
	}
	return witnesses
}
