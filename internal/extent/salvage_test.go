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

func TestInspectionFindsParityThatTheWriterComputedWrongly(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		locator := f.writeSealedRecords(100)[0].Locator
		units := make([][]byte, 12)
		for slot := range units {
			unit, err := f.Client.Read(t.Context(), drive.ClassClient, f.locateShard(locator.ExtentId, slot), 0, 1)
			requireNoError(t, err)
			units[slot] = unit.Bytes
		}
		header, err := ParseUnitHeader(units[0], locator.ExtentId, 0)
		requireNoError(t, err)
		units[9][2000] ^= 1
		header.UnitChecksums[9] = computeUnitChecksum(header.Geometry, units[9])
		for slot, unit := range units {
			copy(unit, header.encode())
			requireNoError(t, header.FinishUnit(slot, unit))
			requireNoError(t, f.Client.WriteRepair(t.Context(), drive.ClassRepair, f.locateShard(locator.ExtentId, slot), 0, rpc.Payload{Bytes: unit}))
		}
		inspection, err := f.startReader(ReaderConfig{Background: true}).InspectExtent(t.Context(), f.getRow(locator.ExtentId))
		requireNoError(t, err)
		requireEqual(t, "inconsistent stripe count", inspection.InconsistentStripeCount, 1)
		requireEqual(t, "lost record count", len(inspection.LostRecords), 0)
	})
}
