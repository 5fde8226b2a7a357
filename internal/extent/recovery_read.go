package extent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// backgroundReadTimeout allows for the wait behind other classes and for rate limits.
const backgroundReadTimeout = time.Minute

// slotContents is everything that the drives of an extent have in one range of blocks.
type slotContents struct {
	extentID uint64
	geometry erasure.Geometry
	blocks   blockRange
	buffers  []*buffer.Buffer // By slot; nil if the drive did not answer.
	survey   blockSurvey      // Indexed from blocks.start.
	awaited  erasure.SlotSet  // Slots with a former drive that did not answer and has not failed.
}

// readAllSlots reads blocks from the medium of every reachable slot, whatever their state. If fewer
// than k slots have all of them, it also reads the former drives of the others.
func (r *Reader) readAllSlots(ctx context.Context, class drive.Class, extentID uint64, geometry erasure.Geometry, blocks blockRange) *slotContents {
	timeout := backgroundReadTimeout
	if class == drive.ClassClient {
		timeout = readTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	clusterMap := r.config.Source.Map()
	contents := newSlotContents(extentID, geometry, blocks)
	runForSlots(geometry.Slots(), func(slot int) {
		contents.addShard(ctx, r.config.Drives, class, drive.LocateShard(clusterMap, extentID, slot))
	})
	var complete erasure.SlotSet
	for slot := range geometry.Slots().All() {
		if contents.buffers[slot] == nil {
			contents.survey.unreachable = contents.survey.unreachable.With(slot)
		} else if contents.survey.states[slot].AllValid() {
			complete = complete.With(slot)
		}
	}
	if geometry.Margin(complete) < 0 {
		contents.addFormerDrives(ctx, r.config.Drives, class, clusterMap, geometry.Slots()&^complete)
	}
	return contents
}

func newSlotContents(extentID uint64, geometry erasure.Geometry, blocks blockRange) *slotContents {
	return &slotContents{
		extentID: extentID, geometry: geometry, blocks: blocks,
		buffers: make([]*buffer.Buffer, geometry.Width()), survey: blockSurvey{states: make([]drive.BlockStates, geometry.Width())},
	}
}

// addShard adds the valid blocks of shard that its slot lacks, and reports whether the drive answered.
// Calls for different slots may overlap.
func (c *slotContents) addShard(ctx context.Context, drives *drive.Client, class drive.Class, shard drive.Shard) bool {
	if shard.NodeID == 0 || !drives.IsReachable(shard.NodeID) {
		return false
	}
	result, states, err := drives.ReadAvailable(ctx, class, shard, c.blocks.start, c.blocks.count())
	if err != nil {
		return false
	}
	if c.buffers[shard.Slot] == nil {
		c.buffers[shard.Slot], c.survey.states[shard.Slot] = result, states
		return true
	}
	defer result.Release()
	for index, state := range states {
		if known := &c.survey.states[shard.Slot][index]; state == drive.BlockValid && *known != drive.BlockValid {
			*known = state
			copy(c.getBlock(shard.Slot, c.blocks.start+uint32(index)), result.Bytes[index*drive.BlockSize:])
		}
	}
	return true
}

// addFormerDrives adds the blocks that remain on the replaced drives of slots. A block never changes
// after it was written, so it is correct on any drive.
func (c *slotContents) addFormerDrives(ctx context.Context, drives *drive.Client, class drive.Class, clusterMap *cluster.Map, slots erasure.SlotSet) {
	var awaited atomic.Uint64
	runForSlots(slots, func(slot int) {
		for _, former := range clusterMap.Groups[cluster.ExtentGroupID(c.extentID)].GetFormerDrives() {
			shard := drive.Shard{Address: drive.LocateDrive(clusterMap, former.DriveId), ExtentID: c.extentID, Slot: slot}
			if int(former.Slot) == slot && !c.addShard(ctx, drives, class, shard) && clusterMap.IsDriveUsable(former.DriveId) {
				awaited.Or(1 << slot)
			}
		}
	})
	c.awaited = erasure.SlotSet(awaited.Load())
}

func (c *slotContents) release() {
	for _, result := range c.buffers {
		result.Release()
	}
}

// explainShortage returns the error for a block that is valid in too few slots.
func (c *slotContents) explainShortage(block uint32, valid erasure.SlotSet, neededCount int) error {
	cause, unreachable := ErrCorrupt, c.survey.unreachable|c.awaited
	if (valid | unreachable).Count() >= neededCount {
		cause = ErrUnavailable
	}
	return fmt.Errorf("%w: block %d is valid in slots %v, slots %v are unreachable, and %d are needed", cause, block, valid, unreachable, neededCount)
}

// electHeader returns the unit header that most slots have in block.
func (c *slotContents) electHeader(block uint32) (UnitHeader, error) {
	var elected UnitHeader
	voteCounts, mostVotes := map[string]int{}, 0
	for slot := range c.survey.assessBlock(block - c.blocks.start).valid.All() {
		header, err := ParseUnitHeader(c.getBlock(slot, block), c.extentID, block)
		if err != nil || header.Geometry != c.geometry {
			continue
		}
		encoded := string(header.encode())
		if voteCounts[encoded]++; voteCounts[encoded] > mostVotes {
			elected, mostVotes = header, voteCounts[encoded]
		}
	}
	if mostVotes == 0 {
		return elected, c.explainShortage(block, 0, 1)
	}
	return elected, nil
}

func (c *slotContents) getBlock(slot int, block uint32) []byte {
	return blockWindow{c.blocks.start, c.buffers[slot].Bytes}.slice(blockRange{block, block + 1})
}

// unitClasses divides the slots that answered by the state of their unit of one stripe.
type unitClasses struct {
	correct    erasure.SlotSet
	wrong      erasure.SlotSet // Valid blocks, but other contents than the writer's.
	incomplete erasure.SlotSet // Absent or corrupt blocks.
}

// classifyUnits compares the units of a whole stripe with its header.
func (c *slotContents) classifyUnits() (classes unitClasses) {
	header, headerErr := c.electHeader(c.blocks.start)
	for slot, unit := range c.buffers {
		switch {
		case unit == nil:
		case !c.survey.states[slot].AllValid():
			classes.incomplete = classes.incomplete.With(slot)
		case headerErr == nil && header.VerifyUnit(slot, unit.Bytes) == nil:
			classes.correct = classes.correct.With(slot)
		default:
			classes.wrong = classes.wrong.With(slot)
		}
	}
	return classes
}

// isCodeWord reports whether the units in slots agree with each other.
func (c *slotContents) isCodeWord(slots erasure.SlotSet) bool {
	codeWord := make([][]byte, c.geometry.Width())
	for block := c.blocks.start; block < c.blocks.end; block++ {
		for slot := range slots.All() {
			codeWord[slot] = c.getBlock(slot, block)[:drive.BlockPayloadSize]
		}
		if !c.geometry.IsCodeWord(codeWord, slots) {
			return false
		}
	}
	return true
}

// tryDecodings calls decodeAndVerify with classes. If that fails and the correct units disagree, their
// writer has encoded one of them wrongly, and it is called again without each one until it succeeds.
func (c *slotContents) tryDecodings(classes unitClasses, decodeAndVerify func(unitClasses) error) error {
	err := decodeAndVerify(classes)
	if errors.Is(err, ErrCorrupt) && !c.isCodeWord(classes.correct) {
		for slot := range classes.correct.All() {
			if decodeAndVerify(unitClasses{correct: classes.correct.Without(slot)}) == nil {
				return nil
			}
		}
	}
	return err
}

// decodeSegment returns a new window with the blocks of needed. Without k correct units it decodes
// each block from the slots in which that block is valid, which tolerates damage in more slots than
// the code has parity.
func (c *slotContents) decodeSegment(needed segment, classes unitClasses) (blockWindow, error) {
	decoded := blockWindow{needed.blocks.start, make([]byte, int(needed.blocks.count())*drive.BlockSize)}
	codeWord := make([][]byte, c.geometry.Width())
	for block := needed.blocks.start; block < needed.blocks.end; block++ {
		sources := classes.correct
		if c.geometry.Margin(sources) < 0 {
			sources = c.survey.assessBlock(block-c.blocks.start).valid &^ classes.wrong
		}
		codeWord[needed.slot] = decoded.slice(blockRange{block, block + 1})
		if sources.Contains(needed.slot) {
			copy(codeWord[needed.slot], c.getBlock(needed.slot, block))
			continue
		}
		if c.geometry.Margin(sources) < 0 {
			return decoded, c.explainShortage(block, sources, c.geometry.DataShards())
		}
		for slot := range sources.All() {
			codeWord[slot] = c.getBlock(slot, block)
		}
		if err := c.geometry.Reconstruct(codeWord, sources, erasure.SlotSetOf(needed.slot)); err != nil {
			return decoded, err
		}
	}
	return decoded, nil
}

// recoverSegments is the last resort of a read. It reads the whole stripe from all slots, which exposes
// units with wrong contents under valid trailers.
func (r *Reader) recoverSegments(ctx context.Context, extentID uint64, layout stripeLayout, segments []segment, consume func([]blockWindow) error) error {
	contents := r.readAllSlots(ctx, r.class, extentID, layout.geometry, layout.blocks)
	defer contents.release()
	classes := contents.classifyUnits()
	r.damage.report(extentID, classes.wrong)
	for slot := range classes.incomplete.All() {
		shard := drive.LocateShard(r.config.Source.Map(), extentID, slot)
		r.damage.reportReadError(shard, layout.blocks, contents.survey.states[slot].Err(layout.blocks.start))
	}

	err := contents.tryDecodings(classes, func(classes unitClasses) (err error) {
		windows := make([]blockWindow, layout.geometry.Width())
		for _, needed := range segments {
			if windows[needed.slot], err = contents.decodeSegment(needed, classes); err != nil {
				return err
			}
		}
		return consume(windows)
	})
	if err == nil {
		r.metrics.degradedReads.Inc()
	}
	return err
}
