package adminapi

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// MaxMaintenance bounds the time for which repair can be deferred by one request.
	MaxMaintenance = 7 * 24 * time.Hour

	// Polls follow each other after a tenth of the time since the first, within these bounds.
	minPreparationInterval = time.Second
	maxPreparationInterval = 15 * time.Second
	// settleTimeout follows the last pending step. New voters are verified meanwhile, and sealed extents are backfilled.
	settleTimeout = 30 * time.Second
)

// StartMaintenance is SetMaintenance, which it repeats after a refusal that PrepareStop can end. It calls reportStep
// once for each step that becomes pending.
func (c *Client) StartMaintenance(ctx context.Context, request MaintenanceRequest, reportStep func(string)) (Change, error) {
	change, err := SetMaintenance.Call(ctx, c, request)
	if err == nil || request.Seconds <= 0 || request.Seconds > MaxMaintenance.Seconds() {
		return change, err
	}
	var reportedSteps []string
	var deadline time.Time
	for startTime := time.Now(); ; {
		// The refusal of SetMaintenance also stands for an error of this call, which a node of release 0.4.0 does not serve.
		preparation, _ := PrepareStop.Call(ctx, c, TargetRequest{Targets: request.Targets})
		for _, step := range preparation.PendingSteps {
			deadline = time.Now().Add(settleTimeout)
			if !slices.Contains(reportedSteps, step) {
				reportedSteps = append(reportedSteps, step)
				reportStep(step)
			}
		}
		isLastAttempt := time.Now().After(deadline)
		if preparation.Safe || isLastAttempt && !deadline.IsZero() {
			change, err = SetMaintenance.Call(ctx, c, request)
		}
		if err == nil || isLastAttempt {
			return change, err
		}
		if !timing.Sleep(ctx, min(max(time.Since(startTime)/10, minPreparationInterval), maxPreparationInterval)) {
			return Change{}, context.Cause(ctx)
		}
	}
}
