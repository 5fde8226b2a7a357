package indexserver

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
)

// maxResponseBytes bounds a response, apart from its last result. The client repeats the other reads.
const maxResponseBytes = 8 << 20

func (s *Server) handleRead(ctx context.Context, request *indexpb.ReadBatch) (*indexpb.Response, error) {
	if leaderID := request.RelayToNodeId; leaderID != 0 {
		request.RelayToNodeId = 0
		return relay(ctx, s, indexpb.ReadMethod, leaderID, request, request.Reads), nil
	}
	if request.FencedIncarnation > s.fencedIncarnation.Load() {
		return newResponse(len(request.Reads)), nil
	}
	if slices.ContainsFunc(request.Reads, precedesDeletion) {
		return s.readInTwoSites(ctx, request.Reads), nil
	}
	type confirmation struct {
		share *rangeShare
		err   error
	}
	response := newResponse(len(request.Reads))
	shares := s.divideReads(ctx, request)
	confirmations := make(chan confirmation, len(shares))
	for _, share := range shares {
		setStatus(response, share.indexes, indexpb.Status_UNKNOWN)
		s.confirmShare(request, share, func(err error) { confirmations <- confirmation{share, err} })
	}
	timer := startReplyTimer(ctx)
	defer timer.Stop()
	remainingBytes := maxResponseBytes
	for pendingCount := len(shares); pendingCount > 0; pendingCount-- {
		select {
		case confirmed := <-confirmations:
			if confirmed.err != nil {
				setStatus(response, confirmed.share.indexes, convertError(confirmed.err))
			} else if err := s.readShare(request, confirmed.share, response, &remainingBytes); err != nil {
				s.config.Logger.Error("index read failed", "range", confirmed.share.descriptor.GroupId, "error", err)
				return nil, err
			}
		case <-timer.C:
			pendingCount = 0
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	addRoutes(s, request.Reads, response)
	if len(request.Reads) == 1 {
		read := request.Reads[0]
		addFollowingRoutes(s.host, indexkey.Span{Start: read.Key, End: indexkey.PrefixEnd(read.Prefix)}, response.Results[0], response)
	}
	return response, nil
}

// divideReads returns the shares that this store can serve. Only those that it leads count as its load.
func (s *Server) divideReads(ctx context.Context, request *indexpb.ReadBatch) []*rangeShare {
	ledShares := divideByRange(s.host, s.config.Transport.NodeID(), request.Reads)
	s.countRequest(ctx, ledShares)
	if !allowsFollower(request) {
		return ledShares
	}
	return divideByReplica(s.host, request.Reads, matchAnyReplica)
}

func allowsFollower(request *indexpb.ReadBatch) bool {
	return request.AllowsFollower && !slices.ContainsFunc(request.Reads, func(read *indexpb.Read) bool { return !read.Kind.AllowsFollower() })
}

// confirmShare calls done once the local rows are current for the reads of share.
func (s *Server) confirmShare(request *indexpb.ReadBatch, share *rangeShare, done func(error)) {
	if !allowsFollower(request) {
		s.host.ReadIndexAsync(share.descriptor.GroupId, done)
		return
	}
	readSet := new(rangestate.ReadSet)
	for _, i := range share.indexes {
		readSet.Add(request.Reads[i])
	}
	s.host.ReadAnyReplicaAsync(share.descriptor.GroupId, readSet, done)
}

func (s *Server) readShare(request *indexpb.ReadBatch, share *rangeShare, response *indexpb.Response, remainingBytes *int) error {
	rangeID := share.descriptor.GroupId
	view, err := s.host.ReadLocal(rangeID)
	if err != nil {
		setStatus(response, share.indexes, convertError(err))
		return nil
	}
	defer view.Close()
	active := s.findActiveRange(share.descriptor)
	if plan := active.recordReads(request.Reads, share.indexes); plan != nil && share.isLeader {
		s.startSplitByLoad(active, plan, rangeRates{reads: plan.OfferedRate})
	}
	s.metrics.reads.Add(float64(len(share.indexes)))
	reader := rangestate.NewReader(view)
	for _, i := range share.indexes {
		read, result := request.Reads[i], response.Results[i]
		if err := readWithinBudget(reader, read, result, remainingBytes); err != nil {
			return err
		}
		if read.Kind == indexpb.Read_GET_EPOCH_FLOOR && result.Status == indexpb.Status_OK {
			status, _ := s.host.Status(rangeID)
			status.Descriptor = view.Descriptor()
			result.Details.Route = buildRoute(status)
		}
	}
	return nil
}

// handlePeek serves reads from the local replicas, however stale they are.
func (s *Server) handlePeek(_ context.Context, request *indexpb.ReadBatch) (*indexpb.Response, error) {
	response := newResponse(len(request.Reads))
	remainingBytes := maxResponseBytes
	for _, share := range divideByReplica(s.host, request.Reads, matchAnyReplica) {
		if err := s.peekShare(request, share, response, &remainingBytes); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (s *Server) peekShare(request *indexpb.ReadBatch, share *rangeShare, response *indexpb.Response, remainingBytes *int) error {
	view, err := s.host.ReadLocal(share.descriptor.GroupId)
	if err != nil {
		return err
	}
	defer view.Close()
	reader := rangestate.NewReader(view)
	for _, i := range share.indexes {
		if err := readWithinBudget(reader, request.Reads[i], response.Results[i], remainingBytes); err != nil {
			return err
		}
	}
	return nil
}

func matchAnyReplica(replication.ReplicaStatus) bool { return true }
