// Package gc reclaims the space of unreferenced records and audits the index against the extents.
//
// Invariants:
//  1. A record is unreferenced only if one linearizable snapshot of its key shows no overlapping
//     locator and an epoch floor above the extent's epoch. No later commit can then refer to it,
//     however long its gateway was paused. Clocks and leases decide when to look, never the result.
//  2. An extent is quarantined only after one complete scan finds every record unreferenced,
//     or, if it cannot be decoded, after a scan of the whole index under raised floors does.
//     A rewrite proves nothing by itself: the extent is judged again afterwards.
//  3. A shard file is deleted only if its extent is quarantined, or if its row is absent from a
//     linearizable read that started after the file was listed. Rows precede their files, and
//     extent IDs are never reused.
//  4. Every step is idempotent, so any number of nodes may collect the same extent.
package gc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
)

// Crash and pause points of collection.
const (
	PointAfterFloor       fault.Point = "gc.after_floor"
	PointBeforeRelocate   fault.Point = "gc.before_relocate"
	PointAfterRelocate    fault.Point = "gc.after_relocate"
	PointBeforeQuarantine fault.Point = "gc.before_quarantine"
	PointBeforeDelete     fault.Point = "gc.before_delete"
	PointAfterDelete      fault.Point = "gc.after_delete"
)

// PointBeforeSearch precedes a scan of the whole index. Only an unrecoverable extent leads to it.
const PointBeforeSearch fault.Point = "gc.before_search"

// FaultPoints lists the points that the collection of readable extents reaches.
var FaultPoints = []fault.Point{
	PointAfterFloor, PointBeforeRelocate, PointAfterRelocate, PointBeforeQuarantine, PointBeforeDelete, PointAfterDelete,
}

const (
	// callTimeout bounds one call to control, the index or a drive.
	callTimeout = 30 * time.Second
	// extentTimeout bounds the work on one extent.
	extentTimeout = 30 * time.Minute
	// concurrentExtents is the number of extents that one node collects at a time.
	concurrentExtents = 4
	// intervalsPerSweep is the number of collection intervals between sweeps for stray shard files.
	intervalsPerSweep = 30
)

// Config holds the dependencies of a Collector.
type Config struct {
	NodeID uint32
	Source cluster.Source
	Table  cluster.ExtentTable
	Index  *index.Client
	Drives *drive.Client
	// Reader and Writer use the background class, and Writer requires all sites.
	Reader     *extent.Reader
	Writer     *extent.Writer
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Hook       fault.Hook
}

// Collector collects the extents of the groups that its node maintains, and takes its turns at the audit.
type Collector struct {
	config  Config
	metrics metrics
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// futureUploads holds, by bucket and upload ID, the monotonic time at which runAudits first saw an
	// upload that was initiated in the future.
	futureUploads map[uint64]map[string]time.Time
}

// Start starts a Collector.
func Start(config Config) *Collector {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Collector{config: config, metrics: newMetrics(config.Registerer), cancel: cancel, futureUploads: map[uint64]map[string]time.Time{}}
	c.workers.Go(func() { c.runCollection(ctx) })
	c.workers.Go(func() { c.runAudits(ctx) })
	c.workers.Go(func() { c.runSearches(ctx) })
	return c
}

// Close stops the Collector and waits for its goroutines.
func (c *Collector) Close() {
	c.cancel()
	c.workers.Wait()
}

func (c *Collector) runCollection(ctx context.Context) {
	for intervalCount, roundTime := c.config.NodeID, time.Now(); c.waitForInterval(ctx); {
		// Sweeps follow the elapsed time, so that long rounds do not postpone them.
		interval := cluster.Duration(c.config.Source.Map().Settings().CollectionIntervalMs)
		elapsedCount := uint32(min(max(time.Since(roundTime)/interval, 1), intervalsPerSweep))
		intervalCount, roundTime = intervalCount+elapsedCount, time.Now()
		groupIDs := c.config.Source.Map().ListMaintainedGroups(c.config.NodeID)
		if len(groupIDs) == 0 {
			continue
		}
		c.logFailure(ctx, "collect extents", c.collectGroups(ctx, groupIDs))
		for _, groupID := range groupIDs {
			if (intervalCount+groupID)%intervalsPerSweep < elapsedCount {
				c.logFailure(ctx, "sweep stray shard files", c.sweepGroup(ctx, groupID))
			}
		}
	}
}

// waitForInterval waits for one collection interval, following changes of that setting.
// It returns false once ctx has ended.
func (c *Collector) waitForInterval(ctx context.Context) bool {
	start := time.Now()
	for {
		changed := c.config.Source.MapChanged()
		interval := cluster.Duration(c.config.Source.Map().Settings().CollectionIntervalMs)
		select {
		case <-time.After(interval - time.Since(start)):
			return true
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// collectGroups handles every collectable extent. One that fails is tried again in the next round.
func (c *Collector) collectGroups(ctx context.Context, groupIDs []uint32) error {
	var workers errgroup.Group
	workers.SetLimit(concurrentExtents)
	query := cluster.ExtentQuery{GroupIDs: groupIDs, Filter: cluster.CollectableExtents}
	err := cluster.VisitExtents(ctx, c.config.Table, query, func(row *clusterpb.Extent) error {
		workers.Go(func() error {
			extentContext, cancel := context.WithTimeout(ctx, extentTimeout)
			defer cancel()
			if err := c.collectExtent(extentContext, row); err != nil && !errors.Is(err, cluster.ErrExtentNotFound) {
				return fmt.Errorf("extent %x: %w", row.Id, err)
			}
			return nil
		})
		return nil
	})
	return errors.Join(err, workers.Wait())
}

func (c *Collector) collectExtent(ctx context.Context, row *clusterpb.Extent) error {
	if row.State == clusterpb.Extent_SEALED && !row.Unrecoverable {
		var err error
		if row, err = c.reclaimRecords(ctx, row); err != nil {
			return err
		}
	}
	quarantinePeriod := cluster.Duration(c.config.Source.Map().Settings().QuarantinePeriodMs)
	if row.State == clusterpb.Extent_QUARANTINED && time.UnixMilli(row.QuarantinedMs).Sub(c.config.Now()) > quarantinePeriod {
		// A clock was ahead. The quarantine starts again, and not when that time arrives.
		_, err := cluster.ModifyExtent(ctx, c.config.Table, row, func(current *clusterpb.Extent) bool {
			current.QuarantinedMs = c.config.Now().UnixMilli()
			return true
		})
		return err
	}
	isExpired := c.config.Now().Sub(time.UnixMilli(row.QuarantinedMs)) >= quarantinePeriod
	if row.State == clusterpb.Extent_QUARANTINED && (isExpired || row.BlockCount == 0) {
		return c.deleteExtent(ctx, row)
	}
	return nil
}

func (c *Collector) logFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		c.metrics.failures.Inc()
		c.config.Logger.Warn("garbage collection task failed and will be repeated", "task", task, "error", err)
	}
}

// callWithTimeout runs call under callTimeout.
func callWithTimeout[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx)
}
