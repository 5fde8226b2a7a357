package reader

import (
	"time"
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
	if err == nil {
		now := time.Now()
		r.limiter.RecordCompletion(length)
		latency := now.Sub(startTime)
		if backlogBytes > maxIdleBacklogBytes {
			// Reads from idle drives are fast in any overload, and must not hide the backlog of the others.
			latency = readTimeout
		}
		r.limiter.RecordDelay(now, r.limiter.EstimateDelay(backlogBytes, latency))
	}
}
