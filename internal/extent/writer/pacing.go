package writer

import (
	"math"
	"time"
)

// journal/bulk-pacing.md has the measurements behind these values.
const (
	// minPacingRate is in payload bytes per second.
	minPacingRate = 16e6
	// The pacing rate is maxRateFactor times the average rate, or minRateFactor times once small stripes
	// spend maxQueueingDelay in queues. Both exceed one, so pacing does not limit a steady load.
	minRateFactor, maxRateFactor = 1.2, 2.0
	maxQueueingDelay             = 5 * time.Millisecond
	rateTimeConstant             = 500 * time.Millisecond
	// pacingPeriod is how long bulk stripes are paced after a small stripe.
	pacingPeriod = 250 * time.Millisecond
	// minPacingSleep bounds the timer wakeups of a stripe.
	minPacingSleep = 2 * time.Millisecond
)

// bulkPacer spreads the units of bulk stripes over time while small records are being written. A large
// object would otherwise enter the network and the disks as one burst, and delay every request behind it.
type bulkPacer struct {
	averageRate     float64 // Payload bytes per second of both streams, at rateTime.
	rateTime        time.Time
	smallStripeTime time.Time
	idleTime        time.Time // When the last unit of the last bulk stripe is due.
	suspensionCount int
	interrupt       chan struct{} // Closed by the next suspension. Nil until a stripe is paced.
}

// SuspendPacing sends bulk stripes at full speed, including those in flight, until resume is called.
// It is for a caller that waits for the memory of records, which pacing would keep occupied.
func (w *Writer) SuspendPacing() (resume func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pacer.suspensionCount++
	if w.pacer.interrupt != nil {
		close(w.pacer.interrupt)
		w.pacer.interrupt, w.pacer.idleTime = nil, time.Time{}
		w.bulk.dispatchLocked()
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.pacer.suspensionCount--
	}
}

// computeDelay returns how long the next bulk stripe must wait.
func (p *bulkPacer) computeDelay(now time.Time) time.Duration { return p.idleTime.Sub(now) }

func (p *bulkPacer) recordSmallStripe(now time.Time, payloadBytes int) {
	p.smallStripeTime = now
	p.addBytes(now, payloadBytes)
}

// scheduleBulkStripe returns the time over which to send a stripe. queueingDelay is that of small stripes.
func (p *bulkPacer) scheduleBulkStripe(now time.Time, payloadBytes int, queueingDelay time.Duration) time.Duration {
	averageRate := p.addBytes(now, payloadBytes)
	if now.Sub(p.smallStripeTime) >= pacingPeriod || p.suspensionCount > 0 {
		return 0
	}
	if p.interrupt == nil {
		p.interrupt = make(chan struct{})
	}
	factor := minRateFactor
	if queueingDelay < maxQueueingDelay {
		factor = maxRateFactor
	}
	sendDuration := time.Duration(float64(payloadBytes) / max(factor*averageRate, minPacingRate) * float64(time.Second))
	p.idleTime = now.Add(sendDuration)
	return sendDuration
}

// addBytes adds to the average rate, and returns the mean of its values before and after that.
func (p *bulkPacer) addBytes(now time.Time, payloadBytes int) float64 {
	previousRate := p.averageRate * math.Exp(-float64(now.Sub(p.rateTime))/float64(rateTimeConstant))
	p.averageRate, p.rateTime = previousRate+float64(payloadBytes)/rateTimeConstant.Seconds(), now
	return (previousRate + p.averageRate) / 2
}
