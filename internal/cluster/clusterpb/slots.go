package clusterpb

import (
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

// RebuildingSlots returns the slots that were replaced and are still being rebuilt.
func (x *Group) RebuildingSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetRebuildingSlotsLow(), x.GetRebuildingSlotsHigh())
}

// SetRebuildingSlots replaces RebuildingSlots.
func (x *Group) SetRebuildingSlots(slots erasure.SlotSet) {
	x.RebuildingSlotsLow, x.RebuildingSlotsHigh = slots.Encode()
}

// MissingSlots returns the slots that may lack blocks.
func (x *Extent) MissingSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetMissingSlotsLow(), x.GetMissingSlotsHigh())
}

// SetMissingSlots replaces MissingSlots.
func (x *Extent) SetMissingSlots(slots erasure.SlotSet) {
	x.MissingSlotsLow, x.MissingSlotsHigh = slots.Encode()
	x.keepSkippedShards(slots)
}

func (x *Extent) keepSkippedShards(slots erasure.SlotSet) {
	x.SkippedShards = slices.DeleteFunc(x.SkippedShards, func(shard *SkippedShard) bool { return !slots.Contains(int(shard.Slot)) })
}

// CountAcknowledgedBlocks returns the length of the prefix of a missing slot that is as reliable as a complete slot.
func (x *Extent) CountAcknowledgedBlocks(slot int) uint32 {
	index := slices.IndexFunc(x.SkippedShards, func(shard *SkippedShard) bool { return int(shard.Slot) == slot })
	if index < 0 || slices.ContainsFunc(x.DamageReports, func(report *DamageReport) bool { return int(report.Slot) == slot }) {
		return 0
	}
	return x.SkippedShards[index].BlockCount
}

// UntrustedSlots returns the slots of an open extent whose current drives may lack a block that the slot has synced.
// The absence of a block from them proves nothing to a seal, and their former drives must keep their files.
func (x *Extent) UntrustedSlots() erasure.SlotSet {
	if x.GetState() == Extent_OPEN && !x.GetHasProvisionalSeal() {
		return x.MissingSlots()
	}
	return erasure.DecodeSlotSet(x.GetUntrustedSlotsLow(), x.GetUntrustedSlotsHigh())
}

// InvalidateSlots records that slots were replaced or damaged.
func (x *Extent) InvalidateSlots(slots erasure.SlotSet) {
	x.SetMissingSlots(x.MissingSlots().Union(slots))
	x.RemoveSalvagedShards(slots)
	x.keepSkippedShards(x.MissingSlots().Subtract(slots))
	if x.HasProvisionalSeal {
		x.UntrustedSlotsLow, x.UntrustedSlotsHigh = x.UntrustedSlots().Union(slots).Encode()
	}
}

// SalvagedSlots returns the missing slots that lack only lost stripes.
func (x *Extent) SalvagedSlots() (slots erasure.SlotSet) {
	for _, shard := range x.GetSalvagedShards() {
		slots = slots.With(int(shard.Slot))
	}
	return slots
}

// RemoveSalvagedShards returns slots to repair, if they are missing.
func (x *Extent) RemoveSalvagedShards(slots erasure.SlotSet) {
	x.SalvagedShards = slices.DeleteFunc(x.SalvagedShards, func(shard *SalvagedShard) bool { return slots.Contains(int(shard.Slot)) })
}

// UnrepairedSlots returns the missing slots that repair has yet to rebuild.
func (x *Extent) UnrepairedSlots() erasure.SlotSet {
	return x.MissingSlots().Subtract(x.SalvagedSlots())
}

// SalvagedSlots returns the missing slots that lack only lost stripes.
func (x *ExtentClass) SalvagedSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSalvagedSlotsLow(), x.GetSalvagedSlotsHigh())
}

// SetSalvagedSlots replaces SalvagedSlots.
func (x *ExtentClass) SetSalvagedSlots(slots erasure.SlotSet) {
	x.SalvagedSlotsLow, x.SalvagedSlotsHigh = slots.Encode()
}

// UnrepairedSlots returns the missing slots that repair has yet to rebuild.
func (x *ExtentClass) UnrepairedSlots() erasure.SlotSet {
	return x.MissingSlots().Subtract(x.SalvagedSlots())
}

// MissingSlots returns the slots that may lack blocks.
func (x *ExtentClass) MissingSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetMissingSlotsLow(), x.GetMissingSlotsHigh())
}

// SetMissingSlots replaces MissingSlots.
func (x *ExtentClass) SetMissingSlots(slots erasure.SlotSet) {
	x.MissingSlotsLow, x.MissingSlotsHigh = slots.Encode()
}
