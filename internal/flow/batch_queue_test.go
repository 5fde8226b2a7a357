package flow

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const roundTrip = 8 * time.Millisecond

var writePacing = DefaultConfig().IndexBatches.Writes

func newTestPolicy() *Policy { return NewPolicy(DefaultConfig(), nil) }

// receiver answers each batch after roundTrip. An item is the time at which it was added.
type receiver struct {
	mutex                 sync.Mutex
	batchCount, itemCount int
	maxDelay              time.Duration
}

func (r *receiver) send(items []time.Time, finish Finish) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batchCount, r.itemCount, r.maxDelay = r.batchCount+1, r.itemCount+len(items), max(r.maxDelay, time.Since(items[0]))
	time.AfterFunc(roundTrip, func() { finish() })
}

func TestQueue(t *testing.T) {
	for name, test := range map[string]struct {
		pacing        BatchPacing
		interval      time.Duration
		itemBytes     int
		maxBatchCount int
		maxDelay      time.Duration
	}{
		"a lone item never waits":          {writePacing, 2 * roundTrip, 1, 1000, 0},
		"load shares batches":              {writePacing, roundTrip / 100, 1, 150, roundTrip / time.Duration(writePacing.Depth)},
		"reads wait briefly":               {DefaultConfig().IndexBatches.Reads, roundTrip / 100, 1, 120, 2 * time.Millisecond},
		"a full batch is sent immediately": {writePacing, roundTrip / 100, maxBatchBytes, 1000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var r receiver
				queue := NewBatchQueue(newTestPolicy(), test.pacing, r.send, func() int { return 1 })
				for range 1000 {
					queue.Add(time.Now(), test.itemBytes)
					time.Sleep(test.interval)
				}
				time.Sleep(time.Second)
				r.mutex.Lock()
				defer r.mutex.Unlock()
				if r.itemCount != 1000 || r.batchCount > test.maxBatchCount || r.maxDelay > test.maxDelay {
					t.Fatalf("%d items in %d batches waited up to %v, expected 1000 with %+v", r.itemCount, r.batchCount, r.maxDelay, test)
				}
			})
		})
	}
}

func TestBurstSharesOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstCount = 20
		var r receiver
		queue := NewBatchQueue(newTestPolicy(), writePacing, r.send, func() int { return 1 })
		for range burstCount {
			for range 10 {
				queue.Add(time.Now(), 1)
				time.Sleep(time.Microsecond)
			}
			time.Sleep(10 * roundTrip)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// The first two bursts teach the queue its latency and that items arrive in bursts.
		if maxBatchCount := burstCount + 10; r.batchCount > maxBatchCount {
			t.Fatalf("%d bursts took %d batches, expected at most %d", burstCount, r.batchCount, maxBatchCount)
		}
	})
}

func TestWritesToADistantReceiverWaitForABurstAfterALoneItem(t *testing.T) {
	config := DefaultConfig().IndexBatches
	for pacing, expectedItemCount := range map[BatchPacing]int{config.Writes: 2, config.Reads: 1} {
		synctest.Test(t, func(t *testing.T) {
			const latency, loneItemCount = 40 * time.Millisecond, 10
			itemCounts := make(chan int, 2)
			queue := NewBatchQueue(newTestPolicy(), pacing, func(items []int, finish Finish) {
				itemCounts <- len(items)
				time.AfterFunc(latency, func() { finish() })
			}, func() int { return 1 })
			for range loneItemCount {
				queue.Add(0, 1)
				<-itemCounts
				time.Sleep(2 * latency)
			}
			queue.Add(0, 1)
			time.Sleep(100 * time.Microsecond)
			queue.Add(0, 1)
			if actual := <-itemCounts; actual != expectedItemCount {
				t.Errorf("pacing %v: the first batch of a burst has %d items, expected %d", pacing, actual, expectedItemCount)
			}
			time.Sleep(2 * latency)
		})
	}
}

// sharedReceiver serves the batches of all senders from one queue. A batch that times out is still
// served, and its items are added again.
type sharedReceiver struct {
	serviceTime time.Duration
	queues      []*BatchQueue[time.Time]

	mutex      sync.Mutex
	busyUntil  time.Time
	maxBacklog time.Duration
	// The next fields describe the items that were added from measurementStart on.
	measurementStart time.Time
	latencies        []time.Duration
	isStopped        bool
}

func newSharedReceiver(t *testing.T, senderCount, capacity int) *sharedReceiver {
	r := &sharedReceiver{serviceTime: time.Second / time.Duration(capacity), queues: make([]*BatchQueue[time.Time], 2*senderCount)} // For writes and for reads.
	for i := range r.queues {
		r.queues[i] = NewBatchQueue(newTestPolicy(), writePacing, func(items []time.Time, finish Finish) { r.receive(r.queues[i], items, finish) }, func() int { return senderCount })
	}
	t.Cleanup(func() {
		r.mutex.Lock()
		r.isStopped = true
		r.mutex.Unlock()
		time.Sleep(time.Minute)
	})
	return r
}

// occupy returns the backlog after duration more work.
func (r *sharedReceiver) occupy(duration time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	backlog := max(0, time.Until(r.busyUntil)) + duration
	r.busyUntil, r.maxBacklog = time.Now().Add(backlog), max(r.maxBacklog, backlog)
	return backlog
}

func (r *sharedReceiver) receive(queue *BatchQueue[time.Time], items []time.Time, finish Finish) {
	const commitLatency, timeout = 40 * time.Millisecond, 1300 * time.Millisecond
	latency := r.occupy(r.serviceTime) + commitLatency
	time.AfterFunc(min(latency, timeout), func() {
		r.mutex.Lock()
		needsRetry := latency > timeout && !r.isStopped
		for _, item := range items {
			if latency <= timeout && !item.Before(r.measurementStart) {
				r.latencies = append(r.latencies, time.Since(item))
			}
		}
		r.mutex.Unlock()
		finish()
		for i := 0; needsRetry && i < len(items); i++ {
			queue.Add(items[i], 1)
		}
	})
}

// offer adds rate items per second to the queues in turn.
func (r *sharedReceiver) offer(rate int, duration time.Duration) {
	for i := range int(duration.Seconds() * float64(rate)) {
		r.queues[i%len(r.queues)].Add(time.Now(), 1)
		time.Sleep(time.Second / time.Duration(rate))
	}
}

// measure is offer, and fails the test unless every item is answered within maxLatency.
func (r *sharedReceiver) measure(t *testing.T, rate int, duration, maxLatency time.Duration) {
	t.Helper()
	r.mutex.Lock()
	r.measurementStart, r.latencies = time.Now(), nil
	r.mutex.Unlock()
	r.offer(rate, duration)
	time.Sleep(maxLatency)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slowest, expectedCount := slices.Max(append(r.latencies, 0)), int(duration.Seconds()*float64(rate))
	t.Log("the backlog reached", r.maxBacklog, "and the latency", slowest)
	if len(r.latencies) != expectedCount || slowest > maxLatency {
		t.Errorf("%d items were answered within %v, expected %d within %v", len(r.latencies), slowest, expectedCount, maxLatency)
	}
}

func TestWindowBoundsTheBacklogOfAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSharedReceiver(t, 432, 6000)
		r.measure(t, 29_000, 3*time.Second, time.Second)
		if r.maxBacklog > 300*time.Millisecond {
			t.Errorf("the backlog reached %v, expected at most 300ms", r.maxBacklog)
		}
	})
}

// The windows of so many senders together exceed the timeout, so without pacing every batch times
// out, and the backlog grows for ever.
func TestPacingEndsACongestionCollapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSharedReceiver(t, 1000, 2800)
		r.offer(15_000, 10*time.Second)
		r.measure(t, 15_000, 5*time.Second, 3*time.Second)
	})
}

func TestOneStallDelaysNoLaterItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stall = 1700, 400 * time.Millisecond
		r := newSharedReceiver(t, 432, 6000)
		r.queues = r.queues[:20] // These senders add items often enough to notice any pacing.
		r.offer(rate, time.Second)
		r.occupy(stall)
		r.offer(rate, stall+100*time.Millisecond)
		r.measure(t, rate, time.Second, 85*time.Millisecond)
	})
}

func TestBacklogForANewReceiverIsSentInTwoBatchesWithoutAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 100
		batchSizes := make(chan int, itemCount)
		queue := NewBatchQueue(newTestPolicy(), writePacing, func(items []int, _ Finish) { batchSizes <- len(items) }, func() int { return 30 })
		for item := range itemCount {
			queue.Add(item, 1)
		}
		if first, second := <-batchSizes, <-batchSizes; first != 1 || second != itemCount-1 {
			t.Errorf("the first batches have %d and %d items, expected 1 and %d", first, second, itemCount-1)
		}
	})
}

func TestSlowFailuresLimitTheBytesInFlightUntilAnswersAreFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemBytes, itemCount = 1 << 10, 1000
		var mutex sync.Mutex
		var inFlightCount, maxInFlightCount, answeredCount int
		latency := time.Second
		var queue *BatchQueue[int]
		queue = NewBatchQueue(newTestPolicy(), writePacing, func(items []int, finish Finish) {
			mutex.Lock()
			defer mutex.Unlock()
			inFlightCount += len(items)
			maxInFlightCount = max(maxInFlightCount, inFlightCount)
			sendTime, succeededBytes, failedBytes := time.Now(), len(items)*itemBytes, 0
			if latency == time.Second {
				succeededBytes, failedBytes = 0, succeededBytes
			}
			time.AfterFunc(latency, func() {
				mutex.Lock()
				inFlightCount -= len(items)
				answeredCount += len(items)
				mutex.Unlock()
				queue.AdjustWindow(sendTime, succeededBytes, failedBytes)
				finish()
			})
		}, func() int { return 1 })
		queue.Add(0, itemBytes)
		time.Sleep(2 * time.Second)
		for item := range itemCount {
			queue.Add(item, itemBytes)
		}
		time.Sleep(3 * time.Second)
		mutex.Lock()
		if expected := minWindowBytes / itemBytes; maxInFlightCount != expected {
			t.Errorf("%d items were in flight, expected %d", maxInFlightCount, expected)
		}
		latency = roundTrip
		mutex.Unlock()
		time.Sleep(time.Second + 10*roundTrip)
		mutex.Lock()
		defer mutex.Unlock()
		if answeredCount != itemCount+1 {
			t.Errorf("%d items were answered, expected %d", answeredCount, itemCount+1)
		}
	})
}
