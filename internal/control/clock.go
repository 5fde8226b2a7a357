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

// MaxClockDifference is how closely two clocks must agree to confirm each other.
const MaxClockDifference = time.Minute

// AreClocksClose reports whether two readings, in Unix nanoseconds, confirm each other.
func AreClocksClose(firstNs, secondNs int64) bool {
	return time.Duration(firstNs-secondNs).Abs() <= MaxClockDifference
}

// Clock carries the cluster time on the local monotonic clock, so that a step of the local wall
// clock does not move it. It is safe for concurrent use.
type Clock struct {
	// ReadWallClock returns the local wall clock. It never changes.
	ReadWallClock func() time.Time
	origin        time.Time
	state         atomic.Pointer[clockState]
	// mutex serializes changes of state.
	mutex sync.Mutex
}

// clockState is immutable.
type clockState struct {
	// originNs is the cluster time at Clock.origin in Unix nanoseconds, or zero while it is unknown.
	originNs int64
	// minNs is the reading before the last small adjustment backwards.
	minNs     int64
	timeEpoch uint64
	// known is closed when the unknown time of this state becomes known.
	known chan struct{}
}

// NewClock returns a Clock whose time is unknown.
func NewClock(readWallClock func() time.Time) *Clock {
	clock := &Clock{ReadWallClock: readWallClock, origin: time.Now()}
	clock.state.Store(&clockState{known: make(chan struct{})})
	return clock
}

// ReadWithEpoch returns the cluster time in Unix nanoseconds and its time epoch, or zeros while it is unknown.
// Unlike Now, it decreases with each adjustment backwards.
func (c *Clock) ReadWithEpoch() (nowNs int64, timeEpoch uint64) {
	state := c.state.Load()
	if state.originNs == 0 {
		return 0, 0
	}
	return state.originNs + int64(time.Since(c.origin)), state.timeEpoch
}

// ReadNs is ReadWithEpoch without the time epoch.
func (c *Clock) ReadNs() int64 {
	nowNs, _ := c.ReadWithEpoch()
	return nowNs
}

// IsKnown reports whether the clock has a time.
func (c *Clock) IsKnown() bool { return c.state.Load().originNs != 0 }

// Now returns the cluster time or, while that is unknown, the local wall clock.
// It stands still for the length of a small adjustment backwards.
func (c *Clock) Now() time.Time { return c.computeTime(c.state.Load()) }

func (c *Clock) computeTime(state *clockState) time.Time {
	if state.originNs == 0 {
		return c.ReadWallClock().Round(0)
	}
	return time.Unix(0, max(state.minNs, state.originNs+int64(time.Since(c.origin))))
}

// WaitForTime returns the cluster time as soon as it is known.
func (c *Clock) WaitForTime(ctx context.Context) (time.Time, error) {
	for {
		state := c.state.Load()
		if state.originNs != 0 {
			return c.computeTime(state), nil
		}
		select {
		case <-state.known:
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("%w: %w", errTimeUnknown, ctx.Err())
		}
	}
}

// Adjust applies a measurement that puts the present between earliestNs and latestNs of timeEpoch. It moves the
// clock by the smallest step that satisfies the bounds, so that an imprecise measurement changes nothing.
func (c *Clock) Adjust(earliestNs, latestNs int64, timeEpoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	currentNs, currentEpoch := c.ReadWithEpoch()
	if currentNs == 0 || currentEpoch != timeEpoch {
		c.storeTime(earliestNs+(latestNs-earliestNs)/2, timeEpoch)
		return
	}
	timeNs := min(max(currentNs, earliestNs), latestNs)
	if timeNs == currentNs {
		return
	}
	next := *c.state.Load()
	next.originNs += timeNs - currentNs
	next.minNs = max(next.minNs, currentNs)
	if !AreClocksClose(next.minNs, timeNs) { // The monotonic clock has jumped, or a reset has started no time epoch.
		next.minNs = 0
	}
	c.state.Store(&next)
}

// SetTime steps the clock to timeNs of timeEpoch.
func (c *Clock) SetTime(timeNs int64, timeEpoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeTime(timeNs, timeEpoch)
}

func (c *Clock) storeTime(timeNs int64, timeEpoch uint64) {
	previous := c.state.Swap(&clockState{originNs: timeNs - int64(time.Since(c.origin)), timeEpoch: timeEpoch})
	if previous.originNs == 0 {
		close(previous.known)
	}
}

// DiscardTime makes the time unknown.
func (c *Clock) DiscardTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.IsKnown() {
		c.state.Store(&clockState{known: make(chan struct{})})
	}
}
