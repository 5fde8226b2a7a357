package replication_test

import (
	"context"
	"slices"
	"sync/atomic"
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

// holdDelegations makes nodes 5 and 8 queue the requests for snapshots until release is called.
func (c *testCluster) holdDelegations() (findDelegate func() uint32, release func()) {
	var delegateID atomic.Uint32
	released := make(chan struct{})
	for _, nodeID := range []uint32{5, 8} {
		c.Host(nodeID).DelayDelegations(func(ctx context.Context) {
			delegateID.Store(nodeID)
			select {
			case <-released:
			case <-ctx.Done():
			}
		})
	}
	return delegateID.Load, func() { close(released) }
}

// The delegate answers with an index of a later term. The deposed leader has another entry there, which four voters have.
func TestDeposedLeaderCommitsNothingWithADelegatedSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 10_000}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.Network.Isolate(2)
		c.putMany("key", 20, 10_000)
		time.Sleep(evidenceDelay)
		findDelegate, release := c.holdDelegations()
		c.Network.Heal()
		c.WaitUntil("the leader has delegated a snapshot", func() bool { return findDelegate() != 0 })

		delegate, majority := []uint32{findDelegate()}, []uint32{2, 5, 8, 6, 9}
		c.Network.Partition([]uint32{3, 4, 7}, majority)
		c.Network.Partition([]uint32{1}, slices.DeleteFunc(slices.Clone(majority), func(nodeID uint32) bool { return nodeID == delegate[0] }))
		c.Network.PartitionOneWay([]uint32{1}, delegate)
		var isAcknowledged atomic.Bool
		c.Host(1).ProposeAsync(rootGroupID, []byte("key=minority"), func(_ any, err error) { isAcknowledged.Store(err == nil) })
		c.WaitUntil("the delegate has applied an entry of the next term", func() bool {
			return c.getStatus(delegate[0], rootGroupID).AppliedIndex > c.getStatus(1, rootGroupID).AppliedIndex
		})
		release()
		time.Sleep(time.Second)
		requireEqual(t, "the write of the minority is acknowledged", isAcknowledged.Load(), false)
		c.Network.Heal()
		c.requireConvergence(rootGroupID)
	})
}

// The call to the delegate has no timeout, and the transport needs 3 s to close the connection to an isolated node.
func TestLeaderStopsWaitingForASilentDelegate(t *testing.T) {
	runVoterReplacement(t, 3, func(t *testing.T, c *testCluster, replaceVoter func()) {
		findDelegate, _ := c.holdDelegations()
		c.setDesiredVoters(1, 11, 3, 4, 5, 6, 7, 8, 9)
		c.WaitUntil("the leader has delegated a snapshot", func() bool { return findDelegate() != 0 })
		c.Network.Isolate(findDelegate())
		requireWithin(t, 2*time.Second, replaceVoter)
	})
}
