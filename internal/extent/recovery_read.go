package extent

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// slotContents is everything that the drives of an extent have in one range of blocks.
type slotContents struct {
	blocks  blockRange
	buffers []*buffer.Buffer // By slot; nil if the drive did not answer.
	survey  blockSurvey      // Indexed from blocks.start.
}

// readAllSlots reads blocks from the medium of every reachable slot, whatever their state.
func (r *Reader) readAllSlots(ctx context.Context, extentID uint64, geometry erasure.Geometry, blocks blockRange) *slotContents {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	clusterMap := r.config.Source.Map()
	contents := &slotContents{blocks, make([]*buffer.Buffer, geometry.Width()), blockSurvey{states: make([]drive.BlockStates, geometry.Width())}}
	runForSlots(geometry.Slots(), func(slot int) {
		if shard := drive.LocateShard(clusterMap, extentID, slot); shard.NodeID != 0 && r.config.Drives.IsReachable(shard.NodeID) {
			if result, states, err := r.config.Drives.ReadAvailable(ctx, r.class, shard, blocks.start, blocks.count()); err == nil {
				contents.buffers[slot], contents.survey.states[slot] = result, states
			}
		}
	})
	for slot := range geometry.Slots().All() {
		if contents.buffers[slot] == nil {
			contents.survey.unreachable = contents.survey.unreachable.With(slot)
		}
	}
	return contents
}

func (c *slotContents) release() {
	for _, result := range c.buffers {
		result.Release()
	}
}

// explainShortage returns the error for a block that is valid in too few slots.
func (c *slotContents) explainShortage(block uint32, valid erasure.SlotSet, neededCount int) error {
	cause := ErrCorrupt
	if (valid | c.survey.unreachable).Count() >= neededCount {
		cause = ErrUnavailable
	}
	return fmt.Errorf("%w: block %d is valid in slots %v, slots %v are unreachable, and %d are needed", cause, block, valid, c.survey.unreachable, neededCount)
}

// electHeader returns the unit header that most slots have in their first block.
func (c *slotContents) electHeader(extentID uint64) (UnitHeader, error) {
	var elected UnitHeader
	voteCounts, mostVotes := map[string]int{}, 0
	for slot := range c.survey.assessBlock(0).valid.All() {
		header, err := ParseUnitHeader(c.buffers[slot].Bytes, extentID, c.blocks.start)
		if err != nil {
			continue
		}
		encoded := string(header.encode())
		if voteCounts[encoded]++; voteCounts[encoded] > mostVotes {
			elected, mostVotes = header, voteCounts[encoded]
		}
	}
	if mostVotes == 0 {
		return elected, c.explainShortage(c.blocks.start, 0, 1)
	}
	return elected, nil
}

// classifyUnits compares the units of a whole stripe with its header. A wrong unit has valid blocks
// but other contents than the writer's. An incomplete unit has absent or corrupt blocks.
func (c *slotContents) classifyUnits(extentID uint64) (correct, wrong, incomplete erasure.SlotSet) {
	header, headerErr := c.electHeader(extentID)
	for slot, unit := range c.buffers {
		switch {
		case unit == nil:
		case !c.survey.states[slot].AllValid():
			incomplete = incomplete.With(slot)
		case headerErr == nil && header.VerifyUnit(slot, unit.Bytes) == nil:
			correct = correct.With(slot)
		default:
			wrong = wrong.With(slot)
		}
	}
	return correct, wrong, incomplete
}

// recoverSegments is the last resort of a read. It reads the whole stripe from all slots, which exposes
// units with wrong contents under valid trailers, and decodes block by block, which tolerates damage in
// more slots than the code has parity as long as it is in different blocks.
func (r *Reader) recoverSegments(ctx context.Context, extentID uint64, layout stripeLayout, segments []segment, consume func([]blockWindow) error) error {
	geometry := layout.geometry
	contents := r.readAllSlots(ctx, extentID, geometry, layout.blocks)
	defer contents.release()
	correct, wrong, incomplete := contents.classifyUnits(extentID)
	r.damage.report(extentID, wrong|incomplete)

	windows, shards := make([]blockWindow, geometry.Width()), make([][]byte, geometry.Width())
	for slot := range geometry.Slots().All() {
		if contents.buffers[slot] == nil {
			contents.buffers[slot] = buffer.Get(int(layout.blocks.count()) * drive.BlockSize)
		}
		windows[slot] = blockWindow{layout.blocks.start, contents.buffers[slot].Bytes}
	}
	for _, needed := range segments {
		for block := needed.blocks.start; block < needed.blocks.end; block++ {
			sources := correct
			if geometry.Margin(correct) < 0 {
				sources = contents.survey.assessBlock(block-layout.blocks.start).valid &^ wrong
			}
			if sources.Contains(needed.slot) {
				continue
			}
			for slot := range geometry.Slots().All() {
				shards[slot] = windows[slot].slice(blockRange{block, block + 1})
			}
			if err := geometry.Reconstruct(shards, sources, erasure.SlotSetOf(needed.slot)); errors.Is(err, erasure.ErrTooFewShards) {
				return contents.explainShortage(block, sources, geometry.DataShards())
			} else if err != nil {
				return err
			}
		}
	}
	r.metrics.degradedReads.Inc()
	return consume(windows)
}
