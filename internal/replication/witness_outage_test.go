package replication_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication/replicationtest"
)

func (c *testCluster) listRack(site, rack int) []uint32 {
	return slices.DeleteFunc(c.listMachines(site), func(nodeID uint32) bool { return replicationtest.GetRack(nodeID) != rack })
}

// With four machines per site, the two that remain beside the rack are too few to record the resumption from a stop record.
func TestRollingRestartWithASiteAndARackDown(t *testing.T) {
	runWithEachSize(t, []int{3, 4, 5}, func(t *testing.T, c *testCluster) {
		down := slices.Concat(c.listMachines(2), c.listRack(0, 0))
		c.Crash(down...)
		for index, nodeID := range c.listNodesExcept(down...) {
			c.put("key", fmt.Sprint(index))
			time.Sleep(evidenceDelay)
			c.Stop(nodeID)
			c.Start(nodeID)
			requireWithin(t, 4*time.Second, func() { c.requireValue("key", fmt.Sprint(index)) })
		}
	})
}

// The first of the last five voters stops without a stop record, because the storage nodes have stopped before it.
func TestEightVotersServeAfterAStopThatBeganWithTheStorageNodes(t *testing.T) {
	for _, missingID := range []uint32{5, 8} {
		t.Run(fmt.Sprint("without node ", missingID), func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 12}, func(_ *testing.T, c *testCluster) {
				c.put("committed", "a")
				c.Stop(10, 11, 12)
				c.stopSiteBySite()
				c.Start(c.listNodesExcept(missingID)...)
				c.requireValue("committed", "a")
			})
		})
	}
}

// The witnesses return without their registers, so the group would need an attestation after a restart of its stores.
func TestStoresKeepRunningThroughALongFailureOfTheirWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		options      clusterOptions
		downVoterIDs []uint32
	}{
		"six voters":   {clusterOptions{}, listSiteNodes(2)},
		"seven voters": {withPermanentWitnesses, []uint32{3, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.nodeCount = 27
			runCluster(t, test.options, func(t *testing.T, c *testCluster) {
				c.Crash(test.downVoterIDs...)
				time.Sleep(evidenceDelay)
				storageNodeIDs := c.ListNodeIDs()[replicationtest.VoterCount:]
				c.Crash(storageNodeIDs...)
				runningIDs := c.listNodesExcept(slices.Concat(storageNodeIDs, test.downVoterIDs)...)
				c.requireNoCommit(runningIDs...)
				time.Sleep(2*time.Minute + 10*time.Second)
				for _, nodeID := range runningIDs {
					requireNoError(t, c.Host(nodeID).Err())
				}
				c.Start(storageNodeIDs...)
				c.put("key", "committed")
			})
		})
	}
}

func TestStoreThatAloneLacksItsWitnessesFails(t *testing.T) {
	options := withPermanentWitnesses
	options.nodeCount = 27
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		time.Sleep(evidenceDelay)
		c.Network.Partition([]uint32{5}, c.ListNodeIDs()[replicationtest.VoterCount:])
		c.put("key", "committed")
		time.Sleep(2*time.Minute + 10*time.Second)
		if err := c.Host(5).Err(); err == nil || !strings.Contains(err.Error(), "witnesses") {
			t.Errorf("the store has the error %v, expected one that names its witnesses", err)
		}
	})
}

// Some witnesses are cut off, so each store changes its set. The six voters are restored from copies of a random moment of
// that change, and lack the last write. Some of the witnesses that know that write have restarted, and the others return.
func TestCopiesFromAChangeOfWitnessesServeNoOldValue(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			sleepRandomly := func() { time.Sleep(time.Duration(random.Int64N(int64(1200 * time.Millisecond)))) }
			runCluster(t, clusterOptions{nodeCount: 3 * (6 + random.IntN(4)), seed: seed}, func(t *testing.T, c *testCluster) {
				c.Crash(c.listMachines(2)...)
				c.put("key", "old")
				time.Sleep(evidenceDelay)
				voterIDs := listNodesOfSites(0, 1)
				witnessIDs := c.listNodesExcept(slices.Concat(voterIDs, c.listMachines(2))...)
				random.Shuffle(len(witnessIDs), func(i, j int) { witnessIDs[i], witnessIDs[j] = witnessIDs[j], witnessIDs[i] })
				isolatedCount := 2 + random.IntN(3)
				c.Network.Isolate(witnessIDs[:isolatedCount]...)
				sleepRandomly()
				copies := c.copyDisks(voterIDs...)
				sleepRandomly()
				c.put("key", "new")
				c.Crash(voterIDs...)
				for nodeID, disk := range copies {
					c.ReplaceDisk(nodeID, disk)
				}
				restartedIDs := witnessIDs[isolatedCount+int(seed%2):]
				c.Crash(restartedIDs...)
				for _, nodeID := range witnessIDs[:isolatedCount] {
					c.Network.ResetConnections(nodeID) // The delayed writes would update their registers.
				}
				c.Network.Heal()
				c.Start(restartedIDs...)
				for range 2 {
					c.Start(voterIDs...)
					c.requireNoLeader()
					c.Crash(voterIDs...)
				}
			})
		})
	}
}
