package extent

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
)

func TestRecoverUnitDecodesByBlockAndSkipsLostStripes(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		all := erasure.AllSlots(12)
		extentID, unitBlocks := f.abandonExtent(erasure.DefaultGeometry(12), all, all, all)
		row, err := NewSealer(f.dependencies).Seal(t.Context(), extentID)
		requireNoError(t, err)
		expected, err := f.Client.Read(t.Context(), drive.ClassClient, f.locateShard(extentID, 8), 0, unitBlocks)
		requireNoError(t, err)
		for slot := range 12 {
			f.flipBit(extentID, slot, uint32(slot)%unitBlocks)
			f.flipBit(extentID, slot, unitBlocks)
			f.flipBit(extentID, slot, 2*unitBlocks+1)
		}
		reader := f.startReader(ReaderConfig{Background: true})
		for stripe, expectedErr := range []error{nil, ErrCorrupt, ErrCorrupt} {
			unit, nextBlock, err := reader.RecoverUnit(t.Context(), drive.ClassRepair, row, 8, uint32(stripe)*unitBlocks)
			requireError(t, err, expectedErr)
			requireEqual(t, "next block", nextBlock, uint32(stripe+1)*unitBlocks)
			requireEqual(t, "unit is the original", bytes.Equal(unit, expected.Bytes), expectedErr == nil)
		}
		f.Network.Isolate(append(f.listSiteNodes(1), f.listSiteNodes(2)...)...)
		_, nextBlock, err := reader.RecoverUnit(t.Context(), drive.ClassRepair, row, 8, 0)
		requireError(t, err, ErrUnavailable)
		requireEqual(t, "next block without k drives", nextBlock, 0)
	})
}

// writeWronglyEncodedStripe seals one record, whose unit in wrongSlot differs from the code word under
// valid checksums. It returns the units as they are stored.
func (f *fixture) writeWronglyEncodedStripe(wrongSlot int) (storedRecord, [][]byte) {
	t, entry := f.t, f.writeSealedRecords(10_000)[0]
	extentID, units := entry.Locator.ExtentId, make([][]byte, 12)
	for slot := range units {
		unit, err := f.Client.Read(t.Context(), drive.ClassClient, f.locateShard(extentID, slot), 0, 1)
		requireNoError(t, err)
		units[slot] = unit.Bytes
	}
	header, err := ParseUnitHeader(units[0], extentID, 0)
	requireNoError(t, err)
	units[wrongSlot][2000] ^= 1
	header.UnitChecksums[wrongSlot] = computeUnitChecksum(header.Geometry, units[wrongSlot])
	for slot, unit := range units {
		copy(unit, header.encode())
		requireNoError(t, header.FinishUnit(slot, unit))
		requireNoError(t, f.Client.WriteRepair(t.Context(), drive.ClassRepair, f.locateShard(extentID, slot), 0, rpc.Payload{Bytes: unit}))
	}
	return entry, units
}

// A wrong data unit is a bit that flipped after the parity was computed. Its record is decoded without it.
func TestInspectionFindsWronglyEncodedStripeAndLosesNoRecord(t *testing.T) {
	for name, wrongSlot := range map[string]int{"data": 0, "parity": 9} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				entry, _ := f.writeWronglyEncodedStripe(wrongSlot)
				inspection, err := f.startReader(ReaderConfig{Background: true}).InspectExtent(t.Context(), f.getRow(entry.Locator.ExtentId))
				requireNoError(t, err)
				requireEqual(t, "inconsistent stripe count", inspection.InconsistentStripeCount, 1)
				requireEqual(t, "lost record count", len(inspection.LostRecords), 0)
			})
		})
	}
}

func TestRecoverUnitExcludesWrongParity(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		entry, units := f.writeWronglyEncodedStripe(6)
		f.flipBit(entry.Locator.ExtentId, 0, 0)
		unit, _, err := f.startReader(ReaderConfig{Background: true}).RecoverUnit(t.Context(), drive.ClassRepair, f.getRow(entry.Locator.ExtentId), 0, 0)
		requireNoError(t, err)
		requireEqual(t, "unit is the original", bytes.Equal(unit, units[0]), true)
	})
}
