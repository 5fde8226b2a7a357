package reader

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/rpc"
)

// maxIdleBacklogBytes is what a few downloads have in flight on drives that are otherwise idle.
const maxIdleBacklogBytes = 32 << 20

// linkWaiter returns the client for one request of a read, as soon as the request may start.
type linkWaiter func(shard drive.Shard, blockCount uint32) (*drive.Client, error)

// scheduleRead returns the linkWaiter of a read of totalBlocks blocks. That of a small object never waits.
func (r *Reader) scheduleRead(ctx context.Context, totalBlocks uint32) linkWaiter {
	drives, startTime := r.config.Drives, time.Now()
	if r.class == drive.ClassClient && !flow.IsLargeTransfer(ctx) {
		drives.Scheduler().RecordSmallTransfer(rpc.Receive, int(totalBlocks)*drive.BlockSize)
		return func(drive.Shard, uint32) (*drive.Client, error) { return drives, nil }
	}
	return func(shard drive.Shard, blockCount uint32) (*drive.Client, error) {
		return drives.WaitForLink(ctx, startTime, r.class, rpc.Receive, shard, blockCount)
	}
}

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
