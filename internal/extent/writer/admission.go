package writer

import (
	"time"

	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
)

// MinBulkRecordSize separates the two streams. Stripes are acknowledged in order, so a small record
// would otherwise wait for every large one before it.
const MinBulkRecordSize = 1 << 20

// maxDelayGrowth bounds the expected delay of a record, as a multiple of the last measured one.
const maxDelayGrowth = 3

// Admit returns a flow.Refusal if client may not start an upload of size bytes, or of -1 for an unknown size.
func (w *Writer) Admit(client flow.Client, size int64) error {
	if size >= 0 && size < MinBulkRecordSize {
		return w.small.limiter.Admit(time.Now(), client, int(size))
	}
	return w.bulk.limiter.Admit(time.Now(), client, flow.ComputeTransferCost(size))
}

// computeLimitsLocked returns the stream's window, and the largest payload of its next stripe.
func (s *stream) computeLimitsLocked(now time.Time) (windowBytes, stripeBytes int) {
	// The streams share links and drives, so an overload of either limits both.
	isOverloaded := s.writer.small.limiter.IsOverloaded(now) || s.writer.bulk.limiter.IsOverloaded(now)
	windowBytes = s.batcher.ComputeWindow(isOverloaded, s.limiter.Throughput())
	return windowBytes, min(windowBytes/2, format.MaxStripePayload)
}

// recordAcknowledgmentLocked passes the measurements of a stripe to flow control.
func (s *stream) recordAcknowledgmentLocked(acknowledged *stripe, now time.Time) {
	w := s.writer
	s.progressTime = now
	s.batcher.RecordLatency(now.Sub(acknowledged.closeTime))
	if w.config.Background {
		return
	}
	// The backlog gives the delay of a record that is appended now, which a measurement would show only after
	// that delay. The bound applies to a stream that is mostly idle, whose throughput is not its capacity.
	measuredDelay := now.Sub(acknowledged.records[0].appendTime)
	backlogSeconds := float64(s.queuedBytes+s.batcher.InFlightBytes()) / max(s.limiter.Throughput(), 1)
	expectedSeconds := min(backlogSeconds, maxDelayGrowth*measuredDelay.Seconds())
	queueDelay := max(0, time.Duration(expectedSeconds*float64(time.Second))-s.batcher.BaseLatency())
	if s.isBulk && w.small.isIdle() && now.Sub(w.small.progressTime) > w.config.Flow.Admission.RateWindow {
		// Large uploads alone delay only each other. Ten parallel parts to slow drives are no overload.
		queueDelay = 0
	}
	s.limiter.RecordCompletion(acknowledged.objectBytes)
	s.limiter.RecordDelay(now, queueDelay)
}

// shedBacklogLocked fails the records that have waited too long for a stripe, before their clients time
// out. It spares uploads that already have a record in a stripe, whose writes would be wasted.
func (s *stream) shedBacklogLocked(now time.Time) {
	s.failQueuedLocked(func(pending *PendingRecord) bool {
		return !pending.upload.hasStripe && s.limiter.CheckWait(now, now.Sub(pending.appendTime)) != nil
	}, flow.ErrStorageOverloaded)
}
