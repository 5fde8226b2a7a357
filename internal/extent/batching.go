package extent

import (
	"os"
	"strconv"
	"time"
)

// Experiment: the parameters of journal/stripe-batching.md come from the environment.
func readParameter(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("TRISTORE_BATCH_"+name), 64); err == nil {
		return value
	}
	return fallback
}

var (
	latencyFactor      = readParameter("FACTOR", 0.5)
	minIntervalMs      = readParameter("MIN_MS", 0)
	maxIntervalMs      = readParameter("MAX_MS", 50)
	baseCapMs          = readParameter("BASE_MS", 0)
	usePeak            = readParameter("PEAK", 0)
	maxSmallRecordSize = int(readParameter("SMALL", 1<<20))
	bulkWindowBytes    = int(readParameter("BULK_WINDOW", 32<<20))
)

// journal/stripe-batching.md has the measurements behind these values.
const (
	// maxSmallRecordSize separates the two streams. Stripes are acknowledged in order, so a small
	// record would otherwise wait for every large one before it.
	// maxStripePayload closes a stripe at once. It leaves room for a record's directory entry and checksums.
	maxStripePayload = MaxRecordSize + 16<<10

	// The windows bound the payload of a stream's unacknowledged stripes.
	smallWindowBytes = 16 << 20
)

// batchingPolicy decides when a stream closes its next stripe.
type batchingPolicy struct {
	isBulk bool

	inFlightCount  int
	inFlightBytes  int
	closeTime      time.Time // Of the last stripe.
	baseLatency    time.Duration
	averageLatency time.Duration // From closing a stripe to its acknowledgment.
}

func (p *batchingPolicy) isWindowFull() bool {
	if p.isBulk {
		return p.inFlightBytes >= bulkWindowBytes
	}
	return p.inFlightBytes >= smallWindowBytes
}

// computeDelay returns how much longer the queued records wait for others.
func (p *batchingPolicy) computeDelay(now time.Time, queuedCount, queuedBytes, peakUploadCount int) time.Duration {
	if p.isBulk || queuedBytes >= maxStripePayload {
		return 0
	}
	if usePeak == 0 && p.inFlightCount == 0 || usePeak > 0 && float64(queuedCount) >= usePeak*float64(peakUploadCount) {
		return 0
	}
	interval := max(time.Duration(float64(p.averageLatency)*latencyFactor), time.Duration(minIntervalMs*1e6))
	if baseCapMs > 0 {
		interval = min(time.Duration(float64(p.baseLatency)*latencyFactor), time.Duration(baseCapMs*1e6)) + p.averageLatency - p.baseLatency
	}
	return p.closeTime.Add(min(interval, time.Duration(maxIntervalMs*1e6))).Sub(now)
}

// concurrencyTracker follows the number of uploads between their first record and their release.
type concurrencyTracker struct {
	count int
	// The highest counts in the current and the previous period.
	peaks       [2]int
	periodStart time.Time
}

const concurrencyPeriod = 250 * time.Millisecond

func (t *concurrencyTracker) addUpload(now time.Time) {
	if elapsed := now.Sub(t.periodStart); elapsed >= 2*concurrencyPeriod {
		t.peaks, t.periodStart = [2]int{}, now
	} else if elapsed >= concurrencyPeriod {
		t.peaks, t.periodStart = [2]int{0, t.peaks[0]}, now
	}
	t.count++
	t.peaks[0] = max(t.peaks[0], t.count)
}

func (t *concurrencyTracker) removeUpload() { t.count-- }

func (t *concurrencyTracker) peak() int { return max(t.peaks[0], t.peaks[1]) }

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
		p.baseLatency += (latency - p.baseLatency) / 1024
	}
}
