package control

import (
	"context"
	"time"
)

// waitForTimeout returns when timeout has passed or wake, which may be nil, is ready. It returns
// false if ctx has ended.
func waitForTimeout(ctx context.Context, timeout time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-wake:
	}
	return ctx.Err() == nil
}

// signal wakes the goroutine that receives from wake, a channel with a capacity of one.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
