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
)

func TestRebuildWaitsForEarlierTransfersOfTheLinks(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 1000)
		destination := f.addNode(0)
		ctx, cancel := context.WithCancel(f.Context())
		// Each transfer fills the window until its grant expires, which takes at least 100 ms.
		transfer := rpc.Transfer{Priority: rpc.PriorityBackground, Direction: rpc.Receive, ByteCount: 1 << 30, Deadline: time.Now()}
		for _, node := range f.Nodes {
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
