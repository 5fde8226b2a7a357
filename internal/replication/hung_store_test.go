package replication_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

func TestStoreFailsAfterTwoMinutesWithoutASync(t *testing.T) {
	// Node 10 is an idle spare.
	runCluster(t, clusterOptions{nodeCount: 10}, func(t *testing.T, c *testCluster) {
		const hungID = 4
		c.requireConvergence(rootGroupID)
		resume := c.pauseAt(replication.PointLogBeforeSync, hungID)
		defer resume()
		c.put("key", "a")
		time.Sleep(110 * time.Second)
		requireNoError(t, c.Host(hungID).Err())
		time.Sleep(20 * time.Second)
		for _, nodeID := range c.ListNodeIDs() {
			if err := c.Host(nodeID).Err(); (err != nil) != (nodeID == hungID) {
				t.Errorf("the store of node %d has failure %v, expected one only on node %d", nodeID, err, hungID)
			}
		}
	})
}
