package index

import (
	"bytes"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index/indexkey"
)

// maxConcurrentRanges bounds the ranges to which a call sends separate requests at a time.
const maxConcurrentRanges = 32

// visitRanges runs an operation of buildOperation at least once in every range that overlaps span, and passes each result to
// visit, on the caller's goroutine. visit may be nil. It returns nil, or a further operation for the same key.
//
// The cached routes divide span into pieces. A piece is complete only when a result shows that the range of its
// first key reached to its end. The rest of any other piece is divided again, so stale routes only cost a round.
func (c *Client) visitRanges(ctx context.Context, span indexkey.Span, buildOperation func(key []byte) *operation, visit func(*operation) (followUp *operation)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender := c.newSpanSender(ctx)
	var operations []*operation
	var pieces []indexkey.Span // That of each operation.
	for remainders, isStale := []indexkey.Span{span}, false; len(remainders)+len(operations) > 0; isStale = true {
		if len(remainders) > 0 {
			c.loadRoutes(ctx, indexkey.Span{Start: remainders[0].Start, End: remainders[len(remainders)-1].End}, math.MaxInt, isStale)
		}
		for _, remainder := range remainders {
			for _, piece := range c.routes.divideSpan(remainder, math.MaxInt) {
				operations, pieces = append(operations, buildOperation(piece.Start)), append(pieces, piece)
			}
		}
		sender.startOperations(operations)
		started, startedPieces := operations, pieces
		operations, pieces, remainders = nil, nil, nil
		for i, op := range started {
			if err := sender.waitForResult(op, 0); err != nil {
				return err
			}
			var followUp *operation
			if visit != nil {
				followUp = visit(op)
			}
			piece, rangeEnd := startedPieces[i], op.result.Details.GetNextKey()
			if followUp != nil {
				operations, pieces = append(operations, followUp), append(pieces, piece)
			} else if len(rangeEnd) > 0 && (len(piece.End) == 0 || bytes.Compare(rangeEnd, piece.End) < 0) {
				remainders = append(remainders, piece.Intersect(indexkey.Span{Start: rangeEnd}))
			}
		}
		slices.SortFunc(remainders, func(a, b indexkey.Span) int { return bytes.Compare(a.Start, b.Start) })
	}
	return nil
}

// visitKeyOwners calls visit, concurrently, for the ranges that own sortedKeys. visit acts on the range that
// owns keys[0], and returns its end as it was at the time. The keys after the first may be in that range too.
func (c *Client) visitKeyOwners(ctx context.Context, sortedKeys [][]byte, visit func(ctx context.Context, keys [][]byte) (rangeEnd []byte, err error)) error {
	if len(sortedKeys) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRanges)
	for _, piece := range c.routes.divideSpan(indexkey.Span{Start: sortedKeys[0]}, math.MaxInt) {
		keyCount := countKeysBelow(sortedKeys, piece.End)
		if keyCount == 0 {
			continue
		}
		keys := sortedKeys[:keyCount]
		sortedKeys = sortedKeys[keyCount:]
		group.Go(func() error {
			for len(keys) > 0 {
				rangeEnd, err := visit(ctx, keys)
				if err != nil {
					return err
				}
				keys = keys[countKeysBelow(keys, rangeEnd):]
			}
			return nil
		})
	}
	return group.Wait()
}

// countKeysBelow treats an empty end as unbounded.
func countKeysBelow(sortedKeys [][]byte, end []byte) int {
	if len(end) == 0 {
		return len(sortedKeys)
	}
	count, _ := slices.BinarySearchFunc(sortedKeys, end, bytes.Compare)
	return count
}

// encodeSorted returns the distinct index keys of keys in ascending order.
func encodeSorted(keys []Key) [][]byte {
	encoded := make([][]byte, len(keys))
	for i, key := range keys {
		encoded[i] = key.encode()
	}
	slices.SortFunc(encoded, bytes.Compare)
	return slices.CompactFunc(encoded, bytes.Equal)
}
