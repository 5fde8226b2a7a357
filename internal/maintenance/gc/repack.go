package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// concurrentMeasurements is the number of emptied inputs that are measured at once.
const concurrentMeasurements = 4

// repacker leases batches of due extents, finds their referenced records, and has them rewritten.
type repacker struct {
	*collector
	// localQueue holds the groups that the node maintains, until the cluster supports release.RewriteLeases.
	localQueue *rewrite.Queue
}

// rewriteDueBatches keeps the reasons independent, because each may use different space. A failure ends the round only for its reason.
func (r *repacker) rewriteDueBatches(ctx context.Context) error {
	var failedReasons []clusterpb.RepackReason
	var inputErr, outputErr error
	for r.canWriteOutputs() {
		batch, err := r.callQueue(ctx, &controlpb.RewriteRequest{ExcludedReasons: failedReasons})
		if len(batch.GetInputs()) == 0 || err != nil {
			return errors.Join(inputErr, outputErr, err)
		}
		r.config.Drives.SetMinRepackRate(batch.MinBytesPerSecond)
		stopRenewals := r.startRenewals(ctx, batch)
		readErr, err := r.rewriteBatch(ctx, batch)
		if err == nil {
			inputErr = cmp.Or(inputErr, readErr, r.collectInputs(ctx, batch))
		} else {
			failedReasons = append(failedReasons, batch.Reason)
		}
		stopRenewals()
		// The drives lack headroom until a quarantine ends, and the next attempt makes a new plan.
		if !errors.Is(err, cluster.ErrNoWritableGroup) && !errors.Is(err, repack.ErrOutdatedPlan) {
			outputErr = cmp.Or(outputErr, err)
		}
	}
	return errors.Join(inputErr, outputErr)
}

// canWriteOutputs is false on a node that cannot reach every drive, unless no other node would maintain its groups.
func (r *repacker) canWriteOutputs() bool {
	clusterMap := r.Source.Map()
	node := clusterMap.Nodes[r.NodeID]
	return node.GetState() != clusterpb.Node_REMOVED && (!node.GetPartitioned() || len(clusterMap.ListMaintainedGroups(r.NodeID)) > 0)
}

func (r *repacker) callQueue(ctx context.Context, request *controlpb.RewriteRequest) (*controlpb.RewriteLease, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	clusterMap := r.Source.Map()
	switch {
	case clusterMap.Supports(release.RewriteLeases):
		return r.config.LeaseRewrite(ctx, request)
	case len(request.HeldExtentIds) > 0:
		r.localQueue.RenewLeases(r.NodeID, request.HeldExtentIds, clusterMap.Settings())
		return &controlpb.RewriteLease{}, nil
	}
	view := rewrite.View{
		Map: clusterMap, NowMs: r.Clock.Now().UnixMilli(), GroupIDs: clusterMap.ListMaintainedGroups(r.NodeID),
		ListExtents: func(query cluster.ExtentQuery) ([]*clusterpb.Extent, error) { return r.Table.ListExtents(ctx, query) },
	}
	return r.localQueue.LeaseBatch(ctx, view, r.NodeID, request.ExcludedReasons)
}

// startRenewals keeps the lease of batch until stop is called. A rewrite that loses it continues, because that is safe.
func (r *repacker) startRenewals(ctx context.Context, batch *controlpb.RewriteLease) (stop func()) {
	request := &controlpb.RewriteRequest{}
	for _, row := range batch.Inputs {
		request.HeldExtentIds = append(request.HeldExtentIds, row.Id)
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for timing.Sleep(ctx, rewrite.ComputeRenewalInterval(r.Source.Map().Settings())) {
			r.config.Hook.Reach(PointBeforeRenewal)
			if _, err := r.callQueue(ctx, request); err != nil {
				r.Logger.Debug("the lease of a rewrite was not renewed", "error", err)
			}
		}
	})
	return func() {
		cancel()
		renewals.Wait()
	}
}

// rewriteBatch moves the referenced records of the inputs. An input that cannot be read causes readErr, and does not stop the others.
func (r *repacker) rewriteBatch(ctx context.Context, batch *controlpb.RewriteLease) (readErr, err error) {
	plan, outputBytes := repack.Plan{StartedMs: r.Clock.Now().UnixMilli()}, batch.OutputBytes
	executePlan := func() {
		var recordErr error
		recordErr, err = r.config.Rewriter.Execute(ctx, &plan, batch)
		readErr = cmp.Or(readErr, recordErr)
		outputBytes = min(outputBytes*rewrite.OutputSizeFactor, r.Source.Map().Settings().ExtentMaxBytes)
	}
	for _, row := range batch.Inputs {
		_, scanErr := r.measureLiveBytes(ctx, row, func(_ context.Context, entries []format.RecordEntry) error {
			for index := 0; index < len(entries) && err == nil; index++ {
				plan.AddRecord(entries[index])
				if plan.IsFull(outputBytes, r.config.Rewriter.Limits) {
					executePlan()
				}
			}
			return err
		})
		if err != nil {
			return readErr, err
		}
		if scanErr != nil && readErr == nil {
			readErr = fmt.Errorf("extent %x: %w", row.Id, scanErr)
		}
	}
	executePlan()
	return readErr, err
}

// collectInputs quarantines the inputs that a new measurement proves unreferenced.
func (r *repacker) collectInputs(ctx context.Context, batch *controlpb.RewriteLease) error {
	var workers errgroup.Group
	workers.SetLimit(concurrentMeasurements)
	for _, row := range batch.Inputs {
		workers.Go(func() error { return r.collectExtent(ctx, row.Id) })
	}
	return workers.Wait()
}
