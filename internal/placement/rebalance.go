package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// reservedFill is the fill up to which future writes count when drive loads are compared. A nearly
	// empty site is thus balanced by the sizes of its groups, and a burst of writes to a few groups moves
	// no data. A fuller one is balanced by bytes alone.
	reservedFill = 0.1
	// The values of Layout's tolerances. An exchange copies two slots for a small gain, so it starts later.
	moveTolerance     = 0.05
	exchangeTolerance = 0.07
	emptyTolerance    = 0.02
	// minimumMoveGain is the fraction of the transferred weight by which a move or an exchange must
	// reduce the higher of the two loads. It keeps a slot from moving back after small changes in stored bytes.
	minimumMoveGain = 0.25
	// minimumTransfer is the fraction of the tolerance by which the load of a drive must change.
	minimumTransfer = 0.5
)

// Move is the reassignment of one slot.
type Move struct {
	Group       uint32
	Slot        int
	Destination uint64
}

// computeSlotReservation returns the bytes per slot of mean size that add up to fill.
func (s *siteState) computeSlotReservation(fill float64) float64 {
	return fill * s.eligibleBytes / float64(max(1, len(s.eligibleDrives))*GroupsPerDrive)
}

// computeWeight returns the stored and the reserved bytes of one slot in site.
func (g *Group) computeWeight(site int, reservedBytes float64) float64 {
	return float64(g.countSlotBytes(site)) + reservedBytes*g.computeSize()
}

// computeLoad returns the weight of the drive's slots plus addedBytes, per byte of capacity.
func (d *driveState) computeLoad(reservedBytes, addedBytes float64) float64 {
	return (d.storedBytes + reservedBytes*d.totalSize + addedBytes) / float64(d.CapacityBytes)
}

// PlanMoves returns up to limit moves, at most one per group, that restore the spread of groups over machines
// and racks or bring the load of the eligible drives closer to the mean of their site, and applies them to
// the model. No move reduces a group's spread. Only groups for which isMovable returns true are considered.
func (l *Layout) PlanMoves(limit int, isMovable func(groupID uint32) bool) []Move {
	plan := &movePlan{layout: l, limit: limit, isMovable: isMovable, movable: map[uint32]bool{}, retainedBytes: map[uint64]uint64{}}
	for index := range l.sites {
		if len(plan.moves) >= limit || len(l.sites[index].eligibleDrives) == 0 {
			continue
		}
		balancer, moveCount := newSiteBalancer(plan, &l.sites[index]), len(plan.moves)
		if balancer.planSpreadMoves(index); len(plan.moves) > moveCount {
			continue
		}
		if balancer.planSingleMoves(); len(plan.moves) == moveCount {
			balancer.planExchanges()
		}
	}
	return plan.moves
}

// movePlan is the result of PlanMoves so far.
type movePlan struct {
	layout    *Layout
	limit     int
	isMovable func(groupID uint32) bool
	movable   map[uint32]bool // The results of isMovable, and false for the groups of moves.
	moves     []Move
	// retainedBytes holds, by drive, the bytes of the slots that moves take from it. Their files outlast the plan.
	retainedBytes map[uint64]uint64
}

func (p *movePlan) canMove(group *Group) bool {
	canMove, isKnown := p.movable[group.ID]
	if !isKnown {
		canMove = p.isMovable(group.ID)
		p.movable[group.ID] = canMove
	}
	return canMove
}

func (p *movePlan) addMoves(moves []Move) {
	for _, move := range moves {
		group := p.layout.groups[move.Group]
		p.retainedBytes[group.Drives[move.Slot]] += group.countSlotBytes(move.Slot % SiteCount)
		p.layout.assignSlot(group, move.Slot, move.Destination)
		p.movable[move.Group] = false
		p.moves = append(p.moves, move)
	}
}

// siteBalancer plans the moves of one site.
type siteBalancer struct {
	*movePlan
	site *siteState
	// drives holds the eligible drives in descending order of their load before the plan.
	drives                  []*driveState
	reservedBytes, meanLoad float64
}

func newSiteBalancer(plan *movePlan, site *siteState) *siteBalancer {
	b := &siteBalancer{movePlan: plan, site: site, drives: slices.Clone(site.eligibleDrives)}
	var fill float64
	for _, drive := range b.drives {
		fill += drive.storedBytes / site.eligibleBytes
	}
	b.reservedBytes = site.computeSlotReservation(max(0, reservedFill-fill))
	slices.SortStableFunc(b.drives, func(first, second *driveState) int {
		return cmp.Compare(b.computeLoad(second, 0), b.computeLoad(first, 0))
	})
	for _, drive := range b.drives {
		b.meanLoad += b.computeLoad(drive, 0) * float64(drive.CapacityBytes) / site.eligibleBytes
	}
	return b
}

// hasSpaceForMove reports whether byteCount bytes take at most half of the free space of drive. The rest is for clients,
// because a move frees nothing until its source's files are deleted, and only a rebuild may delete them early.
func (b *siteBalancer) hasSpaceForMove(drive *driveState, byteCount uint64) bool {
	return !drive.IsUsageUnknown && drive.hasSpace(2*byteCount+b.retainedBytes[drive.ID]+drive.ReserveBytes)
}

func (b *siteBalancer) computeLoad(drive *driveState, addedBytes float64) float64 {
	return drive.computeLoad(b.reservedBytes, addedBytes)
}

func (b *siteBalancer) computeDeviation(drive *driveState) float64 {
	return b.computeLoad(drive, 0)/b.meanLoad - 1
}

// rateTransfer returns the higher of the two loads after weight has gone from source to destination,
// or infinity if that gains too little.
func (b *siteBalancer) rateTransfer(source, destination *driveState, weight float64) float64 {
	minimumWeight := minimumTransfer * b.layout.moveTolerance * b.meanLoad * float64(min(source.CapacityBytes, destination.CapacityBytes))
	load := b.computeLoad(destination, weight)
	if weight < minimumWeight || load >= b.computeLoad(source, -weight*minimumMoveGain) {
		return math.Inf(1)
	}
	return max(load, b.computeLoad(source, -weight))
}

// isGainLasting reports whether a transfer of slots with a total size may follow the stored bytes. Under churn it must
// also even out the sizes of the two drives' groups, which no write or deletion changes.
func (b *siteBalancer) isGainLasting(source, destination *driveState, size float64) bool {
	if !b.layout.HasChurn {
		return true
	}
	computeShare := func(drive *driveState, addedSize float64) float64 {
		return (drive.totalSize + addedSize) / float64(drive.CapacityBytes)
	}
	return size > 0 && computeShare(source, 0) > (1+b.layout.exchangeTolerance)*computeShare(destination, 0) &&
		computeShare(destination, size) < computeShare(source, -size*minimumMoveGain)
}

func (b *siteBalancer) planSingleMoves() {
	tolerance := b.layout.moveTolerance
	for _, source := range b.drives {
		deviation := b.computeDeviation(source)
		isNeeded := deviation > tolerance || deviation > 0 && b.computeDeviation(b.drives[len(b.drives)-1]) < -tolerance
		if !isNeeded || len(b.moves) == b.limit {
			return
		}
		b.addMoves(b.findMove(source))
	}
}

// findMove returns the move of a slot of source, if any, that leaves the lowest load on the two drives.
func (b *siteBalancer) findMove(source *driveState) (best []Move) {
	leastLoaded, bestLoad := b.drives[len(b.drives)-1], math.Inf(1)
	for _, group := range source.groups {
		weight := group.computeWeight(source.Site, b.reservedBytes)
		// This test avoids a scan of the site for each slot of a layout that cannot be improved.
		if b.rateTransfer(source, leastLoaded, weight) >= bestLoad || !b.canMove(group) {
			continue
		}
		slot := slices.Index(group.Drives, source.ID)
		destination, _ := b.layout.chooseDestination(group, slot, b.hasSpaceForMove, b.reservedBytes)
		if destination == nil {
			continue
		}
		if load := b.rateTransfer(source, destination, weight); load < bestLoad && b.keepsSpread(group, source, destination) &&
			b.isGainLasting(source, destination, group.computeSize()) {
			best, bestLoad = []Move{{Group: group.ID, Slot: slot, Destination: destination.ID}}, load
		}
	}
	return best
}

// keepsSpread reports whether destination can take the group's slot on source with no higher spread penalty.
func (b *siteBalancer) keepsSpread(group *Group, source, destination *driveState) bool {
	defer b.layout.markMembers(group, slices.Index(group.Drives, source.ID))()
	slotsPerSite := len(group.Drives) / SiteCount
	return !destination.inGroup && b.site.computePenalty(destination, slotsPerSite) <= b.site.computePenalty(source, slotsPerSite)
}

// ExcludeSite makes no drive of site eligible any more, so PlanMoves leaves its slots where they are.
func (l *Layout) ExcludeSite(site int) { l.sites[site] = siteState{} }
