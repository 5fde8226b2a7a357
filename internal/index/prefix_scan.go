package index

import (
	"bytes"
	"context"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// scanGrowthFactor multiplies the ranges that a scan reads at once after each round trip, up to maxConcurrentRanges.
	scanGrowthFactor = 4
	// For each empty range that it has crossed, a scan probes probeGrowthFactor further ones, up to maxSpanLookupCount.
	probeGrowthFactor = 8
	// maxPageRoundCount is the number of sequential rounds of reads after which a listing returns a short page.
	maxPageRoundCount = 32
)

// prefixScan is the state of one call of scanPrefix.
//
// A probe is a read with the limit 1, which a spanSender runs. An empty result is exactly what a full read would
// have returned, and takes its place. Any other result is discarded, so that it cannot end a page within a key.
type prefixScan struct {
	client      *Client
	sender      *spanSender
	prefix      []byte
	cursor      []byte
	readTimeout time.Duration
	buildRead   func(key []byte) *indexpb.Read
	consume     func(*indexpb.Read, *indexpb.Result) (next []byte, err error)

	probes          map[string]*operation // By start key.
	emptyRangeCount int
	// hasStaleRoutes is set if an empty range has ended at a boundary that the route cache lacks.
	hasStaleRoutes bool
}

// scanPrefix reads the keys with prefix from cursor on, range by range, until consume returns a
// cursor outside the prefix. The more ranges a scan has crossed, the more it reads at once, so its round trips grow with
// the logarithm of the number of empty ranges. A read ahead is used, and waited for, only if it starts
// at the cursor, so the results that are used cover the span exactly. A later page starts with one range, which usually fills it.
//
// It returns the limit of the page. After maxPageRoundCount rounds that is one less than countEntries, so that the
// page is truncated and has an entry from which the next one continues.
func (c *Client) scanPrefix(
	ctx context.Context, query ListQuery, prefix, cursor []byte, countEntries func() int,
	buildRead func(key []byte) *indexpb.Read, consume func(*indexpb.Read, *indexpb.Result) (next []byte, err error),
) (limit int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scan := &prefixScan{
		client: c, sender: c.newSpanSender(ctx), prefix: prefix, cursor: cursor, readTimeout: query.ReadTimeout,
		buildRead: buildRead, consume: consume, probes: map[string]*operation{},
	}
	readCount := 1
	if bytes.Equal(cursor, prefix) {
		readCount = scanGrowthFactor
	}
	for roundCount := 0; bytes.HasPrefix(scan.cursor, prefix); roundCount++ {
		if roundCount >= maxPageRoundCount && countEntries() > 1 {
			return countEntries() - 1, nil
		}
		if err := scan.consumeResults(scan.startReads(ctx, readCount)); err != nil {
			return 0, err
		}
		readCount = min(readCount*scanGrowthFactor, maxConcurrentRanges)
	}
	return query.Limit, nil
}

// startReads starts full reads of the next readCount ranges that may have entries, and probes of those after
// them. It returns the full reads by start key.
func (s *prefixScan) startReads(ctx context.Context, readCount int) map[string]*scanRead {
	span := indexkey.Span{Start: s.cursor, End: indexkey.PrefixEnd(s.prefix)}
	rangeCount := readCount
	if probeCount := min(probeGrowthFactor*s.emptyRangeCount, maxSpanLookupCount); probeCount > maxConcurrentRanges {
		rangeCount = probeCount
		s.client.loadRoutes(ctx, span, rangeCount, s.hasStaleRoutes)
	}
	reads := make(map[string]*scanRead, readCount)
	var probes []*operation
	for _, piece := range s.client.routes.divideSpan(span, rangeCount) {
		switch probe := s.probes[string(piece.Start)]; {
		case probe != nil && (!probe.hasResult() || isEmptyListing(probe.result)):
		case len(reads) < readCount:
			reads[string(piece.Start)] = s.client.startScanRead(ctx, s.buildRead(piece.Start), s.readTimeout)
		case probe == nil:
			probe = newReadOperation(s.buildRead(piece.Start))
			probe.read.Limit = 1
			s.probes[string(piece.Start)] = probe
			probes = append(probes, probe)
		}
	}
	s.sender.startOperations(probes)
	return reads
}

// consumeResults advances the cursor for as long as one of reads, or an empty probe, starts at it.
func (s *prefixScan) consumeResults(reads map[string]*scanRead) (err error) {
	isEmpty := false
	for bytes.HasPrefix(s.cursor, s.prefix) {
		var request *indexpb.Read
		var result *indexpb.Result
		if read := reads[string(s.cursor)]; read != nil {
			delete(reads, string(s.cursor)) // A listing of versions or uploads can continue at the same key.
			if err := <-read.done; err != nil {
				return err
			}
			request, result = read.request, read.result
		} else if probe := s.probes[string(s.cursor)]; probe != nil {
			if err := s.sender.waitForResult(probe, s.readTimeout); err != nil {
				return err
			}
			if !isEmptyListing(probe.result) {
				break
			}
			delete(s.probes, string(s.cursor))
			request, result = probe.read, probe.result
		} else {
			break
		}
		if isEmpty = isEmptyListing(result); isEmpty {
			s.emptyRangeCount++
		}
		if s.cursor, err = s.consume(request, result); err != nil {
			return err
		}
	}
	s.hasStaleRoutes = isEmpty && !bytes.Equal(s.client.routes.find(s.cursor).GetStartKey(), s.cursor)
	return nil
}

func isEmptyListing(result *indexpb.Result) bool {
	return len(result.Row) == 0 && len(result.Details.GetUploads()) == 0 && len(result.Details.GetVersions()) == 0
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
