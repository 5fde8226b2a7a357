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
)

// readTimeout ends a request to a drive that never answers. Hedging does not wait for it.
const readTimeout = 10 * time.Second

// A hedge asks one more slot for every sourcesPerSpareSource that it needs. Otherwise it would wait for
// the slowest of k drives, which is rarely faster than the late one.
const sourcesPerSpareSource = 5

// fetch is one read request to a drive.
type fetch struct {
	format.Segment
	isFinished bool // Its result was received.
	isLate     bool // It was unanswered when the hedge timer expired.
	result     *buffer.Buffer
	err        error
}

// segmentRead obtains segments of one extent. It asks their own slots first. Segments whose slot is
// unavailable, fails or is late are decoded from the same blocks of k other slots, whichever is first.
type segmentRead struct {
	reader     *Reader
	clusterMap *cluster.Map
	extentID   uint64
	geometry   erasure.Geometry
	driveIDs   []uint64
	rebuilding erasure.SlotSet // Asking one of these first would often cost a further round trip.

	unresolved []format.Segment
	windows    []format.BlockWindow // By slot, for the resolved segments.
	fetches    []*fetch
	responses  responseQueue
	failed     erasure.SlotSet
	decoded    []*buffer.Buffer
	isDegraded bool // A segment was requested from other slots than its own.
}

// readSegments calls consume with windows that contain segments, which are in distinct slots. The
// windows are valid only during the call. Decoded blocks have undefined trailers.
func (r *Reader) readSegments(ctx context.Context, extentID uint64, geometry erasure.Geometry, segments []format.Segment, consume func([]format.BlockWindow) error) error {
	read, err := r.fetchSegments(ctx, extentID, geometry, segments)
	if err != nil {
		return err
	}
	defer read.release()
	return consume(read.windows)
}

// fetchSegments returns a read whose windows contain segments. The caller releases it.
func (r *Reader) fetchSegments(ctx context.Context, extentID uint64, geometry erasure.Geometry, segments []format.Segment) (*segmentRead, error) {
	clusterMap := r.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(extentID)]
	driveIDs := group.GetDriveIds()
	if len(driveIDs) != geometry.Width() {
		return nil, fmt.Errorf("%w: the group of extent %#x has %d drives in the map, expected %d", extent.ErrUnavailable, extentID, len(driveIDs), geometry.Width())
	}
	read := &segmentRead{
		reader: r, clusterMap: clusterMap, extentID: extentID, geometry: geometry, driveIDs: driveIDs, rebuilding: group.RebuildingSlots(),
		unresolved: segments, windows: make([]format.BlockWindow, geometry.Width()), fetches: make([]*fetch, 0, len(segments)),
		responses: responseQueue{ready: make(chan struct{}, 1)},
	}
	if err := read.run(ctx); err != nil {
		read.release()
		return nil, err
	}
	for _, finished := range read.fetches {
		if finished.isFinished && finished.err != nil {
			r.damage.reportReadError(drive.LocateShard(clusterMap, extentID, finished.Slot), finished.Blocks, finished.err)
		}
	}
	return read, nil
}

func (s *segmentRead) run(ctx context.Context) error {
	r := s.reader
	var slots erasure.SlotSet
	blockCount := uint32(0)
	for _, needed := range s.unresolved {
		slots, blockCount = slots.With(needed.Slot), blockCount+needed.Blocks.Count()
	}
	unavailable, _ := r.health.AssessSlots(s.clusterMap, s.driveIDs, slots)
	for _, needed := range s.unresolved {
		if !unavailable.Union(s.rebuilding).Contains(needed.Slot) {
			s.startFetch(needed)
		}
	}

	delay := r.hedger.StartRead(slots, blockCount, r.config.Background)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	startTime, hasHedgeToken := time.Now(), false
	for {
		s.receiveResponses()
		if err := s.resolveSegments(); err != nil {
			return err
		}
		if len(s.unresolved) == 0 {
			if hasHedgeToken && len(s.decoded) > 0 {
				r.hedger.ReturnToken()
			}
			if !r.config.Background {
				now := time.Now()
				r.limiter.RecordDelay(now, now.Sub(startTime))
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
			outstanding := s.findOutstandingSlots()
			hasHedgeToken = hasHedgeToken || r.hedger.TakeToken(outstanding)
			if !hasHedgeToken && !r.config.Background && !r.hedger.IsOutlier(outstanding, time.Since(startTime)) {
				outstanding, _ = r.health.AssessSlots(s.clusterMap, s.driveIDs, outstanding) // Only stalled drives are replaced.
			}
			s.hedgeSlots(outstanding)
			delay = min(2*delay, r.config.Flow.Hedging.MaxDelay)
			timer.Reset(delay)
		case <-ctx.Done():
			return fmt.Errorf("read extent %#x: %w", s.extentID, ctx.Err())
		}
	}
}

func (s *segmentRead) findOutstandingSlots() (slots erasure.SlotSet) {
	for _, candidate := range s.fetches {
		if !candidate.isFinished {
			slots = slots.With(candidate.Slot)
		}
	}
	return slots
}

// hedgeSlots stops relying on the outstanding fetches of slots.
func (s *segmentRead) hedgeSlots(slots erasure.SlotSet) {
	if slots.IsEmpty() {
		return
	}
	s.reader.metrics.hedgedReads.Inc()
	for _, candidate := range s.fetches {
		candidate.isLate = candidate.isLate || slots.Contains(candidate.Slot)
	}
}

// countSpareSources returns the number of slots beyond k from which a decoding requests its blocks.
func (s *segmentRead) countSpareSources() int {
	if slices.ContainsFunc(s.fetches, func(candidate *fetch) bool { return candidate.isLate }) {
		return s.geometry.DataShards() / sourcesPerSpareSource
	}
	return 0
}

func (s *segmentRead) receiveResponses() {
	for _, answered := range s.responses.take() {
		answered.isFinished = true
		if answered.err != nil {
			s.failed = s.failed.With(answered.Slot)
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
	var columns format.BlockRange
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
			toDecode, columns = append(toDecode, needed), columns.Extend(needed.Blocks)
		}
		return false
	})
	if len(toDecode) == 0 {
		return nil
	}

	s.isDegraded = true
	sources := make([]format.BlockWindow, s.geometry.Width())
	succeeded, timely, late := s.findFetches(columns, sources)
	if s.geometry.Margin(succeeded) >= 0 {
		s.reader.metrics.degradedReads.Inc()
		return s.decodeSegments(toDecode, sources, succeeded)
	}
	if shortage := s.countSpareSources() - s.geometry.Margin(succeeded.Union(timely)); shortage > 0 {
		for _, slot := range s.chooseSources(s.geometry.Slots().Subtract(succeeded.Union(timely).Union(late).Union(s.failed)), shortage) {
			s.startFetch(format.Segment{Slot: slot, Blocks: columns})
		}
	}
	if s.findOutstandingSlots().IsEmpty() {
		return fmt.Errorf("%w: blocks %d to %d of extent %#x failed in slots %v: %w", extent.ErrUnavailable, columns.Start, columns.End, s.extentID, s.failed, s.joinErrors())
	}
	return nil
}

// chooseSources returns up to count of candidates: first available ones in this node's site, then other
// available ones, rebuilding ones, and the rest. Equals are chosen at random, which spreads the load of an outage.
func (s *segmentRead) chooseSources(candidates erasure.SlotSet, count int) []int {
	unavailable, _ := s.reader.health.AssessSlots(s.clusterMap, s.driveIDs, candidates)
	available, site := candidates.Subtract(unavailable.Union(s.rebuilding)), s.reader.config.Site
	var chosen []int
	for _, tier := range []erasure.SlotSet{available.InSite(site), available.OutsideSite(site), candidates.Intersect(s.rebuilding).Subtract(unavailable), unavailable} {
		slots := slices.Collect(tier.All())
		rand.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
		chosen = append(chosen, slots...)
	}
	return chosen[:min(count, len(chosen))]
}

func (s *segmentRead) decodeSegments(segments []format.Segment, sources []format.BlockWindow, available erasure.SlotSet) error {
	shards := make([][]byte, s.geometry.Width())
	for _, needed := range segments {
		for slot := range available.All() {
			shards[slot] = sources[slot].Slice(needed.Blocks)
		}
		output := buffer.Get(int(needed.Blocks.Count()) * drive.BlockSize)
		s.decoded, shards[needed.Slot] = append(s.decoded, output), output.Bytes
		if err := s.geometry.Reconstruct(shards, available, erasure.SlotSetOf(needed.Slot)); err != nil {
			return err
		}
		s.windows[needed.Slot] = format.BlockWindow{Start: needed.Blocks.Start, Bytes: output.Bytes}
	}
	s.unresolved = slices.DeleteFunc(s.unresolved, func(needed format.Segment) bool { return slices.Contains(segments, needed) })
	return nil
}

func (s *segmentRead) startFetch(requested format.Segment) {
	r, started := s.reader, &fetch{Segment: requested}
	s.fetches = append(s.fetches, started)
	shard := drive.Shard{Address: drive.LocateDrive(s.clusterMap, s.driveIDs[requested.Slot]), ExtentID: s.extentID, Slot: requested.Slot}
	// The request outlives the read, so that a stalled drive is noticed.
	startTime := r.health.StartRequest(shard.DriveID)
	r.config.Drives.ReadAsync(r.class, shard, requested.Blocks.Start, requested.Blocks.Count(), readTimeout, func(result *buffer.Buffer, err error) {
		started.result, started.err = result, err
		r.health.FinishRequest(shard.DriveID, startTime, err)
		if err == nil {
			r.recordLatency(requested.Slot, time.Since(startTime))
		}
		s.responses.add(started)
	})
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
