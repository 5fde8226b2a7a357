package replication

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	minConsistencyPollInterval = time.Second
	maxConsistencyPollInterval = time.Minute
	consistencyCheckTimeout    = 10 * time.Minute
)

// ConsistencySchedule configures RunConsistencyChecks.
type ConsistencySchedule struct {
	// GetPeriod returns the current interval between the checks of one group; 0 suspends them.
	GetPeriod func() time.Duration
	// Now is the wall clock.
	Now func() time.Time
	// OnOutcome, if set, receives "consistent", "diverged" or "failed" after each check.
	OnOutcome func(outcome string)
}

// RunConsistencyChecks compares the replicas of every group that this store leads, one group at a time
// and once per period, until ctx ends. A group's ID fixes its phase in the period, so no state is kept.
func (h *Host) RunConsistencyChecks(ctx context.Context, schedule ConsistencySchedule) {
	for lastPoll := schedule.Now(); ; {
		period := schedule.GetPeriod()
		if !timing.Sleep(ctx, min(max(period/4, minConsistencyPollInterval), maxConsistencyPollInterval)) {
			return
		}
		now := schedule.Now()
		for _, status := range h.ListReplicas() {
			if groupID := status.Descriptor.GroupId; status.IsLeader && period > 0 && hasPhasePassed(groupID, period, lastPoll, now) {
				h.runScheduledCheck(ctx, groupID, schedule.OnOutcome)
			}
		}
		lastPoll = now
	}
}

func hasPhasePassed(groupID uint64, period time.Duration, from, to time.Time) bool {
	phase := int64(groupID % uint64(period))
	return (from.UnixNano()-phase)/int64(period) < (to.UnixNano()-phase)/int64(period)
}

func (h *Host) runScheduledCheck(ctx context.Context, groupID uint64, onOutcome func(string)) {
	checkCtx, cancel := context.WithTimeout(ctx, consistencyCheckTimeout)
	defer cancel()
	outcome := "consistent"
	switch report, err := h.CheckConsistency(checkCtx, groupID); {
	case ctx.Err() != nil:
		return
	case err != nil:
		outcome = "failed"
		h.config.Logger.Warn("replicas of a group could not be compared", "group_id", groupID, "error", err)
	case len(report.DivergedNodeIDs) > 0:
		outcome = "diverged"
		h.config.Logger.Error("replicas of a group differ from the majority, and are being replaced", "group_id", groupID, "nodes", report.DivergedNodeIDs)
	}
	if onOutcome != nil {
		onOutcome(outcome)
	}
}
