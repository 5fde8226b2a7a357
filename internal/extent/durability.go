package extent

import (
	"github.com/tristore/tristore/internal/erasure"
)

// maxSkippedSlotsPerSite keeps the margin of a wide stripe well above what the durability rule requires.
const maxSkippedSlotsPerSite = 2

// CanAcknowledge reports whether a stripe that is synced in those slots may be acknowledged.
func CanAcknowledge(geometry erasure.Geometry, synced erasure.SlotSet) bool {
	for site := range erasure.SiteCount {
		if (geometry.Slots() &^ synced).InSite(site).Count() > maxSkippedSlotsPerSite {
			return false
		}
	}
	return geometry.IsDurable(synced)
}
