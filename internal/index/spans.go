package index

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index/indexkey"
)

// maxConcurrentRanges bounds the ranges that a span-wide call works on at a time.
const maxConcurrentRanges = 32

// visitRanges calls visit, concurrently, at least once for every range that overlaps span. visit
// acts on the range that owns key, and returns that range's end as it was at the time.
func (c *Client) visitRanges(ctx context.Context, span indexkey.Span, visit func(ctx context.Context, key []byte) (rangeEnd []byte, err error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRanges)
	for _, piece := range c.routes.divideSpan(span) {
		group.Go(func() (err error) {
			for key := piece.Start; ; {
				if key, err = visit(ctx, key); err != nil || len(key) == 0 || !piece.Contains(key) {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// visitKeyOwners is visitRanges for the ranges that own sortedKeys. visit acts on the range that
// owns keys[0]; the keys after it may be in that range too.
func (c *Client) visitKeyOwners(ctx context.Context, sortedKeys [][]byte, visit func(ctx context.Context, keys [][]byte) (rangeEnd []byte, err error)) error {
	if len(sortedKeys) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRanges)
	for _, piece := range c.routes.divideSpan(indexkey.Span{Start: sortedKeys[0]}) {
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
