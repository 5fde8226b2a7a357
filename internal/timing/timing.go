// Package timing has the cancellable waits and the wakeups of background loops.
package timing

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false, possibly earlier, if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForWakeup(ctx, duration, nil)
}

// WaitForWakeup is Sleep that also returns when it can receive from wakeup.
func WaitForWakeup(ctx context.Context, timeout time.Duration, wakeup <-chan struct{}) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-wakeup:
	}
	return ctx.Err() == nil
}

// Notify wakes the goroutine that receives from wakeup, a channel with a capacity of one. It never blocks.
func Notify(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
