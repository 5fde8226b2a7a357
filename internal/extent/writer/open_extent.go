package writer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// limitOverrunFactor bounds how far an extent exceeds its size and age while it has no successor.
	limitOverrunFactor = 8
	// minDegradedAge limits how often a flapping drive makes a stream change extent.
	minDegradedAge = time.Second
	// siteReturnDelay keeps a stream in two sites while the nodes of the third reconnect one by one. An extent
	// with just enough of them would wait for every handshake and every slow drive. A site that was absent
	// for less than minDegradedAge has kept its connections.
	siteReturnDelay = 2 * time.Second
	// stragglerTimeout is how long a seal waits for the last units before it marks their slots missing.
	stragglerTimeout  = 2 * time.Second
	sealRetryInterval = 500 * time.Millisecond
)

// openExtent is an extent from its first stripe to its seal. writer.mutex guards the variable fields.
type openExtent struct {
	allocation
	writer   *Writer
	stream   *stream
	geometry erasure.Geometry
	shards   []drive.Shard
	openTime time.Time
	// syncedEnds has, by slot, the end of the unit that the drive acknowledged last.
	syncedEnds []atomic.Uint32

	nextBlock          uint32
	acknowledgedBlocks uint32
	payloadBytes       uint64
	renewedEpoch       uint64               // Zero until control renews the extent.
	inFlight           []*stripe            // Unacknowledged, in order.
	stragglers         map[*stripe]struct{} // Finished, with units still being written.
	stragglersFinished chan struct{}        // Notified when stragglers becomes empty.
	missing            erasure.SlotSet      // Slots that lack an acknowledged stripe. They get no more.
	gapStarts          map[int]uint32       // By missing slot, the first block that it lacks.
	damaged            erasure.SlotSet      // Missing slots whose files have lost synced units.
	siteReturnTime     time.Time            // Since when a spare has been writable in three sites, if this extent has two.
	isRetired          bool                 // It gets no more stripes.
	isSealing          bool                 // Its seal may have trimmed the files to acknowledgedBlocks.
	hasFullDrive       bool                 // A drive refused a unit for lack of space.

	lastRead *evidenceRead // Of its row. May be nil.

	retainedMap   *cluster.Map // The argument for which retainedSlots is cached.
	retainedSlots erasure.SlotSet
}

func newOpenExtent(stream *stream, spare allocation, geometry erasure.Geometry) *openExtent {
	extent := &openExtent{
		allocation:         spare,
		writer:             stream.writer,
		stream:             stream,
		geometry:           geometry,
		openTime:           time.Now(),
		syncedEnds:         make([]atomic.Uint32, geometry.Width()),
		gapStarts:          map[int]uint32{},
		stragglers:         map[*stripe]struct{}{},
		stragglersFinished: make(chan struct{}, 1),
	}
	stream.writer.metrics.openedExtents.Inc()
	clusterMap := stream.writer.config.Source.Map()
	for slot, driveID := range spare.driveIDs {
		extent.shards = append(extent.shards, drive.Shard{Address: drive.LocateDrive(clusterMap, driveID), ExtentID: spare.row.Id, Slot: slot})
	}
	return extent
}

// hasReachedLimit reports whether the extent has factor times the configured size or age.
func (e *openExtent) hasReachedLimit(clusterMap *cluster.Map, factor int64) bool {
	settings := clusterMap.Settings()
	return e.payloadBytes >= uint64(factor)*settings.ExtentMaxBytes || time.Since(e.allocationTime) >= cluster.Duration(factor*settings.ExtentMaxAgeMs)
}

// selectTargetsLocked returns the slots to which the next stripe would be sent, and whether they suffice.
func (e *openExtent) selectTargetsLocked(clusterMap *cluster.Map) (erasure.SlotSet, bool) {
	health := e.writer.config.assessGroup(clusterMap, e.driveIDs)
	targets := e.geometry.Slots().Subtract(health.Unavailable.Union(e.missing))
	return targets, extent.HasSpace(e.geometry, health.Full) && !e.isObsolete(clusterMap) && e.geometry.CanAcknowledge(targets)
}

// findRetainedSlotsLocked returns the slots whose drive is still in the group and counts toward durability,
// and whose file is not known to be damaged.
func (e *openExtent) findRetainedSlotsLocked(clusterMap *cluster.Map) erasure.SlotSet {
	if e.retainedMap != clusterMap {
		e.retainedMap, e.retainedSlots = clusterMap, erasure.SlotSet{}
		for slot, driveID := range clusterMap.Groups[e.groupID()].GetDriveIds() {
			if driveID == e.driveIDs[slot] && clusterMap.IsDriveUsable(driveID) {
				e.retainedSlots = e.retainedSlots.With(slot)
			}
		}
	}
	return e.retainedSlots.Subtract(e.damaged)
}

// checkStateLocked gives up stalled stripes and retires the extent when it is due. It returns the time
// until it needs another check.
func (e *openExtent) checkStateLocked(clusterMap *cluster.Map) time.Duration {
	w := e.writer
	health := w.config.assessGroup(clusterMap, e.driveIDs)
	unavailable := health.Unavailable
	if len(e.inFlight) > 0 && e.failOverIfDelayedLocked(clusterMap, health) {
		return 0
	}
	health.Unavailable = unavailable.Union(e.missing)
	penalty := extent.ComputePenalty(e.geometry, health)
	e.detectSiteReturnLocked(clusterMap)
	switch {
	case e.isRetired:
	case !extent.HasSpace(e.geometry, health.Full) || e.isObsolete(clusterMap) || e.hasReachedLimit(clusterMap, limitOverrunFactor):
		e.retireLocked()
	case e.hasReachedLimit(clusterMap, 1) && w.pool.hasSpare(clusterMap, extent.UnwritablePenalty):
		e.retireLocked()
	case e.siteReturnTime.Sub(e.openTime) >= minDegradedAge && (time.Since(e.siteReturnTime) < siteReturnDelay || w.pool.isSiteInTransition()):
	case penalty > 0 && time.Since(e.openTime) >= minDegradedAge:
		// Repair backfills only sealed extents, so seal as soon as a skipped drive can take its shard.
		if w.pool.hasSpare(clusterMap, penalty) || !e.missing.Subtract(unavailable).IsEmpty() && w.pool.hasSpare(clusterMap, extent.UnwritablePenalty) {
			e.retireLocked()
		}
	}
	if penalty > 0 || len(e.stragglers) > 0 || !e.stream.isIdle() {
		return 0
	}
	return time.Until(e.allocationTime.Add(cluster.Duration(clusterMap.Settings().ExtentMaxAgeMs)))
}

// failOverIfDelayedLocked gives up the stripes in flight if the first one needs drives that are unavailable or in a slow site, and
// a spare does not. Without an alternative, waiting is better than writing again: all drives may be overloaded.
func (e *openExtent) failOverIfDelayedLocked(clusterMap *cluster.Map, health peerhealth.Assessment) bool {
	first := e.inFlight[0]
	needsAnyOf := func(slots erasure.SlotSet) bool {
		return !e.geometry.CanAcknowledge(first.synced.Union(first.pending.Subtract(slots)))
	}
	avoided := health.Unavailable.Union(health.SlowSite)
	if !needsAnyOf(avoided) {
		return false
	}
	limit, cause := e.stream.computePenaltyLimit(clusterMap), "drives are unreachable or stalled"
	if !needsAnyOf(health.Unavailable) {
		limit, cause = min(limit, extent.SlowSitePenalty), "a site is slow"
	}
	if !e.writer.pool.hasSpare(clusterMap, limit) {
		return false
	}
	e.failOverLocked(errors.New(cause), first.pending.Intersect(avoided))
	return true
}

// detectSiteReturnLocked updates siteReturnTime, and prepares the connections to a site that has returned.
func (e *openExtent) detectSiteReturnLocked(clusterMap *cluster.Map) {
	excludedSite, hasTwoSites := e.geometry.ExcludedSite()
	if !hasTwoSites || !e.writer.pool.hasSpare(clusterMap, extent.TwoSitePenalty) {
		e.siteReturnTime = time.Time{}
		return
	}
	if e.siteReturnTime.IsZero() {
		e.siteReturnTime = time.Now()
	}
	e.writer.pool.warmUpSite(clusterMap, excludedSite)
}

// retireLocked detaches the extent from its stream. It is sealed after its last stripe is acknowledged.
func (e *openExtent) retireLocked() {
	e.isRetired = true
	if e.stream.extent == e {
		e.stream.extent = nil
	}
	if _, isOpen := e.writer.extents[e]; isOpen && len(e.inFlight) == 0 {
		delete(e.writer.extents, e)
		e.writer.tasks.Go(e.seal)
	}
}

// abortLocked returns the records of all unacknowledged stripes to the queue and retires the extent.
func (e *openExtent) abortLocked() {
	var records []*PendingRecord
	for _, stripe := range e.inFlight {
		records = append(records, stripe.records...)
		stripe.finishLocked(stripeAborted)
	}
	e.inFlight = nil
	e.stream.requeueLocked(records)
	e.retireLocked()
}

func (e *openExtent) failOverLocked(cause error, slots erasure.SlotSet) {
	e.writer.config.Logger.Info("writing stripes again in another extent", "extent", e.row.Id, "stripe_count", len(e.inFlight), "slots", slots, "cause", cause)
	e.writer.metrics.failovers.Inc()
	e.abortLocked()
}

// seal records the acknowledged prefix. The single writer knows that prefix, so it needs no fence: a
// unit that arrives later is either beyond the prefix or has the bytes that repair would write.
func (e *openExtent) seal() {
	w := e.writer
	timer := time.NewTimer(stragglerTimeout)
	defer timer.Stop()
	w.mutex.Lock()
	for isWaiting := true; isWaiting && len(e.stragglers) > 0; {
		w.mutex.Unlock()
		select {
		case <-e.stragglersFinished:
		case <-timer.C:
			isWaiting = false
		case <-w.sealContext.Done():
			isWaiting = false
		}
		w.mutex.Lock()
	}
	e.isSealing = true
	request := cluster.Seal{ExtentID: e.row.Id}
	if e.acknowledgedBlocks > 0 {
		for stripe := range e.stragglers {
			if stripe.state == stripeAcknowledged {
				e.markMissingLocked(stripe.pending, stripe.blocks.Start)
			}
		}
		request.Geometry, request.BlockCount, request.MissingSlots = uint32(e.geometry), e.acknowledgedBlocks, e.missing
		request.SkippedShards = e.listSkippedShardsLocked()
	}
	w.mutex.Unlock()
	w.recordSealUntilClosed(request, e.shards)
}

func (w *Writer) sealUnusedExtent(spare allocation) {
	w.tasks.Go(func() { w.recordSealUntilClosed(cluster.Seal{ExtentID: spare.row.Id}, nil) })
}

func (w *Writer) recordSealUntilClosed(request cluster.Seal, shards []drive.Shard) {
	for w.sealContext.Err() == nil {
		_, err := seal.RecordSeal(w.sealContext, w.config.Dependencies, request, shards)
		if err == nil || errors.Is(err, cluster.ErrExtentNotFound) || errors.Is(err, context.Canceled) {
			return
		}
		w.config.Logger.Warn("seal was not recorded", "extent", request.ExtentID, "error", err)
		timing.Sleep(w.sealContext, sealRetryInterval)
	}
}
