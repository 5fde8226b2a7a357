package repair

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/release"
)

// loseStripe corrupts the first block of a stripe in every slot.
func (f *fixture) loseStripe(stored *storedExtent, stripeIndex int) {
	for slot := range stored.shards {
		f.corruptBlock(stored, slot, stored.stripes[stripeIndex].StripeBlock)
	}
}

func (f *fixture) waitUntilSalvaged(stored *storedExtent, slots erasure.SlotSet) {
	f.Helper()
	f.waitUntil("the slots are salvaged", func() bool {
		row := f.getRow(stored)
		return slots.Subtract(row.SalvagedSlots()).IsEmpty() && row.UnrepairedSlots().IsEmpty()
	})
}

func TestStripeThatUnreachableDrivesCompleteIsNotSalvaged(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 50_000, 50_000)
		for _, slot := range []int{0, 1, 3} {
			f.corruptBlock(stored, slot, 0)
		}
		for slot := range erasure.AllSlots(12).InSite(2).All() {
			f.Network.Isolate(f.FindNode(stored.Id, slot).ID)
		}
		f.table.ReportDamage(stored.Id, erasure.SlotSetOf(0))
		time.Sleep(10 * time.Minute)
		if row := f.getRow(stored); row.Unrecoverable || len(row.SalvagedShards) > 0 || !row.UnrepairedSlots().Contains(0) {
			f.Fatalf("the row is {%v}, expected that slot 0 awaits its rebuild", row)
		}
		f.Network.Heal()
		f.table.ReportDamage(stored.Id, erasure.SlotSetOf(1, 3))
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

// The map does not list the former drives, so the stripes appear lost until those return.
func TestSalvagedSlotsAreCompletedWhenFormerDrivesReturn(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 50_000, 50_000)
		slots := erasure.SlotSetOf(0, 1, 2, 3, 4, 5, 6)
		for slot := range slots.All() {
			f.Network.Isolate(f.FindNode(stored.Id, slot).ID)
		}
		f.replaceSlots(1, slices.Collect(slots.All())...)
		f.waitUntilSalvaged(stored, slots.Without(6)) // Slots 7 and 8 give slot 6.
		f.Network.Heal()
		f.requireRestored(stored, erasure.SlotSet{})
		if row := f.getRow(stored); row.Unrecoverable || len(row.SalvagedShards) > 0 {
			f.Errorf("the row is {%v}, expected no trace of a lost stripe", row)
		}
	})
}

func TestMoveCopiesTheValidBlocksOfALostStripeAndEnds(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 50_000, 50_000)
		f.loseStripe(stored, 0)
		destination := f.addNode(3)
		f.modifyGroup(1, func(group *clusterpb.Group) {
			group.Generation++
			group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: 3, DestinationDriveId: destination.Address().DriveID}
		})
		f.waitUntil("the copy is recorded", func() bool { return f.getRow(stored).CopiedMoveId == 2 })
		if row := f.getRow(stored); !row.IsCopySalvaged || !row.Unrecoverable {
			f.Errorf("the row is {%v}, expected a salvaged copy of an unrecoverable extent", row)
		}
		if !bytes.HasSuffix(f.readShard(destination, stored, 3), stored.shards[3][drive.BlockSize:]) {
			f.Error("the copy lacks valid blocks of its source")
		}
	})
}

func (f *fixture) disableSalvages() {
	header := f.Source.Map().Header.CloneVT()
	header.ClusterVersion = uint32(release.SalvagedShards - 1)
	f.Source.Update(&clusterpb.MapUpdate{Header: header})
}

func TestNoSlotIsSalvagedBeforeItsClusterVersion(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		f.disableSalvages()
		stored := f.writeExtent(1, true, 50_000, 50_000)
		f.loseStripe(stored, 0)
		f.replaceSlots(1, 0)
		time.Sleep(time.Minute)
		if row := f.getRow(stored); !row.Unrecoverable || len(row.SalvagedShards) > 0 {
			f.Errorf("the row is {%v}, expected an unrecoverable one without salvaged shards", row)
		}
	})
}

func TestLostStripeDelaysNoFurtherSlotBeforeTheClusterVersionOfSalvages(t *testing.T) {
	runWithCluster(t, 24, 1, func(f *fixture) {
		f.disableSalvages()
		stored := f.writeExtent(1, true, 50_000, 50_000)
		f.loseStripe(stored, 1)
		slots := slices.Collect(erasure.AllSlots(24).InSite(2).All())
		f.replaceSlots(1, slots...)
		time.Sleep(5 * pollInterval)
		for _, slot := range slots {
			if !bytes.Equal(f.readShard(f.FindNode(stored.Id, slot), stored, slot), stored.shards[slot][:stored.stripes[1].StripeBlock*drive.BlockSize]) {
				f.Errorf("slot %d lacks the decodable stripe", slot)
			}
		}
		time.Sleep(2 * maxRetryDelay) // The reads have marked further slots.
		var retryCount atomic.Int32
		hook := fault.Hook(func(fault.Point) { retryCount.Add(1) })
		f.hook.Store(&hook)
		time.Sleep(maxRetryDelay)
		if actual := retryCount.Load(); actual > 1 {
			f.Errorf("the lost stripe was retried %d times in %v, expected at most once", actual, maxRetryDelay)
		}
	})
}
