package placement

import (
	"cmp"
	"maps"
	"slices"
)

// maxFailedSpreadProbes bounds the drives that one plan examines for the slots of a site that have no better drive.
const maxFailedSpreadProbes = 1 << 19

// maxSpreadOverload is how far above the mean load a machine or a rack may be filled for the sake of the spread.
const maxSpreadOverload = 0.1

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
		if penalty >= excess.penalty || !b.acceptsSpreadMove(destination, excess.group) {
			probeCount += len(b.drives)
			continue
		}
		b.addMoves([]Move{{Group: excess.group.ID, Slot: excess.slot, Destination: destination.ID}})
	}
}

// acceptsSpreadMove lets a drive exceed the tolerance by one slot, which later moves can pass on. They cannot
// if its machine or its rack is too small for a complete spread, so the slot then counts.
func (b *siteBalancer) acceptsSpreadMove(destination *driveState, group *Group) bool {
	return b.computeDeviation(destination) <= b.layout.moveTolerance &&
		(b.computeLoad(destination, group.computeWeight(destination.Site, b.reservedBytes)) <= (1+maxSpreadOverload)*b.meanLoad ||
			!b.site.isDomainUndersized(destination, len(group.Drives)/SiteCount))
}

// isDomainUndersized reports whether the slots that the limits of the others leave to the machine or the rack of
// drive exceed its share of the capacity by more than maxSpreadOverload.
func (s *siteState) isDomainUndersized(drive *driveState, slotsPerSite int) bool {
	isUndersized := func(domain *failureDomain, slotCount int) bool {
		return float64(slotCount) > (1+maxSpreadOverload)*float64(slotsPerSite)*domain.eligibleBytes/s.eligibleBytes
	}
	rackSlotCount := slotsPerSite
	for _, rack := range s.racks {
		if rack != drive.rack {
			rackSlotCount -= s.computeRackLimit(rack, slotsPerSite)
		}
	}
	return isUndersized(drive.rack, rackSlotCount) || isUndersized(drive.machine, slotsPerSite-(s.machineCount-1)*s.computeMachineLimit(slotsPerSite))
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
