package repairpb

import "github.com/tristore/tristore/internal/erasure"

// MissingSlots returns the slots that may lack blocks.
func (x *RebuildRequest) MissingSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetMissingSlotsLow(), x.GetMissingSlotsHigh())
}

// SetMissingSlots replaces MissingSlots.
func (x *RebuildRequest) SetMissingSlots(slots erasure.SlotSet) {
	x.MissingSlotsLow, x.MissingSlotsHigh = slots.Encode()
}

// SourceSlots returns the slots from which the shard is decoded.
func (x *PartialSumRequest) SourceSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSourceSlotsLow(), x.GetSourceSlotsHigh())
}

// SetSourceSlots replaces SourceSlots.
func (x *PartialSumRequest) SetSourceSlots(slots erasure.SlotSet) {
	x.SourceSlotsLow, x.SourceSlotsHigh = slots.Encode()
}

// SubsetSlots returns the sources whose contribution is requested.
func (x *PartialSumRequest) SubsetSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSubsetSlotsLow(), x.GetSubsetSlotsHigh())
}

// SetSubsetSlots replaces SubsetSlots.
func (x *PartialSumRequest) SetSubsetSlots(slots erasure.SlotSet) {
	x.SubsetSlotsLow, x.SubsetSlotsHigh = slots.Encode()
}

// FailedSlots returns the sources that could not be read.
func (x *PartialSumResponse) FailedSlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetFailedSlotsLow(), x.GetFailedSlotsHigh())
}

// SetFailedSlots replaces FailedSlots.
func (x *PartialSumResponse) SetFailedSlots(slots erasure.SlotSet) {
	x.FailedSlotsLow, x.FailedSlotsHigh = slots.Encode()
}

// SecondarySlots returns the slots to compute from the same source reads.
func (x *RebuildRequest) SecondarySlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSecondarySlotsLow(), x.GetSecondarySlotsHigh())
}

// SetSecondarySlots replaces SecondarySlots.
func (x *RebuildRequest) SetSecondarySlots(slots erasure.SlotSet) {
	x.SecondarySlotsLow, x.SecondarySlotsHigh = slots.Encode()
}

// SecondarySlots returns the secondary slots that have reached NextBlock.
func (x *RebuildResponse) SecondarySlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSecondarySlotsLow(), x.GetSecondarySlotsHigh())
}

// SetSecondarySlots replaces SecondarySlots.
func (x *RebuildResponse) SetSecondarySlots(slots erasure.SlotSet) {
	x.SecondarySlotsLow, x.SecondarySlotsHigh = slots.Encode()
}

// SecondarySlots returns the further slots for which a sum is requested.
func (x *PartialSumRequest) SecondarySlots() erasure.SlotSet {
	return erasure.DecodeSlotSet(x.GetSecondarySlotsLow(), x.GetSecondarySlotsHigh())
}

// SetSecondarySlots replaces SecondarySlots.
func (x *PartialSumRequest) SetSecondarySlots(slots erasure.SlotSet) {
	x.SecondarySlotsLow, x.SecondarySlotsHigh = slots.Encode()
}
