package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/replication"
)

func TestNewClusterFormsAndServesBuckets(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		m := c.nodes[12].Map()
		if len(m.Drives) != 36 || len(m.Groups) != 24 || len(m.Cells) != 1 || m.AccessKeys["root"] == nil || m.Header.ClusterId == 0 {
			t.Fatalf("the map has %d drives, %d groups, %d cells and header %v", len(m.Drives), len(m.Groups), len(m.Cells), m.Header)
		}
		errs := make([]error, len(c.nodes))
		var creations sync.WaitGroup
		for nodeID, node := range c.nodes {
			creations.Go(func() { _, errs[nodeID-1] = node.CreateBucket(t.Context(), "photos", fmt.Sprint(nodeID)) })
		}
		creations.Wait()
		if errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, cluster.ErrBucketExists) }); len(errs) != 1 || errs[0] != nil {
			t.Fatalf("results other than ErrBucketExists: %v, expected one success", errs)
		}
		first := c.nodes[1].Map().FindBucket("photos")
		c.check(c.nodes[2].SetBucketCORS(t.Context(), first.Id, []byte("<rules/>")))
		m, err := c.nodes[3].RefreshMap(t.Context())
		if c.check(err); string(m.Buckets[first.Id].CorsXml) != "<rules/>" {
			t.Errorf("the refreshed bucket is %v", m.Buckets[first.Id])
		}
		_, err = c.nodes[4].ModifyBucket(t.Context(), first.Id, func(bucket *clusterpb.Bucket) { bucket.NotificationRules = []*clusterpb.NotificationRule{{Id: "rule"}} })
		c.check(err)
		c.check(c.nodes[4].MarkBucketDeleted(t.Context(), first.Id))
		if tombstone := c.nodes[4].Map().Buckets[first.Id]; len(tombstone.CorsXml)+len(tombstone.NotificationRules) > 0 {
			t.Errorf("the deleted bucket is %v, expected no rules, which count toward the limit of the map", tombstone)
		}
		if err := c.nodes[5].SetBucketCORS(t.Context(), first.Id, nil); !errors.Is(err, cluster.ErrBucketNotFound) {
			t.Errorf("CORS change of a deleted bucket: %v", err)
		}
		second, err := c.nodes[6].CreateBucket(t.Context(), "photos", "other")
		if c.check(err); second.Id == first.Id {
			t.Errorf("bucket ID %d was reused", first.Id)
		}
	})
}

func TestRetriedAllocationsTakeEffectOnce(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		const allocationCount = 20
		writer := c.nodes[12]
		for range allocationCount {
			// The reset arrives before or after the commit, and always before the response.
			delay := time.Duration(1+len(c.listExtents(writer, cluster.AllExtents))*2) * time.Millisecond
			time.AfterFunc(delay, func() { c.network.ResetConnections(12) })
			c.allocate(writer, 1)
		}
		if rows := c.listExtents(writer, cluster.AllExtents); len(rows) != allocationCount {
			t.Errorf("%d extents exist, expected %d", len(rows), allocationCount)
		}
	})
}

func TestLeaderSiteOutageMarksNoLiveNodeDownAndRebuildsNothing(t *testing.T) {
	configure := func(settings *clusterpb.Settings) {
		settings.RebuildDelayMs, settings.VoterReplacementDelayMs = 10_000, 10_000
	}
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		unavailableSite := getSite(c.findLeader(c.nodes[1]))
		unavailableNodes := c.listSite(unavailableSite)
		liveNodes := c.listNodes(func(nodeID uint32) bool { return getSite(nodeID) != unavailableSite })
		writer := c.nodes[liveNodes[0]]
		c.sealInEveryGroup(writer)
		open := c.allocate(writer, 1)[0]
		before := writer.Map()

		c.network.Partition(unavailableNodes, liveNodes)
		c.allocate(writer, 1)
		time.Sleep(30 * time.Second)
		c.allocate(writer, 1)
		for nodeID, node := range writer.Map().Nodes {
			if isUnavailable := getSite(nodeID) == unavailableSite; node.Down != isUnavailable || !isUnavailable && node != before.Nodes[nodeID] {
				t.Errorf("node %d changed to %v; site %d is unavailable", nodeID, node, unavailableSite)
			}
		}
		if abandoned := c.listExtents(writer, cluster.AbandonedExtents); len(abandoned) > 0 {
			t.Errorf("extents %v are abandoned; the writer of %x is live", abandoned, open.Id)
		}

		// One node returns later than its site, but within the delays counted from that return.
		c.network.Heal()
		c.network.Isolate(unavailableNodes[0])
		time.Sleep(7 * time.Second)
		c.network.Heal()
		c.waitForAllMaps("all nodes up", func(m *cluster.Map) bool { return m.Version > before.Version && countDownNodes(m) == 0 })
		update := writer.Map().BuildUpdate(before.Version)
		if len(update.Groups)+len(update.Cells)+len(update.Drives) > 0 || !slices.Equal(writer.Map().Header.ControlNodes, before.Header.ControlNodes) {
			t.Errorf("the outage changed %v", update)
		}
	})
}

func TestFailedDriveIsReplacedOnlyAfterAFence(t *testing.T) {
	// A move after the replacement would fence further groups.
	configure := func(settings *clusterpb.Settings) { settings.MaxConcurrentMoves = 0 }
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		observer := c.nodes[12]
		c.sealInEveryGroup(observer)
		c.allocate(observer, 24)
		before, failedID := observer.Map(), c.nodes[5].report.Drives[0].Id
		slotCount := schedule.CountSlots(before)[failedID]
		c.setFenceError(errors.New("too few drives answered"))
		c.modifyReport(5, func(report *controlclient.Report) { report.Drives[0].Failure = "sync failed" })
		time.Sleep(4 * time.Second)
		if m := observer.Map(); m.IsDriveUsable(failedID) || schedule.CountSlots(m)[failedID] != slotCount || slotCount == 0 {
			t.Fatalf("without a fence, the drive is %v with %d slots", m.Drives[failedID], schedule.CountSlots(m)[failedID])
		}
		// The next leader resumes the change.
		leaderID := c.findLeader(observer)
		c.stop(leaderID)
		c.setFenceError(nil)
		c.start(leaderID)
		c.waitUntil("the replacement", func() bool { return schedule.CountSlots(observer.Map())[failedID] == 0 })

		for _, row := range c.listExtents(observer, cluster.AllExtents) {
			group := observer.Map().Groups[cluster.ExtentGroupID(row.Id)]
			expected := cluster.SelectSlots(before.Groups[group.Id], func(driveID uint64) bool { return driveID == failedID })
			if row.MissingSlots() != expected || !expected.IsEmpty() && c.fencedGenerations[group.Id] != group.Generation {
				t.Errorf("extent %v of group %v: expected missing slots %v; fenced at %d", row, group, expected, c.fencedGenerations[group.Id])
			}
		}
		degraded, abandoned := c.listExtents(observer, cluster.DegradedExtents), c.listExtents(observer, cluster.AbandonedExtents)
		if len(degraded) != slotCount || len(abandoned) != slotCount {
			t.Errorf("%d extents are degraded and %d abandoned, expected %d of each", len(degraded), len(abandoned), slotCount)
		}
	})
}

func TestFencesOfOneRoundAreStaggered(t *testing.T) {
	configure := func(settings *clusterpb.Settings) { settings.MaxConcurrentMoves = 0 }
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		observer, failedID := c.nodes[12], c.nodes[5].report.Drives[0].Id
		c.sealInEveryGroup(observer)
		c.modifyReport(5, func(report *controlclient.Report) { report.Drives[0].Failure = "sync failed" })
		c.waitUntil("the replacement", func() bool { return schedule.CountSlots(observer.Map())[failedID] == 0 })

		c.fenceMutex.Lock()
		defer c.fenceMutex.Unlock()
		if len(c.fenceTimes) < 2 {
			t.Fatalf("%d groups were fenced, expected at least 2", len(c.fenceTimes))
		}
		expected := time.Duration(len(observer.Map().Groups[1].DriveIds)) * (fenceIntervalPerNode / time.Duration(len(observer.Map().Nodes)))
		for index, fenceTime := range c.fenceTimes[1:] {
			if actual := fenceTime.Sub(c.fenceTimes[index]); actual == 0 || actual < expected {
				t.Errorf("fences %d and %d start %v apart, expected a positive interval of at least %v", index, index+1, actual, expected)
			}
		}
	})
}

func TestDeadNodeLosesVotesAndThenSlotsAfterTheirDelays(t *testing.T) {
	configure := func(settings *clusterpb.Settings) {
		settings.RebuildDelayMs, settings.VoterReplacementDelayMs = 25_000, 400 // The only absent voter has 6 s.
	}
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		const deadID, spareID = 2, 11
		observer, driveID := c.nodes[12], c.nodes[deadID].report.Drives[0].Id
		slotCount := schedule.CountSlots(observer.Map())[driveID]
		c.stop(deadID)
		c.waitUntil("the spare to vote", func() bool {
			status, err := observer.GetStatus(t.Context())
			c.check(err)
			return slices.Contains(status.VoterNodeIds, spareID) && !slices.Contains(status.VoterNodeIds, deadID)
		})
		if m := observer.Map(); m.Cells[1].NodeIds[1] != spareID || schedule.CountSlots(m)[driveID] != slotCount || slotCount == 0 {
			t.Errorf("the cell is %v, and the silent drive has %d slots", m.Cells[1], schedule.CountSlots(m)[driveID])
		}
		c.waitUntil("the rebuild", func() bool { return schedule.CountSlots(observer.Map())[driveID] == 0 })
	})
}

func TestDrainKeepsTheOldDriveUntilEveryExtentIsCopied(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		observer, driveID := c.nodes[12], c.nodes[4].report.Drives[1].Id
		expectedSlotCount := schedule.CountSlots(observer.Map())[driveID]
		c.sealInEveryGroup(observer)
		c.check(observer.ChangeMap(t.Context(), func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
			drive := m.Drives[driveID].CloneVT()
			drive.State = clusterpb.Drive_DRAINING
			return &clusterpb.MapUpdate{Drives: []*clusterpb.Drive{drive}}, nil
		}))
		time.Sleep(5 * time.Second)
		if slotCount := schedule.CountSlots(observer.Map())[driveID]; slotCount != expectedSlotCount || slotCount == 0 {
			t.Fatalf("the drive has %d slots before any copy", slotCount)
		}
		c.allocate(observer, 1)
		c.waitUntil("the drain", func() bool {
			for _, row := range c.listExtents(observer, cluster.UncopiedExtents) {
				row.CopiedMoveId = observer.Map().Groups[cluster.ExtentGroupID(row.Id)].Move.Id
				_, err := observer.UpdateExtent(t.Context(), row)
				c.check(err)
			}
			for _, row := range c.listExtents(observer, cluster.AbandonedExtents) {
				_, err := observer.SealExtent(t.Context(), cluster.Seal{ExtentID: row.Id})
				c.check(err)
			}
			if degraded := c.listExtents(observer, cluster.DegradedExtents); len(degraded) > 0 {
				t.Fatalf("extents %v are degraded", degraded)
			}
			return observer.Map().Drives[driveID].State == clusterpb.Drive_REMOVED
		})
	})
}

func TestWriterHoldsTheCollectableEpochUntilItDies(t *testing.T) {
	configure := func(settings *clusterpb.Settings) { settings.EpochIntervalMs, settings.WriterLeaseMs = 1000, 5000 }
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		observer, writer := c.nodes[12], c.nodes[11]
		time.Sleep(3 * time.Second)
		row := c.allocate(writer, 1)[0]
		c.modifyReport(11, func(report *controlclient.Report) { report.MinimumEpoch = row.Epoch })
		c.stop(c.findLeader(observer))
		time.Sleep(15 * time.Second)
		if header := observer.Map().Header; header.CollectableEpoch >= row.Epoch || header.Epoch < row.Epoch+5 {
			t.Fatalf("epoch %d, collectable epoch %d; a live writer holds epoch %d", header.Epoch, header.CollectableEpoch, row.Epoch)
		}
		if abandoned := c.listExtents(observer, cluster.AbandonedExtents); len(abandoned) > 0 {
			t.Fatalf("extents %v of a live writer are abandoned", abandoned)
		}
		c.stop(11)
		c.waitUntil("the collectable epoch", func() bool { return observer.Map().Header.CollectableEpoch >= row.Epoch })
		if abandoned := c.listExtents(observer, cluster.AbandonedExtents); len(abandoned) != 1 {
			t.Errorf("extents %v are abandoned, expected %x", abandoned, row.Id)
		}
	})
}

func TestRestartedWriterAbandonsItsExtentsAtOnce(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		c.allocate(c.nodes[11], 2)
		c.stop(11)
		c.start(11)
		time.Sleep(2 * time.Second)
		if abandoned := c.listExtents(c.nodes[12], cluster.AbandonedExtents); len(abandoned) != 2 {
			t.Errorf("%d extents are abandoned, expected 2", len(abandoned))
		}
	})
}

func TestStateSurvivesPowerLossOfAllNodes(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		c.sealInEveryGroup(c.nodes[12])
		rows := c.listExtents(c.nodes[12], cluster.AllExtents)
		c.nodes[12].ReportDamage(rows[0].Id, erasure.SlotSetOf(3))
		c.waitUntil("the damage report", func() bool { return len(c.listExtents(c.nodes[12], cluster.DegradedExtents)) == 1 })
		before, nodeIDs := c.nodes[12].Map(), c.listNodes(nil)
		for _, node := range c.nodes {
			node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		c.stop(nodeIDs...)
		c.start(nodeIDs...)
		m, err := c.nodes[12].RefreshMap(t.Context())
		if c.check(err); m.Header.ClusterId != before.Header.ClusterId || len(m.BuildUpdate(before.Version).Groups) > 0 {
			t.Fatalf("the map changed by %v", m.BuildUpdate(before.Version))
		}
		if all, degraded := c.listExtents(c.nodes[12], cluster.AllExtents), c.listExtents(c.nodes[12], cluster.DegradedExtents); len(all) != len(rows) || len(degraded) != 1 {
			t.Errorf("%d extents exist and %d are degraded, expected %d and 1", len(all), len(degraded), len(rows))
		}
	})
}

func TestRecreatedControlGroupAdoptsNoEarlierNode(t *testing.T) {
	runCluster(t, testOptions{nodesPerSite: 4, drivesPerNode: 3, metadataNodesPerSite: 3}, func(t *testing.T, c *testCluster) {
		controlNodes := c.listNodes(func(nodeID uint32) bool { return nodeID <= 9 })
		before := c.nodes[12].Map()
		c.stop(append(controlNodes, 11)...)
		for _, nodeID := range controlNodes {
			c.check(c.nodes[nodeID].disk.RemoveAll("/data/control"))
		}
		c.start(controlNodes...)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if m, err := c.nodes[1].RefreshMap(ctx); err == nil {
			t.Fatalf("nodes that had joined a cluster created map %v", m.Header)
		}

		c.stop(controlNodes...)
		for _, nodeID := range controlNodes {
			c.nodes[nodeID].disk = vfs.NewCrashableMem()
		}
		c.start(controlNodes...)
		if clusterID := c.nodes[1].Config().Identity.ClusterID(); clusterID != 0 {
			t.Fatalf("cluster %x was proposed while a node of the earlier cluster was reachable", clusterID)
		}

		c.stop(controlNodes...)
		c.network.Isolate(10)
		c.network.Isolate(12)
		c.start(controlNodes...)
		c.waitUntil("the new cluster", func() bool { return c.nodes[1].Map().Version > 0 })
		c.network.Heal()
		c.start(11)
		c.waitUntil("the refusals", func() bool {
			return errors.Is(c.nodes[11].HeartbeatError(), control.ErrForeignCluster) && errors.Is(c.nodes[12].HeartbeatError(), control.ErrForeignCluster)
		})
		m, err := c.nodes[1].RefreshMap(t.Context())
		if c.check(err); m.Header.ClusterId == before.Header.ClusterId || m.Drives[c.nodes[12].report.Drives[0].Id] != nil {
			t.Errorf("the new cluster has ID %x and drives %v", m.Header.ClusterId, m.Drives)
		}
		if c.nodes[11].Map().Version != 0 || c.nodes[12].Map().Header.ClusterId != before.Header.ClusterId {
			t.Error("a node of the earlier cluster accepted the new map")
		}
	})
}

func TestAddedNodesJoinFormACellAndGetSlots(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		c.start(c.addNodes(3, 3)...)
		c.waitUntil("the growth", func() bool {
			m := c.nodes[21].Map()
			sizePercents := map[uint64]uint32{}
			for _, group := range m.Groups {
				for _, driveID := range group.DriveIds {
					sizePercents[driveID] += group.SizePercent
				}
			}
			for driveID := range m.Drives {
				if sizePercents[driveID] < 720 || sizePercents[driveID] > 880 {
					return false
				}
			}
			return len(m.Cells) == 2 && len(m.Drives) == 63 && len(m.Groups) == 42
		})
	})
}

func TestNewNodeWithOtherSiteNamesIsRefused(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		nodeID := c.addNodes(1, 0)[0]
		c.nodes[nodeID].siteNames = []string{"0", "a", "b"}
		c.start(nodeID)
		time.Sleep(10 * time.Second)
		if err := c.nodes[nodeID].HeartbeatError(); !errors.Is(err, control.ErrInvalidRequest) || c.nodes[1].Map().Nodes[nodeID] != nil {
			t.Fatalf("the heartbeat returned %v, and the map has %v; expected a refusal", err, c.nodes[1].Map().Nodes[nodeID])
		}
	})
}

func TestNodeCannotChangeItsSite(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		c.stop(12)
		c.nodes[12].description = c.nodes[12].description.CloneVT()
		c.nodes[12].description.Site = 0
		c.start(12)
		c.waitUntil("the refusal", func() bool { return errors.Is(c.nodes[12].HeartbeatError(), control.ErrInvalidRequest) })
	})
}

func TestDivergedControlReplicaIsReplacedWithinAuditPeriod(t *testing.T) {
	configure := func(settings *clusterpb.Settings) { settings.AuditPeriodMs = time.Minute.Milliseconds() }
	runCluster(t, testOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		nodeID, strayKey := c.nodes[1].Map().Header.ControlNodes[4], []byte("d")
		node := c.nodes[nodeID]
		findStrayRow := func() (hasReplica, found bool) {
			view, err := node.server.Host().ReadLocal(control.GroupID)
			if err != nil {
				return false, false
			}
			defer view.Close()
			_, found, err = view.Get(strayKey)
			c.check(err)
			return true, found
		}
		c.stop(nodeID)
		options := replication.MakeDatabaseOptions(replication.Config{FS: node.disk, CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		database, err := pebble.Open("/data/control/database", options)
		c.check(err)
		c.check(errors.Join(database.Set(strayKey, nil, pebble.Sync), database.Close()))
		c.start(nodeID)
		storeID := node.server.Host().StoreID()
		c.waitUntil("the stray row", func() bool { _, found := findStrayRow(); return found })
		c.waitUntil("the replacement of the rows", func() bool { hasReplica, found := findStrayRow(); return hasReplica && !found })
		if node.server.Host().StoreID() != storeID {
			t.Error("the store has a new identity, expected a snapshot into the same store")
		}
	})
}
