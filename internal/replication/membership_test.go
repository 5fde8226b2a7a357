package replication_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

func (c *testCluster) setCell(groupID uint64, cellID uint32) {
	c.t.Helper()
	leader := c.WaitForLeader(groupID)
	requireNoError(c.t, c.Host(leader).SetCell(c.t.Context(), c.getStatus(leader, groupID).Descriptor, cellID))
}

// countAllRows counts the application rows of a store, whichever replica owns them.
func (c *testCluster) countAllRows(nodeID uint32, groupID uint64) (rowCount int) {
	view, err := c.Host(nodeID).ReadLocal(groupID)
	requireNoError(c.t, err)
	defer view.Close()
	requireNoError(c.t, view.Scan((&testApplication{}).RowSpans(nil, nil)[0], func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func TestDeadVoterIsSwappedWhileAnotherSiteIsDown(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 12}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.Crash(append(listSiteNodes(2), 5)...)
		c.setDesiredVoters(1, 2, 3, 4, 11, 6, 7, 8, 9)
		c.requireConvergence(rootGroupID)
		c.Crash(1)
		c.requireValue("key", "a")
	})
}

func TestLeaderIsSwappedOut(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 10}, func(t *testing.T, c *testCluster) {
		c.setDesiredVoters(10, 2, 3, 4, 5, 6, 7, 8, 9)
		c.requireConvergence(rootGroupID)
	})
}

func TestDesiredVotersThatUnbalanceSitesAreIgnored(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 10}, func(t *testing.T, c *testCluster) {
		for _, nodeIDs := range [][]uint32{
			{1, 10, 3, 4, 5, 6, 7, 8, 9}, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, {1, 2, 3, 4, 5, 6, 7, 8}, {1, 2, 3, 10, 5, 6, 10, 8, 9},
		} {
			c.setDesiredVoters(nodeIDs...)
			time.Sleep(3 * time.Second)
			requireEqual(t, "generation", c.getStatus(1, rootGroupID).Descriptor.Generation, 1)
		}
	})
}

func TestLearnerIsNotPromotedBeforeItCatchesUp(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 11}, func(t *testing.T, c *testCluster) {
		resume := c.pauseAt(replication.PointSnapshotBeforeInstall, 11)
		c.setDesiredVoters(1, 2, 3, 4, 11, 6, 7, 8, 9)
		time.Sleep(5 * time.Second)
		descriptor := c.getStatus(1, rootGroupID).Descriptor
		requireEqual(t, "replica count", len(descriptor.Replicas), 10)
		requireEqual(t, "promotion", slices.Contains(descriptor.VoterNodeIDs(), 11), false)
		c.setDesiredVoters() // the learner is removed again while its snapshot is being installed
		time.Sleep(3 * time.Second)
		resume()
		time.Sleep(time.Second)
		c.requireConvergence(rootGroupID)
	})
}

func TestCellMoveUnderLoadLosesNoWriteAndDeletesOldRows(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.put("a", "stays")
		c.split(rootGroupID, makeChild(2, "m", 2))
		c.putMany("n", 3, 10)
		const writeCount = 100
		var writer sync.WaitGroup
		writer.Go(func() {
			for i := range writeCount {
				c.put("z", strings.Repeat("x", i+1))
			}
		})
		requireWithin(t, 3*time.Second, func() {
			c.setCell(2, 1)
			c.WaitUntil("the old cell has no replica", func() bool { return len(c.Host(2).ListReplicas()) == 1 })
		})
		writer.Wait()
		c.requireConvergence(rootGroupID, 2)
		c.requireValue("z", strings.Repeat("x", writeCount))
		requireEqual(t, "row count in the old cell", c.countAllRows(2, rootGroupID), 1)
		c.setCell(2, 0) // returning to stores that hold tombstones
		c.requireConvergence(2)
		requireEqual(t, "row count after the return", c.countAllRows(2, rootGroupID), 5)
	})
}

// runAfterUnannouncedJointExit moves the group to cell 1. The leader dies right after it has applied the end of the joint configuration and told the old
// voters to delete themselves, and before any new voter has learned of that commit.
func runAfterUnannouncedJointExit(t *testing.T, test func(t *testing.T, c *testCluster, leaderID uint32)) {
	var cluster *testCluster
	configure := func(nodeID uint32, config *replication.Config) {
		config.OnReplicaChange = func(status replication.ReplicaStatus) {
			if status.IsLeader && nodeID > 9 && !status.Descriptor.IsChangingMembership() && status.Descriptor.Generation == 5 && cluster != nil {
				cluster.Network.PartitionOneWay([]uint32{nodeID}, cluster.ListNodeIDs()[9:])
				cluster = nil
			}
		}
	}
	runCluster(t, clusterOptions{nodeCount: 18, configure: configure}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		cluster = c
		c.setCell(rootGroupID, 1)
		c.WaitUntil("the old cell has no replica", func() bool { return len(c.Host(2).ListReplicas()) == 0 })
		leaderID := c.FindLeader(rootGroupID)
		c.Crash(leaderID)
		requireEqual(t, "leader after the crash", c.FindLeader(rootGroupID), 0)
		test(t, c, leaderID)
	})
}

func TestNewVotersLeaveJointConfigurationAfterOldOnesAreDeleted(t *testing.T) {
	runAfterUnannouncedJointExit(t, func(_ *testing.T, c *testCluster, _ uint32) { c.requireValue("key", "a") })
}

func TestFiveAttestedVotersLeaveJointConfigurationAfterOldOnesAreDeleted(t *testing.T) {
	runAfterUnannouncedJointExit(t, func(t *testing.T, c *testCluster, leaderID uint32) {
		followerIDs := slices.DeleteFunc(c.ListNodeIDs()[9:], func(nodeID uint32) bool { return nodeID == leaderID })
		c.Crash(followerIDs...)
		c.Start(followerIDs[:5]...)
		c.requireNoLeader()
		for _, nodeID := range followerIDs[:5] {
			_, err := c.Host(nodeID).AttestStore()
			requireNoError(t, err)
		}
		c.requireValue("key", "a")
	})
}

func TestReplicaRemovedWhileDownIsCollectedAndBlocksNoChild(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 11}, func(t *testing.T, c *testCluster) {
		c.put("z", "old")
		c.Crash(5)
		c.setDesiredVoters(1, 2, 3, 4, 11, 6, 7, 8, 9)
		c.requireConvergence(rootGroupID)
		c.split(rootGroupID, makeChild(2, "m", 2))
		c.put("z", "new")
		c.setDesiredVoters() // node 5 is added again, under new replica IDs
		c.Start(5)
		c.requireConvergence(rootGroupID, 2)
	})
}

// Node 5 has not applied the split when its replica of the child is removed and added again.
func TestChildRemovedAndAddedBeforeSplitApplies(t *testing.T) {
	var cluster *testCluster
	configure := func(_ uint32, config *replication.Config) {
		application := config.Application.(*testApplication)
		application.desiredVoters = func(descriptor *replication.Descriptor) []replication.Member {
			if descriptor.GroupId == rootGroupID {
				return nil
			}
			return cluster.getDesiredVoters(descriptor)
		}
	}
	runCluster(t, clusterOptions{nodeCount: 11, configure: configure}, func(t *testing.T, c *testCluster) {
		cluster = c
		c.Network.Partition([]uint32{1}, []uint32{5})
		c.split(rootGroupID, makeChild(2, "m", 2))
		c.put("z", "a")
		c.setDesiredVoters(1, 2, 3, 4, 11, 6, 7, 8, 9)
		c.requireConvergence(2)
		c.setDesiredVoters()
		c.WaitUntil("node 5 is a learner", func() bool { return len(c.getStatus(2, 2).Descriptor.Replicas) == 10 })
		c.Network.Heal()
		c.requireConvergence(rootGroupID, 2)
	})
}

// Node 5 hears nothing from the next leader or about its own removal, and its leader's store stays live.
func TestReplicaRemovedBehindPartitionIsCollected(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.Network.Partition([]uint32{5}, c.ListNodeIDs()[9:])
		c.setCell(rootGroupID, 1)
		c.WaitUntil("node 5 has no replica", func() bool { return len(c.Host(5).ListReplicas()) == 0 })
	})
}
