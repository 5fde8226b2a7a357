package replication_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
)

// countLogEntries reads the log keys of the root group, which is outside a view's contract.
func (c *testCluster) countLogEntries(nodeID uint32) (entryCount int) {
	view, err := c.Host(nodeID).ReadLocal(rootGroupID)
	requireNoError(c.t, err)
	defer view.Close()
	requireNoError(c.t, view.Scan(replication.Span{Start: []byte{0x05}, End: []byte{0x06}}, func(_, _ []byte) error {
		entryCount++
		return nil
	}))
	return entryCount
}

func TestLogIsTruncatedOnlyWhenEveryReplicaHasIt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(5)
		c.putMany("key", 30, 10_000)
		if entryCount := c.countLogEntries(2); entryCount < 30 {
			t.Fatalf("log has %d entries while node 5 needs 30", entryCount)
		}
		c.Crash(1) // the next leader reads the entries from its store
		c.Start(1, 5)
		c.requireConvergence(rootGroupID)
		requireEqual(t, "snapshot count", c.sumMetric("installed_snapshots_total", 5), 0)
		time.Sleep(time.Second)
		c.put("key", "last")
		c.WaitUntil("the log is truncated", func() bool { return c.countLogEntries(2) < 10 })
	})
}

func TestCrashDuringSnapshotInstallIsAtomic(t *testing.T) {
	for _, point := range []fault.Point{replication.PointSnapshotBeforeInstall, replication.PointSnapshotAfterInstall} {
		for name, valueSize := range map[string]int{"batch": 1000, "tables": 300_000} {
			t.Run(fmt.Sprint(point, "/", name), func(t *testing.T) {
				runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
					c.put("key0000", "overwritten")
					c.put("z", "moved to the child")
					c.Crash(5)
					c.split(rootGroupID, makeChild(2, "m", 2))
					c.putMany("key", 8, valueSize)
					c.Start(5)
					c.crashAt(point, 5, func() {})
					c.requireConvergence(rootGroupID, 2)
					c.Crash(5)
					c.Start(5)
					c.requireConvergence(rootGroupID, 2)
					leftovers, err := c.Disk(5).List(replicationtest.Directory + "/incoming")
					requireNoError(t, err)
					requireEqual(t, "staged file count", len(leftovers), 0)
				})
			})
		}
	}
}

func TestLargeSnapshotIsDividedIntoTables(t *testing.T) {
	const memTableBytes, valueSize = 1 << 20, 200_000
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.putMany("key", 30, 10)
		c.Crash(5)
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
		for i := range 30 {
			_, _ = random.Read(value)
			c.put(fmt.Sprintf("key%04d", i), string(value))
		}
		c.Start(5)
		c.requireConvergence(rootGroupID)
		names, err := c.Disk(5).List(databaseDirectory)
		requireNoError(t, err)
		for _, name := range names {
			// A compaction can delete a file meanwhile, and makes tables of up to 4 MiB.
			if info, err := c.Disk(5).Stat(databaseDirectory + "/" + name); err == nil && info.Size() > 5*memTableBytes {
				t.Errorf("file %s has %d bytes, expected at most %d", name, info.Size(), 5*memTableBytes)
			}
		}
	})
}

func TestFailedSnapshotDoesNotStallFollower(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.Crash(5)
		c.putMany("key", 8, 1000)
		resume := c.pauseAt(replication.PointSnapshotBeforeInstall, 5)
		c.Start(5)
		time.Sleep(2 * time.Second)
		c.Network.ResetConnections(5) // the sender never learns of the install
		c.putMany("key", 8, 1000)
		resume()
		c.requireConvergence(rootGroupID)
	})
}

// A failed store is reopened only after its host has closed, which waits for all views.
func TestStoreThatFailsAtTheStartOfASnapshotCloses(t *testing.T) {
	disableDelegation := func(_ uint32, config *replication.Config) { config.DelegatesSnapshots = nil }
	runCluster(t, clusterOptions{maxLogBytes: 1000, configure: disableDelegation}, func(t *testing.T, c *testCluster) {
		c.Crash(5)
		c.putMany("key", 8, 1000)
		leader := c.Host(1)
		requireNoError(t, leader.DamageTermArchive(rootGroupID))
		c.Start(5)
		<-leader.Failed()
		timeout := time.AfterFunc(time.Minute, func() { panic("the failed host has not closed within a minute") })
		c.Stop(1)
		timeout.Stop()
		c.put("later", "value")
	})
}

func TestDivergedReplicaIsReplaced(t *testing.T) {
	for role, divergedNodeID := range map[string]uint32{"leader": 1, "follower": 5} {
		t.Run(role, func(t *testing.T) {
			configure := func(nodeID uint32, config *replication.Config) {
				if nodeID == divergedNodeID {
					config.Application.(*testApplication).mutateValue = func([]byte) []byte { return []byte("damaged") }
				}
			}
			runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
				c.put("key", "sound")
				report, err := c.Host(1).CheckConsistency(t.Context(), rootGroupID)
				requireNoError(t, err)
				requireEqual(t, "diverged nodes", fmt.Sprint(report.DivergedNodeIDs), fmt.Sprint([]uint32{divergedNodeID}))
				requireEqual(t, "matching node count", len(report.MatchingNodeIDs), 8)
				time.Sleep(3 * time.Second)
				c.requireConvergence(rootGroupID)
				c.moveLeader(rootGroupID, divergedNodeID)
				c.requireValue("key", "sound")
			})
		})
	}
}

func TestDivergedReplicaStaysMarkedAfterPowerLoss(t *testing.T) {
	const divergedNodeID = 5
	configure := func(nodeID uint32, config *replication.Config) {
		if nodeID == divergedNodeID {
			config.Application.(*testApplication).mutateValue = func([]byte) []byte { return []byte("damaged") }
		}
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		c.put("key", "sound")
		// A store without space refuses the snapshot that would repair it.
		c.Disk(divergedNodeID).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30})
		c.WaitUntil("space is low", c.Host(divergedNodeID).IsSpaceLow)
		_, err := c.Host(1).CheckConsistency(t.Context(), rootGroupID)
		requireNoError(t, err)
		c.WaitUntil("the replica is marked", func() bool { return c.sumMetric("diverged_replicas_total") == 1 })
		for _, expectedSnapshotCount := range []int{1, 0} {
			c.ReplaceDisk(divergedNodeID, c.Disk(divergedNodeID).CrashClone(vfs.CrashCloneCfg{}))
			c.Start(divergedNodeID)
			c.moveLeader(rootGroupID, divergedNodeID)
			c.requireValue("key", "sound")
			requireEqual(t, "installed snapshot count", c.sumMetric("installed_snapshots_total", divergedNodeID), expectedSnapshotCount)
		}
	})
}

func TestLostChecksumResultIsRequestedAgain(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Network.PartitionOneWay([]uint32{5}, []uint32{1})
		time.AfterFunc(300*time.Millisecond, func() {
			c.Network.ResetConnections(5)
			c.Network.Heal()
		})
		c.put("key", "a")
		report, err := c.Host(1).CheckConsistency(t.Context(), rootGroupID)
		requireNoError(t, err)
		requireEqual(t, "matching node count", len(report.MatchingNodeIDs), 9)
	})
}

// Only its leader updates a replica, so the leadership must move once the quorum needs the voter.
func TestVoterBehindAFailedLinkGetsASnapshotWhenItIsNeeded(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 8 << 10}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.Network.Partition([]uint32{1}, []uint32{5})
		c.putMany("filler", 20, 2000)
		time.Sleep(evidenceDelay)
		c.Crash(append(listSiteNodes(2), 4)...)
		c.put("key", "committed")
		c.requireValue("key", "committed")
		requireEqual(t, "a snapshot was installed", c.sumMetric("installed_snapshots_total", 5) > 0, true)
	})
}
