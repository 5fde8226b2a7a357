package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

const (
	// maxRepackCandidates bounds the extents that one round considers for each reason.
	maxRepackCandidates = 4096
	candidatePageSize   = 1000
	// concurrentMeasurements is the number of emptied inputs that are measured at once.
	concurrentMeasurements = 4
	// A failed output divides the size of the next by outputLimitFactor, and a successful one multiplies it.
	outputLimitFactor = 4
	minOutputLimit    = 1 << 20
)

var rewriteReasons = []clusterpb.RepackReason{
	clusterpb.RepackReason_MERGE, clusterpb.RepackReason_PACK, clusterpb.RepackReason_REENCODE, clusterpb.RepackReason_COMPACT, clusterpb.RepackReason_ERASE,
}

// repacker finds the referenced records of the due extents in its node's groups, and has them rewritten.
type repacker struct {
	*collector
	// outputLimits shrink after failures. A failed output occupies space until its quarantine ends, and a
	// smaller one may fit into the reserve of a full drive, or between two faults.
	outputLimits map[clusterpb.RepackReason]uint64
	// rebuildStartTime is when a round first found the cluster rebuilding, or zero if it is not.
	rebuildStartTime time.Time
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
		isRefused := errors.Is(err, cluster.ErrNoWritableGroup)
		if !isRefused || cluster.IsUrgent(batch.Reason) { // Packing waits until a full output fits.
			r.outputLimits[batch.Reason] = max(outputLimit/outputLimitFactor, minOutputLimit)
		}
		// The drives lack headroom until a quarantine ends, and the next round makes a new plan.
		if !isRefused && !errors.Is(err, repack.ErrOutdatedPlan) {
			outputErr = cmp.Or(outputErr, err)
		}
	}
	return errors.Join(inputErr, outputErr)
}

// listCandidates asks control only for the reasons that are not paused and still lack candidates.
func (r *repacker) listCandidates(ctx context.Context) (rows []*clusterpb.Extent, err error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	clusterMap := r.Source.Map()
	query := cluster.ExtentQuery{
		GroupIDs: clusterMap.ListMaintainedGroups(r.NodeID), Filter: cluster.RepackableExtents, Limit: candidatePageSize,
		OmittedReasons: r.listPausedReasons(clusterMap),
	}
	rowCounts := map[clusterpb.RepackReason]int{}
	for len(query.OmittedReasons) < len(rewriteReasons) {
		page, err := r.Table.ListExtents(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, row := range page {
			query.AfterID = row.Id
			if slices.Contains(query.OmittedReasons, row.RepackReason) || r.isDeferred(clusterMap, row) {
				continue
			}
			rows = append(rows, row)
			rowCounts[row.RepackReason]++
			if rowCounts[row.RepackReason] == maxRepackCandidates {
				query.OmittedReasons = append(query.OmittedReasons, row.RepackReason)
			}
		}
		if len(page) < query.Limit {
			break
		}
	}
	return rows, nil
}

// listPausedReasons returns the reasons for which no output may start. Those that are not urgent also wait
// for rebuilds, but at most for repack_age.
func (r *repacker) listPausedReasons(clusterMap *cluster.Map) []clusterpb.RepackReason {
	isRebuilding := clusterMap.IsRebuilding()
	if !isRebuilding {
		r.rebuildStartTime = time.Time{}
	} else if r.rebuildStartTime.IsZero() {
		r.rebuildStartTime = time.Now()
	}
	waitsForRebuilds := isRebuilding && time.Since(r.rebuildStartTime) < cluster.Duration(clusterMap.Settings().RepackAgeMs)
	return slices.DeleteFunc(slices.Clone(rewriteReasons), func(reason clusterpb.RepackReason) bool {
		_, isAllowed := repack.PlanAllocation(clusterMap, reason)
		return isAllowed && (cluster.IsUrgent(reason) || !waitsForRebuilds)
	})
}

// isDeferred reports whether another node maintains row by now, or it lacks a shard and is not urgent, which leaves it to repair.
func (r *repacker) isDeferred(clusterMap *cluster.Map, row *clusterpb.Extent) bool {
	return !cluster.IsUrgent(row.RepackReason) && !row.MissingSlots().IsEmpty() ||
		clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(row.Id)]) != r.NodeID
}

func (r *repacker) getOutputLimit(reason clusterpb.RepackReason) uint64 {
	maxBytes := r.Source.Map().Settings().ExtentMaxBytes
	return min(cmp.Or(r.outputLimits[reason], maxBytes), maxBytes)
}

func (r *repacker) selectBatch(rows []*clusterpb.Extent) repack.Batch {
	clusterMap := r.Source.Map()
	pausedReasons := r.listPausedReasons(clusterMap)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *clusterpb.Extent) bool {
		return slices.Contains(pausedReasons, row.RepackReason) || r.isDeferred(clusterMap, row)
	})
	nowMs := r.Clock.Now().UnixMilli()
	return repack.SelectBatch(rows, r.getOutputLimit(repack.SelectBatchReason(rows)), func(row *clusterpb.Extent) bool {
		return nowMs-row.SealedMs >= 2*clusterMap.Settings().RepackAgeMs || row.SealedMs > nowMs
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
		measured, scanErr := r.measureLiveBytes(ctx, row, func(entries []repack.Record) error {
			for index := 0; index < len(entries) && err == nil; index++ {
				plan.AddRecord(entries[index])
				if plan.IsFull(r.getOutputLimit(batch.Reason), r.config.Rewriter.Limits) {
					executePlan()
				}
			}
			return err
		})
		if scanErr == nil && measured.IsNameTable && measured.referencedBytes > 0 {
			err = r.config.Rewriter.ReplaceNameTable(ctx, row.Id, measured.nextTable, &plan, batch.Reason)
		}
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
