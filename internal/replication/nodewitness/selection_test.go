package nodewitness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// makeSite returns machineCount storage nodes in three racks, of which the first three are voters.
func makeSite(site uint32, machineCount int) (nodes []*clusterpb.Node) {
	for index := range machineCount {
		nodeID := 1000*site + uint32(index) + 1
		nodes = append(nodes, &clusterpb.Node{
			Id: nodeID, Site: site, Rack: fmt.Sprint(index % 3), Machine: fmt.Sprint(nodeID), Roles: &clusterpb.Roles{Storage: true, Index: index < 3},
		})
	}
	return nodes
}

func TestQuorumsOfEachClusterSize(t *testing.T) {
	for machineCount, expected := range map[int]struct{ registerCount, writeQuorum, stopWitnessCount int }{
		3: {5, 2, 0}, 4: {6, 2, 12}, 5: {7, 2, 15}, 6: {8, 3, 15}, 7: {9, 4, 15}, 300: {9, 4, 15},
	} {
		nodes := slices.Concat(makeSite(0, machineCount), makeSite(1, machineCount), makeSite(2, machineCount))
		set := planWitnessSet(orderCandidates(nodes[1:2*machineCount], 1, maxProbedNodesPerSite), 0)
		stopWitnessCount := len(chooseStopWitnesses(nodes, 1))
		if len(set.Registers) != expected.registerCount || int(set.WriteQuorum) != expected.writeQuorum || stopWitnessCount != expected.stopWitnessCount {
			t.Errorf("%d machines per site have the set %v and %d stop witnesses, expected %+v", machineCount, set, stopWitnessCount, expected)
		}
		// A restarted store has a write quorum once it has a read quorum.
		if computeReadQuorum(set) < max(minRegisterCount, int(set.WriteQuorum)) {
			t.Errorf("the read quorum of %v is too small", set)
		}
	}
}

func TestStoresOfALargeClusterUseDifferentWitnessesInAllRacks(t *testing.T) {
	nodes := slices.Concat(makeSite(0, 300), makeSite(1, 300))
	registerCounts := map[uint32]int{}
	for seed := range uint64(30) {
		var localCountsByRack [3]int
		for _, r := range planWitnessSet(orderCandidates(nodes, seed, maxProbedNodesPerSite), 0).Registers {
			if registerCounts[r.NodeId]++; registerCounts[r.NodeId] > 5 || r.NodeId%1000 <= 3 {
				t.Fatalf("node %d is a voter, or a witness of %d stores", r.NodeId, registerCounts[r.NodeId])
			}
			if r.IsLocal {
				localCountsByRack[(r.NodeId-1)%3]++
			}
		}
		if localCountsByRack != [3]int{2, 2, 2} {
			t.Errorf("the racks have %v registers, expected 2 each", localCountsByRack)
		}
	}
}

func TestNodesOfOneMachineAreOneStopWitness(t *testing.T) {
	nodes := slices.Concat(makeSite(0, 4), makeSite(1, 4), makeSite(2, 4))
	nodes[3].Machine = nodes[2].Machine
	if witnesses := chooseStopWitnesses(nodes, 1); witnesses != nil {
		t.Errorf("a site with three machines has the stop witnesses %v", witnesses)
	}
}

func TestFullTableForgetsTheRegisterThatWasUsedFirst(t *testing.T) {
	table := registerTable{entries: map[uint64]registerEntry{}}
	createRegister := func() uint64 { return table.handleRequest(&pb.RegisterRequest{Creates: true}).RegisterId }
	isKnown := func(registerID uint64) bool {
		return table.handleRequest(&pb.RegisterRequest{RegisterId: registerID}).RegisterId != 0
	}
	usedID, unusedID := createRegister(), createRegister()
	for range maxRegisterCount {
		if createRegister(); !isKnown(usedID) {
			t.Fatal("the table has lost a register that is in use")
		}
	}
	if isKnown(unusedID) || len(table.entries) != maxRegisterCount {
		t.Errorf("the table has the unused register, or %d and not %d registers", len(table.entries), maxRegisterCount)
	}
}
