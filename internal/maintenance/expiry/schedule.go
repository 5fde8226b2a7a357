package expiry

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/maintenance"
)

// scheduleWithConfirmedTime runs job once per collection interval, with the earlier of the cluster times at the start
// of this round and of the previous one.
func scheduleWithConfirmedTime(runner *maintenance.Runner, task string, job func(ctx context.Context, now time.Time) error) {
	var guard maintenance.TimeGuard
	runner.Schedule(task, func(ctx context.Context) error {
		now := runner.Clock.Now()
		guard.StartRound(now, 0)
		if confirmedTime := guard.LimitTime(now); !confirmedTime.IsZero() {
			return job(ctx, confirmedTime)
		}
		return nil
	})
}
