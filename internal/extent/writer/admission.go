package writer

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/timing"
)

// MinBulkRecordSize separates the two streams. Stripes are acknowledged in order, so a small record
// would otherwise wait for every large one before it.
const MinBulkRecordSize = 1 << 20

// Admit returns a flow.Refusal if client may not start an upload of size bytes, or of -1 for an unknown size.
func (w *Writer) Admit(client flow.Client, size int64) error {
	if size >= 0 && size < MinBulkRecordSize {
		return w.small.limiter.Admit(time.Now(), client, int(size))
	}
	return w.bulk.limiter.Admit(time.Now(), client, flow.ComputeTransferCost(size))
}

// PaceUpload waits until a large upload may receive its next byteCount bytes, or until ctx ends.
func (w *Writer) PaceUpload(ctx context.Context, byteCount int) {
	w.mutex.Lock()
	delay := w.pacer.ScheduleUpload(time.Now(), byteCount)
	w.mutex.Unlock()
	if delay > 0 {
		timing.Sleep(ctx, delay)
	}
}

// computeLimitsLocked returns the stream's window, and the largest payload of its next stripe. The queue is not empty.
func (s *stream) computeLimitsLocked(now time.Time) (windowBytes, stripeBytes int) {
	// The streams share links and drives, so an overload of either limits both.
	isOverloaded := s.writer.small.limiter.IsOverloaded(now) || s.writer.bulk.limiter.IsOverloaded(now)
	isSaturated := s.writer.small.isSaturatedLocked(now) || s.writer.bulk.isSaturatedLocked(now)
	windowBytes = s.batcher.ComputeWindow(isOverloaded || isSaturated, s.limiter.Throughput())
	if policy := s.writer.config.Flow; s.isBulk && now.Sub(s.queue[0].appendTime) > policy.BulkWrites.TargetDelay {
		// An admitted video is many times the window of an overload, and would take as many round trips through
		// full queues. The whole normal window would delay reads on a slow link.
		windowBytes = max(windowBytes, policy.Stripes.BulkWindowBytes/3)
	}
	stripeBytes = min(windowBytes/2, format.MaxStripePayload)
	if !isOverloaded {
		// Smaller stripes would add units to the queues, and with one in flight the drives would be idle between two.
		windowBytes, stripeBytes = max(windowBytes, 2*format.MaxRecordSize), format.MaxStripePayload
	}
	if s.isBulk {
		windowBytes = min(windowBytes, s.batcher.ComputeLinkWindow())
	}
	return windowBytes, stripeBytes
}

// isSaturatedLocked reports whether the stream's stripes wait in long queues. It needs no acknowledgment, unlike
// the detection of an overload: by then, drives that have become slow would have the full windows of all
// gateways in their queues, and a unit that was sent cannot be withdrawn.
func (s *stream) isSaturatedLocked(now time.Time) bool {
	return !s.isIdle() && s.measureRecentQueueDelayLocked(now) > s.writer.config.Flow.Stripes.OverloadWindow
}

// measureRecentQueueDelayLocked returns the longer queue delay of the last acknowledged stripe and of the next one.
func (s *stream) measureRecentQueueDelayLocked(now time.Time) time.Duration {
	queueDelay := s.lastQueueDelay
	if s.extent != nil && len(s.extent.inFlight) > 0 {
		queueDelay = max(queueDelay, s.measureQueueDelay(s.extent.inFlight[0], now))
	}
	return queueDelay
}

func (s *stream) measureQueueDelay(sent *stripe, now time.Time) time.Duration {
	return now.Sub(sent.closeTime) - sent.sendDuration - s.batcher.BaseLatency()
}

// recordAppendLocked passes the arrival of a record to flow control, before the record is queued.
func (s *stream) recordAppendLocked(now time.Time) {
	w := s.writer
	if !s.isBulk {
		w.pacer.RecordSmallAppend(now)
	}
	if w.small.isIdle() && w.bulk.isIdle() {
		idleDuration := min(now.Sub(w.small.progressTime), now.Sub(w.bulk.progressTime), now.Sub(w.resumeTime))
		w.resumeTime = now
		w.small.limiter.RecordIdleTime(idleDuration)
		w.bulk.limiter.RecordIdleTime(idleDuration)
	}
}

// recordAcknowledgmentLocked passes the measurements of a stripe to flow control.
func (s *stream) recordAcknowledgmentLocked(acknowledged *stripe, now time.Time) {
	w := s.writer
	s.progressTime = now
	s.lastQueueDelay = s.measureQueueDelay(acknowledged, now)
	s.batcher.RecordLatency(now.Sub(acknowledged.closeTime))
	s.batcher.RecordDelivery(acknowledged.inFlightBytes, now.Sub(acknowledged.closeTime))
	latency := now.Sub(acknowledged.records[0].appendTime)
	delay := s.estimateQueueDelayLocked(latency)
	switch {
	case !s.isBulk:
		w.pacer.RecordQueueDelay(s.batcher.QueueDelay())
	case w.small.isIdle() && now.Sub(w.small.progressTime) > w.config.Flow.Admission.RateWindow:
		// Large uploads alone delay only each other. Ten parallel parts to slow drives are no overload.
		delay = 0
	default:
		// Bulk stripes also cause the delay of small ones, which would otherwise get all the refusals.
		delay += w.small.estimateQueueDelayLocked(now.Sub(acknowledged.closeTime))
	}
	joinedBytes := 0
	for _, pending := range acknowledged.records {
		if pending.isBulk && !s.isBulk {
			joinedBytes += pending.objectBytes
		}
	}
	w.bulk.limiter.RecordCompletion(joinedBytes)
	s.limiter.RecordCompletion(acknowledged.objectBytes - joinedBytes)
	s.limiter.RecordLatency(latency)
	s.limiter.RecordDelay(now, delay)
	// Large uploads are too rare to show an overload soon or without gaps, and a gap would admit all parts of a video.
	w.bulk.limiter.InheritOverload(now, w.small.limiter.OverloadEndTime())
}

func (s *stream) estimateQueueDelayLocked(latency time.Duration) time.Duration {
	return max(0, s.limiter.EstimateDelay(s.queuedBytes+s.batcher.InFlightBytes(), latency)-s.batcher.BaseLatency())
}

// shedBacklogLocked fails the records that have waited too long for a stripe, before their clients time
// out. It spares uploads that already have a record in a stripe, whose writes would be wasted.
func (s *stream) shedBacklogLocked(now time.Time) {
	s.failQueuedLocked(func(pending *PendingRecord) bool {
		return !pending.upload.hasStripe && s.limiter.CheckWait(now, now.Sub(pending.appendTime)) != nil
	}, flow.ErrStorageOverloaded)
}
