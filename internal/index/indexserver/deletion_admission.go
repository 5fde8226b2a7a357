package indexserver

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// bufferBytesPerDeletion derives the limit of a store's deletions in progress from the size of the log's buffer.
	// That buffer also takes the deletions of the other stores of the cell.
	bufferBytesPerDeletion = 32 << 10
	maxDeletionDelay       = 500 * time.Millisecond
)

func isDeletion(kind indexpb.Mutation_Kind) bool {
	return kind == indexpb.Mutation_DELETE || kind == indexpb.Mutation_DELETE_VERSION || kind == indexpb.Mutation_EXPIRE
}

func (s *Server) computeDeletionLimit() int64 {
	if s.config.Observer == nil {
		return 0
	}
	return int64(max(s.config.Observer.BufferCapacity()/bufferBytesPerDeletion, 1))
}

// admitDeletions delays shares with deletions until the change log can take them. The log gets the whole row of each,
// so small requests could otherwise overflow its buffer, and undelete would lack those rows. Deletions beyond the store's
// limit move from shares to deferred. After maxDeletionDelay, all leave shares and none is deferred. Either kind has the
// status OVERLOADED. The caller calls release once it has the results of shares.
func (s *Server) admitDeletions(ctx context.Context, mutations []*indexpb.Mutation, shares []*rangeShare, response *indexpb.Response) (deferred []*rangeShare, release func()) {
	var offeredCount int64
	for _, share := range shares {
		for _, i := range share.indexes {
			if isDeletion(mutations[i].Kind) {
				offeredCount++
			}
		}
	}
	if offeredCount == 0 || s.config.Observer == nil {
		return nil, func() {}
	}
	admittedCount := s.reserveDeletions(ctx, min(offeredCount, s.computeDeletionLimit()))
	remainingCount := admittedCount
	for _, share := range shares {
		var admitted, excess []int
		for _, i := range share.indexes {
			switch {
			case !isDeletion(mutations[i].Kind):
				admitted = append(admitted, i)
			case remainingCount > 0:
				remainingCount--
				admitted = append(admitted, i)
			default:
				excess = append(excess, i)
			}
		}
		share.indexes = admitted
		setStatus(response, excess, indexpb.Status_OVERLOADED)
		if admittedCount > 0 && len(excess) > 0 {
			deferred = append(deferred, &rangeShare{descriptor: share.descriptor, isLeader: share.isLeader, indexes: excess})
		}
	}
	return deferred, func() { s.pendingDeletions.Release(admittedCount) }
}

// reserveDeletions returns count once pendingDeletions and the buffer have space, or zero after maxDeletionDelay.
func (s *Server) reserveDeletions(ctx context.Context, count int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, maxDeletionDelay)
	defer cancel()
	if s.pendingDeletions.Acquire(ctx, count) != nil {
		return 0
	}
	if s.config.Observer.WaitForBufferSpace(ctx) != nil {
		s.pendingDeletions.Release(count)
		return 0
	}
	return count
}
