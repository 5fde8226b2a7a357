package extent

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
)

// A penalty ranks the ways to write to a group; the lowest is the best. Each skipped slot adds one.
const (
	TwoSitePenalty    = 100
	UnwritablePenalty = 1000
	NoSpacePenalty    = UnwritablePenalty + 1
)

// ComputePenalty rates writing in geometry without the unavailable slots.
func ComputePenalty(geometry erasure.Geometry, unavailable erasure.SlotSet) int {
	if !geometry.CanAcknowledge(geometry.Slots().Subtract(unavailable)) {
		return UnwritablePenalty
	}
	penalty := geometry.Slots().Intersect(unavailable).Count()
	if _, excluded := geometry.ExcludedSite(); excluded {
		penalty += TwoSitePenalty
	}
	return penalty
}

// IsLowestPenalty reports whether a search of all groups need not look for a lower penalty.
func IsLowestPenalty(clusterMap *cluster.Map, penalty int) bool {
	return penalty == 0 || penalty == TwoSitePenalty && clusterMap.FindUnavailableSites() != [cluster.SiteCount]bool{}
}

// AssessGroup returns the slots to avoid, and those whose drives are full. A full drive is never skipped,
// because the backfill would have no space either. Only a geometry without its site can be written.
func (h *DriveHealth) AssessGroup(clusterMap *cluster.Map, driveIDs []uint64) (unavailable, full erasure.SlotSet) {
	slots := erasure.AllSlots(len(driveIDs))
	unavailable, full = h.AssessSlots(clusterMap, driveIDs, slots)
	for slot := range slots.Subtract(unavailable).All() {
		if clusterMap.Drives[driveIDs[slot]].Full {
			full = full.With(slot)
		}
	}
	return unavailable, full
}

// HasSpace reports whether geometry uses none of the full slots.
func HasSpace(geometry erasure.Geometry, full erasure.SlotSet) bool {
	return geometry.Slots().Intersect(full).IsEmpty()
}

// SelectGeometry returns the best geometry for a new extent on driveIDs, or zero, and its penalty.
// It makes no call to control.
func (h *DriveHealth) SelectGeometry(clusterMap *cluster.Map, driveIDs []uint64) (best erasure.Geometry, bestPenalty int) {
	unavailable, full := h.AssessGroup(clusterMap, driveIDs)
	return SelectGeometryForSlots(clusterMap, len(driveIDs), unavailable, full)
}

// SelectGeometryForSlots is DriveHealth.SelectGeometry for a group of width slots that the caller has assessed.
func SelectGeometryForSlots(clusterMap *cluster.Map, width int, unavailable, full erasure.SlotSet) (best erasure.Geometry, bestPenalty int) {
	bestPenalty = UnwritablePenalty
	for _, geometry := range erasure.GroupGeometries(width) {
		if penalty := ComputePenalty(geometry, unavailable); penalty < bestPenalty && HasSpace(geometry, full) {
			best, bestPenalty = geometry, penalty
		}
		if bestPenalty < TwoSitePenalty {
			break
		}
	}
	if bestPenalty == UnwritablePenalty && !full.IsEmpty() {
		return 0, NoSpacePenalty
	}
	return best, bestPenalty
}
