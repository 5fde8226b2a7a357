package clusterpb

import "github.com/tristore/tristore/internal/erasure"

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
}

// MissingSlots returns the slots that may lack blocks.
func (x *ExtentClass) MissingSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetMissingSlotsLow(), x.GetMissingSlotsHigh())
}

// SetMissingSlots replaces MissingSlots.
func (x *ExtentClass) SetMissingSlots(slots erasure.SlotSet) {
	x.MissingSlotsLow, x.MissingSlotsHigh = slots.Encode()
}
