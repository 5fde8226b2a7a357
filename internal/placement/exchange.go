package placement

import (
	"math"
	"slices"
)

const (
	// The bounds of the search for one drive outside the tolerance.
	maxExchangePartners = 64
	maxExchangeSlots    = 10 // of each drive
	maxExchangeMoves    = 3
	// maxFailedSearches bounds the cost of one plan for a site that cannot be balanced.
	maxFailedSearches = 16
	// maxExchangeFill limits the fill of a drive that has received its slots and still has the others.
	maxExchangeFill = 0.95
)

// planExchanges corrects the drives that single moves cannot: each exchanges one or two slots with a
// drive from the other end of the order.
func (b *siteBalancer) planExchanges() {
	failureCount := 0
	for _, index := range b.layout.random.Perm(len(b.drives)) {
		if b.meanLoad == 0 || len(b.moves) == b.limit || failureCount == maxFailedSearches {
			return
		}
		if deviation := b.computeDeviation(b.drives[index]); math.Abs(deviation) > b.layout.exchangeTolerance {
			moves := b.findPartner(b.drives[index], deviation > 0)
			if b.addMoves(moves); moves == nil {
				failureCount++
			}
		}
	}
}

// findPartner returns the first exchange, if any, among those with the fewest moves.
func (b *siteBalancer) findPartner(drive *driveState, isOverloaded bool) []Move {
	for moveCount := 1; moveCount <= min(maxExchangeMoves, b.limit-len(b.moves)); moveCount++ {
		for index := range min(len(b.drives), maxExchangePartners) {
			source, destination := b.drives[index], drive
			if isOverloaded {
				source, destination = drive, b.drives[len(b.drives)-1-index]
			}
			if b.computeLoad(source, 0) <= b.computeLoad(destination, 0) {
				continue
			}
			search := exchangeSearch{siteBalancer: b, source: source, destination: destination, moveCount: moveCount, bestLoad: math.Inf(1)}
			if search.extend(append(b.listTransfers(source, destination, 1), b.listTransfers(destination, source, -1)...), 0); search.best != nil {
				return search.best
			}
		}
	}
	return nil
}

// transfer is a possible move between two drives. Its weight is negative if it goes to the more loaded one.
type transfer struct {
	group    *Group
	from, to *driveState
	weight   float64
	// The spread constraints are costly, and are evaluated only for an exchange that would gain.
	isChecked, keepsSpread bool
}

// listTransfers returns up to maxExchangeSlots movable slots of from, with their weights times sign.
func (b *siteBalancer) listTransfers(from, to *driveState, sign float64) []transfer {
	transfers := make([]transfer, 0, 2*maxExchangeSlots)
	for _, group := range from.groups {
		if len(transfers) < maxExchangeSlots && b.canMove(group) {
			transfers = append(transfers, transfer{group: group, from: from, to: to, weight: sign * group.computeWeight(from.Site, b.reservedBytes)})
		}
	}
	return transfers
}

// exchangeSearch finds the moveCount moves between two drives that transfer weight from source to
// destination and leave the lowest load on both.
type exchangeSearch struct {
	*siteBalancer
	source, destination *driveState
	moveCount           int
	chosen              []*transfer
	best                []Move
	bestLoad            float64
}

// extend tries every way to complete the chosen transfers, whose total is weight, from candidates.
func (s *exchangeSearch) extend(candidates []transfer, weight float64) {
	if len(s.chosen) < s.moveCount {
		for index := range candidates {
			s.chosen = append(s.chosen, &candidates[index])
			s.extend(candidates[index+1:], weight+candidates[index].weight)
			s.chosen = s.chosen[:len(s.chosen)-1]
		}
		return
	}
	if load := s.rateTransfer(s.source, s.destination, weight); load < s.bestLoad && s.isChoiceAllowed() {
		s.best, s.bestLoad = nil, load
		for _, chosen := range s.chosen {
			s.best = append(s.best, Move{Group: chosen.group.ID, Slot: slices.Index(chosen.group.Drives, chosen.from.ID), Destination: chosen.to.ID})
		}
	}
}

// isChoiceAllowed reports whether the chosen transfers keep the spread, and each drive can receive its
// slots before it gives up any.
func (s *exchangeSearch) isChoiceAllowed() bool {
	var size float64
	for _, chosen := range s.chosen {
		size += math.Copysign(chosen.group.computeSize(), chosen.weight)
	}
	if !s.isGainLasting(s.source, s.destination, size) {
		return false
	}
	for _, chosen := range s.chosen {
		if !chosen.isChecked {
			chosen.isChecked, chosen.keepsSpread = true, s.keepsSpread(chosen.group, chosen.from, chosen.to)
		}
		var receivedBytes uint64
		for _, other := range s.chosen {
			if other.to == chosen.to {
				receivedBytes += other.group.countSlotBytes(other.to.Site)
			}
		}
		if !chosen.keepsSpread || !s.hasSpaceForMove(chosen.to, receivedBytes) ||
			chosen.to.storedBytes+float64(receivedBytes) > maxExchangeFill*float64(chosen.to.CapacityBytes) {
			return false
		}
	}
	return true
}
