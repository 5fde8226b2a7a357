package replication_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
)

const injectedDelay = 300 * time.Millisecond

func (c *testCluster) delayDisks(isSlow func(nodeID uint32) bool) {
	c.setFaultHook(func(nodeID uint32, point fault.Point) {
		if point == replication.PointLogBeforeSync && isSlow(nodeID) {
			time.Sleep(injectedDelay)
		}
	})
}

func (c *testCluster) delayLinks(isSlow func(nodeID uint32) bool) {
	c.Network.SetLatency(func(from, _ uint32) time.Duration {
		if isSlow(from) {
			return injectedDelay
		}
		return siteRoundTrip / 2
	}, 0)
}

func (c *testCluster) writeFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		c.put("key", "a")
	}
}

func TestSlowLeaderHandsOffUnlessAllStoresAreSlow(t *testing.T) {
	for name, slowDown := range map[string]func(*testCluster, func(uint32) bool){"disk": (*testCluster).delayDisks, "network": (*testCluster).delayLinks} {
		t.Run(name+"/leader", func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				slowDown(c, func(nodeID uint32) bool { return nodeID == 1 })
				c.writeFor(2 * time.Second)
				requireWithin(t, 2*siteRoundTrip, func() { c.put("key", "b") })
				c.Host(c.FindLeader(rootGroupID)).TransferLeadership(rootGroupID, 1)
				c.writeFor(time.Second)
				requireEqual(t, "leaderships of the slow node", c.sumMetric("leaderships_total", 1), 1)
				slowDown(c, func(uint32) bool { return false })
				c.moveLeader(rootGroupID, 1)
			})
		})
		t.Run(name+"/all", func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				slowDown(c, func(uint32) bool { return true })
				for range 6 {
					_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key=a")
					requireNoError(t, err)
				}
				requireEqual(t, "leadership count", c.sumMetric("leaderships_total"), 1)
			})
		})
	}
}

// startStarvation pauses nodeID for half of the time, in pauses that are too short for an election.
func (c *testCluster) startStarvation(nodeID uint32) {
	random := rand.New(rand.NewPCG(uint64(nodeID), 1))
	c.runUntilEnd(func() {
		c.Network.Pause(nodeID)
		time.Sleep(time.Duration(80+random.IntN(40)) * time.Millisecond)
		c.Network.Resume(nodeID)
		time.Sleep(time.Duration(50+random.IntN(100)) * time.Millisecond)
	})
}

func TestStarvedLeaderHandsOffToAStoreThatIsNotStarved(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.startProposals()
		c.startStarvation(1)
		c.startStarvation(2)
		time.Sleep(12 * time.Second)
		leadershipCount := c.sumMetric("leaderships_total")
		time.Sleep(10 * time.Second)
		requireEqual(t, "leadership count", c.sumMetric("leaderships_total"), leadershipCount)
		if leaderID := c.FindLeader(rootGroupID); leaderID <= 2 {
			t.Fatalf("node %d leads, expected one that is not starved", leaderID)
		}
	})
}

// The nodes 1, 4 and 7 are in one site.
func TestLeaderWithAModeratelySlowDiskHandsOffWithinItsSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.setFaultHook(func(nodeID uint32, point fault.Point) {
			if point == replication.PointLogAfterSync && (nodeID == 1 || nodeID == 4) {
				time.Sleep(2 * siteRoundTrip)
			}
		})
		c.writeFor(2 * time.Second)
		requireEqual(t, "leader", c.FindLeader(rootGroupID), 7)
	})
}

func TestCommitDoesNotWaitForTheSyncOfItsLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		resume := c.pauseAt(replication.PointLogBeforeSync, 1)
		for _, value := range []string{"b", "c"} {
			requireWithin(t, 3*siteRoundTrip, func() { c.put("key", value) })
		}
		requireEqual(t, "leader", c.FindLeader(rootGroupID), 1)
		// A power loss keeps none, some or all of the leader's unsynced entries and applied rows.
		c.Transport(1).Close()
		disk := c.CopyDisk(1)
		resume()
		c.ReplaceDisk(1, disk)
		c.Start(1)
		c.requireValue("key", "c")
		c.requireConvergence(rootGroupID)
	})
}

// An entry that is not stored must not be applied. With five live voters, the quorum includes the leader's sync.
func TestCommitWaitsForTheLogWriteOfItsLeader(t *testing.T) {
	for point, crashedIDs := range map[fault.Point][]uint32{replication.PointLogBeforeStore: nil, replication.PointLogBeforeSync: {6, 7, 8, 9}} {
		t.Run(string(point), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.Crash(crashedIDs...)
				c.put("key", "a")
				resume := c.pauseAt(point, 1)
				results := make(chan error, 1)
				c.Host(1).ProposeAsync(rootGroupID, []byte("key=b"), func(_ any, err error) { results <- err })
				time.Sleep(10 * siteRoundTrip)
				resultCount := len(results)
				resume()
				requireEqual(t, "results during the pause", resultCount, 0)
				requireNoError(t, <-results)
			})
		})
	}
}

func TestSlowLeaderKeepsTheGroupsThatAScanHasWoken(t *testing.T) {
	const groupCount, firstGroupID = 200, 1000
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for first := groupCount - 50; first >= 0; first -= 50 {
			var children []replication.SplitChild
			for i := first; i < first+50; i++ {
				children = append(children, makeChild(uint64(firstGroupID+i), fmt.Sprintf("scan%03d", i), 1))
			}
			c.split(rootGroupID, children...)
		}
		time.Sleep(3 * time.Second)
		initialCount := c.sumMetric("leaderships_total")
		c.delayDisks(func(nodeID uint32) bool { return nodeID == 1 })
		c.writeFor(2 * time.Second)
		for groupID := range uint64(groupCount) {
			c.Host(1).ReadIndexAsync(firstGroupID+groupID, func(error) {})
		}
		time.Sleep(time.Second)
		requireEqual(t, "elections, of the group with writes alone", c.sumMetric("leaderships_total")-initialCount, 1)
	})
}
