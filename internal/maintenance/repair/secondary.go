package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/rpc"
)

// maxSecondarySlots bounds the memory of a rebuild, which holds about four windows for each slot.
const maxSecondarySlots = 5

// secondaryShard is a further missing shard of a rebuild's extent. It is computed from the source reads of the
// primary shard, so it costs one more partial sum and no read.
//
// It only appends to its file, and only while the rebuild decodes consecutive windows. After a gap or any failure the rebuild
// continues without it, and a later task completes its file. Its calls to the drive run one at a time, during the next source reads.
type secondaryShard struct {
	destination drive.Shard
	decoded     unitReader
	// nextBlock is the end of the verified units. They are synced if driveCall has succeeded.
	nextBlock uint32
	driveCall errgroup.Group
}

// startSecondaries prepares those files of slots that end at firstBlock, and whose drives answer within a time slice.
func (r *rebuild) startSecondaries(ctx context.Context, slots erasure.SlotSet, generation uint64, firstBlock uint32) {
	ctx, cancel := context.WithTimeout(ctx, timeSlice)
	defer cancel()
	for slot := range slots.Intersect(r.online).Without(r.slot).Lowest(maxSecondarySlots).All() {
		secondary := &secondaryShard{
			destination: r.locateShard(slot), nextBlock: firstBlock,
			decoded: unitReader{extentID: r.ExtentId, slot: slot, endBlock: r.blockCount, firstBlock: firstBlock},
		}
		secondary.startDriveCall(ctx, func(ctx context.Context) error {
			blockCount, err := r.service.prepareDestination(ctx, secondary.destination, generation)
			if err == nil && blockCount != firstBlock {
				return fmt.Errorf("the file has %d blocks, expected %d", blockCount, firstBlock)
			}
			return err
		})
		r.secondaries = append(r.secondaries, secondary)
	}
	r.updateSecondaries(func(secondary *secondaryShard) error { return secondary.driveCall.Wait() })
}

func (s *secondaryShard) startDriveCall(ctx context.Context, call func(context.Context) error) {
	s.driveCall.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return call(ctx)
	})
}

// updateSecondaries calls update for each secondary shard in the order of the slots, and abandons those for which it fails.
func (r *rebuild) updateSecondaries(update func(*secondaryShard) error) {
	var remaining []*secondaryShard
	for _, secondary := range r.secondaries {
		if err := update(secondary); err != nil {
			secondary.decoded.discard()
			r.service.config.Logger.Debug("shard is left to a rebuild of its own", "shard", secondary.destination, "error", err)
		} else {
			remaining = append(remaining, secondary)
		}
	}
	r.secondaries = remaining
}

func (r *rebuild) listSecondarySlots() (slots erasure.SlotSet) {
	for _, secondary := range r.secondaries {
		slots = slots.With(secondary.destination.Slot)
	}
	return slots
}

// selectSecondaries keeps the secondary shards that the window at firstBlock can continue from r.sources.
func (r *rebuild) selectSecondaries(firstBlock uint32) {
	remoteSources := r.sources.OutsideSite(erasure.SlotSite(r.slot))
	r.updateSecondaries(func(secondary *secondaryShard) error {
		switch secondarySite := erasure.SlotSite(secondary.destination.Slot); {
		case secondary.decoded.getBufferEnd() != firstBlock:
			return fmt.Errorf("the window starts at block %d, expected %d", firstBlock, secondary.decoded.getBufferEnd())
		case !r.geometry.IsDecodable(r.sources.Without(secondary.destination.Slot)):
			return fmt.Errorf("%w: slots %v", erasure.ErrTooFewShards, r.sources)
		case secondarySite != r.site && r.drives.Scheduler().IsSiteCongested(secondarySite):
			return errors.New("the link with its site is congested, and a rebuild there needs one transfer less")
		case countSites(remoteSources) > 1: // With the primary shard as a local source, one transfer may suffice.
			return errors.New("the sources need two inter-site transfers")
		}
		return nil
	})
}

// appendToSecondaries gives each remaining secondary shard its window. windows has windowBytes for each of slots.
func (r *rebuild) appendToSecondaries(ctx context.Context, slots erasure.SlotSet, windows []byte, windowBytes int) {
	order := slices.Collect(slots.All())
	r.updateSecondaries(func(secondary *secondaryShard) error {
		window := windows[slices.Index(order, secondary.destination.Slot)*windowBytes:][:windowBytes]
		if err := secondary.driveCall.Wait(); err != nil {
			return err
		}
		firstBlock := secondary.nextBlock
		units, err := secondary.cutUnits(ctx, window)
		if len(units) > 0 {
			blocks := rpc.Payload{Buffer: secondary.decoded.buffer.Retain(), Bytes: units}
			secondary.startDriveCall(ctx, func(ctx context.Context) error {
				defer blocks.Release()
				return r.writeUnits(ctx, secondary.destination, firstBlock, firstBlock, blocks)
			})
		}
		return err
	})
}

// cutUnits returns the verified units that window completes, and advances nextBlock past them.
func (s *secondaryShard) cutUnits(ctx context.Context, window []byte) ([]byte, error) {
	s.decoded.fetch = func(_ context.Context, firstBlock uint32, blocks []byte) (drive.BlockStates, error) {
		copy(blocks, window)
		return s.decoded.addTrailers(firstBlock, blocks), nil
	}
	start := s.decoded.getBufferEnd()
	end := start + uint32(len(window)/drive.BlockSize)
	if err := s.decoded.extendBuffer(ctx, s.nextBlock, start, end); err != nil {
		return nil, err
	}
	for s.decoded.hasUnit(s.nextBlock) {
		unit, err := s.decoded.readUnit(ctx, s.nextBlock, end)
		if err != nil {
			return nil, err
		}
		s.nextBlock += uint32(len(unit) / drive.BlockSize)
	}
	if end-s.nextBlock > format.MaxUnitBlockCount {
		return nil, fmt.Errorf("%w: no unit starts at block %d", format.ErrCorrupt, s.nextBlock)
	}
	return s.decoded.buffer.Bytes[:(s.nextBlock-s.decoded.firstBlock)*drive.BlockSize], nil
}

// finishSecondaries returns the secondary slots that are verified and synced up to endBlock.
func (r *rebuild) finishSecondaries(ctx context.Context, endBlock uint32) erasure.SlotSet {
	r.updateSecondaries(func(secondary *secondaryShard) error {
		if err := secondary.driveCall.Wait(); err != nil {
			return err
		}
		if secondary.nextBlock != endBlock {
			return fmt.Errorf("the verified units end at block %d, expected %d", secondary.nextBlock, endBlock)
		}
		if endBlock == r.blockCount {
			secondary.startDriveCall(ctx, func(ctx context.Context) error { return r.service.closeDestination(ctx, secondary.destination) })
		}
		return secondary.driveCall.Wait()
	})
	return r.listSecondarySlots()
}
