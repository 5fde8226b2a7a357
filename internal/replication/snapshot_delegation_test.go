package replication_test

import (
	"slices"
	"testing"
	"time"
)

// runVoterReplacement has node 1 lead a group of megabyteCount MB, and node 11 ready to replace the dead node 2.
// Nodes 5 and 8 are in the same site as those two.
func runVoterReplacement(t *testing.T, megabyteCount int, test func(t *testing.T, c *testCluster, replaceVoter func())) {
	runCluster(t, clusterOptions{nodeCount: 12}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.putMany("key", 2*megabyteCount, 500_000)
		c.requireConvergence(rootGroupID)
		c.Crash(2)
		test(t, c, func() {
			c.setDesiredVoters(1, 11, 3, 4, 5, 6, 7, 8, 9)
			c.WaitUntil("node 11 has a snapshot", func() bool { return c.sumMetric("installed_snapshots_total", 11) > 0 })
		})
		c.WaitUntil("node 11 votes", func() bool { return slices.Contains(c.getStatus(1, rootGroupID).Descriptor.VoterNodeIDs(), 11) })
	})
}

func TestSnapshotComesFromTheSiteOfItsRecipient(t *testing.T) {
	runVoterReplacement(t, 3, func(t *testing.T, c *testCluster, replaceVoter func()) {
		c.Network.SetBandwidth(100_000, slices.Concat(listSiteNodes(0), listSiteNodes(2))...)
		requireWithin(t, 4*time.Second, replaceVoter)
	})
}

func TestLeaderSendsTheSnapshotThatNoDelegateCan(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"no link to the recipient": func(c *testCluster) { c.Network.Partition([]uint32{5, 8}, []uint32{11}) },
		"paused during the transfer": func(c *testCluster) {
			c.Network.SetBandwidth(100_000, 5, 8)
			time.AfterFunc(4*time.Second, func() { c.Network.Pause(5); c.Network.Pause(8) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVoterReplacement(t, 3, func(t *testing.T, c *testCluster, replaceVoter func()) {
				injectFault(c)
				requireWithin(t, 10*time.Second, replaceVoter)
			})
		})
	}
}

// The delegate has no request of its own. Five of the six chunks wait for the one before them, at 32 MiB/s.
func TestDelegatedSnapshotIsPacedWhileTheLeaderHasRequests(t *testing.T) {
	runVoterReplacement(t, 12, func(t *testing.T, c *testCluster, replaceVoter func()) {
		c.runUntilEnd(func() {
			c.Host(1).ReadIndexAsync(rootGroupID, func(error) {})
			time.Sleep(10 * time.Millisecond)
		})
		c.setDesiredVoters(1, 11, 3, 4, 5, 6, 7, 8, 9)
		c.WaitUntil("the transfer has started", c.Host(11).IsReceivingSnapshot)
		startTime := time.Now()
		replaceVoter()
		if duration := time.Since(startTime); duration < 250*time.Millisecond {
			t.Errorf("12 MB took %v, expected at least 250 ms", duration)
		}
	})
}

// The learner of one range is dropped, and another range that has changed its voters changes them back.
func TestFormerVoterReturnsToAllGroups(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 12}, func(_ *testing.T, c *testCluster) {
		c.putMany("a", 6, 500_000)
		c.split(rootGroupID, makeChild(2, "m", 1))
		c.requireConvergence(rootGroupID, 2)
		c.Crash(2)
		c.Network.SetBandwidth(100_000, 11)
		c.setDesiredVoters(1, 11, 3, 4, 5, 6, 7, 8, 9)
		c.WaitUntil("node 11 votes in the small group", func() bool { return slices.Contains(c.getStatus(1, 2).Descriptor.VoterNodeIDs(), 11) })
		c.Start(2)
		c.setDesiredVoters(1, 2, 3, 4, 5, 6, 7, 8, 9)
		c.requireConvergence(rootGroupID, 2)
		requireEqual(c.t, "snapshots of node 2", c.sumMetric("installed_snapshots_total", 2), 1)
		c.WaitUntil("node 11 has no replica", func() bool { return c.Host(11).CountReplicas() == 0 })
	})
}
