package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
)

// sealProvisionally returns the row after a provisional seal that lacks slot 4.
func (s *testStore) sealProvisionally(extentID uint64, blockCount uint32) *clusterpb.Extent {
	command := buildSeal(extentID, erasure.DefaultGeometry(12), blockCount, 1<<4)
	command.GetSeal().HasProvisionalSeal = true
	return s.expectCode(controlpb.Result_OK, command).Extents[0]
}

func TestProvisionalSealPermitsOnlyRepair(t *testing.T) {
	s := newSmallStore(t)
	extentID := s.execute(buildAllocation(1, 1)).Extents[0].Id
	s.sealProvisionally(extentID, 5)
	s.sealProvisionally(extentID, 7)
	row := s.sealProvisionally(extentID, 6)
	if row.State != clusterpb.Extent_OPEN || row.BlockCount != 7 {
		t.Fatalf("the row is {%v}, expected an open one with 7 blocks", row)
	}
	if rows := s.list(cluster.DegradedExtents, 0, 10); len(rows) != 1 {
		t.Errorf("the degraded extents are %v, expected one", rows)
	}
	for _, modify := range []func(*clusterpb.Extent){
		func(row *clusterpb.Extent) { row.State = clusterpb.Extent_SEALED },
		func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED },
		func(row *clusterpb.Extent) { row.HasProvisionalSeal = false },
		func(row *clusterpb.Extent) { row.UntrustedSlotsLow = 1 },
		func(row *clusterpb.Extent) { row.Unrecoverable = true },
	} {
		s.expectCode(controlpb.Result_INVALID, buildUpdate(row, modify))
	}
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.SetMissingSlots(erasure.SlotSet{}) }))
	if rows := s.list(cluster.DegradedExtents, 0, 10); len(rows) != 0 {
		t.Errorf("the degraded extents after the repair are %v, expected none", rows)
	}
}

// Slot 1 is damaged before the provisional seal and slot 2 after it, and slot 0 moves. Repair completes all three.
func TestFinalSealListsSlotsThatWereRepairedForProvisionalSeal(t *testing.T) {
	s := newSmallStore(t)
	extentID := s.execute(buildAllocation(1, 1)).Extents[0].Id
	var row *clusterpb.Extent
	for _, slot := range []int{1, 2} {
		damage := &controlpb.Damage{ExtentId: extentID}
		damage.SetSlots(erasure.SlotSetOf(slot))
		s.execute(&controlpb.Command{Operation: &controlpb.Command_Hints{Hints: &controlpb.Hints{Damage: []*controlpb.Damage{damage}}}})
		row = s.sealProvisionally(extentID, 5)
	}
	move := &clusterpb.SlotMove{Id: 2, DestinationDriveId: 15}
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, func(group *clusterpb.Group) {
		enterFencing(group)
		group.Move = move
	}))
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) {
		row.SetMissingSlots(erasure.SlotSet{})
		row.CopiedMoveId = move.Id
	}))
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, swapFirstSlot))
	if rows := s.list(cluster.DegradedExtents, 0, 10); len(rows) != 0 {
		t.Errorf("the degraded extents after the move are %v, expected none", rows)
	}
	row = s.execute(buildSeal(extentID, erasure.DefaultGeometry(12), 9, 1<<3)).Extents[0]
	if expected := erasure.AllSlots(4); row.MissingSlots() != expected || row.HasProvisionalSeal || !row.UntrustedSlots().IsEmpty() {
		t.Errorf("the row is {%v}, expected a final seal with missing slots %v", row, expected)
	}
}

func TestFinalSealVoidsCopyOfProvisionalSeal(t *testing.T) {
	s := newSmallStore(t)
	row := s.sealProvisionally(s.execute(buildAllocation(1, 1)).Extents[0].Id, 5)
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.CopiedMoveId = 2 }))
	row = s.execute(buildSeal(row.Id, erasure.DefaultGeometry(12), 9, 0)).Extents[0]
	if row.CopiedMoveId != 0 {
		t.Errorf("the row is {%v}, expected that the move must copy it again", row)
	}
}
