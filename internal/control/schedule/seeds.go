package schedule

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
)

// ListInitialVoters returns the control voters of a new cluster of seeds, or none if the seeds are too few.
func ListInitialVoters(seeds []*clusterpb.Node) []uint32 {
	return placement.CollectIDs(ChooseInitialVoters(seeds))
}

// ChooseInitialVoters is ListInitialVoters with the locations of the nodes.
func ChooseInitialVoters(seeds []*clusterpb.Node) []placement.Node {
	voters, _ := placement.ChooseVoters(describeSeeds(seeds, (*clusterpb.Roles).GetControl))
	return voters
}

// FormInitialCells returns the index cells of a new cluster of seeds.
func FormInitialCells(seeds []*clusterpb.Node) [][]placement.Node {
	return placement.FormCells(describeSeeds(seeds, (*clusterpb.Roles).GetIndex), 0)
}

func describeSeeds(seeds []*clusterpb.Node, hasRole func(*clusterpb.Roles) bool) (nodes []placement.Node) {
	for _, seed := range seeds {
		if hasRole(seed.Roles) {
			nodes = append(nodes, DescribeNode(seed))
		}
	}
	return nodes
}
