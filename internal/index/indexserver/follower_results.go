package indexserver

import (
	"context"
	"sync"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// handleAwaitResults returns the results of mutations that the caller has sent to a leader in another site, as soon as
// the local followers have applied all of them and a peer has confirmed them. A result that this store cannot give is WRONG_OWNER.
func (s *Server) handleAwaitResults(ctx context.Context, request *indexpb.AwaitResultsRequest) (*indexpb.Response, error) {
	response := newResponse(len(request.Sequences))
	if request.FencedIncarnation > s.fencedIncarnation.Load() {
		return response, nil
	}
	if response.IsBusy = !s.admitAwait(); response.IsBusy {
		return response, nil
	}
	waiter := s.resultWaiters.add(request)
	for _, rangeID := range request.RangeIds {
		s.host.ExpectCommands(rangeID)
	}
	timer := startReplyTimer(ctx)
	defer timer.Stop()
	select {
	case <-waiter.done:
	case <-timer.C:
	case <-ctx.Done():
	}
	s.resultWaiters.remove(waiter)
	if waiter.remainingCount > 0 {
		return response, nil
	}
	var others sync.WaitGroup
	for i, command := range waiter.commands {
		confirm := func() {
			if s.crossCheckEntry(ctx, command.rangeID, command.entryIndex) == nil {
				for responseIndex, result := range command.resultsByResponseIndex {
					response.Results[responseIndex] = result
				}
			}
		}
		if i < len(waiter.commands)-1 {
			others.Go(confirm)
		} else {
			confirm()
		}
	}
	others.Wait()
	return response, nil
}

// resultWaiter is one call of handleAwaitResults. The mutex of its table protects it until it is removed.
type resultWaiter struct {
	request        *indexpb.AwaitResultsRequest
	commands       []*awaitedCommand
	remainingCount int
	done           chan struct{}
}

// awaitedCommand is an applied command with results for one waiter.
type awaitedCommand struct {
	rangeID, entryIndex    uint64
	resultsByResponseIndex map[int]*indexpb.Result
}

type awaitedResult struct {
	waiter        *resultWaiter
	responseIndex int
}

// resultWaiterTable implements rangestate.ResultListener. Of two waiters for one mutation, the later one gets its result.
type resultWaiterTable struct {
	mutex sync.Mutex
	// byWriterID has the missing results of each writer by sequence.
	byWriterID map[uint64]map[uint64]awaitedResult
}

func (t *resultWaiterTable) add(request *indexpb.AwaitResultsRequest) *resultWaiter {
	waiter := &resultWaiter{request: request, remainingCount: len(request.Sequences), done: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byWriterID[request.WriterId] == nil {
		t.byWriterID[request.WriterId] = make(map[uint64]awaitedResult, len(request.Sequences))
	}
	bySequence := t.byWriterID[request.WriterId]
	for i, sequence := range request.Sequences {
		bySequence[sequence] = awaitedResult{waiter, i}
	}
	return waiter
}

func (t *resultWaiterTable) remove(waiter *resultWaiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bySequence := t.byWriterID[waiter.request.WriterId]
	if waiter.remainingCount > 0 {
		for _, sequence := range waiter.request.Sequences {
			if bySequence[sequence].waiter == waiter {
				delete(bySequence, sequence)
			}
		}
	}
	if len(bySequence) == 0 {
		delete(t.byWriterID, waiter.request.WriterId)
	}
}

// IsAwaited implements rangestate.ResultListener.
func (t *resultWaiterTable) IsAwaited(writerID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byWriterID[writerID]) > 0
}

// HandleResults implements rangestate.ResultListener.
func (t *resultWaiterTable) HandleResults(rangeID, entryIndex, writerID uint64, stored []rangestate.StoredResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bySequence := t.byWriterID[writerID]
	var command *awaitedCommand
	var lastWaiter *resultWaiter
	for _, result := range stored {
		awaited, found := bySequence[result.Sequence]
		if !found {
			continue
		}
		delete(bySequence, result.Sequence)
		waiter := awaited.waiter
		if waiter != lastWaiter {
			command, lastWaiter = &awaitedCommand{rangeID, entryIndex, map[int]*indexpb.Result{}}, waiter
			waiter.commands = append(waiter.commands, command)
		}
		command.resultsByResponseIndex[awaited.responseIndex] = result.Result
		if waiter.remainingCount--; waiter.remainingCount == 0 {
			close(waiter.done)
		}
	}
}
