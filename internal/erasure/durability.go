package erasure

// IsDurable is the durability rule: a stripe may be acknowledged only if, for every site, at least k+1
// of the synced slots are outside that site. The slots of a group are on distinct drives.
func (g Geometry) IsDurable(synced SlotSet) bool {
	return g.countAfterSiteLoss(synced) >= g.DataShards()+1
}

// Margin returns how many more of the available shards can be lost before the stripe is unreadable.
// It is negative if the stripe is unreadable already.
func (g Geometry) Margin(available SlotSet) int {
	return (available & g.Slots()).Count() - g.DataShards()
}

func (g Geometry) countAfterSiteLoss(slots SlotSet) int {
	slots &= g.Slots()
	return min(slots.OutsideSite(0).Count(), slots.OutsideSite(1).Count(), slots.OutsideSite(2).Count())
}

// IsFenced reports whether the fenced slots prevent every further acknowledgment with this geometry,
// even if any one of those drives loses its fence by a rollback.
func (g Geometry) IsFenced(fenced SlotSet) bool {
	writable := g.Slots() &^ fenced
	for slot := range fenced.All() {
		if g.IsDurable(writable.With(slot)) {
			return false
		}
	}
	return !g.IsDurable(writable)
}

// IsGroupFenced reports whether IsFenced holds for every geometry of a group of width slots. Use it
// when the geometry is unknown, as it is for an open extent.
func IsGroupFenced(width int, fenced SlotSet) bool {
	for _, geometry := range GroupGeometries(width) {
		if !geometry.IsFenced(fenced) {
			return false
		}
	}
	return true
}
