package reader

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/release"
)

// readTimeout ends a request to a drive that never answers. Hedging does not wait for it.
const readTimeout = 10 * time.Second

// A refusable read that has met an overload leaves the drives' queues after maxOverloadQueueTime, and fails after maxOverloadWaitTime.
// A drive that has started it has the difference to finish. With a single limit, the drives would start only reads that are about to fail.
const (
	maxOverloadQueueTime = 2 * time.Second
	maxOverloadWaitTime  = 4 * time.Second
)

// A hedge that cannot use local parity asks one more slot for every sourcesPerSpareSource that it needs. Otherwise it would wait for
// the slowest of k drives, which is rarely faster than the late one.
const sourcesPerSpareSource = 5

// fetch is one read request to a drive.
type fetch struct {
	format.Segment
	readID      uint64
	isCancelled bool // The drive was asked not to start it.
	isFinished  bool // Its result was received.
	isLate      bool // It was unanswered when the hedge timer expired.
	result      *buffer.Buffer
	err         error
}

// segmentRead obtains segments of one extent. It asks their own slots first. Segments whose slot is
// unavailable, fails or is late are decoded from the same blocks of the rest of their triple. If those
// are unavailable, fail or are late too, or without local parity, k other slots are asked. The first way wins.
type segmentRead struct {
	reader        *Reader
	clusterMap    *cluster.Map
	extentID      uint64
	geometry      erasure.Geometry
	driveIDs      []uint64
	rebuilding    erasure.SlotSet // These may lack the shard. The further round trip is risked only to save k reads.
	waitForLink   linkWaiter
	isLargeObject bool

	unresolved []format.Segment
	windows    []format.BlockWindow // By slot, for the resolved segments.
	fetches    []*fetch
	responses  responseQueue
	failed     erasure.SlotSet
	decoded    []*buffer.Buffer
	isDegraded bool // A segment was requested from other slots than its own.

	// isWideHedgePaid means that the budget of early hedges covers the requests of k sources.
	isWideHedgePaid      bool
	hasCancelledResponse bool
}

// readSegments calls consume with windows that contain segments, which are in distinct slots. The
// windows are valid only during the call. Decoded blocks have undefined trailers.
func (r *Reader) readSegments(ctx context.Context, extentID uint64, geometry erasure.Geometry, segments []format.Segment, consume func([]format.BlockWindow) error) error {
	read, err := r.fetchSegments(ctx, extentID, geometry, segments, false)
	if err != nil {
		return err
	}
	defer read.release()
	return consume(read.windows)
}

// fetchSegments returns a read whose windows contain segments. The caller releases it.
func (r *Reader) fetchSegments(ctx context.Context, extentID uint64, geometry erasure.Geometry, segments []format.Segment, isRefusable bool) (*segmentRead, error) {
	clusterMap := r.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(extentID)]
	driveIDs := group.GetDriveIds()
	if len(driveIDs) != geometry.Width() {
		return nil, fmt.Errorf("%w: the group of extent %#x has %d drives in the map, expected %d", extent.ErrUnavailable, extentID, len(driveIDs), geometry.Width())
	}
	read := &segmentRead{
		reader: r, clusterMap: clusterMap, extentID: extentID, geometry: geometry, driveIDs: driveIDs, rebuilding: group.RebuildingSlots(),
		unresolved: slices.Clone(segments), windows: make([]format.BlockWindow, geometry.Width()), fetches: make([]*fetch, 0, len(segments)),
		responses: responseQueue{ready: make(chan struct{}, 1)}, isLargeObject: flow.IsLargeTransfer(ctx),
	}
	replaced := read.substituteMirrors()
	err := read.run(ctx, isRefusable)
	read.cancelFetches()
	if err != nil {
		read.release()
		return nil, err
	}
	read.shareMirrorWindows(replaced)
	for _, finished := range read.fetches {
		isAwaitingRebuild := read.rebuilding.Contains(finished.Slot) && finished.isFinished && errors.Is(finished.err, drive.ErrAbsent)
		if finished.isFinished && finished.err != nil && !isAwaitingRebuild {
			r.damage.reportReadError(drive.LocateShard(clusterMap, extentID, finished.Slot), finished.Blocks, finished.err)
		}
	}
	return read, nil
}

func (s *segmentRead) run(ctx context.Context, isRefusable bool) error {
	r := s.reader
	var slots erasure.SlotSet
	blockCount := uint32(0)
	for _, needed := range s.unresolved {
		slots, blockCount = slots.With(needed.Slot), blockCount+needed.Blocks.Count()
	}
	avoided := s.assessSlots(slots).Unavailable
	for slot := range slots.Intersect(s.rebuilding).All() {
		if unavailable := s.assessSlots(s.geometry.LocalSources(slot)).Unavailable; unavailable.IsEmpty() {
			avoided = avoided.With(slot)
		}
	}
	s.waitForLink = r.scheduleRead(ctx, blockCount)
	for _, needed := range s.unresolved {
		if !avoided.Contains(needed.Slot) {
			s.startFetch(s.includeSourceBlocks(needed, avoided))
		}
	}
	// The hedge delay begins after the first fetches have waited for the link.
	if err := s.resolveSegments(); err != nil {
		return err
	}

	hedges := s.startHedgeSchedule(slots, blockCount)
	timer := time.NewTimer(hedges.computeTimeout())
	defer timer.Stop()
	for {
		s.receiveResponses()
		if s.hasCancelledResponse {
			return flow.ErrReadsOverloaded
		}
		if err := s.resolveSegments(); err != nil {
			return err
		}
		if len(s.unresolved) == 0 {
			if len(s.decoded) > 0 {
				r.metrics.degradedReads.Inc()
			}
			if hedges.hasToken && len(s.decoded) > 0 {
				r.hedger.ReturnToken()
			}
			return nil
		}
		// Without a decoding in progress, each unresolved segment needs the answer of its own slot.
		awaitedCount := len(s.unresolved)
		if s.isDegraded {
			awaitedCount = 1
		}
		select {
		case <-s.responses.waitFor(awaitedCount):
		case <-timer.C:
			if waitTime := time.Since(hedges.startTime); isRefusable && waitTime >= maxOverloadQueueTime && r.limiter.OverloadEndTime().After(hedges.startTime) {
				if waitTime >= maxOverloadWaitTime {
					return flow.ErrReadsOverloaded
				}
				s.cancelFetches()
			}
			s.receiveResponses()
			hedges.handleTimeout()
			timer.Reset(hedges.computeTimeout())
		case <-ctx.Done():
			return fmt.Errorf("read extent %#x: %w", s.extentID, ctx.Err())
		}
	}
}

// assessSlots counts a slow site as unavailable. A read still asks unavailable slots if it has no other sources.
func (s *segmentRead) assessSlots(slots erasure.SlotSet) peerhealth.Assessment {
	health := s.reader.config.Peers.AssessSlots(s.reader.operation, s.clusterMap, s.driveIDs, slots)
	health.Unavailable = health.Unavailable.Union(health.SlowSite)
	return health
}

// includeSourceBlocks extends needed by the overlapping blocks that its slot contributes to the decoding of
// a segment in one of the avoided slots, so that no block is read twice.
func (s *segmentRead) includeSourceBlocks(needed format.Segment, avoided erasure.SlotSet) format.Segment {
	if avoided.IsEmpty() {
		return needed
	}
	for _, decoded := range s.unresolved {
		if avoided.Contains(decoded.Slot) && s.geometry.LocalSources(decoded.Slot).Contains(needed.Slot) && needed.Blocks.Touches(decoded.Blocks) {
			needed.Blocks = needed.Blocks.Extend(decoded.Blocks)
		}
	}
	return needed
}

func (s *segmentRead) findOutstandingSlots() (slots erasure.SlotSet) {
	for _, candidate := range s.fetches {
		if !candidate.isFinished {
			slots = slots.With(candidate.Slot)
		}
	}
	return slots
}

// countSpareSources returns the number of slots beyond k from which a decoding requests its blocks.
func (s *segmentRead) countSpareSources() int {
	if slices.ContainsFunc(s.fetches, func(candidate *fetch) bool { return candidate.isLate }) {
		return s.geometry.DataShards() / sourcesPerSpareSource
	}
	return 0
}

func (s *segmentRead) receiveResponses() {
	for _, response := range s.responses.take() {
		response.isFinished = true
		s.hasCancelledResponse = s.hasCancelledResponse || errors.Is(response.err, drive.ErrCancelled)
		if response.err != nil {
			s.failed = s.failed.With(response.Slot)
		}
	}
}

// findFetches returns the slots whose fetches of all of blocks have succeeded, are outstanding and
// on time, and are outstanding and late. If windows is not nil, it receives the successful results.
func (s *segmentRead) findFetches(blocks format.BlockRange, windows []format.BlockWindow) (succeeded, timely, late erasure.SlotSet) {
	for _, candidate := range s.fetches {
		switch {
		case !candidate.Blocks.Contains(blocks):
		case !candidate.isFinished && candidate.isLate:
			late = late.With(candidate.Slot)
		case !candidate.isFinished:
			timely = timely.With(candidate.Slot)
		case candidate.err == nil:
			succeeded = succeeded.With(candidate.Slot)
			if windows != nil {
				windows[candidate.Slot] = format.BlockWindow{Start: candidate.Blocks.Start, Bytes: candidate.result.Bytes}
			}
		}
	}
	return succeeded, timely, late
}

// resolveSegments uses the answers so far, and starts the fetches that the remaining segments need.
func (s *segmentRead) resolveSegments() error {
	var toDecode []format.Segment
	s.unresolved = slices.DeleteFunc(s.unresolved, func(needed format.Segment) bool {
		isExpected := false
		for _, candidate := range s.fetches {
			if candidate.Slot != needed.Slot || !candidate.Blocks.Contains(needed.Blocks) {
				continue
			}
			if candidate.isFinished && candidate.err == nil {
				s.windows[needed.Slot] = format.BlockWindow{Start: candidate.Blocks.Start, Bytes: candidate.result.Bytes}
				return true
			}
			isExpected = isExpected || !candidate.isFinished && !candidate.isLate
		}
		if !isExpected {
			toDecode = append(toDecode, needed)
		}
		return false
	})
	// The blocks of the segments that need k sources. A record may have only the end of one unit and the start of the next.
	var columnRanges []format.BlockRange
	for _, needed := range toDecode {
		s.isDegraded = true
		succeeded, timely, late := s.findFetches(needed.Blocks, nil)
		if s.geometry.CanDecode(needed.Slot, succeeded) {
			if err := s.decodeSegment(needed); err != nil {
				return err
			}
		} else if !s.requestLocalSources(needed, succeeded.Union(timely), late) {
			columnRanges = addBlockRange(columnRanges, needed.Blocks)
		}
	}
	for _, columns := range columnRanges {
		if err := s.requestGlobalSources(columns); err != nil {
			return err
		}
	}
	return nil
}

// addBlockRange returns the union of added and ranges, as ranges that do not touch each other.
func addBlockRange(ranges []format.BlockRange, added format.BlockRange) []format.BlockRange {
	var disjoint []format.BlockRange
	for _, existing := range ranges {
		if existing.Touches(added) {
			added = added.Extend(existing)
		} else {
			disjoint = append(disjoint, existing)
		}
	}
	return append(disjoint, added)
}

// requestLocalSources fetches the blocks of needed from those slots of its triple that are not expected
// already. It fetches nothing and returns false if one of them is unlikely to answer in time.
func (s *segmentRead) requestLocalSources(needed format.Segment, expected, late erasure.SlotSet) bool {
	if !s.geometry.HasLocalParity() {
		return false
	}
	lacking := s.geometry.LocalSources(needed.Slot).Subtract(expected)
	if lacking.IsEmpty() {
		return true
	}
	unavailable := s.assessSlots(lacking).Unavailable
	if s.rebuilding.Contains(needed.Slot) {
		unavailable = unavailable.Union(s.rebuilding)
	}
	if !lacking.Intersect(unavailable.Union(s.failed).Union(late)).IsEmpty() {
		return false
	}
	for slot := range lacking.All() {
		s.startFetch(format.Segment{Slot: slot, Blocks: needed.Blocks})
	}
	return true
}

// requestGlobalSources fetches columns from further slots until k independent ones are expected.
func (s *segmentRead) requestGlobalSources(columns format.BlockRange) error {
	succeeded, timely, late := s.findFetches(columns, nil)
	expected, spareCount := succeeded.Union(timely), s.countSpareSources()
	if s.geometry.Surplus(expected) < spareCount {
		candidates := s.sortCandidates(s.geometry.Slots().Subtract(expected.Union(late).Union(s.failed)))
		sources := s.geometry.SelectSources(expected, slices.Values(candidates), spareCount)
		if spareCount > 0 && !s.isWideHedgePaid && (s.geometry.Width() > erasure.MaxIngestWidth || s.needsWideHedge(s.findOutstandingSlots())) {
			s.reader.hedger.ChargeWideHedge(sources.Count())
		}
		for slot := range sources.All() {
			s.startFetch(format.Segment{Slot: slot, Blocks: columns})
		}
	}
	if s.findOutstandingSlots().IsEmpty() {
		return fmt.Errorf("%w: blocks %d to %d of extent %#x failed in slots %v: %w", extent.ErrUnavailable, columns.Start, columns.End, s.extentID, s.failed, s.joinErrors())
	}
	return nil
}

// sortCandidates orders the possible sources: first available ones in this node's site, then other
// available ones, slow ones, rebuilding ones, and the rest.
// Equals are chosen at random, which spreads the load of an outage.
func (s *segmentRead) sortCandidates(candidates erasure.SlotSet) []int {
	health := s.assessSlots(candidates)
	unavailable := health.Unavailable
	available, site := candidates.Subtract(unavailable.Union(s.rebuilding)), s.reader.config.Site
	slow := available.Intersect(health.Slow)
	available = available.Subtract(slow)
	var sorted []int
	for _, tier := range []erasure.SlotSet{available.InSite(site), available.OutsideSite(site), slow, candidates.Intersect(s.rebuilding).Subtract(unavailable), unavailable} {
		slots := slices.Collect(tier.All())
		rand.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
		sorted = append(sorted, slots...)
	}
	return sorted
}

// decodeSegment resolves needed from the fetches that have succeeded.
func (s *segmentRead) decodeSegment(needed format.Segment) error {
	sources, shards := make([]format.BlockWindow, s.geometry.Width()), make([][]byte, s.geometry.Width())
	available, _, _ := s.findFetches(needed.Blocks, sources)
	for slot := range available.All() {
		shards[slot] = sources[slot].Slice(needed.Blocks)
	}
	output := buffer.Get(int(needed.Blocks.Count()) * drive.BlockSize)
	s.decoded = append(s.decoded, output)
	shards[needed.Slot] = output.Bytes
	s.windows[needed.Slot] = format.BlockWindow{Start: needed.Blocks.Start, Bytes: output.Bytes}
	s.unresolved = slices.DeleteFunc(s.unresolved, func(other format.Segment) bool { return other == needed })
	return s.geometry.Reconstruct(shards, available, erasure.SlotSetOf(needed.Slot))
}

func (s *segmentRead) startFetch(requested format.Segment) {
	r, started := s.reader, &fetch{Segment: requested}
	s.fetches = append(s.fetches, started)
	shard := s.locateShard(requested.Slot)
	drives, err := s.waitForLink(shard, requested.Blocks.Count())
	if err != nil {
		started.isCancelled = true // It was never sent, and run returns the same error.
		return
	}
	r.metrics.shardReads.Inc()
	r.metrics.shardReadBytes.Add(float64(requested.Blocks.Count() * drive.BlockSize))
	// The request outlives the read, so that a stalled drive is noticed.
	request := r.config.Peers.StartRequest(r.operation, shard)
	request.IsLarge = s.isLargeObject
	started.readID = drives.ReadAsync(r.class, shard, requested.Blocks.Start, requested.Blocks.Count(), readTimeout, func(result *buffer.Buffer, err error) {
		started.result, started.err = result, err
		r.config.Peers.FinishRequest(request, err)
		s.responses.add(started)
	})
}

func (s *segmentRead) locateShard(slot int) drive.Shard {
	return drive.Shard{Address: drive.LocateDrive(s.clusterMap, s.driveIDs[slot]), ExtentID: s.extentID, Slot: slot}
}

// cancelFetches removes the unanswered fetches from the queues of their drives.
func (s *segmentRead) cancelFetches() {
	for _, started := range s.fetches {
		if !started.isFinished && !started.isCancelled && s.clusterMap.Supports(release.ReadCancellation) {
			started.isCancelled = true
			s.reader.config.Drives.CancelRead(s.reader.class, s.locateShard(started.Slot), started.readID)
		}
	}
}

func (s *segmentRead) joinErrors() error {
	var errs []error
	for _, finished := range s.fetches {
		errs = append(errs, finished.err)
	}
	return errors.Join(errs...)
}

// release frees the buffers, also those of later answers.
func (s *segmentRead) release() {
	s.responses.close()
	s.receiveResponses()
	for _, started := range s.fetches {
		if started.isFinished {
			started.result.Release()
		}
	}
	for _, output := range s.decoded {
		output.Release()
	}
}
