package bench

import (
	"context"
	"sync"
	"time"
)

// sleepUntil returns at deadline, or earlier if ctx ends.
func sleepUntil(ctx context.Context, deadline time.Time) {
	const uninterruptibleLimit = 10 * time.Millisecond
	if delay := time.Until(deadline); delay <= uninterruptibleLimit {
		time.Sleep(delay)
	} else {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// runPeriodically calls action once per interval, until the returned function is called.
func runPeriodically(interval time.Duration, action func()) (stop func()) {
	done := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticker.C:
				action()
			}
		}
	})
	return func() {
		close(done)
		group.Wait()
	}
}

func addSeconds(start time.Time, secondCount int) time.Time {
	return start.Add(time.Duration(secondCount) * time.Second)
}
