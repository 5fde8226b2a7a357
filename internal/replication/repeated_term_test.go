package replication_test

import (
	"slices"
	"testing"
	"time"
)

// Two sites are restored from copies of stopped nodes, so both histories start the same term at the same index.
// Only the entries of that term differ, and the returning site has truncated them.
func TestSnapshotOfAForkInARepeatedTermContradictsItsRecipient(t *testing.T) {
	for name, valueBytes := range map[string]int{"recipient has its log": 1, "recipient has truncated its log": 4000} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{maxLogBytes: 8 << 10}, func(_ *testing.T, c *testCluster) {
				restored := listNodesOfSites(0, 1)
				c.requireConvergence(rootGroupID)
				c.Stop(c.ListNodeIDs()...)
				copies := c.copyDisks(restored...)
				c.Start(c.ListNodeIDs()...)
				for _, leaderID := range []uint32{3, 6, 9} {
					c.putMany("original", 30, 1000)
					c.moveLeader(rootGroupID, leaderID)
				}
				c.requireConvergence(rootGroupID)

				c.crashAndRestore(copies)
				c.mutex.Lock()
				clear(c.leaderRuns)
				c.mutex.Unlock()
				c.Start(restored...)
				c.putMany("restored", 5, valueBytes)
				time.Sleep(evidenceDelay)
				c.Network.Isolate(listSiteNodes(1)...)
				time.Sleep(evidenceDelay)
				c.Start(listSiteNodes(2)...)
				time.Sleep(20 * time.Second)
				c.Network.Heal()
				c.WaitUntil("a replica is contradicted", func() bool {
					return slices.ContainsFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return c.Host(nodeID).HasContradictedReplica() })
				})
			})
		})
	}
}
