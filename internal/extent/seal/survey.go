package seal

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// blockSurvey is what the fenced drives of an open extent hold. Its methods perform no I/O.
type blockSurvey struct {
	states      []drive.BlockStates // By slot. Blocks beyond the end are absent.
	unreachable erasure.SlotSet     // They may hold any block, and may return.
	lost        erasure.SlotSet     // Replaced or failed: they may have held any block, and are not awaited.
	failed      erasure.SlotSet     // The lost slots that still have their drive, which may yet return.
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

// verdict is what a seal does with a stripe. The highest verdict of its blocks applies.
type verdict int

const (
	verdictKeep verdict = iota
	verdictWait
	verdictDrop
)

func (s *blockSurvey) getState(slot int, block uint32) drive.BlockState {
	if int(block) >= len(s.states[slot]) {
		return drive.BlockAbsent
	}
	return s.states[slot][block]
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

// decideVerdict decides the fate of the stripe that contains the block.
func (e blockEvidence) decideVerdict(geometry erasure.Geometry) verdict {
	possible := e.valid.Union(e.unreachable).Union(e.lost)
	switch {
	case geometry.IsDecodable(e.valid):
		return verdictKeep
	case !geometry.IsDecodable(possible):
		return verdictDrop
	case geometry.IsDecodable(e.valid.Union(e.unreachable)):
		// This applies even if no reachable slot has the block: the other site of a two-site stripe may have been restored.
		return verdictWait
	case !mayHaveBeenAcknowledged(geometry, possible):
		return verdictDrop
	default:
		// The stripe is lost, but later stripes may have been acknowledged and must stay.
		return verdictKeep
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

// findSeal walks the stripes from block zero and returns the seal that ends before the first one that
// is proved unacknowledged. Stripes are acknowledged in order, so no later one was acknowledged either.
func (s *blockSurvey) findSeal(extentID uint64, reader sealReader) (seal cluster.Seal, partial []partialStripe, err error) {
	seal.ExtentID = extentID
	geometries := erasure.GroupGeometries(len(s.states))
	for {
		header, err := s.findNextHeader(seal.BlockCount, geometries, reader)
		if err != nil {
			return seal, nil, fmt.Errorf("%w: extent %#x: %w", extent.ErrSealUndecided, extentID, err)
		}
		if header.BlockCount == 0 {
			return seal, partial, nil
		}
		start := header.StripeBlock
		if header.Geometry.Width() != len(s.states) || seal.BlockCount > 0 && header.Geometry != geometries[0] {
			return seal, nil, fmt.Errorf("%w: stripe at block %d of extent %#x has geometry %v, expected %v", format.ErrCorrupt, start, extentID, header.Geometry, geometries)
		}
		geometries = []erasure.Geometry{header.Geometry}

		outcome, complete, isPartial := verdictKeep, header.Geometry.Slots(), false
		for block := start; block < start+header.BlockCount; block++ {
			evidence := s.assessBlock(block)
			if outcome != verdictDrop && evidence.decideVerdict(header.Geometry) == verdictDrop {
				// After the rollback of a whole site, an acknowledged stripe appears unacknowledged.
				// It must stay if failed or former drives can make it decodable.
				evidence.unreachable = evidence.unreachable.Union(s.failed).Union(reader.findFormerHolders(block))
			}
			outcome, complete = max(outcome, evidence.decideVerdict(header.Geometry)), complete.Intersect(evidence.valid)
			isPartial = isPartial || !mayHaveBeenAcknowledged(header.Geometry, evidence.valid.Union(evidence.unreachable).Union(evidence.lost))
		}
		switch outcome {
		case verdictDrop:
			return seal, partial, nil
		case verdictWait:
			return seal, nil, fmt.Errorf("%w: stripe at block %d of extent %#x is in slots %v, and slots %v are unreachable", extent.ErrSealUndecided, start, extentID, complete, s.unreachable)
		}
		if isPartial {
			partial = append(partial, partialStripe{start, header.Geometry.Slots().Subtract(complete.Union(s.unreachable).Union(s.lost))})
		}
		if start != seal.BlockCount {
			complete = erasure.SlotSet{} // The seal now includes a lost stripe.
		}
		seal.Geometry, seal.BlockCount = uint32(header.Geometry), start+header.BlockCount
		seal.MissingSlots = seal.MissingSlots.Union(header.Geometry.Slots().Subtract(complete))
	}
}

// findNextHeader returns the header at block start, or the zero value if the extent ends there. If a
// stripe at start may have been acknowledged in one of geometries, but is lost together with its header,
// waiting cannot help: the result is the next header that any drive has.
func (s *blockSurvey) findNextHeader(start uint32, geometries []erasure.Geometry, reader sealReader) (format.UnitHeader, error) {
	first := s.assessBlock(start)
	if !first.valid.IsEmpty() {
		return reader.readHeader(start)
	}
	// Without a header the seal would end here, so even a failed drive is worth waiting for. So is a former
	// drive, which copies its blocks to the slot's current drive while the extent is open.
	first.unreachable = first.unreachable.Union(s.failed).Union(reader.findFormerHolders(start))
	mayBeLost := false
	for _, geometry := range geometries {
		switch first.decideVerdict(geometry) {
		case verdictWait:
			return format.UnitHeader{}, fmt.Errorf("unreachable slots %v may hold a stripe at block %d", first.unreachable, start)
		case verdictKeep:
			mayBeLost = true
		}
	}
	end := 0
	for _, states := range s.states {
		end = max(end, len(states))
	}
	for block := start + 1; mayBeLost && int(block) < end; block++ {
		if !s.assessBlock(block).valid.IsEmpty() {
			if header, err := reader.readHeader(block); !errors.Is(err, format.ErrCorrupt) {
				return header, err
			}
		}
	}
	return format.UnitHeader{}, nil
}
