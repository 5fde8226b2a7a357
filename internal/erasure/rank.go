package erasure

import "iter"

// LocalSources returns the other slots of the triple of slot, which suffice to decode it. They are two, or
// one in a two-site geometry. The result is empty without local parity.
func (g Geometry) LocalSources(slot int) SlotSet {
	if !g.HasLocalParity() {
		return SlotSet{}
	}
	first := slot - SlotSite(slot)
	return SlotSetOf(first, first+1, first+2).Without(slot).Intersect(g.Slots())
}

// countCompleteTriples returns the number of dependencies that local parity creates among slots.
func (g Geometry) countCompleteTriples(slots SlotSet) int {
	if !g.HasLocalParity() {
		return 0
	}
	absent := g.Slots().Subtract(slots)
	return g.Width()/SiteCount - absent.Union(absent.shiftDown(1)).Union(absent.shiftDown(2)).InSite(0).Count()
}

// Surplus returns the number of available shards beyond k, not counting those that the rest of their triple
// determines. If it is negative, the rank of the shards is k plus Surplus.
func (g Geometry) Surplus(available SlotSet) int {
	return available.Intersect(g.Slots()).Count() - g.countCompleteTriples(available) - g.DataShards()
}

// IsDecodable reports whether the available shards determine the whole stripe.
func (g Geometry) IsDecodable(available SlotSet) bool { return g.Surplus(available) >= 0 }

// Margin returns how many more of the available shards can be lost, in the worst order, before the stripe
// is unreadable. It is negative if the stripe is unreadable already.
func (g Geometry) Margin(available SlotSet) int {
	surplus := g.Surplus(available)
	if surplus < 0 {
		return surplus
	}
	// Each loss in an incomplete triple lowers the surplus. In a complete one, all but the first do.
	exposedCount := available.Intersect(g.Slots()).Count() - g.countSites()*g.countCompleteTriples(available)
	tripleRank := g.countSites() - 1
	return surplus + (max(surplus+1-exposedCount, 0)+tripleRank-1)/tripleRank
}

// OutageMargin returns how many more shards a fully written stripe can lose after any one site.
func (g Geometry) OutageMargin() int { return g.countAfterSiteLoss(g.Slots()) - g.DataShards() }

// SelectSources returns the slots to add to present, in the order of candidates, so that Surplus reaches
// surplus. It omits those that add nothing, and returns fewer if candidates do not suffice.
func (g Geometry) SelectSources(present SlotSet, candidates iter.Seq[int], surplus int) SlotSet {
	selected, current := present, g.Surplus(present)
	for slot := range candidates {
		if current >= surplus {
			break
		}
		if g.Surplus(selected.With(slot)) > current {
			selected = selected.With(slot)
			current++
		}
	}
	return selected.Subtract(present)
}

// CanDecodeLocally reports whether the rest of the triple of target is available and determines it.
func (g Geometry) CanDecodeLocally(target int, available SlotSet) bool {
	return g.HasLocalParity() && g.LocalSources(target).Subtract(available).IsEmpty()
}

// CanDecode reports whether the other available shards determine the shard in slot target.
func (g Geometry) CanDecode(target int, available SlotSet) bool {
	return g.CanDecodeLocally(target, available) || g.IsDecodable(available.Without(target))
}

// findSources returns the rest of the triple of target if it is available, and otherwise the lowest
// independent slots.
func (g Geometry) findSources(target int, available SlotSet) SlotSet {
	if g.CanDecodeLocally(target, available) {
		return g.LocalSources(target)
	}
	return g.SelectSources(SlotSet{}, available.All(), 0)
}
