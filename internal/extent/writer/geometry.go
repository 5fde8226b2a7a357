package writer

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

// A penalty ranks the ways to write to a group; the lowest is the best. Each skipped slot adds one.
const (
	twoSitePenalty    = 100
	unwritablePenalty = 1000
	noSpacePenalty    = unwritablePenalty + 1
)

// computePenalty rates writing in geometry without the unavailable slots.
func computePenalty(geometry erasure.Geometry, unavailable erasure.SlotSet) int {
	if !geometry.CanAcknowledge(geometry.Slots().Subtract(unavailable)) {
		return unwritablePenalty
	}
	penalty := geometry.Slots().Intersect(unavailable).Count()
	if _, excluded := geometry.ExcludedSite(); excluded {
		penalty += twoSitePenalty
	}
	return penalty
}

// geometrySelector chooses how a Writer would write to a group now, without a call to control.
type geometrySelector struct {
	health *extent.DriveHealth
}

// assessGroup returns the slots to avoid, and those whose drives are full. A full drive is never skipped,
// because the backfill would have no space either. Only a geometry without its site can be written.
func (s geometrySelector) assessGroup(clusterMap *cluster.Map, driveIDs []uint64) (unavailable, full erasure.SlotSet) {
	slots := erasure.AllSlots(len(driveIDs))
	unavailable, full = s.health.AssessSlots(clusterMap, driveIDs, slots)
	for slot := range slots.Subtract(unavailable).All() {
		if clusterMap.Drives[driveIDs[slot]].Full {
			full = full.With(slot)
		}
	}
	return unavailable, full
}

func hasSpace(geometry erasure.Geometry, full erasure.SlotSet) bool {
	return geometry.Slots().Intersect(full).IsEmpty()
}

// selectGeometry returns the best geometry for a new extent on driveIDs, and its penalty.
func (s geometrySelector) selectGeometry(clusterMap *cluster.Map, driveIDs []uint64) (best erasure.Geometry, bestPenalty int) {
	unavailable, full := s.assessGroup(clusterMap, driveIDs)
	bestPenalty = unwritablePenalty
	for _, geometry := range clusterMap.ListWriteGeometries(len(driveIDs)) {
		if penalty := computePenalty(geometry, unavailable); penalty < bestPenalty && hasSpace(geometry, full) {
			best, bestPenalty = geometry, penalty
		}
		if bestPenalty < twoSitePenalty {
			break
		}
	}
	if bestPenalty == unwritablePenalty && !full.IsEmpty() {
		return 0, noSpacePenalty
	}
	return best, bestPenalty
}
