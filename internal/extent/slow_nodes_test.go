package extent_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
)

const slowNodeDelay = 80 * time.Millisecond

func (f *fixture) writeRecordsFor(writer *writer.Writer, duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		f.writeRecords(writer, 1000)
	}
}

func (f *fixture) failSiteDrives(width, site int) {
	for slot := range erasure.AllSlots(width).InSite(site).All() {
		f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
	}
}

func TestOutageCodeSkipsTwoSlowNodesOfASite(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		f.failSiteDrives(36, 1)
		writer := f.startWriter(writerConfig{})
		f.writeRecordsFor(writer, time.Second)
		extenttest.RequireEqual(t, "geometry", getGeometry(f.writeRecords(writer, 1000)[0]).String(), "10+14 without site 1")
		f.setLatency(map[uint32]time.Duration{f.Nodes[2].ID: slowNodeDelay, f.Nodes[5].ID: slowNodeDelay})
		f.writeRecordsFor(writer, 2*time.Second)
		record := f.writeRecordWithin(writer, 300_000, oneRoundTrip)
		extenttest.RequireEqual(t, "geometry", getGeometry(record).String(), "9+15 without site 1")

		// The two slow slots never arrive. Then the other site and one more drive are lost.
		f.Network.Isolate(append(f.listSiteNodes(0), f.Nodes[2].ID, f.Nodes[5].ID, f.Nodes[8].ID)...)
		f.requireReadable(f.startReader(readerConfig{}), record)
	})
}

func TestWriterLeavesAGroupWithSlowNodes(t *testing.T) {
	runWithCluster(t, 12, 3, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecordsFor(writer, time.Second)
		slowExtentID := f.writeRecords(writer, 1000)[0].Locator.ExtentId
		f.setLatency(map[uint32]time.Duration{f.FindNode(slowExtentID, 1).ID: slowNodeDelay, f.FindNode(slowExtentID, 2).ID: slowNodeDelay})
		f.writeRecordsFor(writer, 2*time.Second)
		if extentID := f.writeRecordWithin(writer, 1000, oneRoundTrip).Locator.ExtentId; cluster.ExtentGroupID(extentID) == cluster.ExtentGroupID(slowExtentID) {
			t.Fatalf("extent %#x is in the group of the slow nodes", extentID)
		}
		extenttest.RequireEqual(t, "failovers", f.getCounter("tristore_extent_failovers_total"), 0)
	})
}

func TestWriterLeavesAGroupWithThreeSlowNodesInASite(t *testing.T) {
	runWithCluster(t, 36, 3, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecordsFor(writer, time.Second)
		slowExtentID := f.writeRecords(writer, 1000)[0].Locator.ExtentId
		delays := map[uint32]time.Duration{}
		for _, slot := range []int{1, 4, 7} {
			delays[f.FindNode(slowExtentID, slot).ID] = slowNodeDelay
		}
		f.setLatency(delays)
		f.writeRecordsFor(writer, 4*time.Second)
		f.writeRecordWithin(writer, 1000, oneRoundTrip)
	})
}

func TestWritersDoNotAllChooseTheFewGroupsWithoutSlowNodes(t *testing.T) {
	const skippedSlot, unwritable = 4, extent.UnwritablePenalty
	for _, test := range []struct {
		penalties []int
		expected  int
	}{
		{[]int{2, 1, 0, 1, 1, 2, 2, 1}, 1},
		{[]int{2, 0, 0, 1, 1, 2, 2, 1}, 0},
		{append(slices.Repeat([]int{skippedSlot}, 20), 2), 2}, // Redundancy comes before latency.
		{[]int{extent.NoSpacePenalty, unwritable}, unwritable},
		{nil, unwritable},
	} {
		extenttest.RequireEqual(t, "acceptable penalty", extent.FindAcceptablePenalty(test.penalties), test.expected)
	}
}

// remoteLatencyLimit is the time after which a read from another site is late.
const remoteLatencyLimit = siteRoundTrip*5/4 + 6*time.Millisecond

// prepareRemoteRead returns a record in slot 0, and a reader in site 1 that knows the sites' latencies and has all connections.
func (f *fixture) prepareRemoteRead() (*reader.Reader, storedRecord) {
	record := f.writeSealedRecords(100)[0]
	dependencies := f.addClientNode(f.Nodes[1].ID + 300*cluster.SiteCount)
	dependencies.Site = 1
	f.findValidSlots(dependencies.Drives, record.Locator)
	remoteReader := f.startReader(readerConfig{Dependencies: dependencies})
	f.requireReadable(remoteReader, record)
	return remoteReader, record
}

func TestReadFromAStalledNodeIsHedgedBeforeTheHedgeDelay(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		reader, record := f.prepareRemoteRead()
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 300 * time.Millisecond})
		f.requireReadableWithin(reader, record, remoteLatencyLimit+siteRoundTrip)
	})
}

func TestReadFromAStalledLocalNodeIsHedgedWithinTheMinimumEarlyDelay(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0] // It is in slot 0, in the reader's site.
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 300 * time.Millisecond})
		f.requireReadableWithin(reader, record, siteRoundTrip+31*time.Millisecond)
	})
}

func TestReadFromAStalledTripleIsHedgedAfterTwiceTheLatencyLimit(t *testing.T) {
	for _, isSiteDown := range []bool{false, true} {
		runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
			reader, record := f.prepareRemoteRead()
			f.Network.Isolate(f.Nodes[0].ID, f.Nodes[2].ID)
			if isSiteDown {
				f.failSiteDrives(36, 2)
			}
			f.requireReadableWithin(reader, record, 2*remoteLatencyLimit+siteRoundTrip)
		})
	}
}

func TestShortDelaysOfNearbyNodesCauseNoEarlyHedge(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0]
		reader := f.startReader(readerConfig{})
		for index := range 200 {
			delay := time.Millisecond + time.Duration(index%4/3)*15*time.Millisecond
			f.Network.SetLatency(func(_, _ uint32) time.Duration { return delay / 2 }, 0)
			f.requireReadable(reader, record)
		}
		extenttest.RequireEqual(t, "hedges", f.getCounter("tristore_extent_hedged_reads_total"), 0)
	})
}

func TestEarlyHedgesStopWhileAllNodesHaveQueues(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		const readCount, burstRequestCount = 2000, 64
		record := f.writeSealedRecords(100)[0]
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		for index := range readCount {
			// Every fourth read is later than the limit, and earlier than the hedge delay.
			delay := 20*time.Millisecond + time.Duration(index%4/3)*25*time.Millisecond
			f.Network.SetLatency(func(_, _ uint32) time.Duration { return delay / 2 }, 0)
			f.requireReadable(reader, record)
		}
		addedCount := f.getCounter("tristore_extent_shard_reads_total") - readCount - 1
		if limit := float64(burstRequestCount); addedCount > limit {
			t.Fatalf("hedges added %v requests, expected at most %v", addedCount, limit)
		}
	})
}

func TestReadOfATwoSiteExtentPrefersTheLocalMirrorUnlessItIsSlow(t *testing.T) {
	for _, width := range []int{12, 24, 36} {
		runWithCluster(t, width, 1, func(t *testing.T, f *fixture) {
			f.failSiteDrives(width, 1)
			record := f.writeSealedRecords(300_000)[0] // It is in every data slot.
			reader := f.startReader(readerConfig{})
			f.requireReadableWithin(reader, record, siteRoundTrip/4)
			extenttest.RequireEqual(t, "shard reads", f.getCounter("tristore_extent_shard_reads_total"), float64(getGeometry(record).DataShards()))

			f.setLatency(map[uint32]time.Duration{f.Nodes[0].ID: slowNodeDelay})
			for range 20 {
				f.requireReadable(reader, record)
			}
			f.requireReadableWithin(reader, record, oneRoundTrip)
		})
	}
}

func TestDurableStripeWaitsOnlyBrieflyForStalledNodes(t *testing.T) {
	const marginTimeout, stallDuration = 30 * time.Millisecond, 500 * time.Millisecond
	for _, test := range []struct {
		stalledSlots []int
		expected     time.Duration
	}{
		{[]int{0, 1, 2, 3, 4, 5}, 0},
		{[]int{1, 4, 7, 10, 13}, marginTimeout},
		{[]int{1, 4, 7, 2, 5, 0, 3}, marginTimeout},
		{[]int{1, 4, 7, 2, 5, 8}, stallDuration}, // Only 18 units outside site 0 violate the durability rule.
	} {
		runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
			writer := f.startWriter(writerConfig{})
			delays := map[uint32]time.Duration{}
			for _, slot := range test.stalledSlots {
				delays[f.Nodes[slot].ID] = stallDuration
			}
			f.setLatency(delays)
			startTime := time.Now()
			record := f.writeRecordWithin(writer, 300_000, test.expected+oneRoundTrip)
			if actual := time.Since(startTime); actual < test.expected+siteRoundTrip {
				t.Fatalf("the write without slots %v took %v, expected at least %v", test.stalledSlots, actual, test.expected+siteRoundTrip)
			}
			if test.expected < stallDuration {
				// The stalled units never arrive. Then a site and one more drive are lost.
				f.Network.Isolate(slices.Concat(slices.Collect(maps.Keys(delays)), f.listSiteNodes(0), []uint32{f.Nodes[35].ID})...)
				f.requireReadable(f.startReader(readerConfig{}), record)
			}
		})
	}
}
