package replicas

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/node"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var exchangeCountersMethod = rpc.NewMethod[pb.CounterRequest, pb.SyncCounterList](912, "witness.ExchangeCounters", rpc.IndexNodes)

// recordOriginalCounters gives witnesses a count of each resumed index store that its process has not issued, as after a resumption
// from a snapshot. A test cannot copy the memory of a node.
func (c dedicatedCluster) recordOriginalCounters(resumed, witnesses []int, changeCount func(uint64) uint64) {
	var calls errgroup.Group
	for _, nodeIndex := range resumed {
		set, list := c.FindHost(nodeIndex, node.IndexStoreDirectory).GetSyncCounters().CloneVT(), &pb.SyncCounterList{}
		fixture.RequireNoError(c.T, list.UnmarshalVT(set.Counters))
		list.Counters[0].SyncCount = changeCount(list.Counters[0].SyncCount)
		set.Sequence += 1000
		set.Counters, _ = list.MarshalVT()
		for _, witnessID := range c.ListNodeIDs(witnesses...) {
			calls.Go(func() error {
				_, err := exchangeCountersMethod.Call(c.T.Context(), c.Node(nodeIndex).Transport, witnessID, rpc.LaneMetadata, &pb.CounterRequest{Published: set})
				return err
			})
		}
	}
	fixture.RequireNoError(c.T, calls.Wait())
}

func TestResumedVotersServeNoReadBeforeTheirNextPublication(t *testing.T) {
	t.Parallel()
	advanceCount := func(count uint64) uint64 { return count + 1<<32 }
	for name, test := range map[string]struct {
		changeCount      func(uint64) uint64
		isGatewayWitness bool
	}{
		"the gateway has later counts":               {advanceCount, true},
		"the voters have overtaken the gateway":      {func(count uint64) uint64 { return count ^ 1 }, true},
		"only the storage nodes have later counts":   {advanceCount, false},
		"the voters have overtaken the storage node": {func(count uint64) uint64 { return count ^ 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDedicatedNodes(t, func(t *testing.T, c dedicatedCluster) {
				keys := c.PutObjects(firstGatewayIndex, "old", 1)
				c.RequireKeys(firstGatewayIndex, keys, nil)
				witnesses := c.storage
				if test.isGatewayWitness {
					witnesses = c.gateways[:1]
				}
				c.recordOriginalCounters(c.metadata, witnesses, test.changeCount)
				for _, nodeID := range c.ListNodeIDs(c.metadata...) {
					c.Network.ResetConnections(nodeID)
				}
				c.requireRefusal(firstGatewayIndex, keys[0])
				for _, nodeIndex := range c.metadata {
					if !c.FindHost(nodeIndex, node.IndexStoreDirectory).HasContradictedReplica() {
						t.Errorf("the resumed index store of node %d is not contradicted", nodeIndex)
					}
				}
			})
		})
	}
}

func TestBrokenConnectionsStopNoVoter(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		c.Crash(c.storage[2], c.storage[5], c.storage[8])
		var keys []string
		for round, gatewayIndex := range c.gateways {
			keys = append(keys, c.PutObjects(gatewayIndex, string(rune('a'+round)), 2)...)
			for _, nodeID := range c.ListNodeIDs(c.metadata...) {
				c.Network.ResetConnections(nodeID)
			}
			c.RequireKeys(gatewayIndex, keys, nil)
			time.Sleep(rpc.GreetingIdleTime)
		}
	})
}

func TestIdleRangesLeaveAStoreThatRefusesItsClients(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		keys := c.PutObjects(firstGatewayIndex, "old", 1)
		time.Sleep(rpc.GreetingIdleTime)
		leaders := slices.DeleteFunc(slices.Clone(c.metadata), func(nodeIndex int) bool {
			return !c.FindHost(nodeIndex, node.IndexStoreDirectory).ListReplicas()[0].IsLeader
		})
		c.recordOriginalCounters(leaders, c.storage, func(count uint64) uint64 { return count + 1<<32 })
		time.Sleep(3 * time.Second)
		if c.FindHost(leaders[0], node.IndexStoreDirectory).ListReplicas()[0].IsLeader {
			c.T.Error("the store that refuses its clients still leads its range")
		}
		c.RequireKeys(firstGatewayIndex, append(keys, c.PutObjects(firstGatewayIndex, "new", 1)...), nil)
	})
}
