package placement

import "math"

// spreadPenalty ranks how much a drive exceeds the share of slots that its machine and its rack
// should hold in one group. An excess on a machine outweighs any excess in a rack.
type spreadPenalty int

// computePenalty requires that markMembers has marked the group's other slots.
func (s *siteState) computePenalty(drive *driveState, slotsPerSite int) spreadPenalty {
	penalty := 0
	if drive.machine.slotCount > 0 {
		penalty += max(0, drive.machine.slotCount+1-s.computeMachineLimit(slotsPerSite)) * slotsPerSite
	}
	if drive.rack.slotCount > 0 {
		penalty += max(0, drive.rack.slotCount+1-s.computeRackLimit(drive.rack, slotsPerSite))
	}
	return spreadPenalty(penalty)
}

func (s *siteState) computeMachineLimit(slotsPerSite int) int {
	return (slotsPerSite + s.machineCount - 1) / s.machineCount
}

// computeRackLimit follows capacity: an equal limit would overfill a small rack.
func (s *siteState) computeRackLimit(rack *failureDomain, slotsPerSite int) int {
	// rackShareTolerance keeps racks of nearly equal capacity at the same limit.
	const rackShareTolerance = 0.1
	return max(1, int(math.Ceil(float64(slotsPerSite)*rack.eligibleBytes/s.eligibleBytes-rackShareTolerance)))
}

// markMembers marks the group's drives in the site of slot and counts all of them, except the one
// in slot, toward their failure domains. The returned function reverts this.
func (l *Layout) markMembers(group *Group, slot int) (unmark func()) {
	update := func(inGroup bool, increment int) {
		for other := slot % SiteCount; other < len(group.Drives); other += SiteCount {
			drive := l.drives[group.Drives[other]]
			if drive == nil {
				continue
			}
			drive.inGroup = inGroup
			if other != slot {
				drive.addDomainSlots(increment)
			}
		}
	}
	update(true, 1)
	return func() { update(false, -1) }
}

func (d *driveState) addDomainSlots(increment int) {
	d.machine.slotCount += increment
	d.rack.slotCount += increment
}

// spaceCheck reports whether drive may receive byteCount more bytes.
type spaceCheck func(drive *driveState, byteCount uint64) bool

func (d *driveState) hasSpace(byteCount uint64) bool {
	return !d.Full && d.UsedBytes+byteCount <= d.CapacityBytes
}

// chooseDrive returns, among the eligible drives outside the group that have space for the slot,
// the one with the lowest spread penalty and then the lowest cost. It returns nil if there is none.
func (l *Layout) chooseDrive(group *Group, slot int, hasSpace spaceCheck, computeCost func(*driveState) float64) (*driveState, spreadPenalty) {
	defer l.markMembers(group, slot)()
	site := &l.sites[slot%SiteCount]
	var best *driveState
	bestPenalty, bestCost := spreadPenalty(math.MaxInt), math.Inf(1)
	for _, drive := range site.eligibleDrives {
		cost := computeCost(drive)
		if bestPenalty == 0 && cost >= bestCost {
			continue
		}
		if drive.inGroup || !hasSpace(drive, drive.countAddedBytes(group, slot)) {
			continue
		}
		penalty := site.computePenalty(drive, len(group.Drives)/SiteCount)
		if penalty < bestPenalty || penalty == bestPenalty && cost < bestCost {
			best, bestPenalty, bestCost = drive, penalty, cost
		}
	}
	return best, bestPenalty
}
