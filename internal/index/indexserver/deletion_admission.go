package indexserver

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
)

const (
	// bufferShareDivisor derives the limit of a store's rewritten bytes in progress from the size of the log's buffer.
	// The nine stores of a cell share the three quarters of that buffer that a backlog leaves.
	bufferShareDivisor = 12
	// A mutation that rewrites less than largeChangeBytes has a weight only if it is a deletion.
	largeChangeBytes = (32 << 10) / bufferShareDivisor
	// A mutation also writes up to keyWriteCount row keys, and mutationOverheadBytes of framing and of a delete marker.
	keyWriteCount         = 3
	mutationOverheadBytes = 128
	maxDeletionDelay      = 500 * time.Millisecond
)

func isDeletion(kind indexpb.Mutation_Kind) bool {
	return kind == indexpb.Mutation_DELETE || kind == indexpb.Mutation_DELETE_VERSION || kind == indexpb.Mutation_EXPIRE
}

// computeDeletionLimit returns the limit of the weights of the store's mutations in progress.
func (s *Server) computeDeletionLimit() int64 {
	if s.config.Observer == nil {
		return 0
	}
	return int64(max(s.config.Observer.BufferCapacity()/bufferShareDivisor, 1))
}

// refuseUndatedDeletions answers OVERLOADED to the deletions and restorations of a leader without the cluster time, and returns the shares
// of the other mutations. The change log dates a deletion by its leader's time, and undelete selects by that date.
func (s *Server) refuseUndatedDeletions(mutations []*indexpb.Mutation, shares []*rangeShare, response *indexpb.Response) []*rangeShare {
	if s.config.IsTimeKnown == nil || s.config.IsTimeKnown() {
		return shares
	}
	for _, share := range shares {
		share.indexes = slices.DeleteFunc(share.indexes, func(i int) bool {
			isRefused := isDeletion(mutations[i].Kind) || restoresVersion(mutations[i].Kind)
			if isRefused {
				response.Results[i].Status = indexpb.Status_OVERLOADED
			}
			return isRefused
		})
	}
	return slices.DeleteFunc(shares, func(share *rangeShare) bool { return len(share.indexes) == 0 })
}

// weighMutations returns, by index, the bytes of existing rows that the mutations of shares add to the change log.
// It returns nil if none has a weight.
func (s *Server) weighMutations(mutations []*indexpb.Mutation, shares []*rangeShare) (weights map[int]int64) {
	if s.config.Observer == nil {
		return nil
	}
	for _, share := range shares {
		s.estimateChanges(mutations, share, func(i, byteCount int) {
			// An ambiguous deletion is not delayed, so that its client gets an outcome. If it was applied, its row is gone.
			if byteCount < largeChangeBytes && (!isDeletion(mutations[i].Kind) || mutations[i].Ambiguous) {
				return
			}
			if weights == nil {
				weights = map[int]int64{}
			}
			weights[i] = min(int64(byteCount+keyWriteCount*len(mutations[i].Key)+mutationOverheadBytes), s.computeDeletionLimit())
		})
	}
	return weights
}

// estimateChanges calls visit for each mutation of share that can rewrite rows. It reads the local rows, and ignores
// the failures of those reads, which recur when the mutation is proposed or applied.
func (s *Server) estimateChanges(mutations []*indexpb.Mutation, share *rangeShare, visit func(i, byteCount int)) {
	buckets := s.config.Source.Map().Buckets
	var estimator *rangestate.ChangeEstimator
	for _, i := range share.indexes {
		mutation := mutations[i]
		if len(mutation.Key) < indexkey.BucketIDSize {
			continue
		}
		versioning := buckets[indexkey.BucketID(mutation.Key)].GetVersioning()
		if !rangestate.RewritesRows(mutation.Kind, versioning) {
			continue
		}
		if estimator == nil {
			view, err := s.host.ReadLocal(share.descriptor.GroupId)
			if err != nil {
				visit(i, 0)
				continue
			}
			defer view.Close()
			estimator = rangestate.NewChangeEstimator(view)
		}
		byteCount, _ := estimator.EstimateBytes(mutation, versioning)
		visit(i, byteCount)
	}
}

// limitAdmission returns the context of all calls of admitDeletions for a request. It ends halfway to the reply timer,
// because the outcome of a later step would probably be unknown.
func limitAdmission(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, computeReplyTimeout(ctx)/2)
}

// admitDeletions delays shares with weights until the change log can take them. The log gets the whole of each row that
// is deleted or rewritten, so small requests could otherwise overflow its buffer, and undelete would lack those rows.
// Mutations beyond the store's limit move from shares to deferred. After maxDeletionDelay or the end of ctx, all with a weight leave shares and
// none is deferred. Either kind has the status OVERLOADED. The caller calls release once it has the results of shares.
func (s *Server) admitDeletions(ctx context.Context, weights map[int]int64, shares []*rangeShare, response *indexpb.Response) (deferred []*rangeShare, release func()) {
	if len(weights) == 0 {
		return nil, func() {}
	}
	var offeredWeight int64
	for _, share := range shares {
		for _, i := range share.indexes {
			offeredWeight += weights[i]
		}
	}
	reservedWeight := s.reserveDeletions(ctx, min(offeredWeight, s.computeDeletionLimit()))
	remainingWeight := reservedWeight
	for _, share := range shares {
		var admitted, excess []int
		for _, i := range share.indexes {
			// A negative remainder also defers the following ones, which keeps their order.
			if remainingWeight -= weights[i]; weights[i] == 0 || remainingWeight >= 0 {
				admitted = append(admitted, i)
			} else {
				excess = append(excess, i)
			}
		}
		share.indexes = admitted
		setStatus(response, excess, indexpb.Status_OVERLOADED)
		if reservedWeight > 0 && len(excess) > 0 {
			deferred = append(deferred, &rangeShare{descriptor: share.descriptor, isLeader: share.isLeader, indexes: excess})
		}
	}
	return deferred, func() { s.pendingDeletions.Release(reservedWeight) }
}

// reserveDeletions returns weight once pendingDeletions and the buffer have space, or zero after maxDeletionDelay.
func (s *Server) reserveDeletions(ctx context.Context, weight int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, maxDeletionDelay)
	defer cancel()
	if s.pendingDeletions.Acquire(ctx, weight) != nil {
		return 0
	}
	if s.config.Observer.WaitForBufferSpace(ctx) != nil {
		s.pendingDeletions.Release(weight)
		return 0
	}
	return weight
}
