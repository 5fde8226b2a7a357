package replication_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
	"github.com/tristore/tristore/test/knownissue"
)

// runWithEachSize runs test with the given numbers of machines per site. Three of them are voters.
func runWithEachSize(t *testing.T, machineCounts []int, test func(t *testing.T, c *testCluster)) {
	for _, machineCount := range machineCounts {
		t.Run(fmt.Sprint(machineCount, " machines per site"), func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 3 * machineCount}, test)
		})
	}
}

// listMachines returns the nodes of site, with or without a vote.
func (c *testCluster) listMachines(site int) []uint32 {
	return slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return replicationtest.GetSite(nodeID) != site })
}

func (c *testCluster) listNodesExcept(excluded ...uint32) []uint32 {
	return slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(excluded, nodeID) })
}

func (c *testCluster) releaseWitnesses(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		requireNoError(c.t, c.Host(nodeID).ReleaseWitnesses())
	}
}

// requireNoCommit offers a write to nodeIDs for ten seconds.
func (c *testCluster) requireNoCommit(nodeIDs ...uint32) {
	c.t.Helper()
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, nodeID := range nodeIDs {
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
			_, err := proposeCommand(ctx, c.Host(nodeID), rootGroupID, "probe=value")
			cancel()
			if err == nil {
				c.t.Fatalf("node %d committed an entry", nodeID)
			}
		}
	}
}

func TestSurvivorRestartsWhileASiteAndAVoterAreDown(t *testing.T) {
	runWithEachSize(t, []int{3, 4, 9}, func(t *testing.T, c *testCluster) {
		c.Crash(append(c.listMachines(2), 4)...)
		for index, nodeID := range []uint32{5, 1, 1, 8, 7} {
			c.put("key", fmt.Sprint(index))
			time.Sleep(evidenceDelay)
			if index%2 == 0 {
				c.Crash(nodeID)
			} else {
				c.Stop(nodeID)
			}
			c.Start(nodeID)
			requireWithin(t, 4*time.Second, func() { c.requireValue("key", fmt.Sprint(index)) })
		}
	})
}

func TestSurvivorThatCrashesDuringItsStartsNeedsNoOperator(t *testing.T) {
	runWithEachSize(t, []int{3, 6}, func(_ *testing.T, c *testCluster) {
		c.Crash(append(c.listMachines(2), 4)...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		for uptime := time.Millisecond; uptime < evidenceDelay; uptime += uptime / 2 {
			c.Crash(5)
			c.Start(5)
			time.Sleep(uptime)
		}
		c.requireValue("key", "committed")
	})
}

func TestTwoVotersRestartTogetherWhileASiteIsDown(t *testing.T) {
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, evidenceDelay} {
		t.Run(fmt.Sprint("stopped ", delay, " apart"), func(t *testing.T) {
			runWithEachSize(t, []int{3, 4}, func(t *testing.T, c *testCluster) {
				c.Crash(c.listMachines(2)...)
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

// The former voter is a sixth peer until its subscriptions end.
func TestTwoVotersRestartWithoutASiteAfterAChangeOfVoters(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "a")
		c.setDesiredVoters(2, 3, 4, 5, 6, 7, 8, 9, 10)
		c.requireConvergence(rootGroupID)
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(2, 4)
		c.Start(2, 4)
		c.requireValue("committed", "a")
	})
}

func TestAllVotersRestartWhileASiteIsDown(t *testing.T) {
	runWithEachSize(t, []int{6, 9}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(listNodesOfSites(0, 1)...)
		c.Start(listNodesOfSites(0, 1)...)
		requireWithin(t, 4*time.Second, func() { c.requireValue("key", "committed") })
	})
}

var withPermanentWitnesses = clusterOptions{nodeCount: 21, configure: func(_ uint32, config *replication.Config) {
	config.KeepsWitnesses = func() bool { return true }
}}

func checkStaggeredCrashesOfVoters(_ *testing.T, c *testCluster) {
	c.put("key", "first")
	time.Sleep(evidenceDelay)
	c.Crash(listSiteNodes(0)...)
	time.Sleep(evidenceDelay)
	c.Crash(listSiteNodes(1)...)
	c.Start(listSiteNodes(0)...)
	c.put("key", "second")
	c.Crash(listSiteNodes(2)...)
	c.Start(listSiteNodes(1)...)
	c.requireValue("key", "second")
}

func TestPermanentWitnessesServeAfterStaggeredCrashesOfVoters(t *testing.T) {
	runCluster(t, withPermanentWitnesses, checkStaggeredCrashesOfVoters)
}

// The voters of site 0 crash in a healthy cluster, so they have no registers.
func TestDefaultWitnessesServeAfterStaggeredCrashesOfVoters(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `timeout while waiting until a leader serves key key`})
	runCluster(t, clusterOptions{nodeCount: withPermanentWitnesses.nodeCount}, checkStaggeredCrashesOfVoters)
}

func TestPermanentWitnessesFindARestoreThatNoVoterHasWitnessed(t *testing.T) {
	runCluster(t, withPermanentWitnesses, func(_ *testing.T, c *testCluster) {
		c.put("key", "old")
		time.Sleep(evidenceDelay)
		c.Crash(listSiteNodes(2)...)
		copies := c.copyDisks(listSiteNodes(0)...)
		c.put("key", "new")
		c.Crash(listSiteNodes(1)...)
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		c.Start(listNodesOfSites(0, 2)...)
		c.requireNoLeader()
		c.Start(listSiteNodes(1)...)
		c.requireValue("key", "new")
	})
}

func TestServiceContinuesWithASiteAndARackDown(t *testing.T) {
	runWithEachSize(t, []int{3, 4, 6, 9, 12}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		time.Sleep(evidenceDelay)
		c.put("key", "before")
		c.Crash(slices.DeleteFunc(c.listMachines(0), func(nodeID uint32) bool { return replicationtest.GetRack(nodeID) != 0 })...)
		requireWithin(t, 2*time.Second, func() { c.requireValue("key", "before"); c.put("key", "after") })
		time.Sleep(evidenceDelay)
		c.Crash(4)
		c.Start(4)
		c.requireValue("key", "after")
	})
}

// The registers in the other site make up the write quorums, and the stores then choose other witnesses.
func TestServiceContinuesWhenAllStorageNodesOfASiteFail(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(10, 13, 16)
		requireWithin(t, time.Second, func() { c.put("key", "committed") })
	})
}

func TestRegistersAddOnlyALocalRoundTripToACommit(t *testing.T) {
	runWithEachSize(t, []int{3, 4, 9}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		c.put("key", "first")
		time.Sleep(evidenceDelay)
		requireWithin(t, siteRoundTrip+3*time.Millisecond, func() { c.put("key", "second") })
	})
}

func TestWitnessesLeaveTheCommitPathWhenTheSiteReturns(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 27}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		time.Sleep(evidenceDelay)
		c.Start(c.listMachines(2)...)
		c.requireConvergence(rootGroupID)
		time.Sleep(evidenceDelay)
		c.Crash(c.ListNodeIDs()[replicationtest.VoterCount:]...)
		requireWithin(t, time.Second, func() { c.put("key", "committed") })
		c.Crash(c.ListNodeIDs()...)
		c.Start(c.ListNodeIDs()[:replicationtest.VoterCount]...)
		c.put("key", "after a restart")
	})
}

// No voter lags: the copies are one commit old, and the other voters lose power at once.
func TestRegistersContradictCopiesThatLackOneCommit(t *testing.T) {
	runWithEachSize(t, []int{6, 9}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		c.put("key", "old")
		time.Sleep(evidenceDelay)
		running := listNodesOfSites(0, 1)
		copies := c.copyDisks(running...)
		c.put("key", "new")
		for _, nodeID := range running {
			c.ReplaceDisk(nodeID, copies[nodeID])
		}
		for range 2 {
			c.Crash(running...)
			c.Start(running...)
			c.requireNoLeader()
		}
	})
}

// The entry is synced but not recorded when node 5 crashes. Its next run must not acknowledge it from its disk alone.
// Node 4 acknowledges nothing either, but lets the leader keep a live quorum during the restart.
func TestRestartedStoreAcknowledgesNothingBeforeItsWitnessesHaveItsRun(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 27}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.Crash(c.listMachines(2)...)
		c.put("key", "old")
		time.Sleep(evidenceDelay)
		c.Network.Partition([]uint32{4, 5}, c.ListNodeIDs()[replicationtest.VoterCount:])
		appliedIndex := c.getStatus(1, rootGroupID).AppliedIndex
		c.Host(1).ProposeAsync(rootGroupID, []byte("key=unrecorded"), func(any, error) {})
		time.Sleep(2 * siteRoundTrip)
		c.Crash(5)
		c.Start(5)
		c.attestStores(5)
		time.Sleep(evidenceDelay) // A further entry would need a sync of its own.
		requireEqual(t, "applied index", c.getStatus(1, rootGroupID).AppliedIndex, appliedIndex)
		c.Network.Heal()
		c.put("key", "new")
	})
}

func TestAttestationNamesSilentWitnessesUntilTheyAreReleased(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 27}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(c.ListNodeIDs()[replicationtest.VoterCount:]...)
		running := listNodesOfSites(0, 1)
		c.requireNoCommit(running...)
		_, err := c.Host(c.findBlockedNode(running)).AttestStore()
		requireEqual(t, "the error names the flag", err != nil && strings.Contains(err.Error(), "--without-witnesses"), true)
		c.releaseWitnesses(running...)
		c.put("key", "committed")
	})
}

func (c *testCluster) findBlockedNode(nodeIDs []uint32) uint32 {
	return nodeIDs[max(slices.IndexFunc(nodeIDs, func(nodeID uint32) bool { return c.Host(nodeID).IsWaitingForWitnesses() }), 0)]
}

// A restarted witness may have been restored too.
func TestRestartedWitnessesConfirmNoStore(t *testing.T) {
	runWithEachSize(t, []int{3, 4, 9}, func(t *testing.T, c *testCluster) {
		c.Crash(c.listMachines(2)...)
		time.Sleep(evidenceDelay)
		c.Crash(c.listMachines(0)...)
		c.Start(c.listMachines(0)...)
		time.Sleep(evidenceDelay)
		c.Crash(1, 4)
		c.Start(1, 4)
		c.requireNoLeader()
		requireEqual(t, "the store is proved", c.Host(1).IsStoreProved(), false)
	})
}

// stopSiteBySite stops the nodes one by one. The last quorum is site 0 and the voters 5 and 8.
func (c *testCluster) stopSiteBySite() {
	c.stopSequentially(3, 6, 9, 2, 5, 8, 1, 4, 7)
	c.Stop(c.ListNodeIDs()...)
}

func TestEightVotersServeAfterSequentialStop(t *testing.T) {
	runWithEachSize(t, []int{4, 6}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "a")
		c.stopSiteBySite()
		c.Start(c.listNodesExcept(8)...)
		c.requireValue("committed", "a")
	})
}

// The running voters cannot distinguish this from TestEightVotersServeAfterSequentialStop. Only node 8 has the write.
func TestStopWitnessesFindTheResumptionOfARestoredSiteAndVoter(t *testing.T) {
	runWithEachSize(t, []int{4, 6}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "old")
		c.stopSiteBySite()
		copies := c.copyDisks(append(c.listMachines(0), 5)...)
		c.Start(slices.Concat(c.listMachines(0), c.listMachines(1)[1:])...)
		time.Sleep(evidenceDelay)
		c.attestStores(5, 8, 1, 4, 7)
		c.put("committed", "new")
		c.crashAndRestore(copies)
		c.Start(c.listNodesExcept(8)...)
		c.requireNoLeader()
	})
}

func TestStoppedVotersCommitNothingWithoutTheirStopWitnesses(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 12}, func(_ *testing.T, c *testCluster) {
		lastQuorum := []uint32{5, 8, 1, 4, 7}
		c.stopSiteBySite()
		c.Start(append(lastQuorum, 10)...)
		c.attestStores(lastQuorum...)
		c.requireNoCommit(lastQuorum...)
		c.Start(11)
		c.put("key", "committed")
		c.Crash(11)
		time.Sleep(evidenceDelay)
		c.Crash(5)
		c.Start(5)
		c.requireValue("key", "committed")
	})
}
