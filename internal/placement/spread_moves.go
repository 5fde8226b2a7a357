package placement

import (
	"cmp"
	"maps"
	"slices"
)

// maxFailedSpreadProbes bounds the drives that one plan examines for the slots of a site that have no better drive.
const maxFailedSpreadProbes = 1 << 19

// excessSlot is a slot that exceeds the limit of its machine or its rack.
type excessSlot struct {
	group   *Group
	slot    int
	penalty spreadPenalty
}

// planSpreadMoves moves excess slots to drives with a lower penalty. They remain from a time with fewer
// eligible machines or racks. No other move raises a penalty, so none reverts these.
func (b *siteBalancer) planSpreadMoves(siteIndex int) {
	probeCount := 0
	for _, excess := range b.layout.listExcessSlots(siteIndex) {
		if len(b.moves) == b.limit || probeCount > maxFailedSpreadProbes {
			return
		}
		if !b.canMove(excess.group) {
			continue
		}
		destination, penalty := b.layout.chooseDrive(excess.group, excess.slot, b.hasSpaceForMove, b.computeDeviation)
		// A machine that is too small for a slot of every group receives only its share of the load.
		if penalty >= excess.penalty || b.computeDeviation(destination) > b.layout.moveTolerance {
			probeCount += len(b.drives)
			continue
		}
		b.addMoves([]Move{{Group: excess.group.ID, Slot: excess.slot, Destination: destination.ID}})
	}
}

// listExcessSlots returns the excess slots of a site by descending penalty, and otherwise in random order.
func (l *Layout) listExcessSlots(siteIndex int) []excessSlot {
	// The limit of a rack is too low while one of its machines restarts.
	incompleteRacks := map[*failureDomain]bool{}
	for _, drive := range l.drives {
		if !drive.Eligible && len(drive.groups) > 0 {
			incompleteRacks[drive.rack] = true
		}
	}
	var slots []excessSlot
	for _, groupID := range slices.Sorted(maps.Keys(l.groups)) {
		group := l.groups[groupID]
		unmark := l.markMembers(group, len(group.Drives)+siteIndex) // No member has that slot, so all are counted.
		for slot := siteIndex; slot < len(group.Drives); slot += SiteCount {
			drive := l.drives[group.Drives[slot]]
			if drive == nil || incompleteRacks[drive.rack] {
				continue
			}
			drive.addDomainSlots(-1)
			if penalty := l.sites[siteIndex].computePenalty(drive, len(group.Drives)/SiteCount); penalty > 0 {
				slots = append(slots, excessSlot{group, slot, penalty})
			}
			drive.addDomainSlots(1)
		}
		unmark()
	}
	l.random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	slices.SortStableFunc(slots, func(a, b excessSlot) int { return cmp.Compare(b.penalty, a.penalty) })
	return slots
}
