package replication_test

import (
	"testing"
	"time"
)

func TestRemovedReplicaRetiresAfterAllItsPeersHaveNewStores(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 10}, func(_ *testing.T, c *testCluster) {
		const removedID = 4
		c.put("key", "a")
		c.requireConvergence(rootGroupID)
		c.Crash(removedID)
		c.setDesiredVoters(1, 2, 3, 10, 5, 6, 7, 8, 9)
		c.requireConvergence(rootGroupID)
		for _, nodeID := range []uint32{1, 2, 3, 5, 6, 7, 8, 9} {
			c.emptyDisks(nodeID)
			c.Start(nodeID)
			c.WaitUntil("the new store votes", func() bool { return c.isConverged(rootGroupID) })
		}
		c.Start(removedID)
		c.WaitUntil("the removed replica has retired", func() bool { return len(c.Host(removedID).ListReplicas()) == 0 })
	})
}

func TestEmptyStoresOfFormerVotersVerifyNoReplica(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.requireConvergence(rootGroupID)
		c.Crash(c.ListNodeIDs()...)
		c.emptyDisks(2, 3, 4, 5, 6)
		c.Start(1, 2, 3, 4, 5, 6)
		time.Sleep(10 * time.Second)
		requireEqual(t, "IsVerified", c.getStatus(1, rootGroupID).IsVerified, false)
	})
}
