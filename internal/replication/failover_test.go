package replication_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication/replicationtest"
)

// startProposals offers the root group 100 commands a second until the test ends.
func (c *testCluster) startProposals() {
	c.runUntilEnd(func() {
		hosts, _ := c.findOwners("load")
		for _, host := range hosts {
			host.ProposeAsync(rootGroupID, []byte("load=value"), func(any, error) {})
		}
		time.Sleep(10 * time.Millisecond)
	})
}

func (c *testCluster) runUntilEnd(step func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for ctx.Err() == nil {
			step()
		}
	})
	c.t.Cleanup(goroutine.Wait)
	c.t.Cleanup(cancel)
}

func computeOneWayLatency(roundTrip time.Duration, from, to uint32) time.Duration {
	if replicationtest.GetSite(from) == replicationtest.GetSite(to) {
		return 0
	}
	return roundTrip / 2
}

// The leader's last entries reach only some survivors, so the first candidate may be refused.
func TestActiveGroupFailsOverInFewRoundTrips(t *testing.T) {
	for _, laggingIDs := range [][]uint32{nil, {2, 3}, {2, 3, 5, 6}, {8, 9}} {
		t.Run(fmt.Sprint("lagging=", laggingIDs), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.moveLeader(rootGroupID, 1)
				c.startProposals()
				time.Sleep(time.Second)
				c.Network.Partition([]uint32{1}, laggingIDs)
				time.Sleep(25 * time.Millisecond)
				c.Network.Isolate(listSiteNodes(0)...)
				requireWithin(t, 260*time.Millisecond, func() {
					for c.FindLeader(rootGroupID) <= 1 {
						time.Sleep(time.Millisecond)
					}
				})
			})
		})
	}
}

func TestEarlierStallsDoNotDelayTheFailoverOfASite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		time.Sleep(3 * time.Second)
		c.Network.Pause(1)
		time.Sleep(400 * time.Millisecond)
		c.Network.Resume(1)
		c.startProposals()
		time.Sleep(time.Second)
		requireEqual(t, "leader after the stall", c.FindLeader(rootGroupID), 1)
		c.Network.Isolate(listSiteNodes(0)...)
		requireWithin(t, 260*time.Millisecond, func() {
			for c.FindLeader(rootGroupID) <= 1 {
				time.Sleep(time.Millisecond)
			}
		})
	})
}

func TestAdverseConditionsCauseNoElectionStorm(t *testing.T) {
	for name, scenario := range map[string]struct {
		roundTrip        time.Duration
		start            func(c *testCluster, random *rand.Rand)
		maxElectionCount int
	}{
		"distant sites": {roundTrip: 70 * time.Millisecond, start: func(*testCluster, *rand.Rand) {}},
		"packet loss": {start: func(c *testCluster, random *rand.Rand) {
			var mutex sync.Mutex
			c.Network.SetLatency(func(from, to uint32) time.Duration {
				const retransmissionTimeout = 220 * time.Millisecond
				mutex.Lock()
				defer mutex.Unlock()
				if random.IntN(100) == 0 {
					return retransmissionTimeout
				}
				return computeOneWayLatency(siteRoundTrip, from, to)
			}, time.Millisecond)
		}},
		"stalling processes": {maxElectionCount: 3, start: func(c *testCluster, random *rand.Rand) {
			c.runUntilEnd(func() {
				nodeID := 1 + random.Uint32N(replicationtest.VoterCount)
				c.Network.Pause(nodeID)
				time.Sleep(time.Duration(50+random.IntN(300)) * time.Millisecond)
				c.Network.Resume(nodeID)
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{siteRoundTrip: scenario.roundTrip}, func(t *testing.T, c *testCluster) {
				c.startProposals()
				time.Sleep(time.Second)
				initialCount := c.sumMetric("leaderships_total")
				scenario.start(c, rand.New(rand.NewPCG(1, 1)))
				time.Sleep(20 * time.Second)
				electionCount := c.sumMetric("leaderships_total") - initialCount
				t.Logf("%d elections", electionCount)
				if electionCount > scenario.maxElectionCount {
					t.Fatalf("expected at most %d", scenario.maxElectionCount)
				}
			})
		})
	}
}

// Until the peers notice a restart, their heartbeats echo the uptime of the earlier run.
func TestRestartedSiteDoesNotSuspectADistantLeader(t *testing.T) {
	runCluster(t, clusterOptions{siteRoundTrip: 70 * time.Millisecond}, func(t *testing.T, c *testCluster) {
		time.Sleep(30 * time.Second)
		restarted := listSiteNodes(c.WaitForLeader(rootGroupID) % 3)
		c.Crash(restarted...)
		time.Sleep(130 * time.Millisecond)
		c.Start(restarted...)
		c.requireConvergence(rootGroupID)
		for range 20 {
			c.put("key", "value")
			for range 150 {
				time.Sleep(3 * time.Millisecond)
				for _, nodeID := range restarted {
					if c.getStatus(nodeID, rootGroupID).LeaderNodeID == 0 {
						t.Fatalf("node %d has abandoned a responsive leader", nodeID)
					}
				}
			}
		}
		requireEqual(t, "periods of slowness", c.sumMetric("slow_periods_total"), 0)
	})
}

// Five voters remain, so a candidate needs the vote of its rival.
func TestSimultaneousCampaignsSplitNoVotes(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(2, 4, 7)
		c.writeFor(2 * time.Second)
		time.Sleep(5 * siteRoundTrip) // All logs have the same length.
		oldLeaderID := c.WaitForLeader(rootGroupID)
		c.Network.Pause(oldLeaderID)
		for i, nodeID := range slices.DeleteFunc([]uint32{1, 3, 5, 6, 8, 9}, func(nodeID uint32) bool { return nodeID == oldLeaderID }) {
			c.Host(nodeID).FailOver(rootGroupID, i < 2)
		}
		// A second attempt would start after at least six round trips.
		requireWithin(t, 6*siteRoundTrip, func() {
			for leaderID := oldLeaderID; leaderID == 0 || leaderID == oldLeaderID; leaderID = c.FindLeader(rootGroupID) {
				time.Sleep(time.Millisecond)
			}
		})
	})
}
