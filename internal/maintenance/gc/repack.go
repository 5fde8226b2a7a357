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
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

const (
	// maxRepackCandidates bounds the extents that one round considers for each urgent reason, and for the others together.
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
	// outputLimits shrink after failures. A failed output occupies space until its quarantine ends, and a
	// smaller one may fit into the reserve of a full drive, or between two faults.
	outputLimits map[clusterpb.RepackReason]uint64
}

// repackDueExtents keeps the reasons independent, because each may use different space. Each has its own candidates
// and output limit, and a failure ends the round only for its reason.
func (r *repacker) repackDueExtents(ctx context.Context) error {
	rows, err := r.listCandidates(ctx)
	if err != nil {
		return err
	}
	var inputErr, outputErr error
	for batch := r.selectBatch(rows); len(batch.Inputs) > 0; batch = r.selectBatch(rows) {
		outputLimit := r.getOutputLimit(batch.Reason)
		readErr, err := r.rewriteBatch(ctx, batch)
		if err == nil {
			rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return slices.Contains(batch.Inputs, row) })
			r.outputLimits[batch.Reason] = outputLimit * outputLimitFactor
			inputErr = cmp.Or(inputErr, readErr, r.collectInputs(ctx, batch))
			continue
		}
		rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return repack.GetBatchReason(row) == batch.Reason })
		r.outputLimits[batch.Reason] = max(outputLimit/outputLimitFactor, minOutputLimit)
		// The drives lack headroom until a quarantine ends, and the next round makes a new plan.
		if !errors.Is(err, cluster.ErrNoWritableGroup) && !errors.Is(err, repack.ErrOutdatedPlan) {
			outputErr = cmp.Or(outputErr, err)
		}
	}
	return errors.Join(inputErr, outputErr)
}

// listCandidates returns the first due rows. If there are more, it lists the urgent ones separately, so that
// the backlog of a paused reason hides none of them.
func (r *repacker) listCandidates(ctx context.Context) ([]*clusterpb.Extent, error) {
	clusterMap := r.Source.Map()
	query := cluster.ExtentQuery{GroupIDs: clusterMap.ListMaintainedGroups(r.NodeID), Filter: cluster.RepackableExtents, Limit: maxRepackCandidates}
	rows, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) ([]*clusterpb.Extent, error) { return r.Table.ListExtents(ctx, query) })
	if err != nil || len(rows) < query.Limit {
		return rows, err
	}
	query.Filter = cluster.UrgentRepackableExtents
	rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return cluster.IsUrgent(row.RepackReason) })
	rowCounts := map[clusterpb.RepackReason]int{}
	outage, nowMs := clusterMap.FindOutage(), r.Clock.Now().UnixMilli()
	err = cluster.VisitExtentsWithTimeout(ctx, r.Table, query, maintenance.CallTimeout, func(row *clusterpb.Extent) error {
		if _, isPermitted := repack.ChooseOutputGeometry(clusterMap, outage, row, nowMs); !isPermitted {
			return nil
		}
		if rowCounts[row.RepackReason]++; cluster.IsUrgent(row.RepackReason) && rowCounts[row.RepackReason] <= maxRepackCandidates {
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

func (r *repacker) getOutputLimit(reason clusterpb.RepackReason) uint64 {
	maxBytes := r.Source.Map().Settings().ExtentMaxBytes
	return min(cmp.Or(r.outputLimits[reason], maxBytes), maxBytes)
}

// selectBatch omits the rows whose rewrite is paused, and those that another node maintains by now.
// Unless it is urgent, an extent that lacks a shard is left to repair.
func (r *repacker) selectBatch(rows []*clusterpb.Extent) repack.Batch {
	clusterMap := r.Source.Map()
	outage, nowMs := clusterMap.FindOutage(), r.Clock.Now().UnixMilli()
	type output struct {
		reason   clusterpb.RepackReason
		geometry erasure.Geometry
	}
	isAllowed := map[output]bool{}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *clusterpb.Extent) bool {
		geometry, isPermitted := repack.ChooseOutputGeometry(clusterMap, outage, row, nowMs)
		key := output{row.RepackReason, geometry}
		if _, isKnown := isAllowed[key]; !isKnown {
			_, isAllowed[key] = repack.PlanAllocation(clusterMap, row.RepackReason, geometry)
		}
		return !isPermitted || !isAllowed[key] || !cluster.IsUrgent(row.RepackReason) && !row.MissingSlots().IsEmpty() ||
			clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(row.Id)]) != r.NodeID
	})
	if len(rows) == 0 {
		return repack.Batch{}
	}
	getOutputGeometry := func(row *clusterpb.Extent) erasure.Geometry {
		geometry, _ := outage.ChooseOutputGeometry(erasure.Geometry(row.Geometry))
		return geometry
	}
	geometry, settings := getOutputGeometry(rows[0]), clusterMap.Settings()
	rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return getOutputGeometry(row) != geometry })
	batch := repack.SelectBatch(rows, r.getOutputLimit(repack.SelectBatchReason(rows)), func(row *clusterpb.Extent) bool {
		return nowMs-row.SealedMs >= 2*settings.RepackAgeMs || row.SealedMs > nowMs
	})
	batch.OutputGeometry = geometry
	return batch
}

// rewriteBatch moves the referenced records of the inputs. An input that cannot be read causes readErr, and does not stop the others.
func (r *repacker) rewriteBatch(ctx context.Context, batch repack.Batch) (readErr, err error) {
	plan := repack.Plan{StartedMs: r.Clock.Now().UnixMilli()}
	executePlan := func() {
		var recordErr error
		recordErr, err = r.config.Rewriter.Execute(ctx, &plan, batch)
		readErr = cmp.Or(readErr, recordErr)
	}
	for _, row := range batch.Inputs {
		_, scanErr := r.measureLiveBytes(ctx, row, func(_ context.Context, entries []format.RecordEntry) error {
			for index := 0; index < len(entries) && err == nil; index++ {
				plan.AddRecord(entries[index])
				if plan.IsFull(r.getOutputLimit(batch.Reason), r.config.Rewriter.Limits) {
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
