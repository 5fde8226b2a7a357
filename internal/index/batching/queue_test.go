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

func (r *receiver) send(items []time.Time, finish func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batchCount, r.itemCount, r.maxDelay = r.batchCount+1, r.itemCount+len(items), max(r.maxDelay, time.Since(items[0]))
	time.AfterFunc(roundTrip, finish)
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
				queue := NewQueue(r.send)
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
		queue := NewQueue(r.send)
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
