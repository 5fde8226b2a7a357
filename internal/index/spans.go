package index

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxConcurrentRanges bounds the ranges that a span-wide call works on at a time.
const maxConcurrentRanges = 32

// scanGrowthFactor multiplies the ranges that a scan reads at once after each round trip.
const scanGrowthFactor = 4

// maxPageRoundCount is the number of sequential rounds of reads after which a listing returns a short page.
const maxPageRoundCount = 32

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
// sparse ranges do not cost a round trip each. A read ahead is used, and waited for, only if it starts
// at the cursor. A later page starts with one range, which usually fills it.
//
// It returns the limit of the page. After maxPageRoundCount rounds that is one less than countEntries, so that the
// page is truncated and has an entry from which the next one continues.
func (c *Client) scanPrefix(
	ctx context.Context, query ListQuery, prefix, cursor []byte, countEntries func() int,
	buildRead func(key []byte) *indexpb.Read, consume func(*indexpb.Read, *indexpb.Result) (next []byte, err error),
) (limit int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rangeCount := 1
	if bytes.Equal(cursor, prefix) {
		rangeCount = scanGrowthFactor
	}
	for roundCount := 0; bytes.HasPrefix(cursor, prefix); roundCount++ {
		if roundCount >= maxPageRoundCount && countEntries() > 1 {
			return countEntries() - 1, nil
		}
		var reads []*scanRead
		for _, piece := range c.routes.divideSpan(indexkey.Span{Start: cursor, End: indexkey.PrefixEnd(prefix)}, rangeCount) {
			reads = append(reads, c.startScanRead(ctx, buildRead(piece.Start), query.ReadTimeout))
		}
		for _, read := range reads {
			if !bytes.Equal(read.request.Key, cursor) {
				continue
			}
			err := <-read.done
			if err == nil {
				cursor, err = consume(read.request, read.result)
			}
			if err != nil {
				return 0, err
			}
		}
		rangeCount = min(rangeCount*scanGrowthFactor, maxConcurrentRanges)
	}
	return query.Limit, nil
}

// scanRead is one read of a scan. Its result is valid after a receive from done.
type scanRead struct {
	request *indexpb.Read
	result  *indexpb.Result
	done    chan error
}

func (c *Client) startScanRead(ctx context.Context, request *indexpb.Read, timeout time.Duration) *scanRead {
	read := &scanRead{request: request, done: make(chan error, 1)}
	go func() {
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		result, err := c.read(ctx, request)
		read.result = result
		read.done <- err
	}()
	return read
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
