package server

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
)

var scaleNodesPerSite = flag.Int("nodes-per-site", 20, "size of the cluster in TestOutageDuringRebuildAtScale; 334 is 1,002 nodes and 9,018 drives")

// sumSentBytes returns the bytes that the nodes have written to the network.
func (c *testCluster) sumSentBytes(nodeIDs ...uint32) (byteCount int64) {
	for _, nodeID := range nodeIDs {
		byteCount += c.nodes[nodeID].sentBytes.Load()
	}
	return byteCount
}

// measurePhase runs a phase and logs its cost. It returns the number of map versions that it took.
func (c *testCluster) measurePhase(name string, observer *testNode, run func()) uint64 {
	voters := observer.Map().Header.ControlNodes
	start, version := time.Now(), observer.Map().Version
	voterBytes, allBytes := c.sumSentBytes(voters...), c.sumSentBytes(c.listNodes(nil)...)
	run()
	versionCount := observer.Map().Version - version
	c.t.Logf("%s: %v, %d map versions; voters sent %d kB, all nodes %d kB", name, time.Since(start).Round(100*time.Millisecond),
		versionCount, (c.sumSentBytes(voters...)-voterBytes)/1000, (c.sumSentBytes(c.listNodes(nil)...)-allBytes)/1000)
	return versionCount
}

func TestOutageDuringRebuildAtScale(t *testing.T) {
	options := testOptions{nodesPerSite: *scaleNodesPerSite, drivesPerNode: 9, metadataNodesPerSite: 4}
	options.configure = func(settings *clusterpb.Settings) { settings.EpochIntervalMs = time.Hour.Milliseconds() }
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		unavailableSite := getSite(c.findLeader(c.nodes[1]))
		unavailableNodes, liveNodes := c.listSite(unavailableSite), c.listNodes(func(nodeID uint32) bool { return getSite(nodeID) != unavailableSite })
		observer := c.nodes[liveNodes[len(liveNodes)-1]]
		initial := observer.Map()
		t.Logf("formed %d drives in %d groups after %v, in %d map versions; the map has %d kB; voters sent %d kB, all nodes %d kB",
			len(initial.Drives), len(initial.Groups), time.Since(c.startTime).Round(100*time.Millisecond), initial.Version,
			initial.BuildUpdate(0).SizeVT()/1000, c.sumSentBytes(initial.Header.ControlNodes...)/1000, c.sumSentBytes(c.listNodes(nil)...)/1000)
		time.Sleep(2 * time.Second)
		if versionCount := c.measurePhase("idle", observer, func() { time.Sleep(5 * time.Second) }); versionCount > 0 {
			t.Errorf("an idle cluster produced %d map versions", versionCount)
		}

		versionCount := c.measurePhase("outage of the leader's site", observer, func() {
			c.network.Partition(unavailableNodes, liveNodes)
			c.waitUntil("the outage", func() bool { return countDownNodes(observer.Map()) >= len(unavailableNodes) })
		})
		if downCount := countDownNodes(observer.Map()); versionCount > 2 || downCount != len(unavailableNodes) {
			t.Errorf("%d map versions marked %d nodes down, expected %d", versionCount, downCount, len(unavailableNodes))
		}

		c.measurePhase("replacement of 2.5% of the live drives", observer, func() {
			failedCount := len(liveNodes) * options.drivesPerNode / 40
			for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(liveNodes) * options.drivesPerNode)[:failedCount] {
				c.modifyReport(liveNodes[index/options.drivesPerNode], func(report *controlclient.Report) { report.Drives[index%options.drivesPerNode].Failure = "destroyed" })
			}
			time.Sleep(2 * time.Second)
			c.waitUntil("the replacements", func() bool {
				c.allocate(observer, 1)
				m := observer.Map()
				for _, group := range m.Groups {
					if cluster.SelectSlots(group, m.IsDriveUsable).Count() < len(group.DriveIds) {
						return false
					}
				}
				return true
			})
		})

		c.measurePhase("return of the site after a restart", observer, func() {
			c.stop(unavailableNodes...)
			c.network.Heal()
			c.start(unavailableNodes...)
			version := observer.Map().Version
			c.waitForAllMaps("the return", func(m *cluster.Map) bool { return m.Version > version && countDownNodes(m) == 0 })
		})
		for _, nodeID := range liveNodes {
			if node := observer.Map().Nodes[nodeID]; node != initial.Nodes[nodeID] {
				t.Errorf("live node %d changed to %v", nodeID, node)
			}
		}
	})
}

func TestPausedLeaderCountsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, record := &cluster.Map{Nodes: map[uint32]*clusterpb.Node{1: {}}}, newLiveness()
		record.recordHeartbeat(1, &controlpb.HeartbeatRequest{WriterId: 7})
		time.Sleep(time.Minute)
		if silence := record.buildObservation(m).Nodes[1].Silence; silence != 0 || record.isWriterDead(7, 20*time.Second) {
			t.Fatalf("after a pause, the silence is %v, or the writer is dead", silence)
		}
		for range 21 {
			time.Sleep(time.Second)
			record.buildObservation(m)
		}
		if silence := record.buildObservation(m).Nodes[1].Silence; silence != 21*time.Second || !record.isWriterDead(7, 20*time.Second) {
			t.Errorf("21 s later, the silence is %v, or the writer is live", silence)
		}
	})
}

// exhaustBudget makes budget refuse large updates for an hour.
func exhaustBudget(budget *updateBudget) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.windowStart, budget.spentBytes = time.Now().Add(time.Hour), largeUpdateBytesPerSecond
}

func TestWithheldUpdateIsFetchedFromAPeer(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		bucket, err := c.nodes[11].CreateBucket(t.Context(), "photos", "root")
		c.check(err)
		c.check(c.nodes[11].SetBucketCORS(t.Context(), bucket.Id, make([]byte, 2*smallUpdateBytes)))
		c.stop(12)
		time.Sleep(3 * time.Second)
		exhaustBudget(&c.nodes[c.findLeader(c.nodes[11])].server.leader.Load().updateAdmission.shared)
		c.start(12)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m, err := c.nodes[12].RefreshMap(ctx)
		if c.check(err); len(m.Buckets[bucket.Id].GetCorsXml()) != 2*smallUpdateBytes {
			t.Errorf("the map has bucket %v", m.Buckets[bucket.Id])
		}
	})
}

func TestAllocationDoesNotWaitForAWithheldUpdate(t *testing.T) {
	runCluster(t, testOptions{nodesPerSite: 4, drivesPerNode: 3, metadataNodesPerSite: 3}, func(t *testing.T, c *testCluster) {
		writer := c.nodes[12]
		currentLeader := c.nodes[c.findLeader(writer)].server.leader.Load()
		bucket, err := writer.CreateBucket(t.Context(), "photos", "root")
		c.check(err)
		for _, node := range c.nodes {
			control.GetCachedMapMethod.Unregister(node.transport) // No peer supplies a withheld update.
		}
		admission := &currentLeader.updateAdmission
		exhaustBudget(&admission.shared)
		publishLargeUpdate := func(byteCount int) {
			changed := currentLeader.getMap().Buckets[bucket.Id].CloneVT()
			changed.CorsXml = make([]byte, byteCount)
			if !currentLeader.commitChange(t.Context(), &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{changed}}) {
				t.Fatalf("CORS rules of %d bytes were not committed", byteCount)
			}
		}
		allocateWithinOneSecond := func(useReserve bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := writer.AllocateExtents(ctx, cluster.AllocationRequest{WriterID: writer.writerID, Count: 1, UseReserve: useReserve})
			return err
		}

		publishLargeUpdate(2 * smallUpdateBytes)
		if err := allocateWithinOneSecond(true); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a background allocation returned %v, expected a timeout", err)
		}
		c.check(allocateWithinOneSecond(false))

		publishLargeUpdate(3 * smallUpdateBytes)
		time.Sleep(3 * time.Second)
		if byteCount := len(writer.Map().Buckets[bucket.Id].GetCorsXml()); byteCount != 2*smallUpdateBytes {
			t.Errorf("without a further allocation, the CORS rules have %d bytes, expected %d", byteCount, 2*smallUpdateBytes)
		}
		exhaustBudget(&admission.allocating)
		if err := allocateWithinOneSecond(false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an allocation beyond both budgets returned %v, expected a timeout", err)
		}
	})
}

func TestFormationAndElectionConnectNodesOnlyToVoters(t *testing.T) {
	runCluster(t, testOptions{nodesPerSite: 9, drivesPerNode: 1, metadataNodesPerSite: 8}, func(t *testing.T, c *testCluster) {
		node := c.nodes[27]
		c.stop(c.findLeader(node))
		c.findLeader(node)
		dialedCount := 0
		for range node.dialedAddresses.Range {
			dialedCount++
		}
		if voterCount := len(node.Map().Header.ControlNodes); dialedCount > voterCount {
			t.Errorf("the node dialed %d addresses, expected at most the %d voters", dialedCount, voterCount)
		}
	})
}

func TestOnlyMaintainersWithRepairWorkAreToldToPoll(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		observer := c.nodes[1]
		waitForPollers := func(expected ...uint32) {
			c.waitUntil(fmt.Sprint("the pollers ", expected), func() bool {
				return slices.Equal(c.listNodes(func(nodeID uint32) bool { return !c.nodes[nodeID].IsRepairIdle() }), expected)
			})
		}
		findMaintainer := func(row *clusterpb.Extent) uint32 {
			return observer.Map().GroupMaintainer(observer.Map().Groups[cluster.ExtentGroupID(row.Id)])
		}
		c.sealInEveryGroup(observer)
		waitForPollers()

		abandoned, err := observer.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: observer.writerID + 1, Count: 1})
		c.check(err)
		waitForPollers(findMaintainer(abandoned[0]))
		_, err = observer.SealExtent(t.Context(), cluster.Seal{ExtentID: abandoned[0].Id})
		c.check(err)
		waitForPollers()

		degraded := c.listExtents(observer, cluster.AllExtents)[0]
		observer.ReportDamage(degraded.Id, erasure.SlotSetOf(0))
		waitForPollers(findMaintainer(degraded))
	})
}

func TestSlowLeaderHandsOffOnlyOnceNodesStopArriving(t *testing.T) {
	runCluster(t, testOptions{nodesPerSite: 4, drivesPerNode: 3, metadataNodesPerSite: 3}, func(t *testing.T, c *testCluster) {
		const restartedID = 12
		observer := c.nodes[11]
		leaderID := c.findLeader(observer)
		for round := range 6 {
			c.stop(restartedID)
			c.start(restartedID)
			if time.Sleep(2 * time.Second); round == 0 {
				c.network.SetLatency(func(from, to uint32) time.Duration {
					if from == leaderID {
						return 150 * time.Millisecond
					}
					return time.Millisecond
				}, 0)
			}
			if actual := c.findLeader(observer); actual != leaderID {
				t.Fatalf("node %d leads after %d restarts, expected node %d", actual, round+1, leaderID)
			}
		}
		c.waitUntil("the hand-off", func() bool { return c.findLeader(observer) != leaderID })
	})
}
