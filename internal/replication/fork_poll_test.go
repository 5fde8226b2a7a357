package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// refillStores gives the nodes new stores, and so new replica IDs.
func (c *testCluster) refillStores(nodeIDs ...uint32) {
	c.emptyDisks(nodeIDs...)
	c.Start(nodeIDs...)
	c.requireConvergence(rootGroupID)
}

func (c *testCluster) listContradictedNodes() []uint32 {
	return slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return c.Host(nodeID) == nil || !c.Host(nodeID).HasContradictedReplica() })
}

func TestMinorityWithOtherReplicaIDsIsContradicted(t *testing.T) {
	refill := func(count int) func(*testCluster) {
		return func(c *testCluster) {
			for range count {
				c.refillStores(listSiteNodes(2)...)
			}
		}
	}
	moveMinority := func(c *testCluster) {
		c.setDesiredVoters(1, 2, 12, 4, 5, 15, 7, 8, 18)
		c.requireConvergence(rootGroupID)
	}
	moveMajority := func(c *testCluster) {
		c.setDesiredVoters(10, 11, 3, 13, 14, 6, 16, 17, 9)
		c.WaitUntil("the majority has moved", func() bool {
			return !slices.ContainsFunc(listNodesOfSites(0, 1), func(nodeID uint32) bool { return len(c.Host(nodeID).ListReplicas()) > 0 })
		})
	}
	for name, test := range map[string]struct {
		changeLostHistory, changeRestoredHistory func(*testCluster)
		minority                                 []uint32
	}{
		"refilled thrice": {refill(3), refill(0), listSiteNodes(2)},
		"minority moved":  {moveMinority, refill(0), []uint32{12, 15, 18}},
		"both moved":      {moveMinority, moveMajority, []uint32{12, 15, 18}},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarted %t", name, isRestarted), func(t *testing.T) {
				runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
					majority := listNodesOfSites(0, 1)
					c.put("key", "old")
					time.Sleep(evidenceDelay)
					copies := c.copyDisks(majority...)
					test.changeLostHistory(c)
					c.putMany("lost", 30, 1)
					time.Sleep(evidenceDelay)

					// Every other node is a possible witness.
					witnesses := slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(majority, nodeID) })
					c.Network.Partition(witnesses, majority)
					if isRestarted {
						c.Crash(witnesses...)
					}
					for nodeID, disk := range copies {
						c.ReplaceDisk(nodeID, disk)
					}
					spares := []uint32{10, 11, 13, 14, 16, 17}
					c.emptyDisks(spares...)
					c.mutex.Lock()
					clear(c.leaderRuns)
					c.mutex.Unlock()
					c.setDesiredVoters(1, 2, 3, 4, 5, 6, 7, 8, 9)
					c.startProved(majority...)
					c.put("key", "restored")
					time.Sleep(evidenceDelay)
					c.Network.Heal()
					c.Network.Isolate(3, 6, 9, 12, 15, 18)
					c.Start(spares...)
					test.changeRestoredHistory(c)

					c.Network.Heal()
					c.Start(witnesses...)
					c.waitForContradiction(test.minority...)
					time.Sleep(20 * time.Second)
					requireEqual(t, "contradicted nodes", fmt.Sprint(c.listContradictedNodes()), fmt.Sprint(test.minority))
					c.requireValue("key", "restored")
				})
			})
		}
	}
}

// The replica hears only followers, so it polls them. It has an uncommitted entry, and its peers have new IDs.
func TestStaleReplicaWithoutLeaderIsNotContradicted(t *testing.T) {
	for name, voterSets := range map[string][][]uint32{
		"stale":    nil,
		"removed":  {{10, 2, 3, 4, 5, 6, 7, 8, 9}},
		"re-added": {{10, 2, 3, 4, 5, 6, 7, 8, 9}, {1, 2, 3, 4, 5, 6, 7, 8, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 10, maxLogBytes: 8 << 10}, func(t *testing.T, c *testCluster) {
				c.moveLeader(rootGroupID, 1)
				c.Network.Isolate(1)
				if _, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key=uncommitted"); err == nil {
					t.Fatal("an isolated leader committed an entry")
				}
				c.Crash(1)
				c.Network.ResetConnections(1)
				c.putMany("new", 20, 1000)
				c.refillStores(listSiteNodes(2)...)
				for index, nodeIDs := range voterSets {
					c.setDesiredVoters(nodeIDs...)
					if index == 0 {
						c.requireConvergence(rootGroupID)
					}
				}
				c.moveLeader(rootGroupID, 2)
				c.Network.Heal()
				c.Network.Partition([]uint32{1}, []uint32{2})
				c.Start(1)
				time.Sleep(20 * time.Second)
				c.Network.Heal()
				c.requireConvergence(rootGroupID)
				requireEqual(t, "contradicted node count", len(c.listContradictedNodes()), 0)
			})
		})
	}
}

// The lost history has removed the replicas that are then restored. Those can be the ones that are contradicted.
func TestRemovalOfTheMajorityByALostHistoryIsAContradictionAndDeletesNoRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		majority, minority := listNodesOfSites(0, 1), listSiteNodes(2)
		c.put("key", "old")
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(majority...)
		c.refillStores(listSiteNodes(0)...)
		c.refillStores(listSiteNodes(1)...)
		c.putMany("lost", 30, 1)
		time.Sleep(evidenceDelay)

		c.Network.Partition(minority, majority)
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		c.mutex.Lock()
		clear(c.leaderRuns)
		c.mutex.Unlock()
		c.startProved(majority...)
		c.put("key", "restored")
		time.Sleep(evidenceDelay)
		countRows := func() (rowCounts []int) {
			for _, nodeID := range c.ListNodeIDs() {
				rowCounts = append(rowCounts, c.countAllRows(nodeID, rootGroupID))
			}
			return rowCounts
		}
		expected := fmt.Sprint(countRows())

		c.Network.Heal()
		time.Sleep(time.Minute)
		if len(c.listContradictedNodes()) == 0 {
			t.Error("no replica is contradicted")
		}
		requireEqual(t, "row counts", fmt.Sprint(countRows()), expected)
	})
}
