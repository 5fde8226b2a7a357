package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/test/harness/poll"
)

func TestRebuildWaitsForEarlierTransfersOfTheLinks(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 1000)
		destination := f.addNode(0)
		ctx, cancel := context.WithCancel(f.Context())
		// Each transfer fills the window until its grant expires, which takes at least 100 ms.
		transfer := rpc.Transfer{Priority: rpc.PriorityBackground, Direction: rpc.Receive, ByteCount: 1 << 30, Deadline: time.Now()}
		for _, node := range f.Nodes {
			node.Transport.Scheduler().SetProbe(nil)
			for range 200 {
				go func() { _, _ = node.Transport.Scheduler().Acquire(ctx, transfer) }()
			}
		}
		f.table.ReplaceSlot(1, 0, destination.Address().DriveID)
		time.Sleep(10 * time.Second)
		if written, _ := f.sumBytes(); written != 0 {
			f.Errorf("%d bytes were rebuilt while the window was full, expected none", written)
		}
		cancel()
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestShortTimeSlicesStayWithinInterSiteBudget(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_200_000}, 8)...) // A window holds almost two units.
		for _, node := range f.Nodes[1:] {
			node.Throttled.SetSpeed(drivefs.Speed{SeekTime: timeSlice})
		}
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); interSite > written*5/2 {
			f.Errorf("%d bytes between sites for %d written, expected at most 2.5 times", interSite, written)
		}
	})
}

func TestTransferTimeExcludesTimeAtDrive(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 1000)
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Second})
		blocks, _, duration, err := f.Client.ReadTimed(f.Context(), drive.ClassRepair, drive.LocateShard(f.Source.Map(), stored.Id, 0), 0, 1)
		f.requireNoError(err)
		blocks.Release()
		if duration <= 0 || duration > 10*time.Millisecond {
			f.Errorf("transfer time is %v, expected only the network's round trips", duration)
		}
	})
}

func TestRebuildUsesMostOfIdleLink(t *testing.T) {
	const linkBytesPerSecond = 20e6
	runWithCluster(t, 12, 1, func(f *fixture) {
		var extents []*storedExtent
		for range maxTasksPerDrive {
			extents = append(extents, f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 12)...))
		}
		f.replaceSlots(1, 0)
		f.Network.SetBandwidth(linkBytesPerSecond, f.FindNode(extents[0].Id, 0).ID)
		f.pauseAt(PointAfterWrite)()
		startTime := time.Now()
		for _, stored := range extents {
			f.requireRestored(stored, erasure.SlotSet{})
		}
		if written, _ := f.sumBytes(); float64(written) < 0.7*linkBytesPerSecond*time.Since(startTime).Seconds() {
			f.Errorf("%d bytes were rebuilt in %v of virtual time, expected 70%% of %v per second", written, time.Since(startTime), linkBytesPerSecond)
		}
	})
}

func TestRebuildDoesNotDelayClientReadsOnItsLink(t *testing.T) {
	const linkBytesPerSecond, expectedLatency = 20e6, 18 * time.Millisecond
	runWithCluster(t, 12, 1, func(f *fixture) {
		var extents []*storedExtent
		for range maxTasksPerDrive {
			extents = append(extents, f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 12)...))
		}
		destination := f.addNode(0)
		f.Network.SetBandwidth(linkBytesPerSecond, destination.ID)
		client := drive.NewClient(destination.Transport)
		measureRead := func() time.Duration {
			startTime := time.Now()
			client.Scheduler().RecordClientRequest()
			blocks, err := client.Read(f.Context(), drive.ClassClient, drive.LocateShard(f.Source.Map(), extents[0].Id, 1), 0, 1)
			f.requireNoError(err)
			blocks.Release()
			return time.Since(startTime)
		}
		maxLatency := measureRead()
		f.table.ReplaceSlot(1, 0, destination.Address().DriveID)
		for _, stored := range extents {
			poll.WaitUntil(f, 5*time.Minute, 10*time.Millisecond, "the slot is rebuilt", func() bool {
				maxLatency = max(maxLatency, measureRead())
				return f.getRow(stored).MissingSlots().IsEmpty()
			})
		}
		if maxLatency > expectedLatency {
			f.Errorf("the slowest read takes %v, expected at most %v", maxLatency, expectedLatency)
		}
	})
}

// delayProbes makes each probe of a node of site 0 to the sites wait for a queue, after the first few. Other calls are not delayed.
func (f *fixture) delayProbes(sites ...uint32) {
	for _, node := range f.Nodes {
		nodes, probeCounts := f.Source.Map().Nodes, map[uint32]int{}
		node.Transport.Scheduler().SetProbe(func(nodeID uint32, done func(error)) bool {
			site, roundTrip := nodes[nodeID].Site, time.Millisecond
			if probeCounts[site]++; probeCounts[site] > 2 && slices.Contains(sites, site) && nodes[node.ID].Site == 0 {
				roundTrip = 200 * time.Millisecond
			}
			time.AfterFunc(roundTrip, func() { done(nil) })
			return true
		})
	}
}

// waitForCongestion runs background transfers of destination until its rates with sites are at their minimum.
func (f *fixture) waitForCongestion(destination *drivetest.Node, stored *storedExtent, sites ...uint32) {
	scheduler := destination.Transport.Scheduler()
	for _, site := range sites {
		transfer := rpc.Transfer{Priority: rpc.PriorityBackground, Direction: rpc.Receive, Site: int(site), NodeID: f.FindNode(stored.Id, int(site)).ID}
		f.waitUntil("the site is congested", func() bool {
			grant, err := scheduler.Acquire(f.Context(), transfer)
			f.requireNoError(err)
			grant.Discard()
			return scheduler.IsSiteCongested(int(site))
		})
	}
}

// measureCongestedRebuild returns the virtual time of the rebuild of a slot of 20 MB in site 0, and its bytes between sites per byte.
func measureCongestedRebuild(t *testing.T, deadline time.Duration, congestedSites ...uint32) (duration time.Duration, interSiteRatio float64) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RebuildDeadlineMs = deadline.Milliseconds() })
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 40)...)
		destination := f.addNode(0)
		f.delayProbes(congestedSites...)
		f.waitForCongestion(destination, stored, congestedSites...)
		startTime := time.Now()
		f.table.ReplaceSlot(1, 0, destination.Address().DriveID)
		f.requireRestored(stored, erasure.SlotSet{})
		written, interSite := f.sumBytes()
		duration, interSiteRatio = time.Since(startTime), float64(interSite)/float64(written)
	})
	return duration, interSiteRatio
}

func TestRebuildAvoidsTheOnlyCongestedSite(t *testing.T) {
	if duration, ratio := measureCongestedRebuild(t, time.Hour, 1); duration > 5*time.Second || ratio > 1.1 {
		t.Errorf("the rebuild took %v with %.2f bytes between sites per byte, expected at most 5s and 1.1", duration, ratio)
	}
}

func TestRebuildOnSaturatedLinksFollowsItsDeadline(t *testing.T) {
	const shortDeadline = 8 * time.Second
	if duration, ratio := measureCongestedRebuild(t, time.Hour, 1, 2); duration < 2*shortDeadline || ratio < 2 {
		t.Errorf("with a deadline of 1h the rebuild took %v with %.2f bytes between sites per byte, expected at least %v and 2", duration, ratio, 2*shortDeadline)
	}
	if duration, _ := measureCongestedRebuild(t, shortDeadline, 1, 2); duration > shortDeadline {
		t.Errorf("the rebuild took %v, expected at most its deadline of %v", duration, shortDeadline)
	}
}

func TestTripleIsReadDirectlyIfItsSourcesCannotReachEachOther(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 4_000_000)
		f.Network.Partition([]uint32{f.FindNode(stored.Id, 1).ID}, []uint32{f.FindNode(stored.Id, 2).ID})
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); interSite != 2*written {
			f.Errorf("%d bytes between sites for %d written, expected twice as many", interSite, written)
		}
	})
}

func TestExpiredSumIsRequestedAgain(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000)
		destination := f.addNode(0)
		ctx, cancel := context.WithTimeout(f.Context(), storedSumLifetime+3*pollInterval)
		defer cancel()
		go func() { // The link serves these transfers first.
			for ctx.Err() == nil {
				_, _ = destination.Transport.Scheduler().Acquire(ctx, rpc.Transfer{Priority: rpc.PriorityBackground, Direction: rpc.Receive, ByteCount: 1 << 30, NodeID: destination.ID})
			}
		}()
		readCount := countShardReads(f.Nodes)
		f.table.ReplaceSlot(1, 0, destination.Address().DriveID)
		f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		const expected = 3 * 2 // Two windows from two sources, and the first again.
		if readCount.Load() != expected {
			f.Errorf("%d source reads, expected %d", readCount.Load(), expected)
		}
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestRebuildAtMarginZeroHasHigherMinimumRate(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 40)...)
		destination := f.addNode(0)
		f.cutOffSite(2)
		f.Network.Isolate(f.FindNode(stored.Id, 4).ID)
		f.Source.Update(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{{Id: f.FindNode(stored.Id, 4).ID, Site: 1, Down: true}}})
		f.delayProbes(0, 1)
		f.waitForCongestion(destination, stored, 0, 1)
		startTime := time.Now()
		f.table.ReplaceSlot(1, 0, destination.Address().DriveID)
		f.requireRestored(stored, erasure.SlotSet{})
		if duration := time.Since(startTime); duration > 12*time.Second {
			f.Errorf("the rebuild of 20 MB took %v, expected at most 12s", duration)
		}
	})
}
