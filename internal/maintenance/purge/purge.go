// Package purge removes deleted objects from a node's index store, and deletes the stores that it has set aside.
// It also removes the names of deleted buckets from a control store.
//
// Invariants:
//  1. A store records a purge only if all its replicas had applied the commits that preceded its start.
//  2. A store that was set aside is deleted only after quarantine_period of cluster time, and only once verified
//     quorums serve every key, no replica is contradicted, and control in two sites allows deletions (I13, I14).
package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

// A store purges up to one part in staggerDivisor of the cycle early, so that those of a cell compact at different times.
const staggerDivisor = 4

const startPollInterval = 500 * time.Millisecond

// followerApplyDelay lets a follower apply what its leader has just reported.
const followerApplyDelay = time.Second

// Surveyor asks all index stores for their state.
type Surveyor interface {
	// ReadCommitIndexes returns, by range ID, indexes that include every commit before the call. It also returns the
	// age of the oldest change that a leader has not archived. Unless coversAllKeys, both omit the leaders of some keys.
	ReadCommitIndexes(ctx context.Context) (commitIndexes map[uint64]uint64, recoveryLag time.Duration, coversAllKeys bool)
	// CheckIndexQuorums returns nil if a quorum of verified voters serves every key, and no replica is contradicted.
	CheckIndexQuorums(ctx context.Context) error
}

// Config holds the dependencies of the job.
type Config struct {
	Source cluster.Source
	Table  cluster.ExtentTable
	Clock  maintenance.Clock
	// IsControlStore selects control's store, which needs neither Table, Surveyor nor RemoveScratchDirectory.
	IsControlStore bool
	// FindHost returns the store, or nil while it is not open.
	FindHost func() *replication.Host
	Surveyor Surveyor
	Reports  *maintenance.ErasureReports
	Logger   *slog.Logger
	// RemoveScratchDirectory removes that of an interrupted metadata recovery.
	RemoveScratchDirectory func() error
}

type purger struct {
	Config
	// loadMutex serializes loadTimes.
	loadMutex *sync.Mutex
}

// Start runs the job once per collection interval, until the result is closed.
func Start(config Config) *worker.Group {
	workers := worker.NewGroup()
	p := purger{config, new(sync.Mutex)}
	workers.Go(p.startFirstPeriod)
	maintenance.RepeatEachInterval(workers, config.Source, p.runRound)
	return workers
}

func (p purger) isEnabled() bool {
	clusterMap := p.Source.Map()
	return p.Clock.IsTimeKnown() && clusterMap.HasErasurePeriod() && (!p.IsControlStore || clusterMap.Supports(release.ControlErasure))
}

func (p purger) getStoreName() string {
	if p.IsControlStore {
		return "control"
	}
	return "index"
}

func (p purger) getReportKind() clusterpb.ErasureReport_Kind {
	if p.IsControlStore {
		return clusterpb.ErasureReport_CONTROL_STORE
	}
	return clusterpb.ErasureReport_INDEX_STORE
}

// startFirstPeriod does not wait for the first round, because only the process that has created a store knows that it is new.
func (p purger) startFirstPeriod(ctx context.Context) {
	for timing.Sleep(ctx, startPollInterval) {
		if host := p.FindHost(); host != nil && p.isEnabled() {
			if host.IsStoreNew() {
				_, _ = p.loadTimes(host) // The first round repeats this, and reports a failure.
			}
			return
		}
	}
}

func (p purger) runRound(ctx context.Context) {
	if !p.isEnabled() {
		return
	}
	host := p.FindHost()
	times, err := p.loadTimes(host)
	if err != nil {
		p.Reports.Publish(&clusterpb.ErasureReport{Kind: p.getReportKind(), Detail: err.Error()})
		if !p.IsControlStore {
			p.Reports.Publish(&clusterpb.ErasureReport{Kind: clusterpb.ErasureReport_SET_ASIDE_STORES, Detail: err.Error()})
		}
		return
	}
	if !p.IsControlStore {
		p.Reports.Publish(p.eraseSetAsideStores(ctx, host, times.StartedMs))
	}
	detail := ""
	if p.isPurgeDue(host.StoreID(), times) {
		p.reportStore(times, "being purged")
		if err := p.purgeStore(ctx, host, times); err != nil {
			detail = err.Error()
		}
	}
	p.reportStore(times, detail)
}

// loadTimes starts the store's first period, unless it has begun.
func (p purger) loadTimes(host *replication.Host) (*replicationpb.ErasureTimes, error) {
	if host == nil {
		return nil, errors.New("the store is not open")
	}
	p.loadMutex.Lock()
	defer p.loadMutex.Unlock()
	times, err := host.ReadErasureTimes()
	nowMs := p.Clock.Now().UnixMilli()
	times.ErasedBeforeMs = cluster.DiscardFutureTime(times.ErasedBeforeMs, nowMs)
	if err != nil || cluster.DiscardFutureTime(times.StartedMs, nowMs) != 0 {
		return times, err
	}
	// A second start, after a wrong clock, says nothing about the age of the store's contents.
	times.HasStartedEmpty = times.StartedMs == 0 && host.IsStoreNew() && p.Source.Map().Supports(release.IndexStoreHistories)
	times.StartedMs = nowMs
	return times, host.WriteErasureTimes(times)
}

func (p purger) reportStore(times *replicationpb.ErasureTimes, detail string) {
	report := &clusterpb.ErasureReport{
		Kind: p.getReportKind(), ErasedBeforeMs: times.ErasedBeforeMs, Detail: detail,
		DeadlineMs: cmp.Or(times.ErasedBeforeMs, times.StartedMs) + p.Source.Map().ComputeLocationErasurePeriodMs(),
	}
	if times.HasStartedEmpty {
		report.CreatedMs = times.StartedMs
	}
	p.Reports.Publish(report)
}

func (p purger) isPurgeDue(storeID uint64, times *replicationpb.ErasureTimes) bool {
	if p.IsControlStore && times.ErasedBeforeMs == 0 && !times.HasStartedEmpty { // Earlier releases never purged it.
		return true
	}
	clusterMap := p.Source.Map()
	nowMs := p.Clock.Now().UnixMilli()
	cycleMs := cluster.ComputeErasureCycleMs(clusterMap.Settings())
	cycleMs -= int64(storeID % uint64(cycleMs/staggerDivisor+1))
	requestedMs := clusterMap.Header.ErasureRequestedMs
	return nowMs-cmp.Or(times.ErasedBeforeMs, times.StartedMs) >= cycleMs || times.ErasedBeforeMs < requestedMs && requestedMs <= nowMs
}

func (p purger) purgeStore(ctx context.Context, host *replication.Host, times *replicationpb.ErasureTimes) error {
	start := p.Clock.Now()
	// The result satisfies every request before start, so the map must have them all.
	clusterMap, err := maintenance.CallWithTimeout(ctx, p.Source.RefreshMap)
	if err != nil {
		return fmt.Errorf("read the requests for erasure: %w", err)
	}
	if clusterMap.AreDeletionsSuspended() {
		return cluster.ErrDeletionsSuspended
	}
	var commitIndexes map[uint64]uint64
	if p.IsControlStore {
		commitIndexes, err = readControlIndexes(ctx, host, clusterMap.Version)
	} else {
		commitIndexes, err = p.prepareIndexPurge(ctx, clusterMap, start, times)
	}
	if err != nil {
		return err
	}
	if err := host.Purge(ctx, commitIndexes); err != nil {
		return err
	}
	p.Logger.Info("purged deleted rows from the "+p.getStoreName()+" store", "duration", p.Clock.Now().Sub(start))
	times.ErasedBeforeMs = start.UnixMilli()
	return host.WriteErasureTimes(times)
}

// prepareIndexPurge returns the commit indexes of the ranges.
func (p purger) prepareIndexPurge(ctx context.Context, clusterMap *cluster.Map, start time.Time, times *replicationpb.ErasureTimes) (map[uint64]uint64, error) {
	if err := p.RemoveScratchDirectory(); err != nil {
		return nil, err
	}
	commitIndexes, recoveryLag, coversAllKeys := p.Surveyor.ReadCommitIndexes(ctx)
	// A snapshot has the unarchived changes of its range, and can reach any store after this purge.
	if requestedMs := clusterMap.Header.ErasureRequestedMs; requestedMs <= start.UnixMilli() {
		if start.Add(-recoveryLag).UnixMilli() < requestedMs {
			return nil, errors.New("changes from before the request are not yet in the change log")
		}
		if !coversAllKeys && times.ErasedBeforeMs < requestedMs {
			return nil, errors.New("for some index keys, no leader reported whether the change log has the changes from before the request")
		}
	}
	return commitIndexes, nil
}

// eraseSetAsideStores deletes them once they are due. All were set aside before startedMs, and may then have held
// the deletions of a whole cycle. They stay for half of the remaining time, unless an erasure was requested.
func (p purger) eraseSetAsideStores(ctx context.Context, host *replication.Host, startedMs int64) *clusterpb.ErasureReport {
	header := p.Source.Map().Header
	periodMs := header.Settings.ErasurePeriodMs
	nowMs := p.Clock.Now().UnixMilli()
	remainingMs := periodMs - cluster.ComputeErasureCycleMs(header.Settings)
	retentionMs := remainingMs / 2
	if nowMs-header.ErasureRequestedMs < periodMs {
		retentionMs = header.Settings.QuarantinePeriodMs
	}
	paths, err := host.ListSetAsideStores()
	switch {
	case err != nil || len(paths) == 0:
	case !header.ClockHistory.HasElapsed(time.UnixMilli(startedMs), time.UnixMilli(nowMs), cluster.Duration(retentionMs)):
		err = fmt.Errorf("in quarantine until %s", time.UnixMilli(startedMs+retentionMs).UTC().Format(time.RFC3339))
	default:
		err = p.deleteSetAsideStores(ctx, host, paths)
	}
	if err != nil {
		detail := fmt.Sprintf("%s: %v", strings.Join(paths, ", "), err)
		return &clusterpb.ErasureReport{Kind: clusterpb.ErasureReport_SET_ASIDE_STORES, DeadlineMs: startedMs + remainingMs, Detail: detail}
	}
	return &clusterpb.ErasureReport{Kind: clusterpb.ErasureReport_SET_ASIDE_STORES, ErasedBeforeMs: nowMs}
}

// deleteSetAsideStores requires quorums for all keys, because a damaged store cannot tell which ranges it held.
func (p purger) deleteSetAsideStores(ctx context.Context, host *replication.Host, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	if err := p.Surveyor.CheckIndexQuorums(ctx); err != nil {
		return err
	}
	groupIDs := p.Source.Map().ListGroupIDs()
	if len(groupIDs) == 0 {
		return errors.New("the cluster has no placement group yet")
	}
	if _, err := p.Table.ReadDeletionState(ctx, groupIDs[0], nil); err != nil {
		return err
	}
	p.Logger.Info("deleting the index stores that were set aside", "directories", paths)
	return host.DeleteSetAsideStores()
}
