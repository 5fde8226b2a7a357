package indexserver

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// submission is the admitted mutations of one request for one range.
type submission struct {
	batch   *indexpb.WriterBatch
	indexes []int
	done    chan<- *submission // Has room for every submission of the request.

	results []indexpb.Result
	err     error
}

func (s *Server) handleMutate(ctx context.Context, request *indexpb.WriterBatch) (*indexpb.Response, error) {
	response := newResponse(len(request.Mutations))
	shares := divideByRange(s.host, s.config.Transport.NodeID(), request.Mutations)
	if len(request.Mutations) == 1 && len(shares) == 1 && request.Mutations[0].Kind >= indexpb.Mutation_SPLIT {
		s.executeRangeChange(ctx, shares[0].descriptor, request.Mutations[0], response.Results[0])
		addRoutes(s.host, request.Mutations, response)
		return response, nil
	}

	done, pendingCount := make(chan *submission, len(shares)), 0
	for _, share := range shares {
		if s.submit(request, share, response, done) {
			pendingCount++
		}
	}
	timer := startReplyTimer(ctx)
	defer timer.Stop()
	for pendingCount > 0 {
		select {
		case finished := <-done:
			finished.copyResults(response)
			pendingCount--
		case <-timer.C:
			pendingCount = 0
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	s.config.FaultHook.Reach(PointCommitBeforeReply)
	addRoutes(s.host, request.Mutations, response)
	return response, nil
}

// submit queues the mutations of share that the range admits, and reports whether there are any.
func (s *Server) submit(request *indexpb.WriterBatch, share *rangeShare, response *indexpb.Response, done chan<- *submission) bool {
	setStatus(response, share.indexes, indexpb.Status_OVERLOADED)
	offeredCount, active := len(share.indexes), s.findActiveRange(share.descriptor.GroupId)
	admitted, plan := active.admit(request.Mutations, share.indexes, s.config.Source.Map().Settings().RangeWriteLimit, s.host.IsSpaceLow())
	if plan != nil {
		s.startTask(func(ctx context.Context) { s.splitByLoad(ctx, active, plan) })
	}
	s.metrics.admittedMutations.Add(float64(len(admitted)))
	s.metrics.refusedMutations.Add(float64(offeredCount - len(admitted)))
	if len(admitted) == 0 {
		return false
	}
	setStatus(response, admitted, indexpb.Status_UNKNOWN)
	batch := &indexpb.WriterBatch{WriterId: request.WriterId, Watermark: request.Watermark, Mutations: make([]*indexpb.Mutation, len(admitted))}
	byteCount := 0
	for j, i := range admitted {
		batch.Mutations[j] = request.Mutations[i]
		byteCount += len(request.Mutations[i].Key) + len(request.Mutations[i].Row)
	}
	active.writtenBytes.Add(uint64(byteCount))
	active.proposals.Add(&submission{batch: batch, indexes: admitted, done: done}, byteCount)
	return true
}

// propose replicates submissions as one command.
func (s *Server) propose(active *activeRange, submissions []*submission, finish func()) {
	batches := make([]*indexpb.WriterBatch, len(submissions))
	for i, submission := range submissions {
		batches[i] = submission.batch
	}
	deliverResults := func(result any, err error) {
		results, _ := result.([]indexpb.Result)
		for _, submission := range submissions {
			active.pendingCount.Add(-int64(len(submission.indexes)))
			if submission.err = err; err == nil {
				submission.results, results = results[:len(submission.indexes)], results[len(submission.indexes):]
			}
			submission.done <- submission
		}
		finish()
	}
	command, err := rangestate.EncodeCommand(batches)
	if err != nil {
		deliverResults(nil, err)
		return
	}
	s.host.ProposeAsync(active.id, command, deliverResults)
}

func (s *submission) copyResults(response *indexpb.Response) {
	if s.err != nil {
		setStatus(response, s.indexes, convertError(s.err))
		return
	}
	for j, i := range s.indexes {
		response.Results[i] = &s.results[j]
	}
}
