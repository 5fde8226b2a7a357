package replication_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
)

func TestSplitChildrenHaveChosenLeadersWithoutElection(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("h", "before")
		c.put("z", "before")
		requireWithin(t, 5*siteRoundTrip, func() {
			c.split(rootGroupID, makeChild(2, "g", 5), makeChild(3, "p", 9), makeChild(4, "y", 0))
			c.put("h", "after")
		})
		for groupID, expected := range map[uint64]uint32{rootGroupID: 1, 2: 5, 3: 9, 4: 1} {
			requireEqual(t, fmt.Sprint("leader of group ", groupID), c.FindLeader(groupID), expected)
		}
		c.requireValue("z", "before")
		c.requireConvergence(rootGroupID, 2, 3, 4)
		requireEqual(t, "leadership count", c.sumMetric("leaderships_total"), 4)
		requireEqual(t, "snapshot count", c.sumMetric("installed_snapshots_total"), 8) // of the bootstrap

		var spans string
		for _, status := range c.Host(7).ListReplicas() {
			view, err := c.Host(7).ReadLocal(status.Descriptor.GroupId)
			requireNoError(t, err)
			commandCount, err := readCommandCount(view)
			view.Close()
			requireNoError(t, err)
			spans += fmt.Sprintf("[%s,%s) %d %d; ", status.Descriptor.StartKey, status.Descriptor.EndKey, status.Descriptor.Generation, commandCount)
		}
		requireEqual(t, "spans, generations and local rows", spans, "[,g) 2 2; [g,p) 2 3; [p,y) 2 2; [y,) 2 2; ")
	})
}

func TestInvalidSplitIsRefused(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		staleDescriptor := c.getStatus(1, rootGroupID).Descriptor
		c.split(rootGroupID, makeChild(2, "m", 0))
		requireErrorIs(t, c.Host(1).Split(t.Context(), staleDescriptor, []replication.SplitChild{makeChild(3, "g", 0)}), replication.ErrDescriptorChanged)
		requireErrorIs(t, c.Host(1).SetCell(t.Context(), staleDescriptor, 1), replication.ErrDescriptorChanged)
		for name, children := range map[string][]replication.SplitChild{
			"no children":    nil,
			"start key":      {makeChild(3, "", 0)},
			"end key":        {makeChild(3, "m", 0)},
			"descending":     {makeChild(3, "g", 0), makeChild(4, "f", 0)},
			"ID in use":      {makeChild(2, "g", 0)},
			"ID given twice": {makeChild(3, "f", 0), makeChild(3, "g", 0)},
		} {
			if c.Host(1).Split(t.Context(), c.getStatus(1, rootGroupID).Descriptor, children) == nil {
				t.Errorf("split with %s was accepted", name)
			}
		}
	})
}

func TestWriteProposedBeforeSplitAppliesIsRejected(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		var splits sync.WaitGroup
		splits.Go(func() { c.split(rootGroupID, makeChild(2, "m", 2)) })
		time.Sleep(5 * time.Millisecond)
		_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "z=late")
		requireErrorIs(t, err, errWrongOwner)
		splits.Wait()
		c.requireValue("z", "")
	})
}

// Node 1 leads the parent but cannot apply the split, while the child accepts writes elsewhere.
func TestSlowParentServesNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("z", "old")
		resume := c.pauseAt(replication.PointSplitBeforeApply, 1)
		var clients sync.WaitGroup
		descriptor := c.getStatus(1, rootGroupID).Descriptor
		clients.Go(func() { _ = c.Host(1).Split(t.Context(), descriptor, []replication.SplitChild{makeChild(2, "m", 2)}) })
		_, err := proposeCommand(t.Context(), c.Host(c.WaitForLeader(2)), 2, "z=new")
		requireNoError(t, err)
		clients.Go(func() {
			if value, err := readKey(t.Context(), c.Host(1), rootGroupID, "z"); err == nil {
				t.Errorf("the parent served %q after the child had accepted a write", value)
			}
		})
		time.Sleep(time.Second)
		resume()
		clients.Wait()
		c.requireConvergence(rootGroupID, 2)
	})
}

// pauseAt blocks nodeID whenever it reaches point, until resume is called.
func (c *testCluster) pauseAt(point fault.Point, nodeID uint32) (resume func()) {
	resumed := make(chan struct{})
	c.setFaultHook(func(reachedNodeID uint32, reachedPoint fault.Point) {
		if reachedNodeID == nodeID && reachedPoint == point {
			<-resumed
		}
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	c.t.Cleanup(resume)
	return resume
}

// crashAt runs trigger, and restarts nodeID from the disk that it had when it reached point.
func (c *testCluster) crashAt(point fault.Point, nodeID uint32, trigger func()) {
	var isReached atomic.Bool
	resumed := make(chan struct{})
	c.setFaultHook(func(reachedNodeID uint32, reachedPoint fault.Point) {
		if reachedNodeID == nodeID && reachedPoint == point {
			isReached.Store(true)
			<-resumed
		}
	})
	var triggers sync.WaitGroup
	triggers.Go(trigger)
	c.WaitUntil("the node reaches "+string(point), isReached.Load)
	c.Transport(nodeID).Close()
	disk := c.CopyDisk(nodeID)
	close(resumed)
	c.ReplaceDisk(nodeID, disk)
	c.Start(nodeID)
	triggers.Wait()
}

func TestCrashDuringSplitLeavesParentOrAllChildren(t *testing.T) {
	for _, point := range []fault.Point{
		replication.PointLogBeforeSync, replication.PointLogAfterSync, replication.PointSplitBeforeApply, replication.PointSplitAfterApply,
	} {
		for role, nodeID := range map[string]uint32{"parent leader": 1, "child leader": 2} {
			t.Run(fmt.Sprint(point, "/", role), func(t *testing.T) {
				runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
					c.put("z", "before")
					time.Sleep(time.Second)
					host, descriptor := c.Host(1), c.getStatus(1, rootGroupID).Descriptor
					var splitError error
					c.crashAt(point, nodeID, func() {
						splitError = host.Split(t.Context(), descriptor, []replication.SplitChild{makeChild(2, "g", 2), makeChild(3, "p", 2)})
					})
					if splitError != nil && !errors.Is(splitError, replication.ErrOutcomeUnknown) {
						t.Fatal(splitError)
					}
					if count := len(c.Host(nodeID).ListReplicas()); count != 1 && count != 3 {
						t.Fatalf("restarted node has %d replicas", count)
					}
					c.requireValue("z", "before")
					c.requireConvergence(rootGroupID)
					if splitError == nil || len(c.Host(nodeID).ListReplicas()) > 1 {
						c.requireConvergence(2, 3)
					}
				})
			})
		}
	}
}

// The child elects a leader in a later term, and that leader offers a snapshot, while node 5 still
// holds the unsplit parent.
func TestChildMessagesAndSnapshotsWaitForLocalSplit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Network.Partition([]uint32{1}, []uint32{5})
		c.split(rootGroupID, makeChild(2, "m", 2))
		c.moveLeader(2, 3)
		c.put("z", "child")
		time.Sleep(2 * time.Second)
		requireEqual(t, "replica count before the split applies", len(c.Host(5).ListReplicas()), 1)
		c.Network.Heal()
		c.requireConvergence(rootGroupID, 2)
		requireEqual(t, "child's term", c.getStatus(5, 2).Term, c.getStatus(3, 2).Term)
		requireEqual(t, "snapshot count", c.sumMetric("installed_snapshots_total", 5), 1) // of the bootstrap
	})
}

func TestChildElectsLeaderWhenChosenOneDies(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(5)
		c.split(rootGroupID, makeChild(2, "m", 5))
		requireWithin(t, 2*time.Second, func() { c.put("z", "a") })
	})
}

func TestParentSkipsSplitThroughSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.put("z", "old")
		c.requireConvergence(rootGroupID)
		c.Crash(5)
		c.split(rootGroupID, makeChild(2, "g", 2), makeChild(3, "p", 3))
		c.put("z", "new")
		c.putMany("a", 10, 500)
		time.Sleep(3 * time.Second) // the children become quiescent
		c.Start(5)
		c.requireConvergence(rootGroupID, 2, 3)
		requireEqual(t, "snapshot count", c.sumMetric("installed_snapshots_total", 5), 3)
	})
}

// Only three survivors hold the child, and none leads it. The other three skipped the split.
func TestLeaderlessChildSendsSnapshotsToItsVoters(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...)
		c.split(rootGroupID, makeChild(2, "m", 1))
		c.put("z", "child")
		c.putMany("a", 10, 500)
		time.Sleep(time.Second)
		c.Crash(listSiteNodes(0)...)
		c.startProved(listSiteNodes(2)...)
		c.requireValue("z", "child")
		c.requireConvergence(rootGroupID, 2)
	})
}

func TestSnapshotThatSkipsSplitDeletesRowsOfChildThatMovedAway(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18, maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.put("z", "old")
		c.requireConvergence(rootGroupID)
		c.Stop(5)
		c.split(rootGroupID, makeChild(2, "m", 2))
		c.setCell(2, 1)
		c.putMany("a", 10, 500)
		c.requireConvergence(2)
		c.Start(5)
		c.requireConvergence(rootGroupID, 2)
		requireEqual(t, "row count", c.countAllRows(5, rootGroupID), 10)
	})
}

func TestRequestQueueIsBoundedWhileEventLoopIsBlocked(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		resume := c.pauseAt(replication.PointSplitBeforeApply, 1)
		var requests sync.WaitGroup
		requests.Go(func() { c.split(rootGroupID, makeChild(2, "m", 2)) })
		c.WaitForLeader(2)
		const queueLength, excessCount = 1 << 16, 10
		var refusalCount atomic.Int64
		for range queueLength + excessCount {
			requests.Add(1)
			c.Host(1).ReadIndexAsync(rootGroupID, func(err error) {
				if errors.Is(err, replication.ErrOverloaded) {
					refusalCount.Add(1)
				}
				requests.Done()
			})
		}
		resume()
		requests.Wait()
		requireEqual(t, "refusal count", refusalCount.Load(), excessCount)
	})
}
