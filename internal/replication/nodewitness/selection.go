package nodewitness

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxProbedNodesPerSite leaves maxLocalRegisterCount nodes when a third of them do not answer.
const maxProbedNodesPerSite = 9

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

// chooseStopWitnesses returns nil if a site has too few storage machines.
func chooseStopWitnesses(nodes []*clusterpb.Node, seed uint64) (witnesses []*pb.StopWitness) {
	storageNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *clusterpb.Node) bool { return !node.Roles.GetStorage() })
	var siteCounts [cluster.SiteCount]int
	for _, node := range orderCandidates(storageNodes, seed, maxStopWitnessesPerSite) {
		siteCounts[node.Site]++
		witnesses = append(witnesses, &pb.StopWitness{NodeId: node.Id, Site: node.Site})
	}
	if slices.Min(siteCounts[:]) < minStopWitnessesPerSite {
		return nil
	}
	return witnesses
}
