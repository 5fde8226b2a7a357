package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// backgroundReadTimeout allows for the wait behind other classes and for rate limits.
const backgroundReadTimeout = time.Minute

// maxRecoveryBytes bounds the blocks that a Reader holds from all slots at once. A repacked stripe has up to 55 MiB.
const maxRecoveryBytes = 128 << 20

// slotContents is everything that the drives of an extent have in one range of blocks.
type slotContents struct {
	extentID      uint64
	geometry      erasure.Geometry
	blocks        format.BlockRange
	buffers       []*buffer.Buffer    // By slot; nil if the drive did not answer.
	states        []drive.BlockStates // By slot, indexed from blocks.Start.
	unreachable   erasure.SlotSet
	awaited       erasure.SlotSet // Slots with a former drive that did not answer and has not failed.
	unresponsive  erasure.SlotSet // Slots with a current or former drive that is online and did not answer.
	releaseMemory func()
	// mismatchOffset is the block at which isCodeWord last failed, and starts next, relative to blocks.Start.
	mismatchOffset uint32
}

// readAllSlots reads blocks from the medium of every reachable slot, whatever their state. If fewer
// than k independent slots have all of them, it also reads the former drives of the others. The caller releases the
// result before it calls the Reader again, because that call may wait for the memory.
func (r *Reader) readAllSlots(ctx context.Context, class drive.Class, extentID uint64, geometry erasure.Geometry, blocks format.BlockRange) *slotContents {
	contents := newSlotContents(extentID, geometry, blocks)
	byteCount := min(int64(blocks.Count())*drive.BlockSize*int64(geometry.Width()), maxRecoveryBytes)
	if r.recoveryMemory.Acquire(ctx, byteCount) != nil {
		contents.unreachable, contents.unresponsive = geometry.Slots(), geometry.Slots()
		return contents
	}
	contents.releaseMemory = sync.OnceFunc(func() { r.recoveryMemory.Release(byteCount) })
	timeout := backgroundReadTimeout
	if class == drive.ClassClient {
		timeout = readTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	clusterMap := r.config.Source.Map()
	extent.RunForSlots(geometry.Slots(), func(slot int) {
		contents.addShard(ctx, r.config.Drives, class, drive.LocateShard(clusterMap, extentID, slot))
	})
	var complete erasure.SlotSet
	for slot := range geometry.Slots().All() {
		if contents.buffers[slot] == nil {
			contents.unreachable = contents.unreachable.With(slot)
		} else if contents.states[slot].AllValid() {
			complete = complete.With(slot)
		}
	}
	contents.unresponsive = contents.unreachable.Intersect(clusterMap.FindOnlineSlots(clusterMap.Groups[cluster.ExtentGroupID(extentID)]))
	if !geometry.IsDecodable(complete) {
		contents.addFormerDrives(ctx, r.config.Drives, class, clusterMap, geometry.Slots().Subtract(complete))
	}
	return contents
}

func newSlotContents(extentID uint64, geometry erasure.Geometry, blocks format.BlockRange) *slotContents {
	return &slotContents{
		extentID: extentID, geometry: geometry, blocks: blocks, releaseMemory: func() {},
		buffers: make([]*buffer.Buffer, geometry.Width()), states: make([]drive.BlockStates, geometry.Width()),
	}
}

// addShard adds the valid blocks of shard that its slot lacks, and reports whether the drive answered.
// Calls for different slots may overlap.
func (c *slotContents) addShard(ctx context.Context, drives *drive.Client, class drive.Class, shard drive.Shard) bool {
	if shard.NodeID == 0 || !drives.IsReachable(shard.NodeID) {
		return false
	}
	result, states, err := drives.ReadAvailable(ctx, class, shard, c.blocks.Start, c.blocks.Count())
	if err != nil {
		return false
	}
	if c.buffers[shard.Slot] == nil {
		c.buffers[shard.Slot], c.states[shard.Slot] = result, states
		return true
	}
	defer result.Release()
	for index, state := range states {
		if known := &c.states[shard.Slot][index]; state == drive.BlockValid && *known != drive.BlockValid {
			*known = state
			copy(c.getBlock(shard.Slot, c.blocks.Start+uint32(index)), result.Bytes[index*drive.BlockSize:])
		}
	}
	return true
}

// addFormerDrives adds the blocks that remain on the replaced drives of slots. A block never changes
// after it was written, so it is correct on any drive.
func (c *slotContents) addFormerDrives(ctx context.Context, drives *drive.Client, class drive.Class, clusterMap *cluster.Map, slots erasure.SlotSet) {
	var mutex sync.Mutex
	extent.RunForSlots(slots, func(slot int) {
		for _, former := range clusterMap.Groups[cluster.ExtentGroupID(c.extentID)].GetFormerDrives() {
			shard := drive.Shard{Address: drive.LocateDrive(clusterMap, former.DriveId), ExtentID: c.extentID, Slot: slot}
			if int(former.Slot) == slot && !c.addShard(ctx, drives, class, shard) && clusterMap.IsDriveUsable(former.DriveId) {
				mutex.Lock()
				c.awaited = c.awaited.With(slot)
				if clusterMap.IsDriveOnline(former.DriveId) {
					c.unresponsive = c.unresponsive.With(slot)
				}
				mutex.Unlock()
			}
		}
	})
}

// FindFormerHolders returns those of the replaced slots whose former drives hold block, or may return with it.
func FindFormerHolders(ctx context.Context, drives *drive.Client, class drive.Class, clusterMap *cluster.Map, extentID uint64, replaced erasure.SlotSet, block uint32) erasure.SlotSet {
	width := len(clusterMap.Groups[cluster.ExtentGroupID(extentID)].DriveIds)
	contents := newSlotContents(extentID, erasure.DefaultGeometry(width), format.BlockRange{Start: block, End: block + 1})
	defer contents.release()
	contents.addFormerDrives(ctx, drives, class, clusterMap, replaced)
	return contents.findValidSlots(block).Union(contents.awaited)
}

func (c *slotContents) findValidSlots(block uint32) (valid erasure.SlotSet) {
	index := int(block - c.blocks.Start)
	for slot, states := range c.states {
		if index < len(states) && states[index] == drive.BlockValid {
			valid = valid.With(slot)
		}
	}
	return valid
}

// release is idempotent.
func (c *slotContents) release() {
	for _, result := range c.buffers {
		result.Release()
	}
	clear(c.buffers)
	c.releaseMemory()
}

// explainShortage returns the error for a block that is valid in too few slots. isSufficient tells whether
// the unreachable slots could make up for that.
func (c *slotContents) explainShortage(block uint32, valid erasure.SlotSet, isSufficient func(erasure.SlotSet) bool) error {
	cause, unreachable := format.ErrCorrupt, c.unreachable.Union(c.awaited)
	if isSufficient(valid.Union(c.unresponsive)) {
		cause = extent.ErrUnavailable
	} else if isSufficient(valid.Union(unreachable)) {
		cause = extent.ErrDrivesOffline
	}
	return fmt.Errorf("%w: block %d of geometry %v is valid only in slots %v, and slots %v are unreachable", cause, block, c.geometry, valid, unreachable)
}

// electHeader returns the unit header that most slots have in block.
func (c *slotContents) electHeader(block uint32) (format.UnitHeader, error) {
	var elected format.UnitHeader
	voteCounts, mostVotes := map[string]int{}, 0
	for slot := range c.findValidSlots(block).All() {
		header, err := format.ParseUnitHeader(c.getBlock(slot, block), c.extentID, block)
		if err != nil || header.Geometry != c.geometry {
			continue
		}
		encoded := string(header.Encode())
		if voteCounts[encoded]++; voteCounts[encoded] > mostVotes {
			elected, mostVotes = header, voteCounts[encoded]
		}
	}
	if mostVotes == 0 {
		return elected, c.explainShortage(block, erasure.SlotSet{}, func(slots erasure.SlotSet) bool { return !slots.IsEmpty() })
	}
	return elected, nil
}

func (c *slotContents) getBlock(slot int, block uint32) []byte {
	return format.BlockWindow{Start: c.blocks.Start, Bytes: c.buffers[slot].Bytes}.Slice(format.BlockRange{Start: block, End: block + 1})
}

// unitClasses divides the slots that answered by the state of their unit of one stripe.
type unitClasses struct {
	correct    erasure.SlotSet
	wrong      erasure.SlotSet // Valid blocks, but other contents than the writer's.
	incomplete erasure.SlotSet // Absent or corrupt blocks.
}

// classifyUnits compares the units of a whole stripe with its header.
func (c *slotContents) classifyUnits() (classes unitClasses) {
	header, headerErr := c.electHeader(c.blocks.Start)
	for slot, unit := range c.buffers {
		switch {
		case unit == nil:
		case !c.states[slot].AllValid():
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
	for range c.blocks.Count() {
		for slot := range slots.All() {
			codeWord[slot] = c.getBlock(slot, c.blocks.Start+c.mismatchOffset)[:drive.BlockPayloadSize]
		}
		if !c.geometry.IsCodeWord(codeWord, slots) {
			return false
		}
		c.mismatchOffset = (c.mismatchOffset + 1) % c.blocks.Count()
	}
	return true
}

// tryDecodings calls decodeAndVerify with classes. If that fails and the correct units disagree, their
// writer has encoded some of them wrongly. It is then called again without each one, and with ever smaller subsets
// that agree, until it succeeds.
func (c *slotContents) tryDecodings(classes unitClasses, decodeAndVerify func(unitClasses) error) error {
	err := decodeAndVerify(classes)
	if !errors.Is(err, format.ErrCorrupt) || c.isCodeWord(classes.correct) {
		return err
	}
	// maxSubsetCount covers every subset of 12 slots, and every pair of wrong units in the widest code of a gateway.
	const maxSubsetCount = 4096
	isVisited := map[erasure.SlotSet]bool{}
	for queue := []erasure.SlotSet{classes.correct}; len(queue) > 0 && len(isVisited) < maxSubsetCount; queue = queue[1:] {
		for slot := range queue[0].All() {
			subset := queue[0].Without(slot)
			if isVisited[subset] || !c.geometry.IsDecodable(subset) {
				continue
			}
			isVisited[subset] = true
			agrees := c.isCodeWord(subset)
			if (agrees || queue[0] == classes.correct) && decodeAndVerify(unitClasses{correct: subset}) == nil {
				return nil
			}
			if !agrees { // The subsets of units that agree give the same result.
				queue = append(queue, subset)
			}
		}
	}
	return err
}

// decodeSegment returns a new window with the blocks of needed. Without k correct units it decodes
// each block from the slots in which that block is valid, which tolerates damage in more slots than
// the code has parity.
func (c *slotContents) decodeSegment(needed format.Segment, classes unitClasses) (format.BlockWindow, error) {
	decoded := format.BlockWindow{Start: needed.Blocks.Start, Bytes: make([]byte, int(needed.Blocks.Count())*drive.BlockSize)}
	codeWord := make([][]byte, c.geometry.Width())
	canObtain := func(slots erasure.SlotSet) bool {
		return slots.Contains(needed.Slot) || c.geometry.CanDecode(needed.Slot, slots)
	}
	for block := needed.Blocks.Start; block < needed.Blocks.End; block++ {
		sources := classes.correct
		if !c.geometry.IsDecodable(sources) {
			sources = c.findValidSlots(block).Subtract(classes.wrong)
		}
		codeWord[needed.Slot] = decoded.Slice(format.BlockRange{Start: block, End: block + 1})
		if sources.Contains(needed.Slot) {
			copy(codeWord[needed.Slot], c.getBlock(needed.Slot, block))
			continue
		}
		if !canObtain(sources) {
			return decoded, c.explainShortage(block, sources, canObtain)
		}
		for slot := range sources.All() {
			codeWord[slot] = c.getBlock(slot, block)
		}
		if err := c.geometry.Reconstruct(codeWord, sources, erasure.SlotSetOf(needed.Slot)); err != nil {
			return decoded, err
		}
	}
	return decoded, nil
}

// recoverSegments is the last resort of a read. It reads the whole stripe from all slots, which exposes
// units with wrong contents under valid trailers.
func (r *Reader) recoverSegments(ctx context.Context, extentID uint64, layout format.StripeLayout, segments []format.Segment, consume func([]format.BlockWindow) error) error {
	contents := r.readAllSlots(ctx, r.class, extentID, layout.Geometry, layout.Blocks)
	defer contents.release()
	classes := contents.classifyUnits()
	r.damage.report(extentID, classes.wrong)
	for slot := range classes.incomplete.All() {
		shard := drive.LocateShard(r.config.Source.Map(), extentID, slot)
		r.damage.reportReadError(shard, layout.Blocks, contents.states[slot].Err(layout.Blocks.Start))
	}

	err := contents.tryDecodings(classes, func(classes unitClasses) (err error) {
		windows := make([]format.BlockWindow, layout.Geometry.Width())
		for _, needed := range segments {
			if windows[needed.Slot], err = contents.decodeSegment(needed, classes); err != nil {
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
