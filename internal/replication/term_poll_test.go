package replication_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAllNodesLosePowerAndRestartUnaided(t *testing.T) {
	for name, absentNodeIDs := range map[string][]uint32{"three sites": nil, "one voter gone": {1}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.split(rootGroupID, makeChild(2, "m", 2))
				c.put("a", "1")
				c.put("z", "2")
				c.Crash(c.ListNodeIDs()...)
				c.Start(c.ListNodeIDs()...)
				c.Crash(absentNodeIDs...)
				requireWithin(t, 4*time.Second, func() {
					c.requireValue("a", "1")
					c.requireValue("z", "2")
				})
				c.requireConvergence(rootGroupID, 2)
			})
		})
	}
}

// Nodes 2 to 6 elect a leader and commit while node 1 still believes that it leads. Node 2 is then
// rolled back and reconnected to node 1's side, where it would complete a majority of five.
func TestRolledBackReplicaGivesNoMajorityToDeposedLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "old")
		c.requireConvergence(rootGroupID)
		oldDisk := c.CopyDisk(2)
		oldSide, newSide := []uint32{1, 7, 8, 9}, []uint32{3, 4, 5, 6}
		// A transfer deposes node 1 before its liveness timeout; it hears nothing of the new term.
		c.Host(1).TransferLeadership(rootGroupID, 3)
		time.Sleep(time.Millisecond)
		c.Network.PartitionOneWay(append(newSide, 2), oldSide)
		c.WaitUntil("node 3 leads", func() bool { return c.FindLeader(rootGroupID) == 3 })
		_, err := proposeCommand(t.Context(), c.Host(3), rootGroupID, "key=new")
		requireNoError(t, err)

		c.ReplaceDisk(2, oldDisk)
		// Without the pause, held messages could pass between the two partitions.
		for _, nodeID := range newSide {
			c.Network.Pause(nodeID)
		}
		c.Network.Heal()
		c.Network.Partition(append(oldSide, 2), newSide)
		for _, nodeID := range newSide {
			c.Network.Resume(nodeID)
		}
		c.Start(2)
		requireEqual(t, "node 1 believes that it leads", c.getStatus(1, rootGroupID).IsLeader, true)
		for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			for _, nodeID := range append(oldSide, 2) {
				if value, err := readKey(t.Context(), c.Host(nodeID), rootGroupID, "key"); err == nil {
					t.Fatalf("node %d served the stale value %q", nodeID, value)
				}
			}
		}
		c.Network.Heal()
		c.requireConvergence(rootGroupID)
		c.requireValue("key", "new")
	})
}

// The entry is on five replicas. One is rolled back and three are lost with their site, so only
// node 2 has it; the other five survivors must not elect a leader without node 2.
func TestCommittedEntrySurvivesSiteLossAndRollback(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		oldDisk := c.CopyDisk(5)
		c.Crash(3, 6, 8, 9)
		c.put("key", "committed")
		c.Crash(listSiteNodes(0)...)
		c.Network.Isolate(2)
		c.ReplaceDisk(5, oldDisk)
		c.startProved(3, 5, 6, 8, 9)
		time.Sleep(8 * time.Second)
		requireEqual(t, "leader", c.FindLeader(rootGroupID), 0)
		c.Network.Heal()
		c.requireValue("key", "committed")
		c.requireConvergence(rootGroupID)
	})
}

func TestRegressedLogIsRefilledUnderSameLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...) // With six other voters, the store would be replaced.
		oldDisk := c.CopyDisk(5)
		c.putMany("key", 5, 10)
		c.requireConvergence(rootGroupID)
		c.ReplaceDisk(5, oldDisk)
		c.Start(5)
		c.requireConvergence(rootGroupID)
		requireEqual(t, "regressed log count", c.sumMetric("regressed_logs_total"), 1)
	})
}

// Node 5 applies the split a second time, and must not lead the child's first term again.
func TestRollbackToBeforeSplitRecoversChildren(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		oldDisk := c.CopyDisk(5)
		c.split(rootGroupID, makeChild(2, "m", 5))
		c.put("z", "written under node 5")
		c.Crash(listSiteNodes(2)...) // With six other voters, the store would be replaced.
		c.ReplaceDisk(5, oldDisk)
		c.Start(5)
		c.requireConvergence(rootGroupID, 2)
		c.requireValue("z", "written under node 5")
	})
}

func TestEmptyStoresDoNotVote(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Network.Isolate(6, 7, 8, 9)
		c.put("key", "committed")
		c.Crash(1, 2, 3)
		c.ReplaceDisk(4, vfs.NewCrashableMem())
		c.ReplaceDisk(5, vfs.NewCrashableMem())
		c.Network.Heal()
		c.Start(4, 5)
		time.Sleep(8 * time.Second)
		requireEqual(t, "leader", c.FindLeader(rootGroupID), 0)
		c.Start(1, 2, 3)
		c.requireValue("key", "committed")
		c.requireConvergence(rootGroupID)
	})
}

func TestAttestationRestoresServiceOfFiveSurvivors(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.Crash(append(listSiteNodes(0), 2, 3)...)
		c.Start(3)
		time.Sleep(8 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, nodeID := range []uint32{3, 5, 6, 8, 9} {
			if _, err := c.Host(nodeID).Read(ctx, rootGroupID); err == nil {
				t.Fatalf("node %d serves reads before the attestation", nodeID)
			}
		}
		attestedCount, err := c.Host(3).AttestStore()
		requireNoError(t, err)
		requireEqual(t, "attested replica count", attestedCount, 1)
		c.requireValue("key", "a")
	})
}
