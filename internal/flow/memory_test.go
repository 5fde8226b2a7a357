package flow

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// offerMemoryLoad sends requestsPerSecond for 10 s to a budget that holds 10 requests, each for the duration
// that computeHoldTime returns. It returns the number served and refused, and the longest wait of either.
func offerMemoryLoad(t *testing.T, requestsPerSecond int, computeHoldTime func() time.Duration) (servedCount, refusedCount int, longestWait time.Duration) {
	budget := NewMemory(MemorySizes{Small: 10 * MaxSmallReservation})
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for range 10 * requestsPerSecond {
		requests.Go(func() {
			startTime := time.Now()
			memory, err := budget.Reserve(t.Context(), MaxSmallReservation, true)
			mutex.Lock()
			longestWait = max(longestWait, time.Since(startTime))
			if err == nil {
				servedCount++
			} else if refusedCount++; !errors.Is(err, ErrMemoryExhausted) {
				t.Errorf("error %v, expected ErrMemoryExhausted", err)
			}
			mutex.Unlock()
			if err == nil {
				time.Sleep(computeHoldTime())
				memory.Release()
			}
		})
		time.Sleep(time.Second / time.Duration(requestsPerSecond))
	}
	requests.Wait()
	return servedCount, refusedCount, longestWait
}

func TestOverloadIsRefusedQuicklyAndKeepsGoodput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityPerSecond = 100
		servedCount, _, longestWait := offerMemoryLoad(t, 2*capacityPerSecond, func() time.Duration { return 100 * time.Millisecond })
		if servedCount < 9*capacityPerSecond || longestWait > 3*maxMemoryDelay {
			t.Fatalf("%d requests served in 10 s with a wait of up to %v, expected 90%% of %d per second and at most %v",
				servedCount, longestWait, capacityPerSecond, 3*maxMemoryDelay)
		}
	})
}

func TestRequestsOutlastAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallEnd := time.Now().Add(3*time.Second + time.Millisecond)
		_, refusedCount, longestWait := offerMemoryLoad(t, 20, func() time.Duration { return max(time.Until(stallEnd), time.Millisecond) })
		if refusedCount != 0 || longestWait < 2*time.Second {
			t.Fatalf("%d requests refused and a wait of up to %v, expected none and over 2 s", refusedCount, longestWait)
		}
	})
}
