package extent

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/peerhealth"
)

// A penalty ranks the ways to write to a group; the lowest is the best. It is the sum of the stall risk,
// skippedSlotPenalty for each skipped slot, TwoSitePenalty for a two-site geometry, and SlowSitePenalty for one that includes a slow site.
const (
	skippedSlotPenalty = 4 // It exceeds every stall risk, and divides TwoSitePenalty.
	TwoSitePenalty     = 100
	SlowSitePenalty    = 2 * TwoSitePenalty
	UnwritablePenalty  = 1000
	NoSpacePenalty     = UnwritablePenalty + 1
)

// computeStallRisk returns 3 if the stall of one slow node can delay a stripe in the available slots, 2 if that
// takes two slow nodes, 1 if it takes more, and otherwise 0. Machines that lack throughput are late all at once.
func computeStallRisk(geometry erasure.Geometry, available erasure.SlotSet, health peerhealth.Assessment) (risk int) {
	if health.Slow.IsEmpty() || geometry.CanAcknowledge(available.Subtract(health.Slow)) {
		return 0
	}
	risk = 1
	for index, first := range health.SlowNodes {
		remaining := available.Subtract(first)
		if !geometry.CanAcknowledge(remaining) {
			return 3
		}
		for _, second := range health.SlowNodes[:index] {
			if risk == 1 && !geometry.CanAcknowledge(remaining.Subtract(second)) {
				risk = 2
			}
		}
	}
	return risk
}

// ComputePenalty rates writing in geometry without the unavailable slots of health.
func ComputePenalty(geometry erasure.Geometry, health peerhealth.Assessment) int {
	available := geometry.Slots().Subtract(health.Unavailable)
	if !geometry.CanAcknowledge(available) {
		return UnwritablePenalty
	}
	penalty := skippedSlotPenalty*geometry.Slots().Subtract(available).Count() + computeStallRisk(geometry, available, health)
	if _, excluded := geometry.ExcludedSite(); excluded {
		penalty += TwoSitePenalty
	}
	if !available.Intersect(health.SlowSite).IsEmpty() {
		penalty += SlowSitePenalty
	}
	return penalty
}

// IsLowestPenalty reports whether a search of all groups need not look for a lower penalty.
func IsLowestPenalty(clusterMap *cluster.Map, penalty int) bool {
	return penalty == 0 || penalty == TwoSitePenalty && clusterMap.FindUnavailableSites() != [cluster.SiteCount]bool{}
}

// FindAcceptablePenalty returns the highest penalty of the groups that a writer should choose from, given those of
// all groups. It is the lowest one, except that it admits as much stall risk as a quarter of the otherwise best groups
// need: all gateways see the same slow nodes, and would overload the few groups without any.
func FindAcceptablePenalty(penalties []int) int {
	if len(penalties) == 0 {
		return UnwritablePenalty
	}
	slices.Sort(penalties)
	if penalties[0] >= UnwritablePenalty {
		return UnwritablePenalty
	}
	equalCount, _ := slices.BinarySearch(penalties, (penalties[0]/skippedSlotPenalty+1)*skippedSlotPenalty)
	return penalties[(equalCount-1)/4]
}

// HasSpace reports whether geometry uses none of the full slots. A full drive is never skipped,
// because the backfill would have no space either.
func HasSpace(geometry erasure.Geometry, full erasure.SlotSet) bool {
	return geometry.Slots().Intersect(full).IsEmpty()
}

// SelectGeometry returns the best geometry for a new extent on a group of width slots, or zero, and its penalty.
// It makes no call to control.
func SelectGeometry(clusterMap *cluster.Map, width int, health peerhealth.Assessment) (best erasure.Geometry, bestPenalty int) {
	bestPenalty = UnwritablePenalty
	for _, geometry := range clusterMap.ListWriteGeometries(width) {
		if penalty := ComputePenalty(geometry, health); penalty < bestPenalty && HasSpace(geometry, health.Full) {
			best, bestPenalty = geometry, penalty
		}
		if bestPenalty < TwoSitePenalty {
			break
		}
	}
	if bestPenalty == UnwritablePenalty && !health.Full.IsEmpty() {
		return 0, NoSpacePenalty
	}
	return best, bestPenalty
}
