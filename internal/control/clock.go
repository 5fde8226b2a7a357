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

// maxClockDifference is how closely two clocks must agree to confirm each other.
const maxClockDifference = time.Minute

// AreClocksClose reports whether two readings, in Unix nanoseconds, confirm each other.
func AreClocksClose(firstNs, secondNs int64) bool {
	return time.Duration(firstNs-secondNs).Abs() <= maxClockDifference
}

// Clock carries the cluster time on the local monotonic clock, so that a step of the local wall
// clock does not move it. Once the time is known, it stays known. It is safe for concurrent use.
type Clock struct {
	// ReadWallClock returns the local wall clock. It never changes.
	ReadWallClock func() time.Time
	origin        time.Time
	// originNs is the cluster time at origin in Unix nanoseconds, or zero while it is unknown.
	originNs atomic.Int64
	// known is closed after the first adjustment.
	known chan struct{}
	// mutex serializes adjustments.
	mutex sync.Mutex
}

// NewClock returns a Clock whose time is unknown.
func NewClock(readWallClock func() time.Time) *Clock {
	return &Clock{ReadWallClock: readWallClock, origin: time.Now(), known: make(chan struct{})}
}

// ReadNs returns the cluster time in Unix nanoseconds, or zero while it is unknown.
func (c *Clock) ReadNs() int64 {
	originNs := c.originNs.Load()
	if originNs == 0 {
		return 0
	}
	return originNs + int64(time.Since(c.origin))
}

// IsKnown reports whether the clock has been adjusted.
func (c *Clock) IsKnown() bool { return c.originNs.Load() != 0 }

// Now returns the cluster time or, while that is unknown, the local wall clock.
func (c *Clock) Now() time.Time {
	if !c.IsKnown() {
		return c.ReadWallClock().Round(0)
	}
	return time.Unix(0, c.ReadNs())
}

// WaitForTime returns the cluster time as soon as it is known.
func (c *Clock) WaitForTime(ctx context.Context) (time.Time, error) {
	if !c.IsKnown() {
		select {
		case <-c.known:
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("%w: %w", errTimeUnknown, ctx.Err())
		}
	}
	return c.Now(), nil
}

// Adjust applies a measurement that puts the present between earliestNs and latestNs. It moves the
// clock by the smallest step that satisfies the bounds, so that an imprecise measurement changes nothing.
func (c *Clock) Adjust(earliestNs, latestNs int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if currentNs := c.ReadNs(); currentNs != 0 {
		c.originNs.Add(min(max(currentNs, earliestNs), latestNs) - currentNs)
		return
	}
	c.originNs.Store(earliestNs + (latestNs-earliestNs)/2 - int64(time.Since(c.origin)))
	close(c.known)
}
