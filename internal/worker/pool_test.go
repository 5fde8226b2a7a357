package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestPoolRunsTasksConcurrentlyAndReusesBoundedGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		defer cancel()
		pool := NewPool(ctx, &goroutines)
		for _, taskCount := range []int{3 * maxIdleGoroutines, 5} {
			var startedCount atomic.Int32
			unblock, expectedIdleCount := make(chan struct{}), max(len(pool.idle)-taskCount, 0)
			for range taskCount {
				pool.StartTask(func() {
					startedCount.Add(1)
					<-unblock
				})
			}
			synctest.Wait()
			if int(startedCount.Load()) != taskCount || len(pool.idle) != expectedIdleCount {
				t.Errorf("%d tasks run beside %d idle goroutines, expected %d and %d", startedCount.Load(), len(pool.idle), taskCount, expectedIdleCount)
			}
			close(unblock)
			synctest.Wait()
			if len(pool.idle) != maxIdleGoroutines {
				t.Errorf("%d goroutines are idle, expected %d", len(pool.idle), maxIdleGoroutines)
			}
		}
	})
}
