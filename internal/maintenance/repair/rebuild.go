package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
)

// timeSlice is how long a rebuild waits or runs before the maintainer computes its priority again.
const timeSlice = 3 * time.Second

// rebuild completes one shard file on a drive of this node. It takes each unit from the cheapest version
// that passes verification: the file itself, which makes it resumable; the slot's present drive, during
// a move; the triple or partial sums; and finally the valid blocks of all slots.
type rebuild struct {
	*target
	destination drive.Shard
	generation  uint64
	firstBlock  uint32
	blockCount  uint32
	missing     erasure.SlotSet
	response    repairpb.RebuildResponse

	existing, copied, decoded                unitReader
	sources, failedSources, suspectedSources erasure.SlotSet
	secondaries                              []*secondaryShard
	hasRelayFailed                           bool
	// The start and the size of the last decodeWindows.
	fetchTime          time.Time
	fetchedWindowCount int

	// pending holds verified units that start at pendingBlock and are not written yet.
	pending      *buffer.Buffer
	pendingBlock uint32
	// syncedEnd is the end of the unit that was last found in the destination or written to it.
	syncedEnd uint32
}

func (s *Service) handleRebuild(ctx context.Context, request *repairpb.RebuildRequest) (*repairpb.RebuildResponse, error) {
	if slotRate := request.Target.GetMinBytesPerSecond(); slotRate > 0 {
		request.Target.MinBytesPerSecond = s.slotRates.recordRate(slotID{cluster.ExtentGroupID(request.Target.ExtentId), int(request.Target.Slot)}, slotRate)
	}
	t, err := s.parseTarget(request.Target)
	if err != nil {
		return nil, err
	}
	ctx, cancelCopy := context.WithCancel(ctx)
	defer cancelCopy()
	if request.DestinationDriveId != t.DriveIds[t.slot] {
		go s.cancelWithMove(ctx, cancelCopy, cluster.ExtentGroupID(t.ExtentId), request.GroupGeneration)
	}
	admission, cancel := context.WithTimeout(ctx, timeSlice)
	defer cancel()
	if s.rebuildLimit.acquire(admission, t.Priority) != nil {
		response := &repairpb.RebuildResponse{NextBlock: request.FirstBlock}
		response.SetSecondarySlots(request.SecondarySlots())
		return response, ctx.Err()
	}
	defer s.rebuildLimit.release()
	r := &rebuild{target: t, generation: request.GroupGeneration, firstBlock: request.FirstBlock, blockCount: request.BlockCount, syncedEnd: request.FirstBlock, missing: request.MissingSlots(), destination: drive.Shard{
		Address: drive.Address{NodeID: s.config.Transport.NodeID(), DriveID: request.DestinationDriveId}, ExtentID: t.ExtentId, Slot: t.slot,
	}}
	existingBlockCount, err := s.prepareDestination(ctx, r.destination, request.GroupGeneration)
	if err != nil {
		return nil, err
	}
	r.existing = r.newFileReader(r.destination, min(existingBlockCount, r.blockCount))
	responsive := t.online.Subtract(s.latencies.findStalledSlots(t.DriveIds))
	if !t.geometry.CanDecode(t.slot, responsive.Subtract(r.missing).Without(t.slot)) {
		responsive = t.online
	}
	if source := t.locateShard(t.slot); responsive.Contains(t.slot) && source != r.destination {
		r.copied = r.newFileReader(source, r.blockCount)
	}
	r.decoded = unitReader{extentID: t.ExtentId, slot: t.slot, endBlock: r.blockCount, fetch: r.decodeWindows}
	defer r.releaseBuffers()
	r.startSecondaries(ctx, request.SecondarySlots(), request.GroupGeneration, request.FirstBlock)
	if err := r.rebuildUnits(ctx, request.FirstBlock); err != nil {
		return nil, fmt.Errorf("rebuild %v: %w", r.destination, err)
	}
	r.response.SetSecondarySlots(r.finishSecondaries(ctx, r.response.NextBlock))
	if r.response.NextBlock < r.blockCount {
		return &r.response, nil
	}
	if err := s.closeDestination(ctx, r.destination); err != nil {
		return nil, err
	}
	if request.HasLostStripe || r.response.HasLostStripe {
		r.response.FileBlockCount, err = s.drives.Sync(ctx, r.destination)
	}
	return &r.response, err
}

// closeDestination releases the file's preallocated space, and no block. The extent's length rests on the control leader
// alone, and a provisional one can grow, so blocks beyond it are left to the scrubber.
func (s *Service) closeDestination(ctx context.Context, shard drive.Shard) error {
	return s.drives.Trim(ctx, shard, math.MaxUint32)
}

// prepareDestination fences the drive of shard and syncs its file, whose length it returns.
func (s *Service) prepareDestination(ctx context.Context, shard drive.Shard, generation uint64) (blockCount uint32, err error) {
	if err := s.drives.FenceGroup(ctx, shard.Address, cluster.ExtentGroupID(shard.ExtentID), generation); err != nil {
		return 0, err
	}
	return s.drives.Sync(ctx, shard)
}

func (r *rebuild) newFileReader(shard drive.Shard, endBlock uint32) unitReader {
	reader := unitReader{extentID: r.ExtentId, slot: r.slot, endBlock: endBlock}
	var failure error // A drive that failed once is not awaited again for every unit.
	reader.fetch = func(ctx context.Context, firstBlock uint32, blocks []byte) (states drive.BlockStates, _ error) {
		if failure == nil {
			var latency time.Duration
			states, latency, failure = readBlocks(ctx, r.drives, r.class, shard, firstBlock, blocks)
			if shard != r.destination {
				r.service.latencies.recordLatency(shard.DriveID, latency)
			}
		}
		return states, failure
	}
	return reader
}

// rebuildUnits proceeds from position until the end of the file or of the time slice.
func (r *rebuild) rebuildUnits(ctx context.Context, position uint32) error {
	progress := r.service.newProgressShare(r.destination.DriveID != r.DriveIds[r.slot])
	defer progress.setProgress(0, 0)
	for endTime, firstPosition := time.Now().Add(timeSlice), position; position < r.blockCount; {
		if !time.Now().Before(endTime) {
			progress.setProgress(position-firstPosition, 1+len(r.secondaries))
			if r.canEndSlice(firstPosition, position) {
				break
			}
		}
		unit, err := r.existing.readUnit(ctx, position, r.blockCount)
		nextPosition := position + uint32(len(unit)/drive.BlockSize)
		if err != nil {
			if unit, nextPosition, err = r.recoverUnit(ctx, position); err != nil {
				return err
			}
			if unit == nil {
				r.response.UndecodableBlockCount += nextPosition - position
			} else if err := r.queueWrite(ctx, position, unit); err != nil {
				return err
			}
		} else {
			r.syncedEnd = nextPosition
		}
		position = nextPosition
	}
	r.response.NextBlock = position
	return r.writePending(ctx)
}

// canEndSlice reports whether a time slice may end at position. It ends with the last unit that is decoded in whole,
// because completing the next would cost a seek on every source. The next slice transfers the remainder
// again, so that may be at most a quarter of the progress.
func (r *rebuild) canEndSlice(firstPosition, position uint32) bool {
	repeatedCount := max(r.decoded.getBufferEnd(), position) - position
	return position > firstPosition && !r.decoded.hasUnit(position) && 4*repeatedCount <= position-firstPosition
}

// recoverUnit returns the verified unit at position, or nil if it is undecodable, and the next position.
func (r *rebuild) recoverUnit(ctx context.Context, position uint32) ([]byte, uint32, error) {
	r.decoded.windowCount = 1
	if position >= r.existing.endBlock && r.copied.endBlock == 0 { // A gap within a file is usually short.
		r.decoded.windowCount = r.countConcurrentWindows()
	}
	// A reader reads ahead only as far as the cheaper ones are known to lack blocks.
	gapEnd := r.existing.findGapEnd(position, r.blockCount)
	for _, reader := range []*unitReader{&r.copied, &r.decoded} {
		if unit, err := reader.readUnit(ctx, position, gapEnd); err == nil {
			return unit, position + uint32(len(unit)/drive.BlockSize), nil
		}
		gapEnd = min(gapEnd, reader.findGapEnd(position, gapEnd))
	}
	// The sources that failed may be good for the next unit, and the buffered sums may be wrong.
	r.decoded.discard()
	r.missing = r.missing.Union(r.failedSources)
	r.failedSources = erasure.SlotSet{}
	row := &clusterpb.Extent{Id: r.ExtentId, Geometry: r.Geometry, BlockCount: r.blockCount}
	// With another map, the reader would consult other drives than those that may hold the stripe.
	isMapCurrent := r.service.config.Source.Map().Groups[cluster.ExtentGroupID(r.ExtentId)].GetGeneration() == r.generation
	unit, nextPosition, err := r.service.config.Reader.RecoverUnit(ctx, r.class, row, r.slot, position)
	if nextPosition <= position || ctx.Err() != nil {
		return nil, 0, cmp.Or(ctx.Err(), err)
	}
	r.countInterSiteBytes(r.online, int(nextPosition-position)*drive.BlockSize)
	if !errors.Is(err, format.ErrCorrupt) {
		return unit, nextPosition, nil
	}
	r.response.HasLostStripe = true
	if !isMapCurrent {
		return nil, nextPosition, nil
	}
	return nil, nextPosition, r.skipLostUnit(ctx, position, nextPosition)
}

// skipLostUnit counts the blocks from start to end as lost. A move first copies the valid ones among them, because
// its source may be removed, and a drive that returns may still complete the stripe.
func (r *rebuild) skipLostUnit(ctx context.Context, start, end uint32) error {
	if source := r.locateShard(r.slot); source != r.destination {
		if !r.online.Contains(r.slot) {
			return nil
		}
		if _, err := r.service.restoreShard(ctx, r.class, source, r.destination, start, end); err != nil {
			return err
		}
	}
	r.response.LostBlockCount += end - start
	return nil
}

func (r *rebuild) queueWrite(ctx context.Context, position uint32, unit []byte) error {
	if r.pending != nil {
		pendingCount := uint32(len(r.pending.Bytes) / drive.BlockSize)
		if position != r.pendingBlock+pendingCount || pendingCount >= windowBlocks {
			if err := r.writePending(ctx); err != nil {
				return err
			}
		}
	}
	if r.pending == nil {
		r.pending, r.pendingBlock = buffer.Get(int(min(r.blockCount-position, windowBlocks+format.MaxUnitBlockCount))*drive.BlockSize), position
		r.pending.Bytes = r.pending.Bytes[:0]
	}
	r.pending.Bytes = append(r.pending.Bytes, unit...)
	return nil
}

func (r *rebuild) writePending(ctx context.Context) error {
	pending := r.pending
	if pending == nil {
		return nil
	}
	r.pending = nil
	defer pending.Release()
	units := rpc.Payload{Buffer: pending, Bytes: pending.Bytes}
	err := r.writeUnits(ctx, r.destination, r.pendingBlock, r.syncedEnd, units)
	if errors.Is(err, drive.ErrAbsent) {
		// The file has lost a unit, or the previous time slice ended with an undecodable one. The shard stays missing.
		r.response.UndecodableBlockCount++
		err = r.writeUnits(ctx, r.destination, r.pendingBlock, 0, units)
	}
	r.syncedEnd = r.pendingBlock + uint32(len(units.Bytes)/drive.BlockSize)
	return err
}

func (r *rebuild) writeUnits(ctx context.Context, shard drive.Shard, firstBlock, syncedEnd uint32, units rpc.Payload) error {
	r.service.config.Hook.Reach(PointBeforeWrite)
	var grant *rpc.Grant
	var err error
	if erasure.SlotSite(shard.Slot) != r.site {
		grant, err = r.drives.AcquireLink(ctx, time.Now(), r.class, rpc.Send, shard, len(units.Bytes))
	}
	if err == nil {
		err = r.drives.ContinueRepair(ctx, r.class, shard, firstBlock, syncedEnd, units)
	}
	if grant.Discard(); err != nil { // The latency includes the sync of the drive.
		return err
	}
	r.service.metrics.writtenBytes.Add(float64(len(units.Bytes)))
	r.countInterSiteBytes(erasure.SlotSetOf(shard.Slot), len(units.Bytes))
	r.service.config.Hook.Reach(PointAfterWrite)
	return nil
}

func (r *rebuild) releaseBuffers() {
	r.existing.discard()
	r.copied.discard()
	r.decoded.discard()
	r.pending.Release()
	for _, secondary := range r.secondaries {
		secondary.decoded.discard()
	}
}

func (r *rebuild) findReachableSlots() (reachable erasure.SlotSet) {
	nodes := r.service.config.Source.Map().Nodes // It may be newer than the request.
	for slot := range r.online.All() {
		if r.service.drives.IsReachable(r.NodeIds[slot]) && !nodes[r.NodeIds[slot]].GetDown() {
			reachable = reachable.With(slot)
		}
	}
	return reachable
}
