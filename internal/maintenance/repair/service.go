package repair

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/worker"
)

// Crash and pause points of repair.
const (
	PointBeforeWrite         fault.Point = "repair.before_write"
	PointAfterWrite          fault.Point = "repair.after_write"
	PointBeforeRecord        fault.Point = "repair.before_record"
	PointBeforeStaleDelete   fault.Point = "repair.before_stale_delete"
	PointAfterSuccessorCheck fault.Point = "repair.after_successor_check"
)

// FaultPoints lists the points that this package reaches while the drives have space.
var FaultPoints = []fault.Point{PointBeforeWrite, PointAfterWrite, PointBeforeRecord, PointBeforeStaleDelete}

const (
	// pollInterval is the period with which a maintainer asks control for work.
	pollInterval = 2 * time.Second
	// callTimeout bounds one call to control or to a drive, including its wait in the drive's scheduler.
	callTimeout = 30 * time.Second
	// maxRebuilds and maxPartialSums bound the work of one node. A partial sum holds one window of each
	// source in a site, at most 12 MiB with the 18+18 code.
	maxRebuilds    = 8
	maxPartialSums = 16
)

var (
	rebuildMethod    = rpc.NewMethod[repairpb.RebuildRequest, repairpb.RebuildResponse](600, "repair.Rebuild", rpc.StorageNodes)
	partialSumMethod = rpc.NewMethod[repairpb.PartialSumRequest, repairpb.PartialSumResponse](601, "repair.PartialSum", rpc.StorageNodes)
	fetchSumMethod   = rpc.NewMethod[repairpb.FetchSumRequest, rpc.Empty](602, "repair.FetchSum", rpc.StorageNodes)
)

// Config holds the dependencies of a Service.
type Config struct {
	Transport  *rpc.Transport
	Source     cluster.Source
	Table      cluster.ExtentTable
	Sealer     *seal.Sealer
	Reader     *reader.Reader
	Clock      maintenance.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Hook       fault.Hook
	// QuarantineFile keeps the quarantines of the files whose slots have moved.
	QuarantineFile *drive.QuarantineFile
	ErasureReports *maintenance.ErasureReports
	LogProgress    *maintenance.LogProgress
}

// Service performs the repair work of one storage node.
type Service struct {
	config                        Config
	drives                        *drive.Client
	metrics                       *metrics
	rebuildLimit, partialSumLimit *prioritySemaphore
	workers                       *worker.Group
	latencies                     sourceLatencies
	maintained                    atomic.Pointer[maintainedGroups]
	sums                          storedSums
	slotRates                     slotRates
	formerSlots                   formerSlotTable
	// The results of CountPartialBlocks.
	repairedBlocks, copiedBlocks atomic.Int64
}

// maintainedGroups caches a scan of all groups of a map.
type maintainedGroups struct {
	clusterMap *cluster.Map
	groupIDs   []uint32
}

// Start registers the RPC handlers and starts the background work.
func Start(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, drives: drive.NewClient(config.Transport), metrics: newMetrics(config.Registerer),
		rebuildLimit: newPrioritySemaphore(maxRebuilds), partialSumLimit: newPrioritySemaphore(maxPartialSums), workers: worker.NewGroup(),
	}
	rebuildMethod.Handle(config.Transport, s.handleRebuild)
	partialSumMethod.HandleWithPayload(config.Transport, s.handlePartialSum)
	fetchSumMethod.HandleWithPayload(config.Transport, s.handleFetchSum)
	s.workers.Go(newDispatcher(s).run)
	s.workers.Go(s.runSeals)
	s.workers.Repeat(waitForSweep, (&sweeper{Service: s, quarantine: maintenance.FileQuarantine{}, fileStates: map[drive.Shard]staleFileState{}}).sweepDrives)
	s.workers.Repeat(waitForReclamation, s.reclaimSpace)
	return s
}

// Close stops the background work. Running handlers end when the transport is closed.
func (s *Service) Close() {
	rebuildMethod.Unregister(s.config.Transport)
	partialSumMethod.Unregister(s.config.Transport)
	fetchSumMethod.Unregister(s.config.Transport)
	s.workers.Close()
}

// listGroupsToPoll returns the groups that the node maintains, unless none can have work.
func (s *Service) listGroupsToPoll(clusterMap *cluster.Map) []uint32 {
	maintained := s.maintained.Load()
	if maintained == nil || maintained.clusterMap != clusterMap {
		maintained = &maintainedGroups{clusterMap, clusterMap.ListMaintainedGroups(s.config.Transport.NodeID())}
		s.maintained.Store(maintained)
	}
	if s.config.Table.IsRepairIdle() && !slices.ContainsFunc(maintained.groupIDs, func(groupID uint32) bool { return hasSlotWork(clusterMap.Groups[groupID]) }) {
		return nil
	}
	return slices.Clone(maintained.groupIDs)
}

func hasSlotWork(group *clusterpb.Group) bool {
	return group.Move != nil || !group.RebuildingSlots().IsEmpty()
}

func (s *Service) listExtents(ctx context.Context, groupIDs []uint32, filter cluster.ExtentFilter) (rows []*clusterpb.Extent, err error) {
	if len(groupIDs) == 0 {
		return nil, nil
	}
	err = cluster.VisitExtentsWithTimeout(ctx, s.config.Table, cluster.ExtentQuery{GroupIDs: groupIDs, Filter: filter}, callTimeout, func(row *clusterpb.Extent) error {
		rows = append(rows, row)
		return nil
	})
	return rows, err
}

func (s *Service) logFailure(ctx context.Context, message string, err error, attributes ...any) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
