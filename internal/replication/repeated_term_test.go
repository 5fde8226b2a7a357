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
				c.startProved(restored...)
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

func TestSnapshotRevealsAForkThatIsOver64TermsOld(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 8 << 10}, func(_ *testing.T, c *testCluster) {
		c.restoreWithoutWitness(func() {
			c.putMany("lost", 10, 1)
			time.Sleep(evidenceDelay)
			c.Crash(listSiteNodes(1)...)
		})
		for range 45 {
			c.moveLeader(rootGroupID, 1)
			c.put("key", "a")
			c.moveLeader(rootGroupID, 4)
			c.put("key", "b")
		}
		c.putMany("new", 10, 2000)
		c.Network.Heal()
		c.Start(listSiteNodes(1)...)
		c.waitForContradiction(listSiteNodes(1)...)
	})
}

// The voters that answer have restarted, or have received the history in a snapshot.
func TestRemovalRevealsAForkThatIsOver64TermsOld(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18, maxLogBytes: 8 << 10}, func(_ *testing.T, c *testCluster) {
		c.restoreWithoutWitness(func() {
			c.putMany("lost", 10, 1)
			time.Sleep(evidenceDelay)
			c.Crash(listSiteNodes(1)...)
		})
		for range 60 {
			c.moveLeader(rootGroupID, 1)
			c.putMany("key", 1, 1000)
			c.moveLeader(rootGroupID, 4)
			c.putMany("key", 1, 1000)
		}
		c.Network.Heal()
		c.setDesiredVoters(1, 3, 4, 6, 7, 9, 11, 14, 17)
		c.requireConvergence(rootGroupID)
		c.Stop(listNodesOfSites(0, 2)...)
		c.startProved(listNodesOfSites(0, 2)...)
		c.requireConvergence(rootGroupID)
		c.Start(listSiteNodes(1)...)
		c.waitForContradiction(listSiteNodes(1)...)
	})
}

func TestReplicaThatMissedOver64TermsCatchesUp(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 8 << 10}, func(t *testing.T, c *testCluster) {
		for _, absentNodeID := range []uint32{2, 3} {
			c.Crash(absentNodeID)
			for range 60 {
				c.moveLeader(rootGroupID, 1)
				c.putMany("key", 1, 1000)
				c.moveLeader(rootGroupID, 4)
			}
			c.Start(absentNodeID)
			c.requireConvergence(rootGroupID)
			requireEqual(t, "installed snapshots", c.sumMetric("installed_snapshots_total", absentNodeID), 1)
		}
	})
}
