package object

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

func TestSlotsAreIntactUncertainOrLost(t *testing.T) {
	// Slot 0 has failed. Slots 1 and 2 are online, slots 3 to 5 are offline, and slots 2 and 3 are being rebuilt.
	clusterMap := &cluster.Map{Drives: map[uint64]*clusterpb.Drive{}, Nodes: map[uint32]*clusterpb.Node{0: {}, 1: {Down: true}}}
	group := &clusterpb.Group{Generation: 2}
	group.SetRebuildingSlots(erasure.SlotSetOf(2, 3))
	for driveID := range uint64(6) {
		clusterMap.Drives[driveID] = &clusterpb.Drive{State: clusterpb.Drive_ACTIVE, NodeId: uint32(driveID / 3)}
		group.DriveIds = append(group.DriveIds, driveID)
	}
	clusterMap.Drives[0].State = clusterpb.Drive_FAILED
	damaged := &clusterpb.Extent{State: clusterpb.Extent_SEALED, BlockCount: 1, DamageReports: []*clusterpb.DamageReport{{Slot: 4}}}
	damaged.SetMissingSlots(erasure.SlotSetOf(1, 3, 4, 5))
	open := &clusterpb.Extent{GroupGeneration: 2}
	open.SetMissingSlots(erasure.SlotSetOf(1, 5))
	for name, test := range map[string]struct {
		row                               *clusterpb.Extent
		expectedIntact, expectedUncertain erasure.SlotSet
	}{
		"unknown":                   {nil, erasure.SlotSetOf(1), erasure.SlotSetOf(4, 5)},
		"open before a replacement": {&clusterpb.Extent{GroupGeneration: 1}, erasure.SlotSetOf(1), erasure.SlotSetOf(4, 5)},
		"open on present drives":    {&clusterpb.Extent{GroupGeneration: 2}, erasure.SlotSetOf(1, 2), erasure.SlotSetOf(3, 4, 5)},
		"open with damage":          {open, erasure.SlotSetOf(2), erasure.SlotSetOf(3, 4)},
		"rebuilt":                   {&clusterpb.Extent{State: clusterpb.Extent_SEALED, BlockCount: 1}, erasure.SlotSetOf(1, 2, 3, 4, 5), erasure.SlotSet{}},
		"damaged":                   {damaged, erasure.SlotSetOf(2), erasure.SlotSetOf(5)},
	} {
		if intact, uncertain := classifySlots(clusterMap, group, test.row); intact != test.expectedIntact || uncertain != test.expectedUncertain {
			t.Errorf("%s: slots %v are intact and %v uncertain, expected %v and %v", name, intact, uncertain, test.expectedIntact, test.expectedUncertain)
		}
	}
}

func TestRecordBeyondAFinalSealIsAnInvalidPart(t *testing.T) {
	locator := &clusterpb.Locator{Geometry: uint32(erasure.DefaultGeometry(12)), StripeBlock: 1, UnitBlockCount: 2}
	for blockCount, expected := range []error{ErrInvalidPart, ErrInvalidPart, ErrInvalidPart, extent.ErrUnavailable} {
		row := &clusterpb.Extent{State: clusterpb.Extent_SEALED, BlockCount: uint32(blockCount)}
		if err := checkRecordDurability(&cluster.Map{}, locator, row); !errors.Is(err, expected) {
			t.Errorf("a seal of %d blocks in a group without drives gives %v, expected %v", blockCount, err, expected)
		}
	}
}
