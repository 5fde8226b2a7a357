package indexserver

import (
	"context"
	"math"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// handleListRanges also reports followers, so that a range without a leader is listed too.
func (s *Server) handleListRanges(ctx context.Context, request *indexpb.ListRangesRequest) (*indexpb.RangeStatusList, error) {
	if targetID := request.TargetNodeId; targetID != 0 {
		request.TargetNodeId = 0
		return indexpb.ListRangesMethod.Call(ctx, s.config.Transport, targetID, rpc.LaneMetadata, request)
	}
	list := new(indexpb.RangeStatusList)
	for _, replica := range listReplicasInSpan(s.host, indexkey.Span{Start: request.StartKey, End: request.EndKey}, math.MaxInt) {
		if request.OmitsIdleFollowers && !replica.IsLeader && (request.RoutesOnly || s.getActiveRange(replica.Descriptor) == nil) {
			continue
		}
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

// getActiveRange returns nil if the range has had no recent requests.
func (s *Server) getActiveRange(descriptor *replication.Descriptor) *activeRange {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.activeRanges[descriptor.GroupId]
}

func (s *Server) addLoadStatus(descriptor *replication.Descriptor, status *indexpb.RangeStatus) {
	if active := s.getActiveRange(descriptor); active != nil {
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
