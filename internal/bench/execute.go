package bench

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
)

// etagSampleInterval is the number of small PUTs per ETag that is compared with the MD5 of its body.
// MD5 costs several times as much as the rest of a PUT.
const etagSampleInterval = 64

var errUnsent = errors.New("not sent: the client's concurrency limit was reached")

// measure sends a request that was scheduled at the given time, and counts its result.
func (r *runner) measure(request workload.Request, start, scheduled time.Time) {
	sendDelay := time.Since(scheduled)
	if sendDelay > r.config.Timeout {
		r.countUnsent(request, start, scheduled)
		return
	}
	if request.Kind == history.Put && r.config.MaximumBytes > 0 && r.sentByteCount.Add(request.Size) > r.config.MaximumBytes {
		r.stop()
		return
	}
	operation, err := r.execute(request)
	if errors.Is(err, s3client.ErrDisconnected) {
		return // The history has it; it is no failure of the service.
	}
	sample := result.Sample{Class: result.Classify(request.Kind, max(request.Size, operation.Version.Size)), Outcome: operation.Outcome,
		SendDelay: sendDelay, Latency: sendDelay + time.Duration(operation.End-operation.Start)}
	if isWrongAnswer(operation.Outcome, err) {
		sample.Outcome = history.Corrupt
	}
	if request.Kind == history.Put || request.Kind == history.Get {
		sample.ByteCount = operation.Version.Size
	}
	r.collector.add(scheduled.Sub(start), sample, err)
}

// isWrongAnswer classifies the results of execute.
func isWrongAnswer(outcome history.Outcome, err error) bool {
	return outcome == history.Corrupt || err != nil && outcome.IsSuccess()
}

func (r *runner) countUnsent(request workload.Request, start, scheduled time.Time) {
	sample := result.Sample{Class: result.Classify(request.Kind, request.Size), Outcome: history.Failed, SendDelay: time.Since(scheduled)}
	r.collector.add(scheduled.Sub(start), sample, errUnsent)
}

// execute sends a request and records it. The error describes a failure or, with a successful outcome, a wrong answer.
func (r *runner) execute(request workload.Request) (history.Operation, error) {
	operation := history.Operation{Kind: request.Kind, Key: request.Key, Start: r.clock.Now()}
	var response s3client.Response
	switch request.Kind {
	case history.Put:
		response = r.client.Put(request.Key, request.Seed, request.Size)
	case history.Get:
		response = r.client.Get(request.Key)
	case history.Head:
		response = r.client.Head(request.Key)
	case history.Delete:
		response = r.client.Delete(request.Key)
	case history.List:
		response = r.list(&operation)
	}
	operation.End = r.clock.Now()
	if request.Kind == history.Put && request.Size <= result.SmallObjectSize && !r.client.IsMultipart(request.Size) {
		checkETag(request, &response)
	}
	setResponse(&operation, response)
	if r.writer != nil {
		r.writer.Record(operation)
	}
	if err := r.generator.Complete(request, response.Outcome, response.Version); err != nil {
		return operation, err
	}
	return operation, response.Err
}

func setResponse(operation *history.Operation, response s3client.Response) {
	operation.Outcome, operation.Status, operation.Endpoint, operation.Version = response.Outcome, response.Status, response.Endpoint, response.Version
	operation.Abandoned = errors.Is(response.Err, s3client.ErrDisconnected)
}

// checkETag verifies a sample of the ETags. It also computes the ETag of an unacknowledged overwrite, by
// which the checker recognizes that version in a HEAD or LIST.
func checkETag(request workload.Request, response *s3client.Response) {
	if response.Outcome != history.OK && request.Contended {
		response.Version.ETag = s3client.ComputeETag(request.Seed, request.Size)
	} else if response.Outcome == history.OK && request.Seed%etagSampleInterval == 0 && response.Version.ETag != s3client.ComputeETag(request.Seed, request.Size) {
		response.Outcome, response.Err = history.Corrupt, errors.New("the ETag is not the MD5 of the body")
	}
}

// scan is a paginated listing in progress.
type scan struct {
	cursor s3client.Cursor
	// privateKeyCount is the number of this client's keys in the pages so far.
	privateKeyCount int64
}

// scanQueue holds the scans that have no request in flight. Its length is at most the peak number of concurrent LISTs.
type scanQueue struct {
	mutex sync.Mutex
	scans []*scan
}

// take returns the scan that advanced last, so that one scan reaches the end soon, or a new scan of prefix.
func (q *scanQueue) take(prefix string) *scan {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.scans) == 0 {
		return &scan{cursor: s3client.Cursor{Prefix: prefix}}
	}
	last := q.scans[len(q.scans)-1]
	q.scans = q.scans[:len(q.scans)-1]
	return last
}

func (q *scanQueue) put(unfinished *scan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scans = append(q.scans, unfinished)
}

// list reads one page, and sets operation.Page and operation.Key.
func (r *runner) list(operation *history.Operation) s3client.Response {
	specification := &r.config.Workload
	current := r.scans.take(operation.Key)
	operation.Key = current.cursor.Prefix
	response, page := r.client.List(&current.cursor, specification.PageSize)
	if operation.Page = page; page != nil {
		response.Err = r.verifyPage(current, page)
	}
	if specification.ScanListing && (page == nil || page.Truncated) {
		r.scans.put(current)
	}
	return response
}

// verifyPage checks the order of a page and, if the objects are constant, the key count of a finished scan.
func (r *runner) verifyPage(current *scan, page *history.Page) error {
	privateSuffix, _ := r.generator.KeySuffixes()
	previous := page.After
	for _, entry := range page.Entries {
		if entry.Key <= previous || !strings.HasPrefix(entry.Key, current.cursor.Prefix) {
			return errors.New("a listed key is out of order, repeated or outside the prefix")
		}
		if previous = entry.Key; strings.HasSuffix(entry.Key, privateSuffix) {
			current.privateKeyCount++
		}
	}
	specification := &r.config.Workload
	isConstant := specification.Mix[history.Put] == 0 && specification.Mix[history.Delete] == 0 && specification.DateChangeInterval == 0
	if specification.ScanListing && isConstant && !page.Truncated && current.privateKeyCount < r.preloadedCount.Load() {
		return errors.New("a complete listing omitted acknowledged keys")
	}
	return nil
}
