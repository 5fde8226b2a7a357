package cluster

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// AddDamageReports notes, for the next revision of row, that those of slots that are missing were found damaged.
// A rebuild that is running may already have passed the damage.
func (m *Map) AddDamageReports(row *clusterpb.Extent, slots erasure.SlotSet) {
	if m.StoredVersion() < release.Release040 || row.BlockCount == 0 {
		return
	}
	KeepDamageReports(row, row.MissingSlots().Subtract(slots))
	for slot := range slots.Intersect(row.MissingSlots()).All() {
		row.DamageReports = append(row.DamageReports, &clusterpb.DamageReport{Slot: uint32(slot), Revision: row.Revision + 1})
	}
}

// ApplyDamageHint marks slots missing. It skips the salvaged ones: a hint names no block, and every read of a lost stripe
// sends one, so their rebuilds would never end. The scrub and the inventory find their further damage.
func (m *Map) ApplyDamageHint(row *clusterpb.Extent, slots erasure.SlotSet) {
	slots = slots.Subtract(row.SalvagedSlots())
	row.InvalidateSlots(slots)
	m.AddDamageReports(row, slots)
}

// RetrySalvagedSlots returns the salvaged slots of row to repair, which verifies their files and retries the lost stripes.
func RetrySalvagedSlots(ctx context.Context, table ExtentTable, row *clusterpb.Extent, slots erasure.SlotSet) error {
	if slots.Intersect(row.SalvagedSlots()).IsEmpty() {
		return nil
	}
	_, err := ModifyExtent(ctx, table, row, func(current *clusterpb.Extent) bool {
		current.RemoveSalvagedShards(slots)
		return true
	})
	return err
}

// KeepDamageReports removes the reports of all other slots from row.
func KeepDamageReports(row *clusterpb.Extent, slots erasure.SlotSet) {
	row.DamageReports = slices.DeleteFunc(row.DamageReports, func(report *clusterpb.DamageReport) bool { return !slots.Contains(int(report.Slot)) })
}

// FindSlotsReportedAfter returns the slots of row that were found damaged after it had revision.
func FindSlotsReportedAfter(row *clusterpb.Extent, revision uint64) (slots erasure.SlotSet) {
	for _, report := range row.DamageReports {
		if report.Revision > revision {
			slots = slots.With(int(report.Slot))
		}
	}
	return slots
}
