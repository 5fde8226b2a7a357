package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

var errTimeUnknown = errors.New("the cluster time is unknown, because the clocks of two sites have not agreed yet")

// clock carries the cluster time on the local monotonic clock, so that a step of the local wall
// clock does not move it. Once the time is known, it stays known. It is safe for concurrent use.
type clock struct {
	readWallClock func() time.Time
	origin        time.Time
	// originNs is the cluster time at origin in Unix nanoseconds, or zero while it is unknown.
	originNs atomic.Int64
	// known is closed after the first adjustment.
	known chan struct{}
	// mutex serializes adjustments.
	mutex sync.Mutex
}

func newClock(readWallClock func() time.Time) *clock {
	return &clock{readWallClock: readWallClock, origin: time.Now(), known: make(chan struct{})}
}

// readNs returns the cluster time in Unix nanoseconds, or zero while it is unknown.
func (c *clock) readNs() int64 {
	originNs := c.originNs.Load()
	if originNs == 0 {
		return 0
	}
	return originNs + int64(time.Since(c.origin))
}

func (c *clock) isKnown() bool { return c.originNs.Load() != 0 }

// now returns the cluster time or, while that is unknown, the local wall clock.
func (c *clock) now() time.Time {
	if !c.isKnown() {
		return c.readWallClock().Round(0)
	}
	return time.Unix(0, c.readNs())
}

func (c *clock) waitForTime(ctx context.Context) (time.Time, error) {
	if !c.isKnown() {
		select {
		case <-c.known:
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("%w: %w", errTimeUnknown, ctx.Err())
		}
	}
	return c.now(), nil
}

// adjust applies a measurement that puts the present between earliestNs and latestNs. It moves the
// clock by the smallest step that satisfies the bounds, so that an imprecise measurement changes nothing.
func (c *clock) adjust(earliestNs, latestNs int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if currentNs := c.readNs(); currentNs != 0 {
		c.originNs.Add(min(max(currentNs, earliestNs), latestNs) - currentNs)
		return
	}
	c.originNs.Store(earliestNs + (latestNs-earliestNs)/2 - int64(time.Since(c.origin)))
	close(c.known)
}
