package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrNoCandidate reports that a site has no drive or node that can take the requested position.
var ErrNoCandidate = errors.New("no eligible candidate")

// nodesPerSpare is the number of index nodes in a site for which one more spare is reserved.
const nodesPerSpare = 16

// ChooseVoter returns the candidate in site that should join members: the first by name among
// those whose machine, and then whose rack, holds the fewest members. Candidates that are already members are skipped.
func ChooseVoter(site int, members, candidates []Node) (Node, error) {
	memberCountByMachine, memberCountByRack := map[MachineID]int{}, map[string]int{}
	for _, member := range members {
		if member.Site == site {
			memberCountByMachine[member.IdentifyMachine()]++
			memberCountByRack[member.Rack]++
		}
	}
	eligible := slices.DeleteFunc(excludeNodes(candidates, members), func(node Node) bool { return node.Site != site })
	if len(eligible) == 0 {
		return Node{}, fmt.Errorf("choose a voter in site %d: %w", site, ErrNoCandidate)
	}
	return slices.MinFunc(eligible, func(a, b Node) int {
		return cmp.Or(cmp.Compare(memberCountByMachine[a.IdentifyMachine()], memberCountByMachine[b.IdentifyMachine()]),
			cmp.Compare(memberCountByRack[a.Rack], memberCountByRack[b.Rack]), cmp.Compare(a.Name, b.Name))
	}), nil
}

// ChooseVoters returns a voter set from candidates, spread over racks.
func ChooseVoters(candidates []Node) ([]Node, error) {
	members := make([]Node, 0, VoterCount)
	for index := range VoterCount {
		member, err := ChooseVoter(index%SiteCount, members, candidates)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}

// FormCells returns the new, disjoint index cells that can be formed from unassigned index nodes
// when existingCellCount cells exist. The nodes left over are spares. Every site keeps one spare,
// and one more for every 16 index nodes, except that the first cell needs none.
func FormCells(unassigned []Node, existingCellCount int) [][]Node {
	var cells [][]Node
	for {
		cellCount := existingCellCount + len(cells)
		if cellCount > 0 && !hasSparesAfterNewCell(unassigned, cellCount) {
			return cells
		}
		cell, err := ChooseVoters(unassigned)
		if err != nil {
			return cells
		}
		cells = append(cells, cell)
		unassigned = excludeNodes(unassigned, cell)
	}
}

func hasSparesAfterNewCell(unassigned []Node, cellCount int) bool {
	var unassignedCounts [SiteCount]int
	for _, node := range unassigned {
		unassignedCounts[node.Site]++
	}
	for _, unassignedCount := range unassignedCounts {
		requiredSpareCount := 1 + (unassignedCount+cellCount*VotersPerSite)/nodesPerSpare
		if unassignedCount-VotersPerSite < requiredSpareCount {
			return false
		}
	}
	return true
}

// excludeNodes returns a copy of nodes without the members of excluded.
func excludeNodes(nodes, excluded []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return slices.ContainsFunc(excluded, func(other Node) bool { return other.ID == node.ID })
	})
}

// CollectIDs returns the IDs of nodes, in order.
func CollectIDs(nodes []Node) []uint32 {
	ids := make([]uint32, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}
