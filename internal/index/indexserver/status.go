package indexserver

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// handleListRanges reports every local replica, so that a range without a leader is listed too.
func (s *Server) handleListRanges(ctx context.Context, request *indexpb.ListRangesRequest) (*indexpb.RangeStatusList, error) {
	if request.TargetNodeId != 0 {
		return indexpb.ListRangesMethod.Call(ctx, s.config.Transport, request.TargetNodeId, rpc.LaneMetadata, &indexpb.ListRangesRequest{RoutesOnly: request.RoutesOnly})
	}
	list := new(indexpb.RangeStatusList)
	for _, replica := range s.host.ListReplicas() {
		status := &indexpb.RangeStatus{Route: buildRoute(replica), CellId: replica.Descriptor.CellId, ReporterNodeId: s.config.Transport.NodeID()}
		status.VoterNodeIds = replica.Descriptor.VoterNodeIDs()
		if !request.RoutesOnly {
			s.addLoadStatus(replica.Descriptor, status)
		}
		if replica.IsLeader && !request.RoutesOnly {
			if err := s.addLeaderStatus(replica.Descriptor, status); err != nil {
				s.config.Logger.Debug("status of an index range is incomplete", "range", replica.Descriptor.GroupId, "error", err)
			}
		}
		list.Ranges = append(list.Ranges, status)
	}
	return list, nil
}

func (s *Server) addLoadStatus(descriptor *replication.Descriptor, status *indexpb.RangeStatus) {
	s.mutex.RLock()
	active := s.activeRanges[descriptor.GroupId]
	s.mutex.RUnlock()
	if active != nil {
		var rates rangeRates
		rates, status.SplitBlockedReason = active.describe()
		status.OfferedWritesPerSecond, status.AdmittedWritesPerSecond, status.ReadsPerSecond = rates.offered, rates.admitted, rates.reads
		status.HotPrefixes = findHotPrefixes(active.listSampledKeys())
	}
}

func (s *Server) addLeaderStatus(descriptor *replication.Descriptor, status *indexpb.RangeStatus) (err error) {
	if status.SizeBytes, err = s.host.EstimateDiskUsage(descriptor); err != nil {
		return err
	}
	view, err := s.host.ReadLocal(descriptor.GroupId)
	if err != nil {
		return err
	}
	defer view.Close()
	status.Splits, err = rangestate.ReadSplitHistory(view)
	return err
}
