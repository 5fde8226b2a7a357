package placement

import (
	"math"
	"slices"
)

const (
	// minSpreadSlotBytes is the size from which rebuilds are spread. Spreading costs a later move to the drive that
	// replaces the lost one, and a smaller slot is rebuilt at once on any drive.
	minSpreadSlotBytes = 4 << 20
	// maxSpreadFill is the fill above which a drive receives a rebuild only if no emptier one can.
	maxSpreadFill = 0.85
	// A site is incomplete while it has less than minMachineShare of the machines of the largest site.
	minMachineShare = 0.75
)

// ReplaceSlotForRebuild is ReplaceSlot among the drives that keep the result of computeReserve free. If there
// is none, it counts the reclaimable files of former slots as free space.
func (l *Layout) ReplaceSlotForRebuild(groupID uint32, slot int, computeReserve func(capacityBytes uint64) uint64) (uint64, error) {
	return l.replaceSlotWithReserve(l.groups[groupID], slot, computeReserve, func(*driveState) bool { return true })
}

// ReplaceLostSlot is ReplaceSlotForRebuild for a slot that becomes one of the group's RebuildingSlots. The error also
// wraps ErrNoCandidate while the drives of an incomplete site have their share of rebuilds.
func (l *Layout) ReplaceLostSlot(groupID uint32, slot int, computeReserve func(capacityBytes uint64) uint64) (uint64, error) {
	group := l.groups[groupID]
	driveID, err := l.replaceSlotWithReserve(group, slot, computeReserve, l.newRebuildLimit(group, slot))
	if err == nil {
		l.addRebuild(group, slot)
	}
	return driveID, err
}

func (l *Layout) replaceSlotWithReserve(group *Group, slot int, computeReserve func(uint64) uint64, isAllowed func(*driveState) bool) (uint64, error) {
	computeCost := l.newRebuildCost(group, slot)
	driveID, err := l.replaceSlot(group, slot, computeCost, func(drive *driveState, byteCount uint64) bool {
		return drive.hasSpace(byteCount+computeReserve(drive.CapacityBytes)) && isAllowed(drive)
	})
	if err == nil {
		return driveID, nil
	}
	return l.replaceSlot(group, slot, computeCost, func(drive *driveState, byteCount uint64) bool {
		return len(drive.FormerBytes) > 0 && isAllowed(drive) &&
			drive.UsedBytes+byteCount+computeReserve(drive.CapacityBytes) <= drive.CapacityBytes+drive.ReclaimableBytes
	})
}

func (l *Layout) addRebuild(group *Group, slot int) {
	group.RebuildingSlots = group.RebuildingSlots.With(slot)
	drive := l.drives[group.Drives[slot]]
	if drive == nil {
		return
	}
	drive.rebuildCount++
	if group.countSlotBytes(drive.Site) >= minSpreadSlotBytes {
		drive.largeRebuildCount++
		drive.machine.largeRebuildCount++
	}
}

// newRebuildCost prefers the drives and machines with the fewest other rebuilds for their capacity, and only then a low
// load, because a rebuild is as fast as its destination.
func (l *Layout) newRebuildCost(group *Group, slot int) func(*driveState) float64 {
	const almostFullCost = 1e6
	site := &l.sites[slot%SiteCount]
	computeLoad := group.newLoadCost(site.computeSlotReservation(reservedFill))
	if group.countSlotBytes(slot%SiteCount) < minSpreadSlotBytes {
		return computeLoad
	}
	meanDriveBytes, meanMachineBytes := site.eligibleBytes/float64(len(site.eligibleDrives)), site.eligibleBytes/float64(site.machineCount)
	return func(drive *driveState) float64 {
		if float64(drive.UsedBytes+drive.countAddedBytes(group, slot)) > maxSpreadFill*float64(drive.CapacityBytes) {
			return computeLoad(drive) + almostFullCost
		}
		return computeLoad(drive) + // Loads differ by less than 1.
			float64(drive.largeRebuildCount)*meanDriveBytes/float64(drive.CapacityBytes) +
			float64(drive.machine.largeRebuildCount)*meanMachineBytes/drive.machine.eligibleBytes
	}
}

// newRebuildLimit returns a function that reports whether a drive may begin to rebuild the slot. In an incomplete site, a drive
// rebuilds at most as many slots at once as a drive of the largest site holds, and a machine at most as many of one group. The
// other slots are left to the machines that register later, or wait until these rebuilds have ended.
func (l *Layout) newRebuildLimit(group *Group, slot int) func(*driveState) bool {
	largest := slices.MaxFunc(l.sites[:], func(a, b siteState) int { return a.machineCount - b.machineCount })
	if float64(l.sites[slot%SiteCount].machineCount) >= minMachineShare*float64(largest.machineCount) {
		return func(*driveState) bool { return true }
	}
	slotCount := 0
	for _, other := range l.groups {
		slotCount += len(other.Drives) / SiteCount
	}
	driveLimit := int(math.Ceil(float64(slotCount) / float64(len(largest.eligibleDrives))))
	machineLimit, machineCounts := largest.computeMachineLimit(len(group.Drives)/SiteCount), map[*failureDomain]int{}
	for other := range group.RebuildingSlots.Without(slot).All() {
		if drive := l.drives[group.Drives[other]]; drive != nil && drive.Eligible {
			machineCounts[drive.machine]++
		}
	}
	return func(drive *driveState) bool {
		return drive.rebuildCount < driveLimit && machineCounts[drive.machine] < machineLimit
	}
}

// ReserveSpace counts slots as used space of the drives that ReplaceSlotForRebuild would choose, so later choices leave
// it free. The slots keep their drives. It returns, by site, the number of slots for which no drive has space.
func (l *Layout) ReserveSpace(slots []SlotID, computeReserve func(capacityBytes uint64) uint64) (unplacedCounts [SiteCount]int) {
	sourceIDs, usedBytes := make([]uint64, len(slots)), map[*driveState]uint64{}
	for index, id := range slots {
		sourceIDs[index] = l.groups[id.Group].Drives[id.Slot]
		if source := l.drives[sourceIDs[index]]; source != nil && usedBytes[source] == 0 {
			usedBytes[source] = source.UsedBytes
		}
		driveID, err := l.ReplaceSlotForRebuild(id.Group, id.Slot, computeReserve)
		if err != nil {
			unplacedCounts[id.Slot%SiteCount]++
			continue
		}
		destination := l.drives[driveID]
		usedBytes[destination] = destination.UsedBytes + computeReserve(destination.CapacityBytes)
	}
	for index, id := range slots {
		l.assignSlot(l.groups[id.Group], id.Slot, sourceIDs[index])
	}
	for drive, byteCount := range usedBytes {
		drive.UsedBytes = byteCount
	}
	return unplacedCounts
}
