package extent

import "time"

// journal/stripe-batching.md has the measurements behind these values.
const (
	// maxSmallRecordSize separates the two streams. Stripes are acknowledged in order, so a small
	// record would otherwise wait for every large one before it.
	maxSmallRecordSize = 1 << 20
	// maxStripePayload closes a stripe at once. It leaves room for a record's directory entry and checksums.
	maxStripePayload = MaxRecordSize + 16<<10

	// The windows bound the payload of a stream's unacknowledged stripes.
	smallWindowBytes = 16 << 20
	bulkWindowBytes  = 32 << 20

	// The interval between stripes is baseLatencyFactor times the latency of a stripe on idle drives,
	// at most maxBaseInterval, plus the time that stripes now spend in queues.
	baseLatencyFactor = 2
	maxBaseInterval   = 40 * time.Millisecond
	maxStripeInterval = 500 * time.Millisecond
	// baseLatencyDrift is the number of stripes over which the base latency follows a lasting increase.
	baseLatencyDrift = 1024

	concurrencyPeriod = 250 * time.Millisecond
)

// batchingPolicy decides when a stream closes its next stripe. Every stripe costs a request and a sync
// on each drive, so stripes are spaced by an interval that grows with congestion. A stripe closes
// earlier once it holds half of the uploads that are likely to exist: a lone upload never waits, and
// clients that each await their answer are not kept waiting for each other.
type batchingPolicy struct {
	isBulk bool

	inFlightCount int
	inFlightBytes int
	closeTime     time.Time // Of the last stripe.
	// From closing a stripe to its acknowledgment.
	baseLatency, averageLatency time.Duration
}

func (p *batchingPolicy) isWindowFull() bool {
	if p.isBulk {
		return p.inFlightBytes >= bulkWindowBytes
	}
	return p.inFlightBytes >= smallWindowBytes
}

// computeDelay returns how much longer the queued records wait for others.
func (p *batchingPolicy) computeDelay(now time.Time, queuedCount, queuedBytes, peakUploadCount int) time.Duration {
	if p.isBulk || queuedBytes >= maxStripePayload || 2*queuedCount >= peakUploadCount {
		return 0
	}
	interval := min(baseLatencyFactor*p.baseLatency, maxBaseInterval) + p.averageLatency - p.baseLatency
	return p.closeTime.Add(min(interval, maxStripeInterval)).Sub(now)
}

func (p *batchingPolicy) recordClose(now time.Time, payloadBytes int) {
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
	p.averageLatency = updateAverage(p.averageLatency, latency)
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
