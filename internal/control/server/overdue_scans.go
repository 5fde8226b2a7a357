package server

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/overdue"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// Once per overdueScanInterval, each replica reads whole groups until it has overdueScanRows rows. A pass
// over the 4 million extents of 4 PB therefore takes 400 s.
const (
	overdueScanInterval = 5 * time.Second
	overdueScanRows     = 50_000
)

// waitListTimeout bounds the delay of the first scan by replicas that do not answer.
const waitListTimeout = 2 * time.Second

var listWaitsMethod = rpc.NewMethod[rpc.Empty, controlpb.WaitList](531, "control.ListWaits", rpc.ControlNodes)

// fetchWaits returns the lists of the other replicas that answer.
func (s *Server) fetchWaits(ctx context.Context) []*controlpb.WaitList {
	clusterMap := s.config.Client.Map()
	if !clusterMap.Supports(release.SharedWaits) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, waitListTimeout)
	defer cancel()
	lists := make([]*controlpb.WaitList, len(clusterMap.Header.ControlNodes))
	var calls sync.WaitGroup
	for index, nodeID := range clusterMap.Header.ControlNodes {
		if nodeID != s.transport.NodeID() {
			calls.Go(func() {
				lists[index], _ = listWaitsMethod.Call(ctx, s.transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
			})
		}
	}
	calls.Wait()
	return slices.DeleteFunc(lists, func(list *controlpb.WaitList) bool { return list == nil })
}

// runOverdueScans cycles through the extent table, and publishes the work that is overdue. Followers scan too, so that
// the ages of the work continue when one becomes the leader.
func (s *Server) runOverdueScans(ctx context.Context, host *replication.Host) {
	tracker := overdue.NewTracker()
	var remainingGroupIDs []uint32
	hasAdoptedWaits := false
	var mutex sync.Mutex // Guards tracker.
	listWaitsMethod.Handle(s.transport, func(context.Context, *rpc.Empty) (*controlpb.WaitList, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return tracker.ListOldestWaits(), s.config.Client.HeartbeatError()
	})
	defer listWaitsMethod.Unregister(s.transport)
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
			mutex.Lock()
			tracker.ScanGroup(conditions, clusterMap.Groups[remainingGroupIDs[0]], rows)
			mutex.Unlock()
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
		var lists []*controlpb.WaitList
		if !hasAdoptedWaits {
			lists = s.fetchWaits(ctx)
			hasAdoptedWaits = len(lists) > 0
		}
		mutex.Lock()
		for _, list := range lists {
			tracker.AdoptWaits(list)
		}
		mutex.Unlock()
		err := scanGroups()
		mutex.Lock()
		if _, isUnverified := errors.AsType[*replication.NotLeaderError](err); errors.Is(err, replication.ErrGroupNotFound) {
			tracker, remainingGroupIDs, hasAdoptedWaits = overdue.NewTracker(), nil, false
		} else if err != nil && !isUnverified && ctx.Err() == nil {
			s.logger.Warn("the scan for overdue work failed and will be repeated", "error", err)
		}
		s.overdueWork.Store(new(tracker.ListOverdueWork()))
		mutex.Unlock()
	}
}
