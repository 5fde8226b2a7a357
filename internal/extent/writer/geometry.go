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
	health          *extent.DriveHealth
	requireAllSites bool
	mayUseReserve   bool // The I/O class may write to drives that are full for clients.
}

// assessGroup returns the slots to avoid, and whether a drive is full. A full drive is never skipped:
// the backfill would have no space either.
func (s geometrySelector) assessGroup(clusterMap *cluster.Map, driveIDs []uint64) (unavailable erasure.SlotSet, isFull bool) {
	slots := erasure.AllSlots(len(driveIDs))
	unavailable, full := s.health.AssessSlots(clusterMap, driveIDs, slots)
	for slot := range slots.Subtract(unavailable).All() {
		if !s.mayUseReserve && clusterMap.Drives[driveIDs[slot]].Full {
			full = full.With(slot)
		}
	}
	return unavailable, !full.IsEmpty()
}

// selectGeometry returns the best geometry for a new extent on driveIDs, and its penalty.
func (s geometrySelector) selectGeometry(clusterMap *cluster.Map, driveIDs []uint64) (erasure.Geometry, int) {
	unavailable, isFull := s.assessGroup(clusterMap, driveIDs)
	if isFull {
		return 0, noSpacePenalty
	}
	geometries := clusterMap.ListWriteGeometries(len(driveIDs))
	best := geometries[0]
	bestPenalty := computePenalty(best, unavailable)
	if bestPenalty < twoSitePenalty || s.requireAllSites {
		return best, bestPenalty
	}
	for _, geometry := range geometries[1:] {
		if penalty := computePenalty(geometry, unavailable); penalty < bestPenalty {
			best, bestPenalty = geometry, penalty
		}
	}
	return best, bestPenalty
}
