package seal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// blockSurvey is what the fenced drives of an open extent hold. Its methods perform no I/O.
type blockSurvey struct {
	states      []drive.BlockStates // By slot, from prefix.BlockCount. Blocks beyond the end are absent.
	unreachable erasure.SlotSet     // They may hold any block, and may return.
	lost        erasure.SlotSet     // Replaced or failed: they may have held any block, and are not awaited.
	failed      erasure.SlotSet     // The lost slots that still have their drive, which may yet return.
	// prefix is a provisional seal whose blocks were not surveyed, or zero.
	prefix cluster.Seal
	// provisionalEnd is the length of the recorded provisional seal, or nil. The survey behind that seal has shown that the
	// stripe at this block was not durable. Slots that were replaced or stopped since then do not refute that.
	provisionalEnd *uint32
}

// sealReader performs the reads that findSeal needs beyond the survey.
type sealReader struct {
	readHeader func(block uint32) (format.UnitHeader, error)
	// findFormerHolders returns the replaced slots whose former drives hold block, or may return with it.
	findFormerHolders func(block uint32) erasure.SlotSet
}

// blockEvidence classifies the slots of one block index. The remaining slots never synced that block.
type blockEvidence struct {
	valid, unreachable, lost erasure.SlotSet
}

// decision is what a seal does with a stripe. The highest decision of its blocks applies.
type decision int

const (
	decisionKeep decision = iota
	decisionWait
	decisionDrop
)

func (s *blockSurvey) getState(slot int, block uint32) drive.BlockState {
	index := int(block - s.prefix.BlockCount)
	if index >= len(s.states[slot]) {
		return drive.BlockAbsent
	}
	return s.states[slot][index]
}

func (s *blockSurvey) assessBlock(block uint32) blockEvidence {
	evidence := blockEvidence{unreachable: s.unreachable, lost: s.lost}
	for slot := range s.states {
		switch s.getState(slot, block) {
		case drive.BlockValid:
			evidence.valid = evidence.valid.With(slot)
		case drive.BlockCorrupt: // A torn write looks like a synced block with bit rot.
			evidence.lost = evidence.lost.With(slot)
		}
	}
	return evidence
}

// gatherEvidence is assessBlock for a decision. If the seal could end at block, failed and former drives count as
// unreachable, so that it waits for those that can make the stripe decodable. After the rollback of a whole site, an
// acknowledged stripe appears unacknowledged. A former drive copies its blocks to the slot while the extent is open.
func (s *blockSurvey) gatherEvidence(block uint32, geometries []erasure.Geometry, reader sealReader) blockEvidence {
	evidence := s.assessBlock(block)
	if evidence.valid.IsEmpty() || evidence.hasDecision(geometries, decisionDrop) {
		evidence.unreachable = evidence.unreachable.Union(s.failed).Union(reader.findFormerHolders(block))
	}
	return evidence
}

func (e blockEvidence) findPossibleHolders() erasure.SlotSet {
	return e.valid.Union(e.unreachable).Union(e.lost)
}

// hasDecision reports whether any of geometries gives the expected decision.
func (e blockEvidence) hasDecision(geometries []erasure.Geometry, expected decision) bool {
	return slices.ContainsFunc(geometries, func(geometry erasure.Geometry) bool { return e.decideStripe(geometry) == expected })
}

// mayBeDurable reports whether the block can have been acknowledged in one of geometries if no drive was rolled back.
func (e blockEvidence) mayBeDurable(geometries []erasure.Geometry) bool {
	return slices.ContainsFunc(geometries, func(geometry erasure.Geometry) bool { return geometry.IsDurable(e.findPossibleHolders()) })
}

// decideStripe decides the fate of the stripe that contains the block.
func (e blockEvidence) decideStripe(geometry erasure.Geometry) decision {
	possible := e.findPossibleHolders()
	switch {
	case geometry.IsDecodable(e.valid):
		return decisionKeep
	case !geometry.IsDecodable(possible):
		return decisionDrop
	case geometry.IsDecodable(e.valid.Union(e.unreachable)):
		// This applies even if no reachable slot has the block: the other site of a two-site stripe may have been restored.
		return decisionWait
	case !mayHaveBeenAcknowledged(geometry, possible):
		return decisionDrop
	default:
		// The stripe is lost, but later stripes may have been acknowledged and must stay.
		return decisionKeep
	}
}

// mayHaveBeenAcknowledged allows for one more drive that synced the block and was rolled back.
func mayHaveBeenAcknowledged(geometry erasure.Geometry, possible erasure.SlotSet) bool {
	for slot := range geometry.Slots().All() {
		if geometry.IsDurable(possible.With(slot)) {
			return true
		}
	}
	return false
}

// partialStripe was never acknowledged, but is decodable and therefore kept.
type partialStripe struct {
	start   uint32
	lacking erasure.SlotSet // Slots that answered and do not have the whole unit.
}

// partialStripes are those of one seal.
type partialStripes struct {
	stripes []partialStripe
	// otherMissing has the missing slots of the seal that would lack blocks even with the units of stripes.
	otherMissing erasure.SlotSet
}

// stripeEvidence combines the evidence of the blocks of one stripe.
type stripeEvidence struct {
	header   format.UnitHeader // Zero if no drive has one. The decision is then not decisionKeep.
	decision decision
	complete erasure.SlotSet
	awaited  erasure.SlotSet
	// isPartial is set if the stripe was not acknowledged, even if one drive was rolled back.
	isPartial    bool
	mayBeDurable bool
	// mayBeLost is set if no header is left, but lost slots may have held an acknowledged stripe.
	mayBeLost bool
	// isDestroyed is set if the header is corrupt in so many slots that the stripe was probably acknowledged.
	isDestroyed bool
}

// findSeal walks the stripes after s.prefix and returns the seal that ends before the first one that
// is proved unacknowledged. Stripes are acknowledged in order, so no later one was acknowledged either.
//
// If a stripe must wait for drives, the error is ErrSealUndecided. The seal is then provisional, and ends before
// the first undecodable stripe that was unacknowledged unless a drive was rolled back. If that position is unknown,
// IsProvisional is not set, and the seal is void.
func (s *blockSurvey) findSeal(extentID uint64, reader sealReader) (seal cluster.Seal, partial partialStripes, waitErr error) {
	seal = s.prefix
	seal.ExtentID = extentID
	geometries := erasure.GroupGeometries(len(s.states))
	for {
		if seal.BlockCount > 0 {
			geometries = []erasure.Geometry{erasure.Geometry(seal.Geometry)}
		}
		stripe, err := s.findNextStripe(seal.BlockCount, geometries, reader)
		if err != nil {
			return cluster.Seal{}, partialStripes{}, fmt.Errorf("%w: extent %#x: %w", extent.ErrSealUndecided, extentID, err)
		}
		if s.provisionalEnd != nil && *s.provisionalEnd == seal.BlockCount {
			stripe.mayBeDurable, stripe.mayBeLost = false, false
		}
		header := stripe.header
		var lacking erasure.SlotSet
		if stripe.decision == decisionWait {
			waitErr = cmp.Or(waitErr, fmt.Errorf("%w: stripe at block %d of extent %#x is in slots %v, and slots %v are unreachable",
				extent.ErrSealUndecided, seal.BlockCount, extentID, stripe.complete, stripe.awaited))
		}
		switch {
		case stripe.decision == decisionDrop, stripe.decision == decisionWait && !stripe.mayBeDurable:
			if seal.IsProvisional = waitErr != nil; seal.IsProvisional {
				waitErr = fmt.Errorf("%w: %w", extent.ErrSealProvisional, waitErr)
			}
			seal.MayBeLost = stripe.isDestroyed || stripe.mayBeLost && seal.BlockCount == 0
			return seal, partial, waitErr
		case header.BlockCount == 0:
			return cluster.Seal{}, partialStripes{}, waitErr
		case stripe.isPartial:
			lacking = header.Geometry.Slots().Subtract(stripe.complete.Union(s.unreachable).Union(s.lost))
			partial.stripes = append(partial.stripes, partialStripe{header.StripeBlock, lacking})
		}
		if header.StripeBlock != seal.BlockCount {
			stripe.complete, lacking = erasure.SlotSet{}, erasure.SlotSet{} // The seal now includes a lost stripe.
		}
		seal.Geometry = uint32(header.Geometry)
		seal.BlockCount = header.StripeBlock + header.BlockCount
		seal.MissingSlots = seal.MissingSlots.Union(header.Geometry.Slots().Subtract(stripe.complete))
		partial.otherMissing = partial.otherMissing.Union(header.Geometry.Slots().Subtract(stripe.complete.Union(lacking)))
	}
}

// findNextStripe returns the stripe at block start. If that may have been acknowledged in one of geometries, but is
// lost together with its header, waiting cannot help: the result is the next stripe whose header any drive has.
func (s *blockSurvey) findNextStripe(start uint32, geometries []erasure.Geometry, reader sealReader) (stripeEvidence, error) {
	if !s.assessBlock(start).valid.IsEmpty() {
		header, err := reader.readHeader(start)
		if err != nil {
			return stripeEvidence{}, err
		}
		return s.assessStripe(header, geometries, reader)
	}
	first := s.gatherEvidence(start, geometries, reader)
	if first.hasDecision(geometries, decisionWait) {
		return stripeEvidence{decision: decisionWait, awaited: first.unreachable, mayBeDurable: first.mayBeDurable(geometries)}, nil
	}
	mayBeLost := first.hasDecision(geometries, decisionKeep)
	end := 0
	for _, states := range s.states {
		end = max(end, int(s.prefix.BlockCount)+len(states))
	}
	for block := start + 1; mayBeLost && int(block) < end; block++ {
		if s.assessBlock(block).valid.IsEmpty() {
			continue
		}
		if header, err := reader.readHeader(block); err == nil {
			return s.assessStripe(header, geometries, reader)
		} else if !errors.Is(err, format.ErrCorrupt) {
			return stripeEvidence{}, err
		}
	}
	isDestroyed := first.lost != s.lost && blockEvidence{lost: first.lost}.mayBeDurable(geometries)
	return stripeEvidence{decision: decisionDrop, mayBeLost: first.mayBeDurable(geometries) && !s.lost.IsEmpty(), isDestroyed: isDestroyed}, nil
}

// assessStripe returns the evidence of the stripe of header. A single element of geometries is that of the earlier stripes.
func (s *blockSurvey) assessStripe(header format.UnitHeader, geometries []erasure.Geometry, reader sealReader) (stripeEvidence, error) {
	if header.Geometry.Width() != len(s.states) || len(geometries) == 1 && header.Geometry != geometries[0] {
		return stripeEvidence{}, fmt.Errorf("%w: stripe at block %d has geometry %v, expected %v", format.ErrCorrupt, header.StripeBlock, header.Geometry, geometries)
	}
	geometries = []erasure.Geometry{header.Geometry}
	stripe := stripeEvidence{header: header, complete: header.Geometry.Slots(), mayBeDurable: true}
	for block := header.StripeBlock; block < header.StripeBlock+header.BlockCount && stripe.decision != decisionDrop; block++ {
		evidence := s.gatherEvidence(block, geometries, reader)
		stripe.decision = max(stripe.decision, evidence.decideStripe(header.Geometry))
		stripe.complete = stripe.complete.Intersect(evidence.valid)
		stripe.awaited = stripe.awaited.Union(evidence.unreachable)
		stripe.isPartial = stripe.isPartial || !mayHaveBeenAcknowledged(header.Geometry, evidence.findPossibleHolders())
		stripe.mayBeDurable = stripe.mayBeDurable && evidence.mayBeDurable(geometries)
	}
	return stripe, nil
}
