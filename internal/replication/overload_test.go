package replication_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/test/knownissue"
)

// The followers' links carry 100 commands per second, and the leader is offered 1,000.
func TestExcessCommandsAreRefusedAndLeaveNoBacklog(t *testing.T) {
	const commandBytes, secondCount = 10_000, 5
	options := clusterOptions{configure: func(_ uint32, config *replication.Config) {
		config.MaxProposalWait = 150 * time.Millisecond
		config.DisablesEarlyFailover = true
	}}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.Network.SetBandwidth(100*commandBytes, 2, 3, 4, 5, 6, 7, 8, 9)
		initialCount := c.sumMetric("proposed_commands_total")
		var committedCount, failedCount atomic.Int64
		command := []byte("key=" + strings.Repeat("v", commandBytes))
		maxBacklog := 0
		for i := range 1000 * secondCount {
			if i%100 == 0 {
				maxBacklog = max(maxBacklog, c.sumMetric("proposed_commands_total")-initialCount-int(committedCount.Load()))
			}
			c.Host(1).SuppressLeaderTransfer()
			c.Host(1).ProposeAsync(rootGroupID, command, func(_ any, err error) {
				if err == nil {
					committedCount.Add(1)
				} else if !errors.Is(err, replication.ErrOverloaded) {
					failedCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		requireWithin(t, 10*siteRoundTrip, func() { c.put("key", "b") })
		requireEqual(t, "commands with another error", failedCount.Load(), 0)
		requireEqual(t, "proposed commands", c.sumMetric("proposed_commands_total")-initialCount, int(committedCount.Load())+1)
		if maxBacklog > 120 {
			t.Errorf("the log has had %d uncommitted commands, expected at most 120", maxBacklog)
		}
		if actual := committedCount.Load(); actual < 80*secondCount {
			t.Errorf("%d commands were committed, expected at least %d", actual, 80*secondCount)
		}
	})
}

// Each leader in turn stalls for longer than a ping may take, and for less than the timeout of its store.
func TestElectionsThatDoNotHelpAreHeldDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for range 6 {
			c.writeFor(200 * time.Millisecond)
			leaderID := c.FindLeader(rootGroupID)
			c.Network.Pause(leaderID)
			time.Sleep(700 * time.Millisecond)
			c.Network.Resume(leaderID)
		}
		if actual := c.sumMetric("leaderships_total"); actual < 2 || actual > 4 {
			t.Errorf("the group has had %d leaders, expected 2 to 4", actual)
		}
		c.Crash(c.WaitForLeader(rootGroupID))
		requireWithin(t, 3*time.Second, func() { c.put("key", "b") })
	})
}

// measureFailover pauses the leader, and returns the time until another node leads.
func (c *testCluster) measureFailover() (oldLeaderID uint32, duration time.Duration) {
	oldLeaderID = c.WaitForLeader(rootGroupID)
	startTime := time.Now()
	c.Network.Pause(oldLeaderID)
	for leaderID := oldLeaderID; leaderID == 0 || leaderID == oldLeaderID; leaderID = c.FindLeader(rootGroupID) {
		time.Sleep(time.Millisecond)
	}
	c.t.Log("failover took", time.Since(startTime))
	return oldLeaderID, time.Since(startTime)
}

// checkFourFailovers pauses each leader after leadershipDuration. absentCount bounds the former leaders that are down at a failure.
func checkFourFailovers(t *testing.T, absentCount int, leadershipDuration time.Duration) {
	const maxDuration = 450 * time.Millisecond
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.startProposals()
		time.Sleep(time.Second)
		var pausedIDs []uint32
		for i := range 4 {
			oldLeaderID, duration := c.measureFailover()
			if duration > maxDuration {
				t.Errorf("failover %d took %v, expected at most %v", i+1, duration, maxDuration)
			}
			if pausedIDs = append(pausedIDs, oldLeaderID); len(pausedIDs) > absentCount {
				c.Network.Resume(pausedIDs[0])
				pausedIDs = pausedIDs[1:]
			}
			time.Sleep(leadershipDuration)
		}
	})
}

func TestFourthFailoverInFiveSecondsIsNotHeldDown(t *testing.T) {
	t.Run("leader has worked", func(t *testing.T) { checkFourFailovers(t, 0, 800*time.Millisecond) })
	t.Run("predecessor is silent", func(t *testing.T) { checkFourFailovers(t, 3, 200*time.Millisecond) })
}

func TestFourthFailoverOfANewLeaderIsNotHeldDown(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `failover 4 took (1(\.\d+)?s|9\d\d(\.\d+)?ms)`, IsIntermittent: true})
	checkFourFailovers(t, 0, 300*time.Millisecond)
}

// A range that splits, moves to another cell and is balanced there has several leaders within seconds.
func TestPlannedTransfersDoNotDelayAFailover(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for _, nodeID := range []uint32{2, 3, 4, 1} {
			c.moveLeader(rootGroupID, nodeID)
			c.writeFor(200 * time.Millisecond)
		}
		c.startProposals()
		time.Sleep(time.Second)
		c.Network.Isolate(1)
		requireWithin(t, 260*time.Millisecond, func() {
			for c.FindLeader(rootGroupID) <= 1 {
				time.Sleep(time.Millisecond)
			}
		})
	})
}

// A hold-down would delay the hand-off by about 10 s. Unlike a failover, a hand-off has no exception from it.
func TestPlannedTransfersDoNotDelayAHandOff(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		var isSlow atomic.Bool
		c.delayDisks(func(nodeID uint32) bool { return nodeID == 1 && isSlow.Load() })
		for _, nodeID := range []uint32{2, 3, 4, 1} {
			c.moveLeader(rootGroupID, nodeID)
			c.writeFor(200 * time.Millisecond)
		}
		isSlow.Store(true)
		c.writeFor(5 * time.Second)
		if c.WaitForLeader(rootGroupID) == 1 {
			t.Error("node 1 still leads 5 s after its disk became slow, expected a hand-off")
		}
	})
}

// Each leader's disk becomes slow as soon as it leads, and recovers once it has handed off.
func TestHandOffsThatDoNotHelpAreHeldDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		var leaderID atomic.Uint32
		c.delayDisks(func(nodeID uint32) bool { return nodeID == leaderID.Load() })
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
			leaderID.Store(c.WaitForLeader(rootGroupID))
			c.put("key", "a")
		}
		requireEqual(t, "leadership count", c.sumMetric("leaderships_total"), 4)
	})
}

// Raft repeats its probe for every heartbeat response, and a read round has 80 of them in a second.
func TestProbesOfAFollowerDoNotFillItsLink(t *testing.T) {
	const commandBytes, commandCount, bytesPerSecond = 30_000, 10, 200_000
	runCluster(t, clusterOptions{siteRoundTrip: 200 * time.Millisecond}, func(t *testing.T, c *testCluster) {
		c.runUntilEnd(func() {
			c.Host(1).ReadIndexAsync(rootGroupID, func(error) {})
			time.Sleep(10 * time.Millisecond)
		})
		c.Crash(2)
		time.Sleep(1500 * time.Millisecond)
		for range commandCount {
			c.put("key", strings.Repeat("v", commandBytes))
		}
		c.Network.SetBandwidth(bytesPerSecond, 2)
		c.Start(2)
		requireWithin(t, 4*time.Second, func() {
			c.WaitUntil("the follower has caught up", func() bool {
				return c.getStatus(2, rootGroupID).AppliedIndex == c.getStatus(1, rootGroupID).AppliedIndex
			})
		})
	})
}
