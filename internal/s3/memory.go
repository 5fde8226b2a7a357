package s3

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	// listEntryBytes estimates the size of a listing entry without its key.
	listEntryBytes = 384
	// listReadBytesPerEntry covers an entry with the longest key in the index's response and in the page.
	listReadBytesPerEntry = 2 * maxKeyBytes
	// deletionBytesPerEntry covers the mutation of one entry of DeleteObjects. An entry with a version ID or
	// a condition also takes goroutineBytes.
	deletionBytesPerEntry = 2 << 10
	goroutineBytes        = 8 << 10
	// completionBytesPerPart covers the row of a part with a few locators, in the peek and in the read.
	completionBytesPerPart = 1 << 10
	// documentMemoryTimeout is how long a request waits for the memory of earlier ones before it is refused.
	documentMemoryTimeout = 5 * time.Second
)

// documentMemory bounds the memory of listings, XML bodies and the changes that they request. Requests queue only for
// bodyRemainders, listReads, deletions, partReads and lifecycleChanges. They hold none of the last four while they wait for their
// client or for other memory, so they cannot deadlock.
type documentMemory struct {
	listReads, listResponses, responses, requestBodies, deletions *flow.MemoryPool
	// bodyRemainders has the rest of each authenticated body for which requestBodies was exhausted.
	bodyRemainders *flow.MemoryPool
	// partReads has the parts that completions read.
	partReads *flow.MemoryPool
	// lifecycleChanges counts the XML bytes of the lifecycle configurations that are being parsed or committed. It is
	// small, because every node receives each of them, and the budget of configurations counts only committed ones.
	lifecycleChanges *flow.MemoryPool
}

func newDocumentMemory(memoryLimit int64) documentMemory {
	return documentMemory{
		listReads:     flow.NewMemoryPool(memoryLimit / 16),
		listResponses: flow.NewMemoryPool(memoryLimit / 16),
		responses:     flow.NewMemoryPool(memoryLimit / 16),
		requestBodies: flow.NewMemoryPool(max(memoryLimit/32, 2*maxXMLBytes)),
		deletions:     flow.NewMemoryPool(max(memoryLimit/16, maxDeleteKeys*(deletionBytesPerEntry+goroutineBytes))),

		bodyRemainders:   flow.NewMemoryPool(max(memoryLimit/32, 2*maxXMLBytes)),
		partReads:        flow.NewMemoryPool(max(memoryLimit/64, object.MaxPartCount*completionBytesPerPart)),
		lifecycleChanges: flow.NewMemoryPool(max(memoryLimit/1024, maxLifecycleBytes)),
	}
}

// waitForMemory reserves size bytes of pool. A queue means that the gateway or the index is busy with such requests, so
// the request waits for its turn.
func (r *request) waitForMemory(pool *flow.MemoryPool, size int) (*flow.Reservation, error) {
	ctx, cancel := context.WithTimeout(r.ctx, documentMemoryTimeout)
	defer cancel()
	return pool.Reserve(ctx, size, false)
}

// reserveParts waits for the memory of the partCount parts that a completion reads. It returns nil for a few.
func (r *request) reserveParts(partCount int) (*flow.Reservation, error) {
	if size := partCount * completionBytesPerPart; size > flow.ConnectionBufferBytes {
		return r.waitForMemory(r.memory.partReads, size)
	}
	return nil, nil
}

// reserveResponse reserves size bytes for a response until the request ends.
func (r *request) reserveResponse(size int) error {
	return r.reserveResponseFrom(r.memory.responses, size)
}

func (r *request) reserveResponseFrom(pool *flow.MemoryPool, size int) error {
	if size > flow.ConnectionBufferBytes {
		if r.responseMemory = pool.TryReserve(size); r.responseMemory == nil {
			return fmt.Errorf("%w: a response needs %d bytes", flow.ErrMemoryExhausted, size)
		}
	}
	r.hasResponseMemory = true
	return nil
}

// reserveListResponse reserves memory for the response that lists page until the request ends, and returns
// its estimated size. While slow clients hold the memory it truncates page, as S3 permits.
func (r *request) reserveListResponse(page *object.ListPage) int {
	for {
		size := 0
		for index := range page.Entries {
			size += listEntryBytes + estimateEscapedLength(page.Entries[index].Key)
		}
		if r.reserveResponseFrom(r.memory.listResponses, size) == nil {
			return size
		}
		page.Entries = slices.Clone(page.Entries[:len(page.Entries)/2])
		page.IsTruncated = true
	}
}

// estimateEscapedLength bounds the length of key in XML or URL encoding.
func estimateEscapedLength(key string) int {
	length := len(key)
	for index := range len(key) {
		length += int(escapeOverheads[key[index]])
	}
	return length
}

var escapeOverheads = func() (overheads [256]uint8) {
	for character := range overheads {
		key := string([]byte{byte(character)})
		length := len(sigv4.AppendEscapedPath(nil, key))
		if character < utf8.RuneSelf {
			length = max(length, len(appendXMLText(nil, key)))
		}
		overheads[character] = uint8(length - 1)
	}
	return overheads
}()

// meteredReader reserves memory for the bytes of a request body as they arrive, so that a slow client holds no more than it has sent.
type meteredReader struct {
	source io.Reader
	pool   *flow.MemoryPool
	// reserveRemainder, unless nil, is called once if pool is exhausted, and covers all but the first coveredBytes of the body.
	reserveRemainder func(coveredBytes int) (*flow.Reservation, error)
	readBytes        int
	reservations     []*flow.Reservation // Of flow.ConnectionBufferBytes each.
	remainder        *flow.Reservation
}

// meterBody returns a reader of an authenticated body of at most maxBytes, which waits for memory if necessary.
func (r *request) meterBody(source io.Reader, maxBytes int) *meteredReader {
	return &meteredReader{source: source, pool: r.memory.requestBodies, reserveRemainder: func(coveredBytes int) (*flow.Reservation, error) {
		return r.waitForMemory(r.memory.bodyRemainders, max(maxBytes-coveredBytes, 0))
	}}
}

// Read implements io.Reader.
func (m *meteredReader) Read(output []byte) (int, error) {
	byteCount, err := m.source.Read(output)
	m.readBytes += byteCount
	for m.remainder == nil {
		coveredBytes := (len(m.reservations) + 1) * flow.ConnectionBufferBytes
		if m.readBytes <= coveredBytes {
			break
		}
		if reservation := m.pool.TryReserve(flow.ConnectionBufferBytes); reservation != nil {
			m.reservations = append(m.reservations, reservation)
			continue
		}
		if m.reserveRemainder == nil {
			return 0, fmt.Errorf("%w: after %d bytes of the body", flow.ErrMemoryExhausted, m.readBytes)
		}
		var reserveErr error
		if m.remainder, reserveErr = m.reserveRemainder(coveredBytes); reserveErr != nil {
			return 0, reserveErr
		}
	}
	return byteCount, err
}

func (m *meteredReader) release() {
	for _, reservation := range m.reservations {
		reservation.Release()
	}
	m.remainder.Release()
}
