package erasure

import "slices"

// IsDurable is the durability rule: a stripe may be acknowledged only if, for every site, at least k+1
// of the synced slots are outside that site. The slots of a group are on distinct drives. No triple is
// complete without a site, so this count is the rank of every code.
func (g Geometry) IsDurable(synced SlotSet) bool {
	return g.countAfterSiteLoss(synced) >= g.DataShards()+1
}

// maxSkippedSlotsPerSite keeps the margin of a wide stripe well above what the durability rule requires.
const maxSkippedSlotsPerSite = 2

// CanAcknowledge is the only rule for whether slots can take a write: a stripe that is synced in them
// is durable, and lacks at most two slots of each site. A gateway's stripe that is durable waits only briefly for the rest.
func (g Geometry) CanAcknowledge(synced SlotSet) bool {
	skipped := g.Slots().Subtract(synced)
	for site := range SiteCount {
		if skipped.InSite(site).Count() > maxSkippedSlotsPerSite {
			return false
		}
	}
	return g.IsDurable(synced)
}

// CanGroupAcknowledge reports whether CanAcknowledge holds for any geometry of a group of width slots.
func CanGroupAcknowledge(width int, available SlotSet) bool {
	return slices.ContainsFunc(GroupGeometries(width), func(geometry Geometry) bool { return geometry.CanAcknowledge(available) })
}

func (g Geometry) countAfterSiteLoss(slots SlotSet) int {
	slots = slots.Intersect(g.Slots())
	return min(slots.OutsideSite(0).Count(), slots.OutsideSite(1).Count(), slots.OutsideSite(2).Count())
}

// IsFenced reports whether the fenced slots prevent every further acknowledgment with this geometry,
// even if any one of those drives loses its fence by a rollback.
func (g Geometry) IsFenced(fenced SlotSet) bool {
	writable := g.Slots().Subtract(fenced)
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

// IsGroupBlocked is IsGroupFenced for fences that a rollback cannot remove.
func IsGroupBlocked(width int, fenced SlotSet) bool {
	return !slices.ContainsFunc(GroupGeometries(width), func(geometry Geometry) bool { return geometry.IsDurable(geometry.Slots().Subtract(fenced)) })
}
