package index

import (
	"cmp"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/flow"
)

const (
	// latencyWindow is the time over which commit latencies are averaged.
	latencyWindow = 400 * time.Millisecond
	// The latency is steady once steadyWindowCount consecutive means are within the target delay of the first.
	// They must end within AdmissionConfig.SplitPeriod of a step in the latency, which would otherwise begin an overload.
	steadyWindowCount = 4
	// A window with a refusal lowers the constant part by this fraction, down to the lowest mean so far.
	refusalDecayDivisor = 8
	// An attempt varies by this fraction of the fastest one without any queue.
	attemptVariationDivisor = 8
)

// commitLatencyFilter separates the commit latency of a range into a constant part, such as the round trip between
// sites, and the delay of a queue. It is safe for concurrent use.
//
// A queue grows while more is offered than the range commits, and shrinks while its limiter admits less. A latency
// that does neither is therefore constant. The exception is the short queue that the limiter maintains in an overload.
// The constant part falls with any lower mean, so an estimate that is too high lasts only as long as that latency.
//
// In an overload, the reported latencies cannot show the constant part. The limiter keeps a queue steady, and a store that reports
// its backlog in place of a long round trip reports less whenever less is admitted. The constant part then does not rise, and the
// delay is at most the excess over the fastest attempt. See journal/bug-overload-of-a-distant-range-did-not-end.md.
type commitLatencyFilter struct {
	mutex           sync.Mutex
	constantLatency time.Duration
	lowestMean      time.Duration
	// fastestAttempt is zero until an attempt has had at most the target delay.
	fastestAttempt time.Duration

	windowStart  time.Time
	latencySum   time.Duration
	latencyCount int
	hasRefusal   bool

	firstSteadyMean time.Duration
	steadyCount     int
}

// latencySample describes one attempt.
type latencySample struct {
	// commitLatency is the store's report, and attemptLatency the client's own measurement.
	commitLatency, attemptLatency time.Duration
	// Unless isCommitted, the latencies are timeouts, whose constancy says nothing about the queue.
	isCommitted       bool
	hasRecentOverload bool
}

// computeQueueDelay records sample, and returns the part of its latency that counts as queue delay.
func (f *commitLatencyFilter) computeQueueDelay(policy *flow.Policy, now time.Time, sample latencySample) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !sample.isCommitted || sample.hasRecentOverload {
		f.steadyCount = 0
	}
	if !sample.isCommitted {
		return f.computeExcessLocked(policy, sample.commitLatency)
	}
	if f.latencyCount == 0 {
		f.windowStart = now
	}
	f.latencySum += sample.commitLatency
	f.latencyCount++
	if now.Sub(f.windowStart) >= latencyWindow {
		f.closeWindowLocked(policy)
	}
	delay := f.computeExcessLocked(policy, sample.commitLatency)
	if f.fastestAttempt == 0 && delay > policy.IndexRange.TargetDelay {
		return delay
	}
	f.fastestAttempt = min(cmp.Or(f.fastestAttempt, sample.attemptLatency), sample.attemptLatency)
	if !sample.hasRecentOverload {
		return delay
	}
	return min(delay, max(sample.attemptLatency-f.fastestAttempt-f.fastestAttempt/attemptVariationDivisor, 0))
}

// recordRefusal notes that the range's queue may be full, which keeps its latency constant too.
func (f *commitLatencyFilter) recordRefusal() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasRefusal = true
}

// computeExcessLocked allows a quarter of the constant latency for its variation. The result is capped at the drain
// time, because attempts have different timeouts, and a shorter one after a longer one is no sign of a shrinking queue.
func (f *commitLatencyFilter) computeExcessLocked(policy *flow.Policy, latency time.Duration) time.Duration {
	excess := latency - max(policy.IndexBatches.SlowLatency, f.constantLatency*5/4)
	return min(max(excess, 0), policy.IndexRange.DrainTime)
}

func (f *commitLatencyFilter) closeWindowLocked(policy *flow.Policy) {
	mean, targetDelay := f.latencySum/time.Duration(f.latencyCount), policy.IndexRange.TargetDelay
	f.latencySum, f.latencyCount = 0, 0
	f.constantLatency = min(f.constantLatency, mean)
	f.lowestMean = min(cmp.Or(f.lowestMean, mean), mean)
	if f.hasRefusal {
		f.constantLatency = max(f.constantLatency-f.constantLatency/refusalDecayDivisor, min(f.constantLatency, f.lowestMean))
	}
	if f.hasRefusal || (mean-f.firstSteadyMean).Abs() > targetDelay {
		f.hasRefusal = false
		f.firstSteadyMean, f.steadyCount = mean, 0
	}
	f.steadyCount++
	isMaintainedByLimiter := f.computeExcessLocked(policy, mean) <= targetDelay*3/2
	if f.steadyCount >= steadyWindowCount && !isMaintainedByLimiter {
		f.constantLatency = mean
	}
}
