package indexserver

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
)

// commandOutcome is the outcome of the command that holds one range's share of a request.
type commandOutcome struct {
	indexes []int
	results []indexpb.Result
	err     error
}

func (s *Server) handleMutate(ctx context.Context, request *indexpb.WriterBatch) (*indexpb.Response, error) {
	if err := s.host.CheckCaller(ctx); err != nil {
		return nil, err
	}
	if authorizeMutations(ctx, request.Mutations) != nil {
		response := newResponse(len(request.Mutations))
		for _, result := range response.Results {
			result.Status = indexpb.Status_INVALID
		}
		return response, nil
	}
	if leaderID := request.RelayToNodeId; leaderID != 0 {
		request.RelayToNodeId = 0
		return relay(ctx, s, indexpb.MutateMethod, leaderID, request, request.Mutations), nil
	}
	if request.FencedIncarnation > s.fencedIncarnation.Load() {
		return newResponse(len(request.Mutations)), nil
	}
	response := newResponse(len(request.Mutations))
	shares := divideByRange(s.host, s.config.Transport.NodeID(), request.Mutations)
	if len(request.Mutations) == 1 && len(shares) == 1 && request.Mutations[0].Kind.IsRangeChange() {
		s.executeRangeChange(ctx, shares[0].descriptor, request.Mutations[0], response.Results[0])
		addRoutes(s, request.Mutations, response)
		return response, nil
	}

	shares = dropUnknownMutations(request.Mutations, shares, response)
	shares = s.refuseUndatedDeletions(request.Mutations, shares, response)
	if slices.ContainsFunc(request.Mutations, func(mutation *indexpb.Mutation) bool { return !mutation.Retry }) {
		s.countRequest(ctx, shares)
	}
	timer := startReplyTimer(ctx)
	defer timer.Stop()
	weights := s.weighMutations(request.Mutations, shares)
	admissionContext := ctx
	if len(weights) > 0 {
		var cancel context.CancelFunc
		admissionContext, cancel = limitAdmission(ctx)
		defer cancel()
	}
	backlog := s.backlogCount.Add(int64(len(request.Mutations)))
	defer s.backlogCount.Add(-int64(len(request.Mutations)))
	for isComplete := true; isComplete && len(shares) > 0; {
		deferred, release := s.admitDeletions(admissionContext, weights, shares, response)
		startTime := time.Now()
		isComplete = s.commitShares(ctx, request, shares, response, timer.C)
		response.CommitLatencyUs = max(response.CommitLatencyUs, computeCommitLatencyUs(startTime, backlog))
		release()
		shares = deferred
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.config.FaultHook.Reach(PointCommitBeforeReply)
	addRoutes(s, request.Mutations, response)
	if len(request.Mutations) == 1 {
		addFollowingRoutes(s.host, indexkey.Span{Start: request.Mutations[0].Key}, response.Results[0], response)
	}
	return response, nil
}

// commitShares proposes shares, and reports whether all their results have arrived before timeout and the end of ctx.
func (s *Server) commitShares(ctx context.Context, request *indexpb.WriterBatch, shares []*rangeShare, response *indexpb.Response, timeout <-chan time.Time) bool {
	done, pendingCount := make(chan commandOutcome, len(shares)), 0
	for _, share := range shares {
		if s.propose(ctx, request, share, response, done) {
			pendingCount++
		}
	}
	for range pendingCount {
		select {
		case finished := <-done:
			finished.copyResults(response)
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// propose proposes the mutations of share that the range admits, and reports whether there are any.
func (s *Server) propose(ctx context.Context, request *indexpb.WriterBatch, share *rangeShare, response *indexpb.Response, done chan<- commandOutcome) bool {
	setStatus(response, share.indexes, indexpb.Status_OVERLOADED)
	offeredCount, active := len(share.indexes), s.findActiveRange(share.descriptor)
	writeLimit := s.config.Source.Map().Settings().RangeWriteLimit
	active.reportLoad(writeLimit, response)
	// Unless the range is full, a store that is low on space answers OVERLOADED. The gateway then retries
	// until checkSpace has transferred the leadership.
	isFull := s.space.Load().isRangeFull(share.descriptor)
	isSpaceLow := isFull || s.host.IsSpaceLow()
	admitted, plan := active.admit(request.Mutations, share.indexes, writeLimit, func(i int) bool {
		isRefused := isSpaceLow && growsStore(request.Mutations[i], s.config.Source.Map())
		if isRefused && isFull {
			response.Results[i].Status = indexpb.Status_STORE_FULL
		}
		return isRefused
	})
	if plan != nil {
		s.startSplitByLoad(active, plan, rangeRates{offered: plan.OfferedRate})
	}
	s.metrics.admittedMutations.Add(float64(len(admitted)))
	s.metrics.refusedMutations.Add(float64(offeredCount - len(admitted)))
	if len(admitted) == 0 {
		return false
	}
	setStatus(response, admitted, indexpb.Status_UNKNOWN)
	mutations := make([]*indexpb.Mutation, len(admitted))
	for j, i := range admitted {
		mutations[j] = request.Mutations[i]
		// The collector finds the range by the key of a deleted object, which must not return to the log after
		// its erasure. If a split comes first, the result's end key makes the client continue with the child.
		if mutation := mutations[j]; mutation.Kind == indexpb.Mutation_RAISE_EPOCH_FLOOR {
			mutations[j] = &indexpb.Mutation{Kind: mutation.Kind, Key: share.descriptor.StartKey, Epoch: mutation.Epoch}
		}
	}
	rewrittenIndexes := s.addLeaderTime(mutations)
	command := encodeCommand(request, admitted, mutations)
	active.writtenBytes.Add(uint64(len(command)))
	s.host.ProposeAsync(active.id, command, func(result any, err error) {
		active.pendingCount.Add(-int64(len(admitted)))
		applied, _ := result.(rangestate.CommandResult)
		results := applied.Results
		if err == nil && len(results) != len(admitted) {
			s.reportDamagedCommand(active.id)
			err = replication.ErrOutcomeUnknown // The other replicas may have an intact copy.
		}
		if err == nil {
			for _, j := range rewrittenIndexes {
				reportRewrittenTime(mutations[j], &results[j])
			}
		}
		if err != nil || !active.needsCrossCheck(applied) {
			done <- commandOutcome{admitted, results, err}
			return
		}
		go func() { // This callback must not block.
			done <- commandOutcome{admitted, results, s.confirmCommand(ctx, active, applied)}
		}()
	})
	return true
}

func (o commandOutcome) copyResults(response *indexpb.Response) {
	if o.err != nil {
		setStatus(response, o.indexes, convertError(o.err))
		return
	}
	for j, i := range o.indexes {
		response.Results[i] = &o.results[j]
	}
}
