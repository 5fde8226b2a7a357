package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
)

// stream is a queue of records and the extent that receives them. writer.mutex guards it.
type stream struct {
	writer         *Writer
	isBulk         bool
	batcher        *flow.StripeBatcher
	limiter        *flow.Limiter
	queue          []*PendingRecord
	queuedBytes    int
	extent         *openExtent   // Nil until the next stripe needs one.
	progressTime   time.Time     // Of the last acknowledgment.
	lastQueueDelay time.Duration // Of the last acknowledged stripe.
	timer          *time.Timer
	timerExpiry    time.Time // Zero unless the timer is running.
}

func (s *stream) isIdle() bool { return len(s.queue) == 0 && s.batcher.InFlightBytes() == 0 }

func (s *stream) enqueueLocked(pending *PendingRecord) {
	s.recordAppendLocked(pending.appendTime)
	s.queue = append(s.queue, pending)
	s.queuedBytes += pending.payloadShare
	s.writer.activateLocked()
	s.dispatchLocked()
}

// requeueLocked puts those records of failed stripes that were appended to this stream before all others.
// Small ones are late by then, so their next stripe is neither delayed, paced nor joined by bulk records.
func (s *stream) requeueLocked(records []*PendingRecord) {
	var requeued []*PendingRecord
	for _, pending := range records {
		if pending.isBulk == s.isBulk {
			pending.isRequeued = true
			s.queuedBytes += pending.payloadShare
			requeued = append(requeued, pending)
		}
	}
	s.queue = append(requeued, s.queue...)
	s.failReleasedLocked()
}

// failReleasedLocked removes the queued records that no commit will refer to.
func (s *stream) failReleasedLocked() {
	s.failQueuedLocked(func(pending *PendingRecord) bool { return pending.upload.isReleased }, extent.ErrClosed)
}

// dispatchLocked closes and sends as many stripes as the batching policy and the drives allow.
func (s *stream) dispatchLocked() {
	for len(s.queue) > 0 && !s.writer.isClosed {
		now := time.Now()
		windowBytes, stripeBytes := s.computeLimitsLocked(now)
		if s.batcher.InFlightBytes() >= windowBytes {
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
		s.extent.appendStripeLocked(s.takeBatchLocked(now, stripeBytes), targets, now)
	}
}

// computeDelayLocked returns how much longer the queued records wait for their stripe.
func (s *stream) computeDelayLocked(now time.Time) (delay time.Duration) {
	if s.queuedBytes < format.MaxRecordSize && !s.queue[0].isRequeued {
		expectsSmallStripe := s.isBulk && s.writer.expectsSmallStripeLocked(now)
		queue := flow.StripeQueue{
			RecordCount:      len(s.queue),
			OldestAppendTime: s.queue[0].appendTime,
			ByteCount:        s.queuedBytes,
			IsAwaited:        s.isBulk && slices.ContainsFunc(s.queue, func(pending *PendingRecord) bool { return pending.upload.isAwaited }),
			CanJoin:          expectsSmallStripe && s.queue[0].payloadShare <= s.writer.small.batcher.ComputeJoinLimit(now),
			IsCongested:      expectsSmallStripe && s.writer.small.batcher.IsCongested(now),
		}
		delay = s.batcher.ComputeDelay(now, queue, s.writer.uploads.Peak())
	}
	if s.isBulk {
		delay = max(delay, s.writer.pacer.ComputeDelay(now, s.queuedBytes))
	}
	return delay
}

// expectsSmallStripeLocked reports whether small records are queued or still arriving.
func (w *Writer) expectsSmallStripeLocked(now time.Time) bool {
	return len(w.small.queue) > 0 || now.Sub(w.pacer.SmallAppendTime()) < w.config.Flow.Stripes.MaxBulkDelay
}

// takeBatchLocked removes the records of the next stripe from the queues.
func (s *stream) takeBatchLocked(now time.Time, maxBytes int) []*PendingRecord {
	w := s.writer
	hasBacklog := w.hasBacklogLocked(now)
	w.pacer.SetBacklog(hasBacklog)
	if !s.isBulk && s.queue[0].isRequeued {
		maxBytes = min(maxBytes, maxRequeuedStripeBytes)
	}
	batch, payloadBytes := s.takeRecordsLocked(max(maxBytes, s.queue[0].payloadShare))
	// While a bulk stripe is being paced, it uses the share of the links that bulk records have.
	if s.isBulk || batch[0].isRequeued || hasBacklog || w.pacer.ComputeDelay(now, 0) > 0 {
		return batch
	}
	joined, _ := w.bulk.takeRecordsLocked(min(maxBytes-payloadBytes, s.batcher.ComputeJoinLimit(now)))
	return append(batch, joined...)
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
	spare, geometry, ok := w.pool.take(clusterMap)
	if !ok {
		// The limits on size and age yield to availability while control cannot allocate.
		return targets, isWritable && !s.extent.hasReachedLimit(clusterMap, limitOverrunFactor)
	}
	if s.extent != nil {
		s.extent.retireLocked()
	}
	s.extent = newOpenExtent(s, spare, geometry)
	w.extents[s.extent] = struct{}{}
	return s.extent.selectTargetsLocked(clusterMap)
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
