package indexserver

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// maxPendingDeletions bounds the deletions of one store between their admission and their results.
	maxPendingDeletions = 512
	maxDeletionDelay    = 500 * time.Millisecond
)

func isDeletion(kind indexpb.Mutation_Kind) bool {
	return kind == indexpb.Mutation_DELETE || kind == indexpb.Mutation_DELETE_VERSION || kind == indexpb.Mutation_EXPIRE
}

// admitDeletions delays a request with deletions until the change log can take them. The log gets the whole row of each,
// so small requests could otherwise overflow its buffer, and undelete would lack those rows. After maxDeletionDelay, the
// deletions get OVERLOADED and leave shares. The caller calls release once it has the results.
func (s *Server) admitDeletions(ctx context.Context, mutations []*indexpb.Mutation, shares []*rangeShare, response *indexpb.Response) (release func()) {
	var count int64
	for _, mutation := range mutations {
		if isDeletion(mutation.Kind) {
			count = min(count+1, maxPendingDeletions)
		}
	}
	if count == 0 || s.config.Observer == nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, maxDeletionDelay)
	defer cancel()
	if s.pendingDeletions.Acquire(ctx, count) == nil {
		if s.config.Observer.WaitForBufferSpace(ctx) == nil {
			return func() { s.pendingDeletions.Release(count) }
		}
		s.pendingDeletions.Release(count)
	}
	for _, share := range shares {
		setStatus(response, share.indexes, indexpb.Status_OVERLOADED)
		share.indexes = slices.DeleteFunc(share.indexes, func(i int) bool { return isDeletion(mutations[i].Kind) })
	}
	return func() {}
}
