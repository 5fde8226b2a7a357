package gc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

// Crash and pause points of collection.
const (
	PointAfterFloor       fault.Point = "gc.after_floor"
	PointBeforeQuarantine fault.Point = "gc.before_quarantine"
	PointBeforeDelete     fault.Point = "gc.before_delete"
	PointAfterDelete      fault.Point = "gc.after_delete"
)

// PointBeforeSearch precedes a scan of the whole index. Only an unrecoverable extent leads to it.
const PointBeforeSearch fault.Point = "gc.before_search"

// PointBeforeRenewal precedes each renewal of the lease of a rewrite.
const PointBeforeRenewal fault.Point = "gc.before_renewal"

// FaultPoints lists the points that the collection of readable extents reaches.
var FaultPoints = []fault.Point{
	PointAfterFloor, PointBeforeQuarantine, PointBeforeDelete, PointAfterDelete,
}

// One node collects extents with a total weight of maxConcurrentWeight at a time: four large ones, which
// cost memory and drive reads, or many small ones, which cost only round trips between sites.
const (
	maxConcurrentWeight = 64
	maxExtentWeight     = 16
	blocksPerWeight     = 4
)

// Config holds the dependencies of the collector that its runner lacks.
type Config struct {
	Drives *drive.Client
	// Reader uses a background class.
	Reader   *reader.Reader
	Rewriter *repack.Rewriter
	// LeaseRewrite calls control.LeaseRewriteMethod.
	LeaseRewrite func(context.Context, *controlpb.RewriteRequest) (*controlpb.RewriteLease, error)
	Hook         fault.Hook
	// QuarantineFile keeps the quarantines of stray files.
	QuarantineFile *drive.QuarantineFile
	ErasureReports *maintenance.ErasureReports
	LogProgress    *maintenance.LogProgress
}

// collector collects the extents of the groups that its node maintains.
type collector struct {
	*maintenance.Runner
	config  Config
	metrics metrics
}

// Start adds the jobs of garbage collection to runner.
func Start(runner *maintenance.Runner, config Config) {
	c := &collector{Runner: runner, config: config, metrics: newMetrics(runner)}
	s := &sweeper{collector: c, previousRound: time.Now(), quarantines: map[uint32]maintenance.FileQuarantine{}, erasures: map[uint32]*groupErasure{}}
	s.expiredTombstones = map[uint32]maintenance.ExpiredTombstones{}
	runner.Schedule("collect extents", c.collectGroups)
	r := &repacker{collector: c, localQueue: rewrite.NewQueue()}
	runner.Schedule("repack extents", r.rewriteDueBatches)
	runner.Schedule("sweep stray shard files", s.sweepDueGroups)
	runner.Schedule("search the index for unrecoverable extents", (&indexSearcher{collector: c}).collectUnrecoverable)
}

// collectGroups handles every collectable extent. One that fails is tried again in the next round.
func (c *collector) collectGroups(ctx context.Context) error {
	groupIDs := c.Source.Map().ListMaintainedGroups(c.NodeID)
	query := cluster.ExtentQuery{GroupIDs: groupIDs, Filter: cluster.CollectableExtents}
	return c.collectRows(ctx, func(collect func(*clusterpb.Extent) error) error {
		return cluster.VisitExtents(ctx, c.Table, query, collect)
	})
}

// collectRows concurrently handles the extents that visitRows passes to its argument.
func (c *collector) collectRows(ctx context.Context, visitRows func(collect func(*clusterpb.Extent) error) error) error {
	var workers errgroup.Group
	limit := semaphore.NewWeighted(maxConcurrentWeight)
	err := visitRows(func(row *clusterpb.Extent) error {
		if c.isWaitingForRewrite(row) {
			return nil
		}
		weight := min(1+int64(row.BlockCount)/blocksPerWeight, maxExtentWeight)
		if err := limit.Acquire(ctx, weight); err != nil {
			return err
		}
		workers.Go(func() error {
			defer limit.Release(weight)
			return c.collectExtent(ctx, row.Id)
		})
		return nil
	})
	return errors.Join(err, workers.Wait())
}

// isWaitingForRewrite reports whether row is listed only because the repacker has not yet moved its records.
func (c *collector) isWaitingForRewrite(row *clusterpb.Extent) bool {
	clusterMap := c.Source.Map()
	ageMs := c.Clock.Now().UnixMilli() - row.MeasuredMs
	isMeasured := row.State == clusterpb.Extent_SEALED && row.GarbageBytes < row.RecordBytes && 0 <= ageMs && ageMs < clusterMap.Settings().AuditPeriodMs
	// New garbage can turn a re-encoding into a compaction, which may use the reserve.
	hasFinalReason := row.RepackReason == clusterpb.RepackReason_COMPACT || cluster.IsUrgent(row.RepackReason) && !repack.IsSparse(row, clusterMap.Settings())
	// A re-encoding can wait for a site for longer than erasure_period, and hints of garbage can be lost.
	needsErasureProof := row.GarbageBytes == 0 && clusterMap.IsErasureDue(row, c.Clock.Now().UnixMilli())
	return isMeasured && hasFinalReason && !needsErasureProof
}

func (c *collector) collectExtent(ctx context.Context, extentID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	if err := c.executeNextAction(ctx, extentID); err != nil && !errors.Is(err, cluster.ErrExtentNotFound) {
		return fmt.Errorf("extent %x: %w", extentID, err)
	}
	return nil
}

func (c *collector) executeNextAction(ctx context.Context, extentID uint64) error {
	row, next, err := c.readPlan(ctx, extentID)
	switch {
	case next == actionRestartQuarantine:
		return c.restartQuarantine(ctx, row)
	case next == actionReclaim && !needsSearch(row):
		return c.reclaimRecords(ctx, row)
	case next == actionEndQuarantine && !needsSearch(row):
		return c.endQuarantine(ctx, row)
	default:
		return err
	}
}
