package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
)

// recoveryRun is one call of startIncarnation.
type recoveryRun struct {
	*Client
	declared declaration
	report   Report
	// incarnation is that of the header after the restorations.
	incarnation uint64
	// fenceVersion is zero, and then that of a map which retires the old ranges.
	fenceVersion uint64
}

// recoveryStep is idempotent. It finds its remaining work in the cluster, so a command can be repeated after any interruption.
type recoveryStep struct {
	run func(*recoveryRun, context.Context) error
	// progress, unless it is empty, is reported while the step lasts.
	progress string
}

// restorationSteps prove, for control and then for the index, that the old groups cannot continue, and create groups whose
// counters exceed all used ones. They begin the phase cluster.RecoveryRestoring if any group is lost.
var restorationSteps = []recoveryStep{
	{run: func(r *recoveryRun, ctx context.Context) error { return r.waitForNodes(ctx, r.declared) }},
	{run: (*recoveryRun).checkGatewayFences},
	{run: (*recoveryRun).abandonDeclaredReplicas},
	{run: (*recoveryRun).restoreControl},
	{run: (*recoveryRun).restoreIndex},
	{run: func(r *recoveryRun, ctx context.Context) error {
		return r.control.ModifyHeader(ctx, state.ResumeRecovery)
	}},
}

// completionSteps lead to the phase cluster.RecoveryAwaitingRelease. They also run in that phase, for their report.
var completionSteps = []recoveryStep{
	{run: (*recoveryRun).retireOldRanges},
	{
		run:      (*recoveryRun).waitUntilServing,
		progress: "waiting until every range has a quorum and a placement group accepts writes; if this lasts, 'tristore admin health' names the remedy",
	},
	{run: (*recoveryRun).checkGatewayFences},
	{run: func(r *recoveryRun, ctx context.Context) error { return r.reconcileBuckets(ctx, &r.report) }},
	{run: (*recoveryRun).reconfigureBuckets},
	// The audit precedes the release, which ends the copies that it needs, and the checkpoints, which a full cluster
	// cannot write until it is released.
	{
		run:      func(r *recoveryRun, ctx context.Context) error { return r.reportDanglingKeys(ctx, &r.report) },
		progress: "the cluster serves again; searching the index for objects whose data is deleted",
	},
	{run: (*recoveryRun).finishReconciliation},
	{run: (*recoveryRun).waitForCheckpoints, progress: "the cluster serves again; waiting for the first checkpoints of the recovered groups"},
}

// startIncarnation is the only way to abandon history.
func (c *Client) startIncarnation(ctx context.Context, declared declaration) (Report, error) {
	r := &recoveryRun{Client: c, declared: declared}
	err := r.runSteps(ctx, restorationSteps)
	if err == nil {
		err = r.readProgress(ctx)
	}
	if err == nil && r.report.IsHeld {
		err = r.runSteps(ctx, completionSteps)
	}
	return r.report, err
}

func (r *recoveryRun) runSteps(ctx context.Context, steps []recoveryStep) (err error) {
	for _, step := range steps {
		if step.progress == "" {
			err = step.run(r, ctx)
		} else {
			err = r.runStep(func() string { return step.progress }, func() error { return step.run(r, ctx) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recoveryRun) checkGatewayFences(ctx context.Context) error {
	return r.checkGateways(ctx, r.declared, r.fenceVersion)
}

func (r *recoveryRun) abandonDeclaredReplicas(ctx context.Context) error {
	if err := r.abandonReplicas(ctx, r.declared); err != nil {
		return err
	}
	r.declared.abandonedNodeIDs = nil // The surveys now show which replicas are abandoned.
	for _, store := range []string{backup.ControlStore, backup.IndexStore} {
		if err := r.applyAbandonedLogs(ctx, store); err != nil {
			return fmt.Errorf("apply the logs of the abandoned %s replicas: %w", store, err)
		}
	}
	return nil
}

func (r *recoveryRun) restoreControl(ctx context.Context) (err error) {
	if r.report.Control, err = r.recoverControl(ctx, r.declared); err != nil {
		return fmt.Errorf("recover control: %w", err)
	}
	if r.report.Control != nil {
		return nil
	}
	if r.report.ReopenedGroupCount, err = r.reopenFencedGroups(ctx); err != nil {
		return fmt.Errorf("reopen the placement groups that an unfinished recovery has fenced: %w", err)
	}
	return nil
}

func (r *recoveryRun) restoreIndex(ctx context.Context) (err error) {
	if r.report.Index, err = r.recoverIndex(ctx, r.declared); err != nil {
		return fmt.Errorf("recover the index: %w", err)
	}
	return nil
}

// readProgress adds the recovery that the header records to the report. An earlier, interrupted call may have begun it.
func (r *recoveryRun) readProgress(ctx context.Context) error {
	clusterMap, err := r.readMap(ctx)
	if err != nil {
		return err
	}
	header, report := clusterMap.Header, &r.report
	// A concurrent command may have finished and released the groups that this one has restored.
	if report.IsHeld = cluster.GetRecoveryPhase(header) != cluster.RecoveryNone || report.Control != nil || report.Index != nil; !report.IsHeld {
		return nil
	}
	r.incarnation = header.RecoveryIncarnation
	if header.RecoveryPointMs != 0 {
		report.IndexPoint = time.UnixMilli(header.RecoveryPointMs).UTC()
	} else if report.Index != nil {
		report.IndexPoint = report.Index.Point
	}
	report.MayOmitGaps = header.MayHaveLogGaps && (report.Index == nil || report.Index.mayOmitGaps)
	return nil
}

// retireOldRanges follows the last restoration, because a repeated one can need the old replicas.
func (r *recoveryRun) retireOldRanges(ctx context.Context) error {
	ranges := r.surveyStores(ctx, backup.IndexStore).listIncarnations()
	err := r.control.ModifyHeader(ctx, func(header *clusterpb.Header) { state.AddRecoveredSpans(header, ranges) })
	r.fenceVersion = r.control.Map().Version
	return err
}

func (r *recoveryRun) finishReconciliation(ctx context.Context) error {
	return r.control.ModifyHeader(ctx, func(header *clusterpb.Header) { state.FinishReconciliation(header, r.incarnation) })
}
