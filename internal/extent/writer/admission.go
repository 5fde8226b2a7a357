package writer

import (
	"time"

	"github.com/tristore/tristore/internal/flow"
)

// MinBulkRecordSize separates the two streams. Stripes are acknowledged in order, so a small record
// would otherwise wait for every large one before it.
const MinBulkRecordSize = 1 << 20

// maxStallTime is the pause of all drives that uploads outlast without a refusal. It exceeds a failover.
const maxStallTime = queueTimeout / 2

// Admit returns a flow.Refusal if client may not start an upload of size bytes, or of -1 for an unknown size.
func (w *Writer) Admit(client flow.Client, size int64) error {
	if size >= 0 && size < MinBulkRecordSize {
		return w.small.limiter.Admit(time.Now(), client, int(size))
	}
	// Large uploads are too rare to sample an overload of the links, and would outlast it. They are refused at least as often as small ones.
	if w.isLinkOverloaded() {
		if err := w.small.limiter.Admit(time.Now(), client, 0); err != nil {
			return err
		}
	}
	return w.bulk.limiter.Admit(time.Now(), client, flow.ComputeTransferCost(size))
}

// isLinkOverloaded reports whether small uploads are limited, and the network does not carry one large record in time.
func (w *Writer) isLinkOverloaded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.small.linkWindow.MaxBytes() < MinBulkRecordSize && w.small.limiter.IsOverloaded(time.Now())
}

// isWindowFullLocked reports whether the stream's next stripe must wait for an acknowledgment.
func (s *stream) isWindowFullLocked(now time.Time) bool {
	// The streams share links and drives, so an overload of either limits both.
	isOverloaded := s.writer.small.limiter.IsOverloaded(now) || s.writer.bulk.limiter.IsOverloaded(now)
	return s.batcher.IsWindowFull(isOverloaded, s.limiter.Throughput()) || s.batcher.InFlightBytes() >= s.linkWindow.MaxBytes()
}

// recordAppendLocked passes the arrival of a record to flow control, before the record is queued.
func (s *stream) recordAppendLocked(now time.Time) {
	w := s.writer
	if w.small.isIdle() && w.bulk.isIdle() {
		idleDuration := min(now.Sub(w.small.progressTime), now.Sub(w.bulk.progressTime), now.Sub(w.resumeTime))
		w.resumeTime = now
		w.small.limiter.RecordIdleTime(idleDuration)
		w.bulk.limiter.RecordIdleTime(idleDuration)
	}
}

// recordAcknowledgmentLocked passes the measurements of the stream's records in a stripe to flow control.
func (s *stream) recordAcknowledgmentLocked(acknowledged *stripe, now time.Time) {
	w := s.writer
	records := s.selectOwnRecords(acknowledged.records)
	if len(records) == 0 {
		return
	}
	objectBytes := 0
	for _, pending := range records {
		objectBytes += pending.objectBytes
	}
	s.progressTime = now
	latency := now.Sub(records[0].appendTime)
	delay := s.estimateQueueDelayLocked(latency)
	switch {
	case !s.isBulk:
	case !w.small.isActive(now):
		// Large uploads alone delay only each other. Ten parallel parts to slow drives are no overload.
		delay = 0
	default:
		// Bulk stripes also cause the delay of small ones, which would otherwise get all the refusals.
		delay += w.small.estimateQueueDelayLocked(now.Sub(acknowledged.closeTime))
	}
	s.limiter.RecordCompletion(objectBytes)
	s.limiter.RecordLatency(latency)
	s.limiter.RecordDelay(now, delay)
	// Large uploads are too rare to show an overload soon or without gaps, and a gap would admit all parts of a video.
	w.bulk.limiter.InheritOverload(now, w.small.limiter.OverloadEndTime())
}

// recordStallLocked passes the age of the stream's oldest stripe to the limiter, once nothing has been acknowledged for
// maxStallTime. The limiter would otherwise admit everything while links or drives complete nothing.
func (s *stream) recordStallLocked(now time.Time) {
	if s.extent == nil || len(s.extent.inFlight) == 0 || now.Sub(s.progressTime) < maxStallTime || s.isBulk && !s.writer.small.isActive(now) {
		return
	}
	if age := now.Sub(s.extent.inFlight[0].appendTime); age >= maxStallTime {
		s.limiter.RecordLatency(age)
		s.limiter.RecordDelay(now, age)
	}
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
