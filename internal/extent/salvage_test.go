package extent_test

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/rpc"
)

func TestRecoverUnitDecodesByBlockAndSkipsLostStripes(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		all := erasure.AllSlots(12)
		extentID, unitBlocks := f.abandonExtent(erasure.DefaultGeometry(12), all, all, all)
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		expected, err := f.Client.Read(t.Context(), drive.ClassClient, f.locateShard(extentID, 8), 0, unitBlocks)
		extenttest.RequireNoError(t, err)
		for slot := range 12 {
			f.flipBit(extentID, slot, uint32(slot)%unitBlocks)
			f.flipBit(extentID, slot, unitBlocks)
			f.flipBit(extentID, slot, 2*unitBlocks+1)
		}
		reader := f.startReader(readerConfig{Background: true})
		for stripe, expectedErr := range []error{nil, format.ErrCorrupt, format.ErrCorrupt} {
			unit, nextBlock, err := reader.RecoverUnit(t.Context(), drive.ClassRepair, row, 8, uint32(stripe)*unitBlocks)
			extenttest.RequireError(t, err, expectedErr)
			extenttest.RequireEqual(t, "next block", nextBlock, uint32(stripe+1)*unitBlocks)
			extenttest.RequireEqual(t, "unit is the original", bytes.Equal(unit, expected.Bytes), expectedErr == nil)
		}
		f.Network.Isolate(append(f.listSiteNodes(1), f.listSiteNodes(2)...)...)
		_, nextBlock, err := reader.RecoverUnit(t.Context(), drive.ClassRepair, row, 8, 0)
		extenttest.RequireError(t, err, extent.ErrUnavailable)
		extenttest.RequireEqual(t, "next block without k drives", nextBlock, 0)
	})
}

// writeWronglyEncodedStripe seals one record, whose units in wrongSlots differ from the code word under
// valid checksums. It returns the units as they are stored.
func (f *fixture) writeWronglyEncodedStripe(wrongSlots ...int) (storedRecord, [][]byte) {
	t, entry := f.t, f.writeSealedRecords(10_000)[0]
	extentID, units := entry.Locator.ExtentId, make([][]byte, 12)
	for slot := range units {
		unit, err := f.Client.Read(t.Context(), drive.ClassClient, f.locateShard(extentID, slot), 0, 1)
		extenttest.RequireNoError(t, err)
		units[slot] = unit.Bytes
	}
	header, err := format.ParseUnitHeader(units[0], extentID, 0)
	extenttest.RequireNoError(t, err)
	for _, wrongSlot := range wrongSlots {
		units[wrongSlot][2000] ^= 1
		header.UnitChecksums[wrongSlot] = format.ComputeUnitChecksum(header.Geometry, units[wrongSlot])
	}
	for slot, unit := range units {
		copy(unit, header.Encode())
		extenttest.RequireNoError(t, header.FinishUnit(slot, unit))
		extenttest.RequireNoError(t, f.Client.WriteRepair(t.Context(), drive.ClassRepair, f.locateShard(extentID, slot), 0, rpc.Payload{Bytes: unit}))
	}
	return entry, units
}

// A wrong data unit is a bit that flipped after the parity was computed. Its record is decoded without it.
func TestInspectionFindsWronglyEncodedStripeAndLosesNoRecord(t *testing.T) {
	for name, wrongSlot := range map[string]int{"data": 0, "parity": 9} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				entry, _ := f.writeWronglyEncodedStripe(wrongSlot)
				inspection, err := f.startReader(readerConfig{Background: true}).InspectExtent(t.Context(), f.getRow(entry.Locator.ExtentId))
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "inconsistent stripe count", inspection.InconsistentStripeCount, 1)
				extenttest.RequireEqual(t, "lost record count", len(inspection.LostRecords), 0)
			})
		})
	}
}

func TestRecoverUnitExcludesWrongParity(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		entry, units := f.writeWronglyEncodedStripe(2)
		f.flipBit(entry.Locator.ExtentId, 0, 0)
		unit, _, err := f.startReader(readerConfig{Background: true}).RecoverUnit(t.Context(), drive.ClassRepair, f.getRow(entry.Locator.ExtentId), 0, 0)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "unit is the original", bytes.Equal(unit, units[0]), true)
	})
}

func TestSeveralWronglyEncodedUnitsAreDecoded(t *testing.T) {
	for _, wrongSlots := range [][]int{{0, 1}, {0, 2}, {0, 1, 2, 4, 7, 9}} {
		runWithCluster(t, 12, 1, func(_ *testing.T, f *fixture) {
			record, _ := f.writeWronglyEncodedStripe(wrongSlots...)
			f.requireReadable(f.startReader(readerConfig{}), record)
		})
	}
}
