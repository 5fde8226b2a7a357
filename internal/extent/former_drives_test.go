package extent_test

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/fault"
)

// replaceLiveDrives gives slots of group 1 to new drives, as control does after a long partition, and
// returns the former drives, which keep running.
func (f *fixture) replaceLiveDrives(slots erasure.SlotSet) (formerDrives []drive.Address) {
	for slot := range slots.All() {
		former := f.locateShard(cluster.ExtentID(1, 0), slot).Address
		f.table.ReplaceSlot(1, slot, f.AddNode(f.t).Address().DriveID)
		group := f.Source.Map().Groups[1].CloneVT()
		group.FormerDrives = append(group.FormerDrives, &clusterpb.FormerDrive{Slot: uint32(slot), DriveId: former.DriveID})
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
		formerDrives = append(formerDrives, former)
	}
	return formerDrives
}

func (f *fixture) isolateDrives(addresses []drive.Address) {
	for _, address := range addresses {
		f.Network.Isolate(address.NodeID)
	}
}

func (f *fixture) markDrivesFailed(addresses []drive.Address) {
	for _, address := range addresses {
		f.updateDrive(address.DriveID, func(entity *clusterpb.Drive) { entity.State = clusterpb.Drive_FAILED })
	}
}

func (f *fixture) requireNoLostStripe(row *clusterpb.Extent) {
	f.t.Helper()
	inspection, err := f.startReader(readerConfig{Background: true}).InspectExtent(f.t.Context(), row)
	extenttest.RequireNoError(f.t, err)
	extenttest.RequireEqual(f.t, "unrecoverable block count", inspection.UnnamedBlockCount, 0)
	extenttest.RequireEqual(f.t, "lost record count", len(inspection.LostRecords), 0)
}

// A site and one more drive are lost before two replaced slots are rebuilt.
func TestStripeThatNeedsFormerDrivesIsNotLost(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100_000)[0]
		formerDrives := f.replaceLiveDrives(erasure.SlotSetOf(4, 7))
		for slot := range erasure.AllSlots(12).InSite(0).With(8).All() {
			f.replaceSlot(1, slot)
		}
		reader, row := f.startReader(readerConfig{}), f.getRow(record.Locator.ExtentId)
		f.requireReadable(reader, record)
		f.requireNoLostStripe(row)
		recoverUnit := func() error {
			_, _, err := reader.RecoverUnit(t.Context(), drive.ClassRepair, row, 3, record.Locator.StripeBlock)
			return err
		}
		extenttest.RequireNoError(t, recoverUnit())

		f.isolateDrives(formerDrives)
		extenttest.RequireError(t, recoverUnit(), extent.ErrUnavailable)
		f.markDrivesFailed(formerDrives)
		extenttest.RequireError(t, recoverUnit(), format.ErrCorrupt)
	})
}

// The replacement comes after the sealer's last read of the row, and the stripe could not be completed.
func TestSlotsReplacedJustBeforeRecoverySealLeaveNoLostStripe(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		holders := erasure.SlotSetOf(5, 10, 11)
		extentID, unitBlocks := f.abandonExtent(twoSites, holders)
		for slot := range twoSites.Slots().Subtract(holders).All() {
			f.Nodes[slot].Throttled.SetFull(true)
		}
		dependencies := f.dependencies
		dependencies.Hook = func(reached fault.Point) {
			if reached == extent.PointBeforeSeal {
				f.replaceLiveDrives(erasure.SlotSetOf(5, 11))
			}
		}
		row, err := seal.New(dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, unitBlocks)
		f.requireNoLostStripe(row)
	})
}

// The stripe may have been acknowledged. One of its sites is lost, and its slots in the other were replaced.
func TestRecoverySealWaitsForFormerDrivesThatHoldTheOnlyHeaders(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		extentID, _ := f.abandonExtent(twoSites, twoSites.Slots().Without(2))
		formerDrives := f.replaceLiveDrives(erasure.SlotSetOf(5, 8, 11))
		for slot := range twoSites.Slots().InSite(1).All() {
			f.replaceSlot(1, slot)
		}
		seal := func() error {
			_, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
			return err
		}
		extenttest.RequireError(t, seal(), extent.ErrSealUndecided)
		f.isolateDrives(formerDrives)
		extenttest.RequireError(t, seal(), extent.ErrSealUndecided)
		f.markDrivesFailed(formerDrives)
		extenttest.RequireNoError(t, seal())
	})
}

func TestRecoverySealOfUnwrittenExtentEndsWhenFormerDrivesRespond(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		extentID, _ := f.abandonExtent(erasure.DefaultGeometry(12))
		f.replaceLiveDrives(erasure.AllSlots(12).InSite(2).Union(erasure.SlotSetOf(7, 10)))
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, 0)
	})
}

// The stripe was acknowledged in sites 1 and 2. Site 2 was restored from older copies, and three drives of site 1 are down.
func TestSealKeepsAcknowledgedStripeAfterRollbackOfItsOtherSite(t *testing.T) {
	for name, isReplaced := range map[string]bool{"replaced slots": true, "failed drives": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				twoSites, _ := erasure.TwoSiteGeometry(12, 0)
				extentID, _ := f.abandonExtent(twoSites, twoSites.Slots().InSite(1))
				downSlots := erasure.SlotSetOf(1, 4, 7)
				var downDrives []drive.Address
				for slot := range downSlots.All() {
					downDrives = append(downDrives, f.locateShard(extentID, slot).Address)
				}
				if isReplaced {
					f.replaceLiveDrives(downSlots)
				} else {
					f.markDrivesFailed(downDrives)
				}
				f.isolateDrives(downDrives)
				_, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
				extenttest.RequireError(t, err, extent.ErrSealUndecided)
				extenttest.RequireEqual(t, "state", f.getRow(extentID).State, clusterpb.Extent_OPEN)
			})
		})
	}
}
