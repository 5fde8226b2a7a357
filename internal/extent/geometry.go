package extent

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
)

// maxSkippedSlotsPerSite keeps the margin of a wide stripe well above what the durability rule requires.
const maxSkippedSlotsPerSite = 2

// A penalty ranks the ways to write to a group; the lowest is the best. Each skipped slot adds one.
const (
	twoSitePenalty    = 100
	unwritablePenalty = 1000
	noSpacePenalty    = unwritablePenalty + 1
)

// canAcknowledge reports whether a stripe that is synced in those slots may be acknowledged.
func canAcknowledge(geometry erasure.Geometry, synced erasure.SlotSet) bool {
	for site := range erasure.SiteCount {
		if (geometry.Slots() &^ synced).InSite(site).Count() > maxSkippedSlotsPerSite {
			return false
		}
	}
	return geometry.IsDurable(synced)
}

// computePenalty rates writing in geometry without the unavailable slots.
func computePenalty(geometry erasure.Geometry, unavailable erasure.SlotSet) int {
	if !canAcknowledge(geometry, geometry.Slots()&^unavailable) {
		return unwritablePenalty
	}
	penalty := (geometry.Slots() & unavailable).Count()
	if _, excluded := geometry.ExcludedSite(); excluded {
		penalty += twoSitePenalty
	}
	return penalty
}

// geometrySelector chooses how a Writer would write to a group now, without a call to control.
type geometrySelector struct {
	health          *driveHealth
	requireAllSites bool
	mayUseReserve   bool // The I/O class may write to drives that are full for clients.
}

// assessGroup returns the slots to avoid, and whether a drive is full. A full drive is never skipped:
// the backfill would have no space either.
func (s geometrySelector) assessGroup(clusterMap *cluster.Map, driveIDs []uint64) (unavailable erasure.SlotSet, isFull bool) {
	slots := erasure.AllSlots(len(driveIDs))
	unavailable, full := s.health.assessSlots(clusterMap, driveIDs, slots)
	for slot := range (slots &^ unavailable).All() {
		if !s.mayUseReserve && clusterMap.Drives[driveIDs[slot]].Full {
			full = full.With(slot)
		}
	}
	return unavailable, full != 0
}

// selectGeometry returns the best geometry for a new extent on driveIDs, and its penalty.
func (s geometrySelector) selectGeometry(clusterMap *cluster.Map, driveIDs []uint64) (erasure.Geometry, int) {
	unavailable, isFull := s.assessGroup(clusterMap, driveIDs)
	if isFull {
		return 0, noSpacePenalty
	}
	best := erasure.DefaultGeometry(len(driveIDs))
	bestPenalty := computePenalty(best, unavailable)
	if bestPenalty < twoSitePenalty || s.requireAllSites {
		return best, bestPenalty
	}
	for _, geometry := range erasure.GroupGeometries(len(driveIDs)) {
		if penalty := computePenalty(geometry, unavailable); penalty < bestPenalty {
			best, bestPenalty = geometry, penalty
		}
	}
	return best, bestPenalty
}
