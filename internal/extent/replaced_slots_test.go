package extent_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/durability"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

// replaceSlots gives slots of group 1 new drives, and marks them as rebuilding.
func (f *fixture) replaceSlots(slots erasure.SlotSet) {
	for slot := range slots.All() {
		f.replaceSlot(1, slot)
	}
	group := f.Source.Map().Groups[1].CloneVT()
	group.SetRebuildingSlots(slots)
	f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
}

func (f *fixture) markSlotNodesDown(slots erasure.SlotSet) {
	for slot := range slots.All() {
		clusterMap := f.Source.Map()
		f.markNodesDown(true, clusterMap.Drives[clusterMap.Groups[1].DriveIds[slot]].NodeId)
	}
}

// writeOpenStripe returns a stripe as a completion sees it, with the row of its open extent.
func (f *fixture) writeOpenStripe() durability.Candidate {
	locator := f.writeRecords(f.startWriter(writerConfig{}), 1000)[0].Locator
	evidence := durability.ReadEvidence(f.t.Context(), f.Source, f.table, []uint64{locator.ExtentId})
	evidence.Rows[locator.ExtentId] = evidence.Rows[locator.ExtentId].CloneVT()
	extenttest.RequireEqual(f.t, "state", evidence.Rows[locator.ExtentId].State, clusterpb.Extent_OPEN)
	return durability.Candidate{Stripe: durability.LocateStripe(locator), Evidence: evidence}
}

// requireDurableWithout requires the verdict for a 6+6 stripe that lacks lostSlots. The rule permits one.
func (f *fixture) requireDurableWithout(candidate durability.Candidate, lostSlots erasure.SlotSet) {
	f.t.Helper()
	weak, err := durability.FindWeakStripes(f.t.Context(), f.Source.Map(), f.Client, []durability.Candidate{candidate})
	extenttest.RequireNoError(f.t, err)
	intact, isWeak := weak[candidate.Stripe]
	extenttest.RequireEqual(f.t, "stripe is weak", isWeak, lostSlots.Count() > 1)
	if isWeak {
		extenttest.RequireEqual(f.t, "intact slots", intact, candidate.Geometry.Slots().Subtract(lostSlots))
	}
}

func TestReplacedSlotsOfAnOpenExtentAreNotIntact(t *testing.T) {
	for name, updateEvidence := range map[string]func(*fixture, durability.Candidate, erasure.SlotSet){
		"row read before the replacement": func(*fixture, durability.Candidate, erasure.SlotSet) {},
		"row read after the replacement": func(f *fixture, candidate durability.Candidate, replaced erasure.SlotSet) {
			candidate.Evidence.Map = f.Source.Map()
			candidate.Evidence.Rows[candidate.ExtentID].InvalidateSlots(replaced)
		},
		"row unknown": func(f *fixture, candidate durability.Candidate, _ erasure.SlotSet) {
			*candidate.Evidence = durability.Evidence{Map: f.Source.Map(), Err: context.DeadlineExceeded}
		},
	} {
		for _, test := range []struct{ replaced, offline, failed erasure.SlotSet }{
			{replaced: erasure.SlotSetOf(2)},
			{replaced: erasure.SlotSetOf(2), offline: erasure.SlotSetOf(2)},
			{replaced: erasure.SlotSetOf(2), offline: erasure.SlotSetOf(4)},
			{replaced: erasure.SlotSetOf(2), failed: erasure.SlotSetOf(0)},
			{replaced: erasure.SlotSetOf(2, 3)},
			{replaced: erasure.SlotSetOf(2, 3), offline: erasure.SlotSetOf(3)},
			{replaced: erasure.SlotSetOf(2, 3), offline: erasure.SlotSetOf(2, 3)},
			{replaced: erasure.SlotSetOf(2, 3), offline: erasure.SlotSetOf(3, 4, 5), failed: erasure.SlotSetOf(0)},
		} {
			t.Run(fmt.Sprint(name, test.replaced, test.offline, test.failed), func(t *testing.T) {
				runWithCluster(t, 12, 1, func(_ *testing.T, f *fixture) {
					candidate := f.writeOpenStripe()
					f.replaceSlots(test.replaced)
					f.markSlotNodesDown(test.offline)
					for slot := range test.failed.All() {
						f.updateDrive(f.Source.Map().Groups[1].DriveIds[slot], func(drive *clusterpb.Drive) { drive.State = clusterpb.Drive_FAILED })
					}
					updateEvidence(f, candidate, test.replaced)
					// Beside a loss, an offline slot does not count, because the writer may have skipped it.
					f.requireDurableWithout(candidate, test.replaced.Union(test.offline).Union(test.failed))
				})
			})
		}
	}
}

func TestRebuildingSlotsAreIntactInALaterExtent(t *testing.T) {
	runWithCluster(t, 12, 1, func(_ *testing.T, f *fixture) {
		f.replaceSlots(erasure.SlotSetOf(2, 3))
		candidate := f.writeOpenStripe()
		f.requireDurableWithout(candidate, erasure.SlotSet{})
		f.requireDurableWithout(durability.Candidate{Stripe: candidate.Stripe, Evidence: &durability.Evidence{Map: f.Source.Map(), Err: context.DeadlineExceeded}}, erasure.SlotSet{})
		f.markSlotNodesDown(erasure.SlotSetOf(3, 4, 5))
		f.requireDurableWithout(candidate, erasure.SlotSet{})
		candidate.Evidence.Rows[candidate.ExtentID].InvalidateSlots(erasure.SlotSetOf(1, 5))
		f.requireDurableWithout(candidate, erasure.SlotSetOf(1, 3, 4, 5))
	})
}

func TestRebuiltSlotsAreIntactInASealedExtent(t *testing.T) {
	runWithCluster(t, 12, 1, func(_ *testing.T, f *fixture) {
		candidate := f.writeOpenStripe()
		f.replaceSlots(erasure.SlotSetOf(2, 3))
		f.markSlotNodesDown(erasure.SlotSetOf(3, 4, 5))
		row := candidate.Evidence.Rows[candidate.ExtentID]
		candidate.Evidence.Map, row.State, row.BlockCount = f.Source.Map(), clusterpb.Extent_SEALED, candidate.Blocks.End
		f.requireDurableWithout(candidate, erasure.SlotSet{})
		row.InvalidateSlots(erasure.SlotSetOf(2, 3))
		f.requireDurableWithout(candidate, erasure.SlotSetOf(2, 3))
	})
}
