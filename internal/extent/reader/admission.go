package reader

import (
	"errors"
	"time"

	"github.com/tristore/tristore/internal/flow"
)

// maxIdleBacklogBytes is what a few downloads have in flight on drives that are otherwise idle.
const maxIdleBacklogBytes = 32 << 20

// startTransfer adds length object bytes to the backlog, and returns the argument of finishTransfer.
func (r *Reader) startTransfer(length int) time.Time {
	r.limiter.AddBacklog(length)
	return time.Now()
}

// finishTransfer passes the measurements of a download's drive reads to flow control.
func (r *Reader) finishTransfer(length int, startTime time.Time, err error) {
	backlogBytes := r.limiter.AddBacklog(-length)
	// A refused read shows the delay even if no read completes.
	if err != nil && !errors.Is(err, flow.ErrReadsOverloaded) {
		return
	}
	if err == nil {
		r.limiter.RecordCompletion(length)
	}
	now := time.Now()
	latency := now.Sub(startTime)
	if backlogBytes > maxIdleBacklogBytes {
		// Reads from idle drives are fast in any overload, and must not hide the backlog of the others.
		latency = readTimeout
	}
	r.limiter.RecordDelay(now, r.limiter.EstimateDelay(backlogBytes, latency))
}
