package history

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Clock issues strictly increasing timestamps in Unix nanoseconds. They follow the monotonic clock, so
// a wall clock step does not reorder them, and they order events of one virtual instant under
// testing/synctest. It is safe for concurrent use.
type Clock struct {
	origin time.Time
	last   atomic.Int64
}

// NewClock returns a clock that starts at the current wall time.
func NewClock() *Clock { return &Clock{origin: time.Now()} }

// Now returns a timestamp greater than all earlier ones.
func (c *Clock) Now() int64 {
	now := c.origin.UnixNano() + int64(time.Since(c.origin))
	for {
		last := c.last.Load()
		if next := max(now, last+1); c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

// Recorder collects a history in memory. It is safe for concurrent use.
//
//	operation := history.Operation{Kind: history.Get, Key: key, Start: recorder.Now()}
//	... send the request; set Outcome and Version ...
//	operation.End = recorder.Now()
//	recorder.Record(operation)
type Recorder struct {
	*Clock
	mutex   sync.Mutex
	history History
}

// NewRecorder returns an empty recorder.
func NewRecorder(header Header) *Recorder {
	return &Recorder{Clock: NewClock(), history: History{Header: header}}
}

// Record adds a finished operation.
func (r *Recorder) Record(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
}

// History returns the operations recorded so far. Check it only when no mutation is in flight.
func (r *Recorder) History() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return History{Header: r.history.Header, Operations: slices.Clip(r.history.Operations)}
}
