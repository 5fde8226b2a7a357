package controlpb

import "github.com/tristore/tristore/internal/erasure"

// Slots returns the damaged slots.
func (x *Damage) Slots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSlotsLow(), x.GetSlotsHigh())
}

// SetSlots replaces Slots.
func (x *Damage) SetSlots(slots erasure.SlotSet) {
	x.SlotsLow, x.SlotsHigh = slots.Encode()
}
