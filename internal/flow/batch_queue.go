package flow

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// Items often arrive in bursts, such as the commits of one stripe. If the last batch had several
	// items, an idle queue waits this fraction of an interval for the rest of the next burst.
	burstDelayDivisor = 16
	// From minBurstLatency on it always waits, because a burst that is divided between many receivers
	// often leaves a queue one item. Reads have no bursts, and their latency is capped below this value.
	minBurstLatency = 20 * time.Millisecond
	maxBatchItems   = 1024
	maxBatchBytes   = 1 << 20
	minWindow       = 2
	// initialInterval applies until the first answer. The backlog for a new leader would otherwise fill the window
	// with single items, and the rest would wait for their answers.
	initialInterval = time.Millisecond
)

// ComputeFairInterval returns the time between one sender's messages to a congested receiver.
func (c *BatchConfig) ComputeFairInterval(senderCount int) time.Duration {
	return time.Duration(senderCount) * time.Second / time.Duration(c.SharedRate)
}

// AddJitter returns a random duration within a quarter of duration.
func AddJitter(duration time.Duration) time.Duration { return duration*3/4 + rand.N(duration/2+1) }

// Finish reports that a batch was answered or has failed, and returns whether the receiver is congested.
type Finish func() (isCongested bool)

// BatchQueue sends a lone item at once, and paces its batches while one is in flight or the receiver is
// congested. Its callers bound the number of items that they have outstanding.
type BatchQueue[T any] struct {
	config             *BatchConfig
	pacedBatches       prometheus.Counter
	send               func(items []T, finish Finish)
	countSenders       func() int
	depth, maxInterval time.Duration

	mutex         sync.Mutex
	pending       []T
	pendingBytes  int
	inFlightCount int
	lastSend      time.Time
	wasBurst      bool
	latency       time.Duration // Exponentially weighted.
	penalty       time.Duration // The least time between batches, because of congestion.
	warningTime   time.Time     // Of the first slow answer since the last good answer.
	timer         *time.Timer
	timerIsSet    bool
}

// NewBatchQueue returns a queue that passes batches to send, which owns items, does not block, and
// calls finish once when the batch is answered or has failed. countSenders returns the number of
// processes that have such a queue to the same receiver.
func NewBatchQueue[T any](policy *Policy, pacing BatchPacing, send func(items []T, finish Finish), countSenders func() int) *BatchQueue[T] {
	return &BatchQueue[T]{
		config: &policy.IndexBatches, send: send, countSenders: countSenders, depth: time.Duration(pacing.Depth), maxInterval: pacing.MaxInterval,
		pacedBatches: policy.decisions.WithLabelValues(policy.IndexRange.Name, "pace"),
	}
}

// Add queues item, which has byteCount bytes. It may call send before it returns.
func (q *BatchQueue[T]) Add(item T, byteCount int) {
	q.mutex.Lock()
	q.pending = append(q.pending, item)
	q.pendingBytes += byteCount
	switch {
	case len(q.pending) >= maxBatchItems || q.pendingBytes >= maxBatchBytes:
		q.sendAndUnlock()
	case q.timerIsSet:
		q.mutex.Unlock()
	case q.wasBurst || q.latency >= minBurstLatency:
		q.scheduleAndUnlock(q.computeInterval() / burstDelayDivisor)
	default:
		q.scheduleAndUnlock(0)
	}
}

func (q *BatchQueue[T]) computeInterval() time.Duration {
	return min(q.latency/q.depth, q.maxInterval)
}

// scheduleAndUnlock sends the pending items now or sets the timer. If the window is full, it leaves
// them to the next answer.
func (q *BatchQueue[T]) scheduleAndUnlock(minDelay time.Duration) {
	if len(q.pending) == 0 || q.inFlightCount >= max(minWindow, q.config.SharedWindow/max(1, q.countSenders())) {
		q.mutex.Unlock()
		return
	}
	interval := q.penalty
	if q.inFlightCount > 0 {
		interval = max(interval, cmp.Or(q.computeInterval(), initialInterval))
	}
	delay := max(minDelay, interval-time.Since(q.lastSend))
	if delay <= 0 {
		q.sendAndUnlock()
		return
	}
	defer q.mutex.Unlock()
	q.timerIsSet = true
	if q.timer != nil {
		q.timer.Reset(delay)
		return
	}
	q.timer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		q.sendAndUnlock()
	})
}

func (q *BatchQueue[T]) sendAndUnlock() {
	if q.timerIsSet {
		q.timer.Stop()
		q.timerIsSet = false
	}
	items := q.pending
	if len(items) == 0 {
		q.mutex.Unlock()
		return
	}
	start := time.Now()
	q.pending, q.pendingBytes, q.lastSend = make([]T, 0, len(items)), 0, start
	q.wasBurst = len(items) > 1
	q.inFlightCount++
	q.mutex.Unlock()
	q.send(items, func() bool { return q.finishBatch(start) })
}

// finishBatch paces the queue only if a batch that was sent after a slow answer has a slow answer too.
// After a stall of the receiver it has not, and meanwhile the window bounds the backlog.
// See journal/index-congestion.md.
func (q *BatchQueue[T]) finishBatch(sendTime time.Time) (isCongested bool) {
	latency := time.Since(sendTime)
	q.mutex.Lock()
	q.inFlightCount--
	// The cap keeps one timeout from delaying the batches after it for long.
	q.latency += (min(latency, 2*q.depth*q.maxInterval) - q.latency) / 4
	switch fairInterval := q.config.ComputeFairInterval(q.countSenders()); {
	case latency <= q.config.SlowLatency:
		q.penalty, q.warningTime = q.penalty/4, time.Time{}
	case q.warningTime.IsZero():
		q.warningTime = time.Now()
	case sendTime.Before(q.warningTime):
	default:
		q.penalty = AddJitter(min(max(2*q.penalty, fairInterval), 2*fairInterval))
		isCongested = true
		q.pacedBatches.Inc()
	}
	q.scheduleAndUnlock(0)
	return isCongested
}
