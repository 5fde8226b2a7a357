package batching

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const roundTrip = 8 * time.Millisecond

// receiver answers each batch after roundTrip. An item is the time at which it was added.
type receiver struct {
	mutex                 sync.Mutex
	batchCount, itemCount int
	maxDelay              time.Duration
}

func (r *receiver) send(items []time.Time, finish func(bool)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batchCount, r.itemCount, r.maxDelay = r.batchCount+1, r.itemCount+len(items), max(r.maxDelay, time.Since(items[0]))
	time.AfterFunc(roundTrip, func() { finish(false) })
}

func TestQueue(t *testing.T) {
	for name, test := range map[string]struct {
		interval      time.Duration
		itemBytes     int
		maxBatchCount int
		maxDelay      time.Duration
	}{
		"a lone item never waits":          {2 * roundTrip, 1, 1000, 0},
		"load shares batches":              {roundTrip / 100, 1, 150, roundTrip / batchesPerRoundTrip},
		"a full batch is sent immediately": {roundTrip / 100, maxBatchBytes, 1000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var r receiver
				queue := NewQueue(r.send, func() int { return 1 })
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
		queue := NewQueue(r.send, func() int { return 1 })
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

// The receiver serves 6,000 messages per second from one queue, and is offered 29,000 items.
func TestManySendersDoNotCongestOneReceiver(t *testing.T) {
	const senderCount, serviceTime, itemInterval = 432, time.Second / 6000, time.Second / 29_000
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var busyUntil time.Time
		var maxBacklog, maxLatency time.Duration
		send := func(items []time.Time, finish func(bool)) {
			mutex.Lock()
			defer mutex.Unlock()
			backlog := max(0, time.Until(busyUntil)) + serviceTime
			busyUntil, maxBacklog = time.Now().Add(backlog), max(maxBacklog, backlog)
			maxLatency = max(maxLatency, time.Since(items[0])+backlog)
			time.AfterFunc(backlog+40*time.Millisecond, func() { finish(false) })
		}
		queues := make([]*Queue[time.Time], 2*senderCount) // For writes and for reads.
		for i := range queues {
			queues[i] = NewQueue(send, func() int { return senderCount })
		}
		for i := range 3 * 29_000 {
			queues[i%len(queues)].Add(time.Now(), 1)
			time.Sleep(itemInterval)
		}
		time.Sleep(5 * time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		t.Log("the backlog reached", maxBacklog, "and the latency", maxLatency)
		if maxBacklog > 300*time.Millisecond || maxLatency > time.Second {
			t.Errorf("backlog or latency is too high")
		}
	})
}
