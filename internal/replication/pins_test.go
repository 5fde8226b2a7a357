package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

// partitionAndDiscard ends the present partition, without delivering the messages that it has delayed, and starts another.
func (c *testCluster) partitionAndDiscard(first, second []uint32) {
	for _, nodeID := range c.ListNodeIDs() {
		c.Network.ResetConnections(nodeID)
	}
	c.Network.Heal()
	c.Network.Partition(first, second)
}

// withoutRegisters is a cluster below release.NodeWitnesses.
var withoutRegisters = clusterOptions{configure: func(_ uint32, config *replication.Config) { config.ListWitnessNodes = nil }}

func TestPinnedWitnessesProveTwoVotersThatRestartTogether(t *testing.T) {
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, evidenceDelay} {
		t.Run(fmt.Sprint("stopped ", delay, " apart"), func(t *testing.T) {
			runCluster(t, withoutRegisters, func(t *testing.T, c *testCluster) {
				c.Crash(listSiteNodes(2)...)
				for index, pair := range [][]uint32{{1, 4}, {1, 2}, {5, 8}, {7, 8}, {7, 8}} {
					c.put("key", fmt.Sprint(index))
					time.Sleep(evidenceDelay)
					c.Crash(pair[0])
					time.Sleep(delay)
					c.Crash(pair[1])
					time.Sleep(evidenceDelay)
					c.Start(pair...)
					requireWithin(t, 4*time.Second, func() { c.requireValue("key", fmt.Sprint(index)) })
				}
			})
		})
	}
}

// A restarted witness may have been restored too, and further restarts of the store do not make it a running one.
func TestRestartedWitnessIsNotPinnedByAnUnprovedStore(t *testing.T) {
	runCluster(t, withoutRegisters, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(listSiteNodes(0)...)
		c.Start(listSiteNodes(0)...)
		time.Sleep(evidenceDelay)
		c.Crash(1, 4)
		c.Start(1, 4)
		c.requireNoLeader()
		requireEqual(t, "the store is proved", c.Host(1).IsStoreProved(), false)
	})
}

// runWithShiftedPartition cuts off site 2, copies the disks of nodes 1 and 4, and then connects those two with site 2 only.
func runWithShiftedPartition(t *testing.T, test func(t *testing.T, c *testCluster, copies diskCopies)) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "old")
		c.requireConvergence(rootGroupID)
		c.Network.Partition(listSiteNodes(2), listNodesOfSites(0, 1))
		time.Sleep(evidenceDelay)
		c.partitionAndDiscard([]uint32{1, 4, 3, 6, 9}, []uint32{7, 2, 5, 8})
		test(t, c, c.copyDisks(1, 4))
	})
}

// The four witnesses confirm the copies, which is right only because the five other voters could commit nothing.
func TestTwoRestoredVotersLoseNoCommitWhileASiteIsDown(t *testing.T) {
	runWithShiftedPartition(t, func(t *testing.T, c *testCluster, copies diskCopies) {
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			for _, nodeID := range []uint32{1, 4, 3, 6, 9} {
				if _, err := proposeCommand(t.Context(), c.Host(nodeID), rootGroupID, "key=new"); err == nil {
					t.Fatalf("node %d committed an entry that no pinned witness has", nodeID)
				}
			}
		}
		c.Crash(listSiteNodes(2)...)
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		c.partitionAndDiscard(listSiteNodes(2), listNodesOfSites(0, 1))
		c.Start(1, 4)
		c.requireValue("key", "old")
	})
}

func TestSuspensionEndsWithAnotherVoterOrAnAttestation(t *testing.T) {
	for name, applyRemedy := range map[string]func(*testCluster){
		"sixth voter": func(c *testCluster) { c.partitionAndDiscard([]uint32{1, 4, 3, 6, 9, 2}, []uint32{7, 5, 8}) },
		"attestation": func(c *testCluster) { c.releaseWitnesses(1, 4); c.attestStores(1, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithShiftedPartition(t, func(_ *testing.T, c *testCluster, _ diskCopies) {
				time.Sleep(evidenceDelay)
				c.requireNoLeader()
				applyRemedy(c)
				c.put("key", "new")
			})
		})
	}
}

func TestPartitionMovesBetweenSitesThatKeepRunning(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for round := range uint32(6) {
			isolated := listSiteNodes(round % 3)
			c.partitionAndDiscard(isolated, slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(isolated, nodeID) }))
			time.Sleep(evidenceDelay)
			requireWithin(t, time.Second, func() { c.put("key", fmt.Sprint(round)) })
		}
	})
}

func TestStoreRejoinsAfterItsPinnedWitnessesWereReplaced(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(_ *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(1)
		c.Start(listSiteNodes(2)...)
		c.setDesiredVoters(1, 3, 6, 9, 11, 13, 14, 16, 17)
		c.requireConvergence(rootGroupID)
		c.Crash(2, 4, 5, 7, 8)
		c.put("key", "committed")
		c.Start(1)
		c.requireConvergence(rootGroupID)
	})
}

// Node 3 was replaced by node 12 and returns with site 2. It is a fifth peer of nodes 1 and 4, but has replaced no witness.
func TestFormerVoterReleasesNoPins(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.Crash(3)
		c.setDesiredVoters(1, 2, 4, 5, 6, 7, 8, 9, 12)
		c.put("key", "old")
		time.Sleep(10 * evidenceDelay)
		requireEqual(t, "node 12 is a voter", slices.Contains(c.getStatus(1, rootGroupID).Descriptor.VoterNodeIDs(), 12), true)
		c.Network.Partition([]uint32{3, 6, 9, 12}, listNodesOfSites(0, 1))
		time.Sleep(evidenceDelay)
		c.partitionAndDiscard([]uint32{1, 4, 3, 6, 9, 12}, []uint32{7, 2, 5, 8})
		c.Start(3)
		c.requireNoCommit(1, 4, 6, 9, 12)
	})
}

// Nodes 10 to 18 would record the syncs. After a restore of site 2 and node 1, and without node 4, nothing would show the commit.
func TestReturningSiteCommitsNothingWithOnlyTwoOtherVoters(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(_ *testing.T, c *testCluster) {
		c.Network.Partition(listSiteNodes(2), listNodesOfSites(0, 1))
		time.Sleep(evidenceDelay)
		c.partitionAndDiscard([]uint32{1, 4, 3, 6, 9}, []uint32{7, 2, 5, 8})
		c.requireNoCommit(1, 4, 3, 6, 9)
	})
}
