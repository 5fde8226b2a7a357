package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// reportDamage returns the row after a hint for slots.
func (s *testStore) reportDamage(extentID uint64, slots ...int) *clusterpb.Extent {
	damage := &controlpb.Damage{ExtentId: extentID}
	damage.SetSlots(erasure.SlotSetOf(slots...))
	s.execute(&controlpb.Command{Operation: &controlpb.Command_Hints{Hints: &controlpb.Hints{Damage: []*controlpb.Damage{damage}}}})
	return s.list(cluster.AllExtents, 0, 1)[0]
}

func TestSalvagedSlotStaysMissingAndAwaitsNoRepair(t *testing.T) {
	s := newSmallStore(t)
	row := s.sealProvisionally(s.execute(buildAllocation(1, 1)).Extents[0].Id, 5)
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.SalvagedShards = []*clusterpb.SalvagedShard{{Slot: 4}} }))
	row = s.reportDamage(row.Id, 4)
	if rows := s.list(cluster.DegradedExtents, 0, 10); len(rows) != 0 || row.MissingSlots() != erasure.SlotSetOf(4) {
		t.Errorf("the degraded extents are %v and the row is {%v}, expected none and the missing slot 4", rows, row)
	}
	s.execute(buildSeal(row.Id, erasure.DefaultGeometry(12), 9, 1<<4))
	if rows := s.list(cluster.DegradedExtents, 0, 10); len(rows) != 1 {
		t.Errorf("the degraded extents after a longer seal are %v, expected one", rows)
	}
}

func TestSalvagedCopyLeavesItsSlotMissing(t *testing.T) {
	s := newSmallStore(t)
	row := s.execute(buildSeal(s.execute(buildAllocation(1, 1)).Extents[0].Id, erasure.DefaultGeometry(12), 9, 1)).Extents[0]
	move := &clusterpb.SlotMove{Id: 2, DestinationDriveId: 15}
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, func(group *clusterpb.Group) {
		enterFencing(group)
		group.Move = move
	}))
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) {
		row.SalvagedShards = []*clusterpb.SalvagedShard{{Slot: 0}}
		row.CopiedMoveId, row.IsCopySalvaged = move.Id, true
	}))
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, swapFirstSlot))
	if row = s.list(cluster.AllExtents, 0, 1)[0]; row.UnrepairedSlots() != erasure.SlotSetOf(0) || row.IsCopySalvaged {
		t.Errorf("the row is {%v}, expected that slot 0 awaits a rebuild on its new drive", row)
	}
}

// A log of an earlier version must replay to the same rows.
func TestHintForQuarantinedUnrecoverableExtentIsAppliedFromItsClusterVersion(t *testing.T) {
	for version, expected := range map[release.Version]erasure.SlotSet{release.Release040: {}, release.SalvagedShards: erasure.SlotSetOf(4)} {
		s := newSmallStore(t)
		s.workingMap.Header.ClusterVersion = uint32(version)
		row := s.execute(buildSeal(s.execute(buildAllocation(1, 1)).Extents[0].Id, erasure.DefaultGeometry(12), 9, 0)).Extents[0]
		s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) {
			row.State, row.Unrecoverable = clusterpb.Extent_QUARANTINED, true
		}))
		if actual := s.reportDamage(row.Id, 4).MissingSlots(); actual != expected {
			t.Errorf("version %d: the missing slots are %v, expected %v", version, actual, expected)
		}
	}
}
