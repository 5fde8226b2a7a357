package replication_test

import (
	"context"
	"testing"
	"time"
)

// A group from before 0.3.0 serves nothing until a check succeeds, and its leader runs one check at a time.
func TestConsistencyCheckDoesNotWaitForStoppedOrRestartedReplicas(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.requireConvergence(rootGroupID)
		appliedIndex := c.getStatus(1, rootGroupID).AppliedIndex
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := c.Host(1).CheckConsistency(ctx, rootGroupID)
			result <- err
		}()
		for c.getStatus(1, rootGroupID).AppliedIndex == appliedIndex {
			time.Sleep(time.Millisecond)
		}
		// Six replicas apply the request, and stop before the leader has their checksums.
		c.Network.PartitionOneWay(listNodesOfSites(1, 2), listSiteNodes(0))
		time.Sleep(5 * siteRoundTrip)
		c.Stop(listNodesOfSites(1, 2)...)
		c.Network.ResetConnections(1)
		c.Network.Heal()
		c.Start(listSiteNodes(1)...)
		<-result
		requireNoError(t, ctx.Err())
	})
}
