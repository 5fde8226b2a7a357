package repair

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

// headerSearchBlocks is the size of the reads that look for the next stripe after one whose header is lost.
const headerSearchBlocks = 32

// salvageUnit is recoverUnit for a stripe that has no k intact units, or whose partial sums fail
// verification. It reads the stripe from every slot, and decodes each block from the slots in which that
// block is valid. It fails only if too few drives answer.
func (r *rebuild) salvageUnit(ctx context.Context, position uint32) (unit []byte, nextPosition uint32, err error) {
	header, err := r.findNextHeader(ctx, position)
	if err != nil || header.StripeBlock != position {
		return nil, header.StripeBlock, err
	}
	read, err := r.readAllSources(ctx, position, header.BlockCount)
	if err != nil {
		return nil, 0, err
	}
	defer read.release()
	usable := read.answered
	for slot := range read.complete.All() {
		if header.VerifyUnit(slot, read.shards[slot]) != nil {
			usable = usable.Without(slot)
		}
	}
	r.reportDamage(read.answered &^ usable)
	r.missing |= read.answered &^ (usable & read.complete)

	unit, nextPosition = make([]byte, int(header.BlockCount)*drive.BlockSize), position+header.BlockCount
	codeWord := make([][]byte, r.geometry.Width())
	for index := range int(header.BlockCount) {
		var valid erasure.SlotSet
		for slot := range usable.All() {
			if read.states[slot][index] == drive.BlockValid {
				valid, codeWord[slot] = valid.With(slot), read.shards[slot][index*drive.BlockSize:][:drive.BlockSize]
			}
		}
		block := unit[index*drive.BlockSize:][:drive.BlockSize]
		if verified := valid & read.complete; r.geometry.Margin(verified.Without(r.slot)) >= 0 {
			valid = verified
		} else if valid.Contains(r.slot) {
			copy(block, codeWord[r.slot])
			continue
		}
		codeWord[r.slot] = block
		if r.geometry.Reconstruct(codeWord, valid, erasure.SlotSetOf(r.slot)) != nil {
			return nil, nextPosition, nil
		}
	}
	if header.FinishUnit(r.slot, unit) != nil {
		return nil, nextPosition, nil
	}
	return unit, nextPosition, nil
}

// findNextHeader returns the header of the first stripe at or after position. If there is none, only
// StripeBlock is set, to the end of the extent.
func (r *rebuild) findNextHeader(ctx context.Context, position uint32) (extent.UnitHeader, error) {
	for blockCount := uint32(1); position < r.blockCount; position, blockCount = position+blockCount, headerSearchBlocks {
		blockCount = min(blockCount, r.blockCount-position)
		read, err := r.readAllSources(ctx, position, blockCount)
		if err != nil {
			return extent.UnitHeader{}, err
		}
		var header extent.UnitHeader
		for index := uint32(0); index < blockCount && header.BlockCount == 0; index++ {
			header = r.electHeader(read, index, position+index)
		}
		read.release()
		if header.BlockCount != 0 {
			return header, nil
		}
	}
	return extent.UnitHeader{StripeBlock: r.blockCount}, nil
}

// electHeader returns the most frequent header in one block of the slots, or the zero value.
func (r *rebuild) electHeader(read *sourceBlocks, index, stripeBlock uint32) (elected extent.UnitHeader) {
	voteCounts, maxVoteCount := map[string]int{}, 0
	for slot := range read.answered.All() {
		header, err := extent.ParseUnitHeader(read.shards[slot][index*drive.BlockSize:], r.ExtentId, stripeBlock)
		if err != nil || read.states[slot][index] != drive.BlockValid || header.Geometry != r.geometry || header.BlockCount > r.blockCount-stripeBlock {
			continue
		}
		key := fmt.Sprint(header)
		if voteCounts[key]++; voteCounts[key] > maxVoteCount {
			elected, maxVoteCount = header, voteCounts[key]
		}
	}
	return elected
}

func (r *rebuild) readAllSources(ctx context.Context, firstBlock, blockCount uint32) (*sourceBlocks, error) {
	read := r.readSources(ctx, r.findReachableSlots(), firstBlock, blockCount)
	r.countInterSiteBytes(read.answered, int(blockCount)*drive.BlockSize)
	r.response.UnansweredSlots |= uint64(r.geometry.Slots() &^ read.answered)
	if r.geometry.Margin(read.answered) < 0 {
		read.release()
		return nil, fmt.Errorf("%w: block %d: only slots %v answered", erasure.ErrTooFewShards, firstBlock, read.answered)
	}
	return read, nil
}
