package index

import (
	"bytes"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxConcurrentRanges bounds the ranges that a span-wide call works on at a time.
const maxConcurrentRanges = 32

// visitRanges calls visit, concurrently, at least once for every range that overlaps span. visit
// acts on the range that owns key, and returns that range's end as it was at the time.
func (c *Client) visitRanges(ctx context.Context, span indexkey.Span, visit func(ctx context.Context, key []byte) (rangeEnd []byte, err error)) error {
	group, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, maxConcurrentRanges)
	var visitSpan func(span indexkey.Span)
	visitSpan = func(span indexkey.Span) {
		for _, piece := range c.routes.divideSpan(span, math.MaxInt) {
			group.Go(func() error {
				slots <- struct{}{}
				rangeEnd, err := visit(ctx, piece.Start)
				<-slots
				if err == nil && len(rangeEnd) > 0 && piece.Contains(rangeEnd) {
					// The answer brought the routes of the following ranges.
					visitSpan(indexkey.Span{Start: rangeEnd, End: piece.End})
				}
				return err
			})
		}
	}
	visitSpan(span)
	return group.Wait()
}

// scanPrefix reads the keys with prefix from cursor on, range by range, until consume returns a
// cursor outside the prefix. The more ranges a scan has crossed, the more it reads at once, so that
// sparse ranges do not cost a round trip each. A read ahead is used only if it starts at the cursor.
func (c *Client) scanPrefix(
	ctx context.Context, prefix, cursor []byte,
	buildRead func(key []byte) *indexpb.Read, consume func(*indexpb.Read, *indexpb.Result) (next []byte, err error),
) error {
	for readCount := 0; bytes.HasPrefix(cursor, prefix); {
		var operations []*operation
		span := indexkey.Span{Start: cursor, End: indexkey.PrefixEnd(prefix)}
		for _, piece := range c.routes.divideSpan(span, min(max(1, readCount*(readCount-1)*2), maxConcurrentRanges)) {
			operations = append(operations, &operation{key: piece.Start, read: buildRead(piece.Start)})
		}
		if err := c.execute(ctx, operations...); err != nil {
			return err
		}
		for _, op := range operations {
			if !bytes.Equal(op.key, cursor) {
				continue
			}
			err := convertStatus(op.result.Status)
			if err == nil {
				cursor, err = consume(op.read, op.result)
			}
			if err != nil {
				return err
			}
			readCount++
		}
	}
	return nil
}

// visitKeyOwners is visitRanges for the ranges that own sortedKeys. visit acts on the range that
// owns keys[0]; the keys after it may be in that range too.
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
