package writer

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// journal/stripe-batching.md has the measurements behind these values.
const (
	// MinBulkRecordSize separates the two streams. Stripes are acknowledged in order, so a small
	// record would otherwise wait for every large one before it.
	MinBulkRecordSize = 1 << 20
	// With fewer concurrent uploads, each piece is written while the next is received and hashed.
	minBulkSharingUploads = 5
	// maxBulkDelay bounds how long a bulk record that nobody awaits yet stays in the queue.
	maxBulkDelay = 50 * time.Millisecond

	// The windows bound the payload of a stream's unacknowledged stripes.
	smallWindowBytes = 16 << 20
	bulkWindowBytes  = 32 << 20

	// The interval between stripes is baseLatencyFactor times the latency of a stripe on idle drives,
	// at most maxBaseInterval and maxIntervalPerSlot for each slot, plus the time
	// that stripes now spend in queues.
	baseLatencyFactor  = 3
	maxBaseInterval    = 45 * time.Millisecond
	maxIntervalPerSlot = 500 * time.Microsecond
	// At referenceWidth, a stripe closes early when it holds half of the uploads.
	referenceWidth    = 12
	maxStripeInterval = 80 * time.Millisecond
	// baseLatencyDrift is the number of stripes over which the base latency follows a lasting increase.
	baseLatencyDrift = 1024

	concurrencyPeriod = 250 * time.Millisecond
)

// batchingPolicy decides when a stream closes its next stripe. Every stripe costs a request and a sync
// on each drive, so stripes are spaced by an interval that grows with congestion. A stripe closes
// earlier once it holds enough of the uploads that are likely to exist, from half on 6+6 to three
// quarters on 18+18: a lone upload never waits, and clients that each await their answer are not kept
// waiting for each other. Under load, a bulk stripe closes
// when it is full or one of its uploads has no more to add.
type batchingPolicy struct {
	isBulk bool
	width  int // Of the last stripe's group.

	inFlightCount int
	inFlightBytes int
	closeTime     time.Time // Of the last stripe.
	// From closing a stripe to its acknowledgment.
	baseLatency, averageLatency time.Duration
}

func (p *batchingPolicy) isWindowFull(isOverloaded bool) bool {
	switch {
	case !p.isBulk:
		return p.inFlightBytes >= smallWindowBytes
	case isOverloaded:
		return p.inFlightBytes >= overloadedBulkWindowBytes
	}
	return p.inFlightBytes >= bulkWindowBytes
}

// computeDelay returns how much longer the queued records wait for others.
func (p *batchingPolicy) computeDelay(now time.Time, queue []*PendingRecord, queuedBytes, peakUploadCount int) time.Duration {
	switch {
	case queuedBytes >= format.MaxRecordSize, p.isBulk && peakUploadCount < minBulkSharingUploads:
		return 0
	case p.isBulk && slices.ContainsFunc(queue, func(pending *PendingRecord) bool { return pending.upload.isAwaited }):
		return 0
	case p.isBulk:
		return queue[0].appendTime.Add(maxBulkDelay).Sub(now)
	case len(queue)*(p.width+referenceWidth) >= peakUploadCount*p.width:
		return 0
	}
	baseInterval := min(baseLatencyFactor*p.baseLatency, maxBaseInterval+time.Duration(p.width)*maxIntervalPerSlot)
	return p.closeTime.Add(min(baseInterval+p.getQueueingDelay(), maxStripeInterval)).Sub(now)
}

// getQueueingDelay returns the time that stripes now spend in queues.
func (p *batchingPolicy) getQueueingDelay() time.Duration { return p.averageLatency - p.baseLatency }

func (p *batchingPolicy) recordClose(now time.Time, width, payloadBytes int) {
	p.width = width
	p.inFlightCount++
	p.inFlightBytes += payloadBytes
	p.closeTime = now
}

// recordFinish accounts for a stripe that was acknowledged or given up.
func (p *batchingPolicy) recordFinish(payloadBytes int) {
	p.inFlightCount--
	p.inFlightBytes -= payloadBytes
}

func (p *batchingPolicy) recordAcknowledgment(latency time.Duration) {
	p.averageLatency = extent.UpdateAverage(p.averageLatency, latency)
	if p.baseLatency == 0 || latency < p.baseLatency {
		p.baseLatency = latency
	} else {
		p.baseLatency += (latency - p.baseLatency) / baseLatencyDrift
	}
}

// concurrencyTracker follows the number of uploads between their first record and their release.
type concurrencyTracker struct {
	uploadCount int
	// The highest counts in the current and in the previous concurrencyPeriod.
	currentPeak, previousPeak int
	periodStart               time.Time
}

func (t *concurrencyTracker) addUpload(now time.Time) {
	if elapsed := now.Sub(t.periodStart); elapsed >= concurrencyPeriod {
		t.currentPeak, t.previousPeak, t.periodStart = 0, t.currentPeak, now
		if elapsed >= 2*concurrencyPeriod {
			t.previousPeak = 0
		}
	}
	t.uploadCount++
	t.currentPeak = max(t.currentPeak, t.uploadCount)
}

func (t *concurrencyTracker) removeUpload() { t.uploadCount-- }

func (t *concurrencyTracker) peakUploadCount() int { return max(t.currentPeak, t.previousPeak) }
