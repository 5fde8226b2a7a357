package s3

import (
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
	// deletionMemoryTimeout is how long DeleteObjects waits for earlier ones before it is refused.
	deletionMemoryTimeout = 5 * time.Second
)

// documentMemory bounds the memory of listings, XML bodies and their deletions. Requests queue only for listReads,
// deletions and lifecycleChanges, which none holds while it waits for its client.
type documentMemory struct {
	listReads, listResponses, responses, requestBodies, deletions *flow.MemoryPool
	// lifecycleChanges counts the XML bytes of the lifecycle configurations that are being parsed or committed. It is
	// small, because every node receives each of them, and the budget of configurations counts only committed ones.
	lifecycleChanges *flow.MemoryPool
}

func newDocumentMemory(memoryLimit int64) documentMemory {
	return documentMemory{
		listReads:     flow.NewMemoryPool(memoryLimit / 16),
		listResponses: flow.NewMemoryPool(memoryLimit / 16),
		responses:     flow.NewMemoryPool(memoryLimit / 16),
		requestBodies: flow.NewMemoryPool(max(memoryLimit/16, 4*maxXMLBytes)),
		deletions:     flow.NewMemoryPool(max(memoryLimit/16, maxDeleteKeys*(deletionBytesPerEntry+goroutineBytes))),

		lifecycleChanges: flow.NewMemoryPool(max(memoryLimit/1024, maxLifecycleBytes)),
	}
}

// reserveResponse reserves size bytes for a response until the request ends.
func (r *request) reserveResponse(size int) error {
	return r.reserveResponseFrom(r.memory.responses, size)
}

func (r *request) reserveResponseFrom(pool *flow.MemoryPool, size int) error {
	if size <= flow.ConnectionBufferBytes {
		return nil
	}
	r.responseMemory = pool.TryReserve(size)
	if r.responseMemory == nil {
		return fmt.Errorf("%w: a response needs %d bytes", flow.ErrMemoryExhausted, size)
	}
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

// meteredReader reserves memory for the bytes of a request body as they arrive.
type meteredReader struct {
	source       io.Reader
	pool         *flow.MemoryPool
	readBytes    int
	reservations []*flow.Reservation // Of flow.ConnectionBufferBytes each.
}

// Read implements io.Reader.
func (m *meteredReader) Read(output []byte) (int, error) {
	byteCount, err := m.source.Read(output)
	m.readBytes += byteCount
	for m.readBytes > (len(m.reservations)+1)*flow.ConnectionBufferBytes {
		reservation := m.pool.TryReserve(flow.ConnectionBufferBytes)
		if reservation == nil {
			return 0, fmt.Errorf("%w: after %d bytes of an XML body", flow.ErrMemoryExhausted, m.readBytes)
		}
		m.reservations = append(m.reservations, reservation)
	}
	return byteCount, err
}

func (m *meteredReader) release() {
	for _, reservation := range m.reservations {
		reservation.Release()
	}
}
