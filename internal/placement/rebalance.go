package placement

import (
	"cmp"
	"slices"
)

const (
	// slotReservationFraction is the fraction of a mean slot's capacity that is added to the stored
	// bytes of every slot when drive loads are compared. It stands for future writes: a nearly empty
	// cluster is balanced by slot count, and a burst of writes to a few groups moves no data.
	slotReservationFraction = 0.1
	// loadTolerance is the relative deviation from the site's mean load that needs no move.
	loadTolerance = 0.05
	// minimumMoveGain is the fraction of a slot's weight by which a move must reduce the higher of
	// the two loads. It keeps a slot from moving back after small changes in stored bytes.
	minimumMoveGain = 0.25
)

// Move is the reassignment of one slot.
type Move struct {
	Group       uint32
	Slot        int
	Destination uint64
}

// computeSlotReservation returns the bytes that every slot weighs in addition to its stored bytes.
func (s *siteState) computeSlotReservation() float64 {
	return slotReservationFraction * s.eligibleBytes / float64(max(1, len(s.eligibleDrives))*GroupsPerDrive)
}

// computeLoad returns the weight of the drive's slots plus addedBytes, per byte of capacity.
func (d *driveState) computeLoad(reservedBytes, addedBytes float64) float64 {
	return (d.storedBytes + reservedBytes*float64(len(d.groups)) + addedBytes) / float64(d.CapacityBytes)
}

// PlanMoves returns up to limit moves, at most one per group, that bring the load of the eligible
// drives closer to the mean of their site, and applies them to the model. No move reduces a group's
// spread over machines and racks. Only groups for which isMovable returns true are considered.
func (l *Layout) PlanMoves(limit int, isMovable func(groupID uint32) bool) []Move {
	var moves []Move
	moved := map[uint32]bool{}
	for siteIndex := range l.sites {
		site := &l.sites[siteIndex]
		reservedBytes := site.computeSlotReservation()
		sources := slices.Clone(site.eligibleDrives)
		slices.SortStableFunc(sources, func(a, b *driveState) int {
			return cmp.Compare(b.computeLoad(reservedBytes, 0), a.computeLoad(reservedBytes, 0))
		})
		meanLoad := 0.0
		for _, drive := range sources {
			meanLoad += drive.computeLoad(reservedBytes, 0) * float64(drive.CapacityBytes) / site.eligibleBytes
		}
		for _, source := range sources {
			if len(moves) == limit {
				return moves
			}
			lowestLoad := sources[len(sources)-1].computeLoad(reservedBytes, 0)
			sourceLoad := source.computeLoad(reservedBytes, 0)
			if sourceLoad <= meanLoad || sourceLoad <= meanLoad*(1+loadTolerance) && lowestLoad >= meanLoad*(1-loadTolerance) {
				break
			}
			move, found := l.findMove(source, sources, func(groupID uint32) bool { return !moved[groupID] && isMovable(groupID) })
			if found {
				l.assignSlot(l.groups[move.Group], move.Slot, move.Destination)
				moved[move.Group] = true
				moves = append(moves, move)
			}
		}
	}
	return moves
}

// findMove returns the move of a slot of source that leaves the lowest load on the two drives.
// drivesByLoad holds the eligible drives of the site, in approximately descending order of load.
func (l *Layout) findMove(source *driveState, drivesByLoad []*driveState, isMovable func(groupID uint32) bool) (best Move, found bool) {
	site := &l.sites[source.Site]
	reservedBytes := site.computeSlotReservation()
	leastLoaded := drivesByLoad[len(drivesByLoad)-1]
	bestLoad := source.computeLoad(reservedBytes, 0)
	for _, group := range source.groups {
		weight := float64(group.SlotBytes) + reservedBytes
		loadLimit := min(bestLoad, source.computeLoad(reservedBytes, -weight*minimumMoveGain))
		// This test avoids a scan of the site for each slot of a layout that cannot be improved.
		if leastLoaded.computeLoad(reservedBytes, weight) >= loadLimit || !isMovable(group.ID) {
			continue
		}
		slot := slices.Index(group.Drives, source.ID)
		destination, penalty := l.chooseDestination(group, slot)
		if destination == nil || penalty > l.computeCurrentPenalty(group, slot) {
			continue
		}
		if load := destination.computeLoad(reservedBytes, weight); load < loadLimit {
			bestLoad = max(load, source.computeLoad(reservedBytes, -weight))
			best, found = Move{Group: group.ID, Slot: slot, Destination: destination.ID}, true
		}
	}
	return best, found
}

func (l *Layout) computeCurrentPenalty(group *Group, slot int) spreadPenalty {
	defer l.markMembers(group, slot)()
	return l.sites[slot%SiteCount].computePenalty(l.drives[group.Drives[slot]], len(group.Drives)/SiteCount)
}
