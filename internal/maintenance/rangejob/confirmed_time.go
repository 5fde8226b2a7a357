package rangejob

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/maintenance"
)

// scheduleWithConfirmedTime runs job once per collection interval, with the earlier of the cluster times at the start
// of this round and of the previous one.
//
// Between heartbeats, the monotonic clocks of the control leader and of this node carry the cluster time. If one of
// them jumps ahead, the time is wrong until the sites' votes correct it, a few heartbeats later. Such a time is
// read in at most one round, so it expires nothing.
func scheduleWithConfirmedTime(runner *maintenance.Runner, task string, job func(ctx context.Context, now time.Time) error) {
	var lastTime time.Time
	runner.Schedule(task, func(ctx context.Context) error {
		previousTime := lastTime
		lastTime = runner.Clock.Now()
		switch {
		case previousTime.IsZero():
			return nil
		case lastTime.Before(previousTime):
			return job(ctx, lastTime)
		default:
			return job(ctx, previousTime)
		}
	})
}
