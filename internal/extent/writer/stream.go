package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
)

// stream is a queue of records and the extent that receives them. writer.mutex guards it.
type stream struct {
	writer       *Writer
	isBulk       bool
	batcher      *flow.StripeBatcher
	limiter      *flow.Limiter
	linkWindow   *flow.LinkWindow
	queue        []*PendingRecord
	queuedBytes  int
	extent       *openExtent // Nil until the next stripe needs one.
	hasTwoSites  bool        // Of the last extent.
	progressTime time.Time   // Of the last acknowledgment.
	timer        *time.Timer
	timerExpiry  time.Time // Zero unless the timer is running.
}

func (s *stream) isIdle() bool { return len(s.queue) == 0 && s.batcher.InFlightBytes() == 0 }

// isActive reports whether the stream has records, or has recently had some.
func (s *stream) isActive(now time.Time) bool {
	return !s.isIdle() || now.Sub(s.progressTime) <= s.writer.config.Flow.Admission.RateWindow
}

func (s *stream) enqueueLocked(pending *PendingRecord) {
	s.recordAppendLocked(pending.appendTime)
	s.queue = append(s.queue, pending)
	s.queuedBytes += pending.payloadShare
	s.writer.activateLocked()
	s.dispatchLocked()
}

// requeueLocked puts the records of failed stripes before all others in their own streams. Their next stripe is not delayed.
func (s *stream) requeueLocked(records []*PendingRecord) {
	for _, origin := range s.writer.listStreams() {
		ownRecords := origin.selectOwnRecords(records)
		for _, pending := range ownRecords {
			pending.isRequeued = true
			origin.queuedBytes += pending.payloadShare
		}
		origin.queue = append(ownRecords, origin.queue...)
		origin.failReleasedLocked()
	}
}

// selectOwnRecords returns those of records that were appended to s.
func (s *stream) selectOwnRecords(records []*PendingRecord) []*PendingRecord {
	return slices.DeleteFunc(slices.Clone(records), func(pending *PendingRecord) bool { return pending.isBulk != s.isBulk })
}

// failReleasedLocked removes the queued records that no commit will refer to.
func (s *stream) failReleasedLocked() {
	s.failQueuedLocked(func(pending *PendingRecord) bool { return pending.upload.isReleased }, extent.ErrClosed)
}

// dispatchLocked closes and sends as many stripes as the batching policy and the drives allow.
func (s *stream) dispatchLocked() {
	for len(s.queue) > 0 && !s.writer.isClosed {
		now := time.Now()
		if s.isWindowFullLocked(now) {
			return
		}
		if delay := s.computeDelayLocked(now); delay > 0 {
			s.startTimerLocked(now, delay)
			return
		}
		targets, ok := s.prepareExtentLocked()
		if !ok {
			return // The maintenance loop tries again.
		}
		s.stopTimerLocked()
		s.extent.appendStripeLocked(targets, now)
	}
}

// computeDelayLocked returns how much longer the queued records wait for their stripe.
func (s *stream) computeDelayLocked(now time.Time) time.Duration {
	first := s.queue[0]
	if first.isRequeued {
		return 0
	}
	queue := flow.StripeQueue{
		RecordCount:      len(s.queue),
		OldestAppendTime: first.appendTime,
		IsFull:           s.queuedBytes >= format.MaxRecordSize,
		IsLinkLimited:    s.linkWindow.MaxBytes()/2 < min(s.queuedBytes, format.MaxStripePayload),
		IsAwaited:        s.isBulk && slices.ContainsFunc(s.queue, func(pending *PendingRecord) bool { return pending.upload.isAwaited }),
	}
	if s.isBulk && s.waitsForSmallStripes(now) {
		queue.Small = s.writer.small.batcher
	}
	return s.batcher.ComputeDelay(now, queue, s.writer.uploads.Peak())
}

// waitsForSmallStripes reports whether the queued records of the bulk stream should fill small stripes.
func (s *stream) waitsForSmallStripes(now time.Time) bool {
	small := &s.writer.small
	// The first record may be the short tail of an object, and precede full ones.
	recordBytes := max(s.queue[0].payloadShare, MinBulkRecordSize)
	return s.queuedBytes < s.writer.config.Flow.Stripes.MaxFillQueueBytes &&
		!small.isIdle() && small.batcher.CanCarry(recordBytes) && small.acceptsBulkRecords(now)
}

// acceptsBulkRecords reports whether bulk records may fill the stream's stripes.
func (s *stream) acceptsBulkRecords(now time.Time) bool {
	return !s.isBulk && !s.limiter.IsOverloaded(now)
}

// takeBatchLocked removes the records of the next stripe from the queues. ownBytes is the payload of
// those of s. In a small stripe, bulk records follow them.
func (s *stream) takeBatchLocked(now time.Time) (batch []*PendingRecord, ownBytes int) {
	// Two stripes fill the window, so the links are not idle for a round trip after each.
	maxBytes := min(s.linkWindow.MaxBytes()/2, format.MaxStripePayload)
	batch, ownBytes = s.takeRecordsLocked(max(maxBytes, s.queue[0].payloadShare))
	if s.acceptsBulkRecords(now) {
		bulkRecords, _ := s.writer.bulk.takeRecordsLocked(min(s.batcher.FillLimit(), maxBytes) - ownBytes)
		batch = append(batch, bulkRecords...)
	}
	return batch, ownBytes
}

// takeRecordsLocked removes the longest prefix of the queue whose payload is at most maxBytes.
func (s *stream) takeRecordsLocked(maxBytes int) (records []*PendingRecord, payloadBytes int) {
	count := 0
	for ; count < len(s.queue) && payloadBytes+s.queue[count].payloadShare <= maxBytes; count++ {
		payloadBytes += s.queue[count].payloadShare
	}
	records = slices.Clone(s.queue[:count])
	s.queue = slices.Delete(s.queue, 0, count)
	s.queuedBytes -= payloadBytes
	return records, payloadBytes
}

// prepareExtentLocked makes s.extent an extent that can acknowledge a stripe, and returns the slots to write.
func (s *stream) prepareExtentLocked() (erasure.SlotSet, bool) {
	w := s.writer
	clusterMap := w.config.Source.Map()
	var targets erasure.SlotSet
	isWritable := false
	if s.extent != nil {
		targets, isWritable = s.extent.selectTargetsLocked(clusterMap)
		if isWritable && !s.extent.hasReachedLimit(clusterMap, 1) {
			return targets, true
		}
	}
	spare, geometry, ok := w.pool.take(clusterMap, s.isBulk, s.computePenaltyLimit(clusterMap))
	if !ok {
		// The limits on size and age yield to availability while control cannot allocate.
		return targets, isWritable && !s.extent.hasReachedLimit(clusterMap, limitOverrunFactor)
	}
	if s.extent != nil {
		s.extent.retireLocked()
	}
	s.extent = newOpenExtent(s, spare, geometry)
	_, s.hasTwoSites = geometry.ExcludedSite()
	w.extents[s.extent] = struct{}{}
	return s.extent.selectTargetsLocked(clusterMap)
}

// computePenaltyLimit returns the penalty below which the stream may use a spare. A two-site geometry puts two to three
// times the bytes on the remaining sites. If one of those is congested, the third has probably only lost packets, and waiting
// for it is better. While the stream waits, that congestion ends, so a site that has really failed is left soon after.
func (s *stream) computePenaltyLimit(clusterMap *cluster.Map) int {
	w := s.writer
	excludedSite, hasTwoSites := w.pool.findBestGeometry(clusterMap).ExcludedSite()
	if s.hasTwoSites || !hasTwoSites || clusterMap.FindUnavailableSites()[excludedSite] {
		return extent.UnwritablePenalty
	}
	for site := range erasure.SiteCount {
		if site != excludedSite && w.config.Peers.IsSiteCongested(site) {
			return extent.TwoSitePenalty
		}
	}
	return extent.UnwritablePenalty
}

// expireQueuedLocked fails the records that have no prospect of being written.
func (s *stream) expireQueuedLocked() {
	if len(s.queue) == 0 {
		return
	}
	var failedCount int
	if s.writer.pool.isOutOfSpace() && s.batcher.InFlightBytes() == 0 && s.timerExpiry.IsZero() {
		failedCount = s.failQueuedLocked(func(*PendingRecord) bool { return true }, fmt.Errorf("%w: every writable placement group has a full drive", extent.ErrNoSpace))
	} else if time.Since(s.progressTime) > queueTimeout {
		failedCount = s.failOlderThanLocked(queueTimeout, fmt.Errorf("%w: no stripe satisfied the durability rule for %v", extent.ErrUnavailable, queueTimeout))
	}
	s.writer.metrics.failedRecords.Add(float64(failedCount))
}

func (s *stream) failOlderThanLocked(maxAge time.Duration, err error) (failedCount int) {
	return s.failQueuedLocked(func(pending *PendingRecord) bool { return time.Since(pending.appendTime) > maxAge }, err)
}

func (s *stream) failQueuedLocked(matches func(*PendingRecord) bool, err error) (failedCount int) {
	s.queue = slices.DeleteFunc(s.queue, func(pending *PendingRecord) bool {
		if !matches(pending) {
			return false
		}
		s.queuedBytes -= pending.payloadShare
		pending.complete(nil, err)
		failedCount++
		return true
	})
	return failedCount
}

func (s *stream) startTimerLocked(now time.Time, delay time.Duration) {
	expiry := now.Add(delay)
	if !s.timerExpiry.IsZero() && !expiry.Before(s.timerExpiry) {
		return
	}
	s.timerExpiry = expiry
	if s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() {
		s.writer.mutex.Lock()
		defer s.writer.mutex.Unlock()
		s.timerExpiry = time.Time{}
		s.dispatchLocked()
	})
}

func (s *stream) stopTimerLocked() {
	if !s.timerExpiry.IsZero() {
		s.timer.Stop()
		s.timerExpiry = time.Time{}
	}
}
