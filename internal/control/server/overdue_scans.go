package server

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/overdue"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// Once per overdueScanInterval, each replica reads whole groups until it has overdueScanRows rows. A pass
// over the 4 million extents of 4 PB therefore takes 400 s.
const (
	overdueScanInterval = 5 * time.Second
	overdueScanRows     = 50_000
)

// runOverdueScans cycles through the extent table, and publishes the work that is overdue. Followers scan too, so that
// the ages of the work continue when one becomes the leader.
func (s *Server) runOverdueScans(ctx context.Context, host *replication.Host) {
	tracker := overdue.NewTracker()
	var remainingGroupIDs []uint32
	scanGroups := func() error {
		view, err := host.ReadLocal(control.GroupID)
		if err != nil {
			return err
		}
		defer view.Close()
		clusterMap, summaries := s.machine.Load().Snapshot()
		lister := state.Lister{Reader: view, Map: clusterMap, NowMs: s.config.Client.Now().UnixMilli()}
		if len(remainingGroupIDs) == 0 {
			remainingGroupIDs = clusterMap.ListGroupIDs()
		}
		conditions := overdue.NewConditions(clusterMap, summaries, lister.NowMs)
		for rowCount := 0; rowCount < overdueScanRows && len(remainingGroupIDs) > 0; {
			rows, err := lister.ListExtents(cluster.ExtentQuery{GroupIDs: remainingGroupIDs[:1], Limit: math.MaxInt})
			if err != nil {
				return err
			}
			tracker.ScanGroup(conditions, clusterMap.Groups[remainingGroupIDs[0]], rows)
			remainingGroupIDs = remainingGroupIDs[1:]
			rowCount += len(rows)
		}
		return nil
	}
	for timing.Sleep(ctx, overdueScanInterval) {
		// Without contact, the replica may still show finished work. Health reports that, and an unknown cluster time.
		if !s.config.Client.IsTimeKnown() || s.config.Client.HeartbeatError() != nil {
			continue
		}
		err := scanGroups()
		if _, isUnverified := errors.AsType[*replication.NotLeaderError](err); errors.Is(err, replication.ErrGroupNotFound) {
			tracker, remainingGroupIDs = overdue.NewTracker(), nil
		} else if err != nil && !isUnverified && ctx.Err() == nil {
			s.logger.Warn("the scan for overdue work failed and will be repeated", "error", err)
		}
		s.overdueWork.Store(new(tracker.ListOverdueWork()))
	}
}
