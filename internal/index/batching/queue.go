// Package batching groups concurrent requests without delaying a lone one.
package batching

import (
	"sync"
	"time"
)

const (
	// batchesPerRoundTrip is the pipeline depth under load. An item waits for at most this
	// fraction of the observed latency, so batches grow when the receiver slows down.
	batchesPerRoundTrip = 4
	maxInterval         = 8 * time.Millisecond
	// Items often arrive in bursts, such as the commits of one stripe. If the last batch had several
	// items, an idle queue waits this fraction of an interval for the rest of the next burst.
	burstDelayDivisor = 16
	maxBatchItems     = 1024
	maxBatchBytes     = 1 << 20
)

// Queue sends a lone item at once, and paces its batches while one is in flight.
// Its callers bound the number of items that they have outstanding.
type Queue[T any] struct {
	send func(items []T, finish func())

	mutex         sync.Mutex
	pending       []T
	pendingBytes  int
	inFlightCount int
	lastSend      time.Time
	wasBurst      bool
	latency       time.Duration // Exponentially weighted.
	timer         *time.Timer
	timerIsSet    bool
}

// NewQueue returns a queue that passes batches to send, which owns items, does not block, and
// calls finish once when the batch is answered.
func NewQueue[T any](send func(items []T, finish func())) *Queue[T] {
	return &Queue[T]{send: send}
}

// Add queues item, which has byteCount bytes. It may call send before it returns.
func (q *Queue[T]) Add(item T, byteCount int) {
	q.mutex.Lock()
	q.pending = append(q.pending, item)
	q.pendingBytes += byteCount
	if (q.inFlightCount > 0 || q.wasBurst) && len(q.pending) < maxBatchItems && q.pendingBytes < maxBatchBytes {
		if q.timerIsSet || q.setTimer() {
			q.mutex.Unlock()
			return
		}
	}
	q.sendAndUnlock()
}

// setTimer schedules the next batch, or returns false if it is already due.
func (q *Queue[T]) setTimer() bool {
	interval := min(q.latency/batchesPerRoundTrip, maxInterval)
	var delay time.Duration
	if q.inFlightCount > 0 {
		delay = interval - time.Since(q.lastSend)
	}
	if q.wasBurst {
		delay = max(delay, interval/burstDelayDivisor)
	}
	if delay <= 0 {
		return false
	}
	q.timerIsSet = true
	if q.timer != nil {
		q.timer.Reset(delay)
		return true
	}
	q.timer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		q.sendAndUnlock()
	})
	return true
}

func (q *Queue[T]) sendAndUnlock() {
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
	q.send(items, func() { q.finishBatch(time.Since(start)) })
}

func (q *Queue[T]) finishBatch(latency time.Duration) {
	q.mutex.Lock()
	q.inFlightCount--
	// The cap keeps one timeout from delaying the batches after it for long.
	q.latency += (min(latency, 2*batchesPerRoundTrip*maxInterval) - q.latency) / 4
	if q.inFlightCount > 0 {
		q.mutex.Unlock()
		return
	}
	q.sendAndUnlock()
}
