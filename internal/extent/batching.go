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

	maxStripeInterval = 50 * time.Millisecond
)

// batchingPolicy decides when a stream closes its next stripe.
type batchingPolicy struct {
	isBulk bool

	inFlightCount  int
	inFlightBytes  int
	closeTime      time.Time     // Of the last stripe.
	averageLatency time.Duration // From closing a stripe to its acknowledgment.
}

func (p *batchingPolicy) isWindowFull() bool {
	if p.isBulk {
		return p.inFlightBytes >= bulkWindowBytes
	}
	return p.inFlightBytes >= smallWindowBytes
}

// computeDelay returns how much longer the queued records wait for others.
func (p *batchingPolicy) computeDelay(now time.Time, queuedCount, queuedBytes int) time.Duration {
	if p.isBulk || queuedBytes >= maxStripePayload || p.inFlightCount == 0 {
		return 0
	}
	return p.closeTime.Add(min(p.averageLatency/2, maxStripeInterval)).Sub(now)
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
}
