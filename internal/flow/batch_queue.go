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
	// maxBatchBytes keeps a batch, which becomes one log entry, from occupying its leader's link for long.
	maxBatchBytes = 64 << 10
	// minWindowBytes is the least to which AdjustWindow limits the bytes in flight.
	minWindowBytes = 8 << 10
	// After a slow answer, the window grows by this fraction of the batch, and after a fast one by all of it.
	slowGrowthDivisor = 4
	minWindow         = 2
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
	pendingSizes  []int
	pendingBytes  int
	inFlightBytes int
	// windowBytes bounds inFlightBytes, unless it is zero.
	windowBytes   int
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
	q.pendingSizes = append(q.pendingSizes, byteCount)
	q.pendingBytes += byteCount
	switch {
	case q.isWindowFull():
		q.mutex.Unlock()
	case q.hasFullBatch():
		q.sendAndUnlock()
	case q.timerIsSet:
		q.mutex.Unlock()
	case q.wasBurst || q.latency >= minBurstLatency:
		q.scheduleAndUnlock(q.computeInterval() / burstDelayDivisor)
	default:
		q.scheduleAndUnlock(0)
	}
}

// AdjustWindow takes the bytes that have succeeded and failed in a batch that was sent at sendTime, before that batch's Finish.
//
// Items that fail after a slow answer or none are sent again, and could fill the receiver's link by themselves. Such a
// failure therefore starts a limit on the bytes in flight. The limit ends when a fast answer finds it half unused.
func (q *BatchQueue[T]) AdjustWindow(sendTime time.Time, succeededBytes, failedBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isSlow := time.Since(sendTime) > q.config.SlowLatency
	switch {
	case isSlow && failedBytes > 0:
		q.windowBytes = max(min(cmp.Or(q.windowBytes, q.inFlightBytes), q.inFlightBytes)-failedBytes, minWindowBytes)
	case q.windowBytes == 0:
	case isSlow:
		q.windowBytes += succeededBytes / slowGrowthDivisor
	case failedBytes == 0 && q.inFlightBytes+q.pendingBytes < q.windowBytes/2:
		q.windowBytes = 0
	default:
		q.windowBytes += succeededBytes
	}
}

// InheritWindow starts a limit on the bytes in flight if previous, whose items move to q, has one.
func (q *BatchQueue[T]) InheritWindow(previous *BatchQueue[T]) {
	previous.mutex.Lock()
	hasWindow := previous.windowBytes > 0
	previous.mutex.Unlock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasWindow && q.windowBytes == 0 {
		q.windowBytes = q.inFlightBytes + minWindowBytes
	}
}

func (q *BatchQueue[T]) isWindowFull() bool {
	return q.windowBytes > 0 && q.inFlightBytes >= q.windowBytes
}

func (q *BatchQueue[T]) hasFullBatch() bool {
	return len(q.pending) >= maxBatchItems || q.pendingBytes >= maxBatchBytes
}

func (q *BatchQueue[T]) computeInterval() time.Duration {
	return min(q.latency/q.depth, q.maxInterval)
}

// scheduleAndUnlock sends the pending items now or sets the timer. If the window is full, it leaves
// them to the next answer.
func (q *BatchQueue[T]) scheduleAndUnlock(minDelay time.Duration) {
	if len(q.pending) == 0 || q.isWindowFull() || q.inFlightCount >= max(minWindow, q.config.SharedWindow/max(1, q.countSenders())) {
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
	if len(q.pending) == 0 || q.isWindowFull() {
		q.mutex.Unlock()
		return
	}
	start := time.Now()
	items, byteCount := q.takeBatch()
	q.lastSend = start
	q.wasBurst = len(items) > 1
	q.inFlightCount++
	q.inFlightBytes += byteCount
	hasRemainder := len(q.pending) > 0
	q.mutex.Unlock()
	q.send(items, func() bool { return q.finishBatch(start, byteCount) })
	if hasRemainder {
		q.mutex.Lock()
		q.scheduleAndUnlock(0)
	}
}

// takeBatch removes at least one pending item, and as many as fit in a batch and in the window.
func (q *BatchQueue[T]) takeBatch() (items []T, byteCount int) {
	maxBytes, count := maxBatchBytes, 0
	if q.windowBytes > 0 {
		maxBytes = min(maxBytes, q.windowBytes-q.inFlightBytes)
	}
	for ; count < min(len(q.pending), maxBatchItems) && byteCount < maxBytes; count++ {
		byteCount += q.pendingSizes[count]
	}
	q.pendingBytes -= byteCount
	items = q.pending[:count:count]
	if count == len(q.pending) {
		q.pending, q.pendingSizes = make([]T, 0, count), q.pendingSizes[:0]
	} else {
		q.pending, q.pendingSizes = q.pending[count:], q.pendingSizes[count:]
	}
	return items, byteCount
}

// finishBatch paces the queue only if a batch that was sent after a slow answer has a slow answer too.
// After a stall of the receiver it has not, and meanwhile the window bounds the backlog.
// See journal/index-congestion.md.
func (q *BatchQueue[T]) finishBatch(sendTime time.Time, byteCount int) (isCongested bool) {
	latency := time.Since(sendTime)
	q.mutex.Lock()
	q.inFlightCount--
	q.inFlightBytes -= byteCount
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
