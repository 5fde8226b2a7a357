package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/release"
)

const (
	// maxRepackCandidates bounds the extents that one round considers.
	maxRepackCandidates = 4096
	// concurrentMeasurements is the number of emptied inputs that are measured at once.
	concurrentMeasurements = 4
	// A failed output divides the size of the next by outputLimitFactor, and a successful one multiplies it.
	outputLimitFactor = 4
	minOutputLimit    = 1 << 20
)

// repacker finds the referenced records of the due extents in its node's groups, and has them rewritten.
type repacker struct {
	*collector
	// outputLimit shrinks after failures. A failed output occupies space until its quarantine ends, and a
	// smaller one may fit into the reserve of a full drive, or between two faults.
	outputLimit uint64
}

func (r *repacker) repackDueExtents(ctx context.Context) error {
	clusterMap := r.Source.Map()
	if !clusterMap.Supports(release.Repacking) {
		return nil
	}
	query := cluster.ExtentQuery{GroupIDs: clusterMap.ListMaintainedGroups(r.NodeID), Filter: cluster.RepackableExtents, Limit: maxRepackCandidates}
	rows, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) ([]*clusterpb.Extent, error) { return r.Table.ListExtents(ctx, query) })
	var inputErr error
	for err == nil {
		batch := r.selectBatch(rows)
		if len(batch.Inputs) == 0 {
			break
		}
		rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return slices.Contains(batch.Inputs, row) })
		var readErr error
		readErr, err = r.rewriteBatch(ctx, batch)
		if err != nil {
			r.outputLimit = max(r.outputLimit/outputLimitFactor, minOutputLimit)
			break
		}
		r.outputLimit *= outputLimitFactor
		inputErr = cmp.Or(inputErr, readErr, r.collectInputs(ctx, batch))
	}
	// The drives lack headroom until a quarantine ends, and the next round makes a new plan.
	if errors.Is(err, cluster.ErrNoWritableGroup) || errors.Is(err, repack.ErrOutdatedPlan) {
		return inputErr
	}
	return errors.Join(inputErr, err)
}

// selectBatch omits the rows whose rewrite is paused, and those that another node maintains by now.
// Unless it is urgent, an extent that lacks a shard is left to repair.
func (r *repacker) selectBatch(rows []*clusterpb.Extent) repack.Batch {
	clusterMap := r.Source.Map()
	isAllowed := map[clusterpb.RepackReason]bool{}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *clusterpb.Extent) bool {
		if _, isKnown := isAllowed[row.RepackReason]; !isKnown {
			_, isAllowed[row.RepackReason] = repack.PlanAllocation(clusterMap, row.RepackReason)
		}
		return !isAllowed[row.RepackReason] || !cluster.IsUrgent(row.RepackReason) && !row.MissingSlots().IsEmpty() ||
			clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(row.Id)]) != r.NodeID
	})
	settings, nowMs := clusterMap.Settings(), r.Clock.Now().UnixMilli()
	r.outputLimit = min(r.outputLimit, settings.ExtentMaxBytes)
	return repack.SelectBatch(rows, r.outputLimit, func(row *clusterpb.Extent) bool {
		return nowMs-row.SealedMs >= 2*settings.RepackAgeMs || row.SealedMs > nowMs
	})
}

// rewriteBatch moves the referenced records of the inputs. An input that cannot be read causes readErr, and does not stop the others.
func (r *repacker) rewriteBatch(ctx context.Context, batch repack.Batch) (readErr, err error) {
	plan := repack.Plan{StartedMs: r.Clock.Now().UnixMilli()}
	executePlan := func() {
		var recordErr error
		recordErr, err = r.config.Rewriter.Execute(ctx, &plan, batch.Reason)
		readErr = cmp.Or(readErr, recordErr)
	}
	for _, row := range batch.Inputs {
		_, scanErr := r.measureLiveBytes(ctx, row, func(_ context.Context, entries []format.RecordEntry) error {
			for index := 0; index < len(entries) && err == nil; index++ {
				plan.AddRecord(entries[index])
				if plan.IsFull(r.outputLimit, r.config.Rewriter.Limits) {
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
func (r *repacker) collectInputs(ctx context.Context, batch repack.Batch) error {
	var workers errgroup.Group
	workers.SetLimit(concurrentMeasurements)
	for _, row := range batch.Inputs {
		workers.Go(func() error { return r.collectExtent(ctx, row.Id) })
	}
	return workers.Wait()
}
