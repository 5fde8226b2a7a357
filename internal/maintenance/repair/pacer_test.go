package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
)

const windowBytes = windowBlocks * drive.BlockSize

// requireMeasuredLink fails unless recent transfers have taken some node's pacer out of its slow start.
func (f *fixture) requireMeasuredLink() {
	for _, service := range f.services {
		now := time.Now()
		first := service.config.Pacer.ReserveTransfer(now, drive.ClassRepair, windowBytes)
		if service.config.Pacer.ReserveTransfer(now, drive.ClassRepair, windowBytes)-first < drive.MaxTransferInterval {
			return
		}
	}
	f.Errorf("every pacer has a read interval of %v after a rebuild on a fast link, expected less", drive.MaxTransferInterval)
}

// measureRebuild returns the virtual time from the first write of a rebuild of 6 MB to its end.
func measureRebuild(t *testing.T, hasClients bool) (duration time.Duration) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 12)...)
		if !hasClients {
			time.Sleep(time.Minute)
		}
		for _, node := range f.Nodes {
			f.Network.SetBandwidth(50e6, node.ID)
		}
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointAfterWrite)
		startTime := time.Now()
		resume()
		resume = f.pauseAt(PointBeforeRecord)
		duration = time.Since(startTime)
		f.requireMeasuredLink()
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
	})
	return duration
}

func TestRepairYieldsLinkOnlyToClients(t *testing.T) {
	alone, besideClients := measureRebuild(t, false), measureRebuild(t, true)
	// A node reads at most 4 slots of its site for each of the remaining 5 windows.
	const maxPacedDuration = 4*5*drive.MaxTransferInterval + time.Second
	if alone > time.Second || besideClients < 2*alone || besideClients > maxPacedDuration {
		t.Errorf("the rebuild takes %v alone and %v beside clients, expected at most 1s, and from twice that to %v", alone, besideClients, maxPacedDuration)
	}
}

func TestCopyYieldsLinkOnlyToClients(t *testing.T) {
	for _, hasClients := range []bool{false, true} {
		runWithCluster(t, 12, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 8)...)
			destination := f.addNode(3)
			f.Network.SetBandwidth(20e6, destination.ID)
			f.modifyGroup(1, func(group *clusterpb.Group) {
				group.Generation++
				group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: 3, DestinationDriveId: destination.Address().DriveID}
			})
			resume := f.pauseAt(PointAfterWrite)
			if hasClients {
				blocks, _, err := f.Client.ReadAvailable(f.Context(), drive.ClassClient, drive.Shard{Address: destination.Address(), ExtentID: stored.Id, Slot: 3}, 0, 1)
				f.requireNoError(err)
				blocks.Release()
			}
			startTime := time.Now()
			resume()
			resume = f.pauseAt(PointBeforeRecord)
			defer resume()
			// Two windows remain, and each occupies the link for 52 ms.
			const minPacedDuration = drive.MaxTransferInterval
			if duration := time.Since(startTime); (duration > minPacedDuration) != hasClients {
				f.Errorf("hasClients is %v and the copy takes %v, expected more than %v only with clients", hasClients, duration, minPacedDuration)
			}
		})
	}
}

func TestCriticalRepairGetsLargerShareOfLink(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		f.writeExtent(1, true, 1000)
		for class, expected := range map[drive.Class]time.Duration{drive.ClassRepair: drive.MaxTransferInterval, drive.ClassRepairCritical: drive.MaxTransferInterval / 4} {
			time.Sleep(drive.MaxTransferInterval)
			paced := f.services[f.Nodes[0].ID].drives
			startTime := time.Now()
			paced.WaitForPacer(f.Context(), class, windowBlocks)
			paced.WaitForPacer(f.Context(), class, windowBlocks)
			if actual := time.Since(startTime); actual != expected {
				f.Errorf("reads of class %v start %v apart, expected %v", class, actual, expected)
			}
		}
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
