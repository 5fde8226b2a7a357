package restore

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/metadatarecovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

func TestRangesThatAlternateBetweenCellsUseEveryVoter(t *testing.T) {
	const cellCount, nodeCount, rangesPerNode = 3, 27, 2
	surveyed := surveys{}
	votersByCell := map[uint32][]uint32{}
	for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
		surveyed[nodeID] = &recoverypb.Survey{StoreId: uint64(nodeID)}
		votersByCell[1+nodeID%cellCount] = append(votersByCell[1+nodeID%cellCount], nodeID)
	}
	var bases []*recoverypb.Base
	for index := range uint32(rangesPerNode * nodeCount) {
		bases = append(bases, &recoverypb.Base{CellId: 1 + index%cellCount})
	}
	requests, err := surveyed.planRestorations(&cluster.Map{Header: &clusterpb.Header{}}, votersByCell, bases, 1)
	if err != nil {
		t.Fatal(err)
	}
	for nodeID := range surveyed {
		if actual := len(requests[nodeID].GetBases()); actual != rangesPerNode {
			t.Errorf("node %d restores %d ranges, expected %d", nodeID, actual, rangesPerNode)
		}
	}
}

func TestRangeWithReplicasOnAllVotersOfItsCellIsRestoredInAnother(t *testing.T) {
	surveyed := surveys{
		1: {StoreId: 1},
		2: {StoreId: 2, Replicas: []*recoverypb.Survivor{{GroupDescriptor: &replication.Descriptor{CellId: 2}}}},
	}
	requests, err := surveyed.planRestorations(&cluster.Map{Header: &clusterpb.Header{}}, map[uint32][]uint32{1: {1}, 2: {2}}, []*recoverypb.Base{{CellId: 2}}, 1)
	if err != nil || len(requests) != 1 || requests[1].GetTemplate().GetCellId() != 1 {
		t.Errorf("the requests are %v with error %v, expected one for node 1 in cell 1", requests, err)
	}
}
