package flow

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// minRateFactor keeps a resource busy while it drains a long queue, whose delay is known only late.
const minRateFactor = 0.5

// minCapacityGrowth is the ratio of two throughputs from which the second counts as higher.
const minCapacityGrowth = 1.05

// maxArrivalWindows is the number of rate windows in which admitted work is expected to reach its queue.
const maxArrivalWindows = 5

// maxTransferCost is about what one transfer has in flight. The rest follows only as that completes.
const maxTransferCost = 8 << 20

// ComputeTransferCost returns the cost of admitting a transfer of size bytes, or of -1 for an unknown size.
func ComputeTransferCost(size int64) int {
	if size < 0 {
		return maxTransferCost
	}
	return int(min(size, maxTransferCost))
}

// Limiter is the admission control of one resource. It is safe for concurrent use.
//
// Its owner reports the cost of completed work, in bytes or requests, and the time that work spent in
// queues. The Limiter admits everything until that delay has exceeded the target for a period without
// decreasing, and exceeds it by a margin. It then admits the rate
//
//	throughput * (1 + (TargetDelay - delay) / DrainTime)
//
// which keeps the queue at its target, and the resource busy. The overload ends when nothing has been
// refused for two rate windows.
//
// It limits a rate and not the requests in progress, because a request is admitted before its body is
// read: a slow client would occupy a share of the resource long before it used any.
type Limiter struct {
	config   AdmissionConfig
	resource Resource

	overloads, refusals, expirations prometheus.Counter
	queueDelays                      prometheus.Observer

	backlogCost atomic.Int64

	mutex sync.Mutex
	// The current interval.
	intervalStart time.Time
	completedCost float64
	delaySum      time.Duration
	delayCount    int
	// Exponentially decaying sums over the past intervals. Their ratio is the throughput.
	pastCost, pastSeconds float64
	lastQueueThroughput   float64 // At lastQueueTime.

	period          time.Duration
	highDelayStart  time.Time     // Since when the delay exceeds the target; zero if it does not.
	firstHighDelay  time.Duration // The delay from which a decrease counts; zero for one interval after a stall.
	lastQueueTime   time.Time     // When the delay last exceeded half of the target.
	overloadEnd     time.Time     // Each refusal postpones it.
	isLatencyLow    bool          // The last RecordLatency contradicts an overload.
	lastRefusalTime time.Time
	bucket          fairBucket
}

// NewLimiter returns the Limiter of a resource that is not overloaded.
func (p *Policy) NewLimiter(resource Resource) *Limiter {
	return &Limiter{
		config:      p.Admission,
		resource:    resource,
		period:      p.Admission.Period,
		bucket:      fairBucket{burst: p.Admission.Interval, clientBurst: p.Admission.RateWindow},
		overloads:   p.decisions.WithLabelValues(resource.Name, "overload"),
		refusals:    p.decisions.WithLabelValues(resource.Name, "refuse"),
		expirations: p.decisions.WithLabelValues(resource.Name, "expire"),
		queueDelays: p.queueDelays.WithLabelValues(resource.Name),
	}
}

// Admit returns the resource's Refusal if client may not start work of that cost.
func (l *Limiter) Admit(now time.Time, client Client, cost int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bucket.markActive(now, client)
	if now.Sub(l.intervalStart) > l.config.RateWindow { // Only admitted work can show that the delay has ended.
		l.bucket.rate = max(l.bucket.rate, l.resource.MinRate)
	}
	if !now.Before(l.overloadEnd) || l.bucket.take(now, client, float64(cost)) {
		return nil
	}
	l.extendOverloadLocked(now)
	l.lastRefusalTime = now
	l.refusals.Inc()
	return l.resource.Refusal
}

// CheckWait returns the resource's Refusal if admitted work that has waited for delay, and has had
// no effect, must fail. That removes the backlog which was admitted before the overload was known.
func (l *Limiter) CheckWait(now time.Time, delay time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Admitted work never fails while new work is still admitted.
	if delay <= l.resource.TargetDelay+l.config.MaxExcessDelay || now.Sub(l.lastRefusalTime) > l.config.RateWindow {
		return nil
	}
	l.expirations.Inc()
	return l.resource.Refusal
}

// IsOverloaded reports whether Admit limits the rate.
func (l *Limiter) IsOverloaded(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now.Before(l.overloadEnd)
}

// Throughput returns the recently completed cost per second.
func (l *Limiter) Throughput() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pastCost / max(l.pastSeconds, l.config.Interval.Seconds())
}

// AddBacklog changes and returns the cost of unfinished work, for an owner that has no queue of its own.
func (l *Limiter) AddBacklog(cost int) int { return int(l.backlogCost.Add(int64(cost))) }

// EstimateDelay returns the delay of work that joins a backlog of that cost now, which a measurement would
// show only after that delay. latency is that of work that has just completed. It bounds the estimate
// for a resource that is mostly idle, and whose throughput is therefore not its capacity.
func (l *Limiter) EstimateDelay(backlogCost int, latency time.Duration) time.Duration {
	const maxLatencyGrowth = 3
	seconds := min(float64(backlogCost)/max(l.Throughput(), 1), maxLatencyGrowth*latency.Seconds())
	return time.Duration(seconds * float64(time.Second))
}

// RecordLatency reports the latency of work that has just completed, for an owner whose delays are estimates.
// An overload then begins only once that latency confirms them: a resource with spare capacity has a low
// throughput, on which one video is estimated as a long queue.
func (l *Limiter) RecordLatency(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLatencyLow = latency < l.computeOnsetDelay()*2/3
}

// RecordIdleTime reports that the resource has had no work for duration. A pause of at least an Interval does
// not lower the measured throughput, and ends an overload.
func (l *Limiter) RecordIdleTime(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if duration < l.config.Interval || l.intervalStart.IsZero() {
		return
	}
	l.intervalStart = l.intervalStart.Add(duration)
	l.highDelayStart = time.Time{}
	l.overloadEnd = time.Time{}
}

// SetPeriod replaces AdmissionConfig.Period.
func (l *Limiter) SetPeriod(period time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.period = period
}

// RecordCompletion adds completed work to the throughput.
func (l *Limiter) RecordCompletion(cost int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.completedCost += float64(cost)
}

// RecordDelay reports the queue delay of work that has just completed.
func (l *Limiter) RecordDelay(now time.Time, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.intervalStart.IsZero() {
		l.intervalStart = now
	}
	l.delaySum += delay
	l.delayCount++
	if now.Sub(l.intervalStart) < l.config.Interval {
		return
	}
	endsStall := now.Sub(l.intervalStart) > l.config.RateWindow && delay > l.resource.TargetDelay
	meanDelay := l.closeIntervalLocked(now)
	l.updateRateLocked(now, meanDelay)
	if endsStall && l.highDelayStart.IsZero() {
		// meanDelay includes delays from before the stall, so it can hide the backlog, and cannot show its decrease.
		l.highDelayStart = now
		l.firstHighDelay = 0
	} else if l.detectOverloadLocked(now, meanDelay) && !now.Before(l.overloadEnd) {
		l.beginOverloadLocked(now)
	}
}

// InheritOverload reports that another limiter of the same links and drives is overloaded until endTime. A delay
// above the target then begins an overload at once, and an overload lasts until endTime even without a refusal.
func (l *Limiter) InheritOverload(now, endTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isOverloaded := now.Before(l.overloadEnd)
	if isOverloaded && endTime.After(l.overloadEnd) {
		l.overloadEnd = endTime
	} else if !isOverloaded && now.Before(endTime) && !l.highDelayStart.IsZero() {
		l.beginOverloadLocked(now)
	}
}

// OverloadEndTime returns when the overload ends without a further refusal. It is in the past if there is no overload.
func (l *Limiter) OverloadEndTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.overloadEnd
}

func (l *Limiter) beginOverloadLocked(now time.Time) {
	l.overloads.Inc()
	l.bucket.reset(now)
	l.extendOverloadLocked(now)
}

func (l *Limiter) extendOverloadLocked(now time.Time) {
	l.overloadEnd = now.Add(2 * l.config.RateWindow)
}

func (l *Limiter) closeIntervalLocked(now time.Time) (meanDelay time.Duration) {
	elapsed := now.Sub(l.intervalStart)
	if elapsed > l.config.RateWindow {
		// A stall or an idle time says little about the capacity.
		elapsed = l.config.RateWindow
	}
	decay := math.Exp(-elapsed.Seconds() / l.config.RateWindow.Seconds())
	l.pastCost = l.pastCost*decay + l.completedCost
	l.pastSeconds = l.pastSeconds*decay + elapsed.Seconds()
	meanDelay = l.delaySum / time.Duration(l.delayCount)
	l.queueDelays.Observe(meanDelay.Seconds())

	l.intervalStart = now
	l.completedCost = 0
	l.delaySum = 0
	l.delayCount = 0
	return meanDelay
}

// detectOverloadLocked is the definition of overload.
func (l *Limiter) detectOverloadLocked(now time.Time, delay time.Duration) bool {
	switch {
	case delay <= l.resource.TargetDelay:
		l.highDelayStart = time.Time{}
		return false
	case l.highDelayStart.IsZero(), delay < l.firstHighDelay*9/10:
		l.highDelayStart = now
		l.firstHighDelay = delay
	case l.firstHighDelay == 0:
		// The stall has lowered the measured throughput, whose recovery shrinks the estimate even of a constant backlog.
		l.firstHighDelay = delay * 3 / 4
	}
	return !l.isLatencyLow && now.Sub(l.highDelayStart) >= l.period && delay >= l.computeOnsetDelay()
}

// computeOnsetDelay adds a margin to the target. Clients that each await their response form a queue that does not
// grow, and refusals would only make them retry. The margin does not postpone the detection of twice the
// capacity, which adds a Period of delay in a Period.
func (l *Limiter) computeOnsetDelay() time.Duration {
	return l.resource.TargetDelay + l.resource.YieldDelay + min(l.resource.TargetDelay, l.config.Period)
}

func (l *Limiter) updateRateLocked(now time.Time, delay time.Duration) {
	throughput := l.pastCost / l.pastSeconds
	if delay > l.resource.TargetDelay/2 {
		l.lastQueueTime = now
		l.lastQueueThroughput = throughput
	}
	factor := max(1+(l.resource.TargetDelay-delay).Seconds()/l.resource.DrainTime.Seconds(), minRateFactor)
	// A queue that stays short for more than a window, at a higher throughput, shows that the capacity has grown.
	// At the same throughput, admitted bodies may still be arriving, and a higher rate would oscillate.
	// That ends after maxArrivalWindows: clients with bursts leave part of every rate unused, which would otherwise decay.
	shortQueueWindows := now.Sub(l.lastQueueTime).Seconds() / l.config.RateWindow.Seconds()
	if throughput > minCapacityGrowth*l.lastQueueThroughput || shortQueueWindows > maxArrivalWindows {
		factor *= max(1, shortQueueWindows)
	}
	minRate := l.resource.MinRate
	if l.resource.IsShared && delay > l.resource.TargetDelay {
		minRate *= l.resource.TargetDelay.Seconds() / delay.Seconds()
	}
	l.bucket.rate = max(factor*throughput, minRate)
}
