package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/test/harness/poll"
)

// delayNodes gives every message between the destination of a rebuild and the selected sites a delay of 400 ms.
func (f *fixture) delayNodes(destinationID uint32, sites ...uint32) {
	nodes := f.Source.Map().Nodes
	f.Network.SetLatency(func(from, to uint32) time.Duration {
		for _, site := range sites {
			if from != to && (from == destinationID && nodes[to].GetSite() == site || to == destinationID && nodes[from].GetSite() == site) {
				return 400 * time.Millisecond
			}
		}
		return time.Millisecond
	}, 0)
}

func TestOnlyCongestedInterSiteLinkLeadsToPartialSums(t *testing.T) {
	for _, delayedSites := range [][]uint32{{1}, {1, 2}, {0, 1, 2}} {
		runWithCluster(t, 12, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 40)...)
			f.replaceSlots(1, 0)
			f.delayNodes(f.FindNode(stored.Id, 0).ID, delayedSites...)
			f.requireRestored(stored, erasure.SlotSet{})
			written, interSite := f.sumBytes()
			if isLocalSiteFast := delayedSites[0] != 0; isLocalSiteFast && interSite > written*3/2 || !isLocalSiteFast && interSite < 2*written {
				f.Errorf("sites %v are slow: %d bytes between sites for %d written, expected less than 1.5 times only with a fast site 0", delayedSites, interSite, written)
			}
		})
	}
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
		if _, interSite := f.sumBytes(); float64(interSite) < 0.7*linkBytesPerSecond*time.Since(startTime).Seconds() {
			f.Errorf("%d bytes were received in %v of virtual time, expected 70%% of %v per second", interSite, time.Since(startTime), linkBytesPerSecond)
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
			client.Scheduler().RecordSmallTransfer(rpc.Receive, drive.BlockSize)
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

func TestRebuildWaitsForEarlierTransfersOfItsLink(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 1000)
		destination := f.addNode(0)
		ctx, cancel := context.WithCancel(f.Context())
		// Each transfer fills the window until its grant expires, which takes at least 100 ms.
		transfer := rpc.Transfer{Priority: rpc.PriorityBackground, Direction: rpc.Receive, ByteCount: 1 << 30, Deadline: time.Now()}
		for range 200 {
			go func() { _, _ = destination.Transport.Scheduler().Acquire(ctx, transfer) }()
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
		f.cutOffSite(2)
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); interSite > written*5/4 {
			f.Errorf("%d bytes between sites for %d written, expected at most 1.25 times", interSite, written)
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
