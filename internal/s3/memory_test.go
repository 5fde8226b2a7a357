package s3

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
)

func TestUnsentListingsStayWithinTheirMemory(t *testing.T) {
	const memoryLimit, requestCount = 128 << 20, 50
	h := &handler{memory: newDocumentMemory(memoryLimit)}
	entries := slices.Repeat([]object.ListEntry{{Key: strings.Repeat("&k", 500)}}, maxPageEntries)
	heldBytes := 0
	for index := range requestCount {
		page := object.ListPage{Entries: entries}
		(&request{handler: h}).reserveListResponse(&page)
		if len(page.Entries) == 0 || page.IsTruncated != (len(page.Entries) < len(entries)) || index == 0 && page.IsTruncated {
			t.Fatalf("page %d has %d entries, and IsTruncated is %t", index, len(page.Entries), page.IsTruncated)
		}
		heldBytes += len(page.Entries) * len(appendXMLText(nil, entries[0].Key))
	}
	if limit := memoryLimit/16 + requestCount*flow.ConnectionBufferBytes; heldBytes > limit {
		t.Errorf("the responses hold %d bytes, expected at most %d", heldBytes, limit)
	}
}

func TestXMLBodiesAreChargedAsTheyArrive(t *testing.T) {
	const poolBytes = 1 << 20
	pool := flow.NewMemoryPool(poolBytes)
	for _, size := range []int{2 * poolBytes, poolBytes} {
		body := meteredReader{source: strings.NewReader(strings.Repeat(" ", size)), pool: pool}
		_, err := io.ReadAll(&body)
		body.release()
		if errors.Is(err, flow.ErrMemoryExhausted) != (size > poolBytes) {
			t.Errorf("a body of %d bytes with a pool of %d: error %v", size, poolBytes, err)
		}
	}
}

func TestLargeResponsesAreRefusedWhileUnsentOnesHoldTheMemory(t *testing.T) {
	h := &handler{memory: newDocumentMemory(128 << 20)}
	size := estimateDeleteResponse(slices.Repeat([]deleteEntry{{key: strings.Repeat("&", maxKeyBytes)}}, maxDeleteKeys))
	first, second := &request{handler: h}, &request{handler: h}
	if err := first.reserveResponse(size); err != nil {
		t.Fatal(err)
	}
	if err := second.reserveResponse(size); !errors.Is(err, flow.ErrMemoryExhausted) {
		t.Errorf("a second response of %d bytes: error %v, expected ErrMemoryExhausted", size, err)
	}
	first.responseMemory.Release()
	if err := second.reserveResponse(size); err != nil {
		t.Errorf("after the release of the first response: %v", err)
	}
}

func TestUnsentListingsRefuseNoOtherResponse(t *testing.T) {
	h := &handler{memory: newDocumentMemory(128 << 20)}
	for range 100 {
		(&request{handler: h}).reserveListResponse(&object.ListPage{Entries: make([]object.ListEntry, maxPageEntries)})
	}
	if err := (&request{handler: h}).reserveResponse(100 * listEntryBytes); err != nil {
		t.Error(err)
	}
}

func TestDocumentOfAHandlerWithoutAReservationIsCharged(t *testing.T) {
	const memoryLimit = 128 << 20
	h, document := &handler{memory: newDocumentMemory(memoryLimit)}, make([]byte, maxLifecycleBytes)
	if err := (&request{handler: h}).reserveResponse(memoryLimit/16 - len(document) + 1); err != nil {
		t.Fatal(err)
	}
	r := &request{handler: h, http: &http.Request{Method: http.MethodGet}}
	if err := r.writeXMLBytes(http.StatusOK, document); !errors.Is(err, flow.ErrMemoryExhausted) {
		t.Errorf("a document of %d bytes beside unsent responses: error %v, expected ErrMemoryExhausted", len(document), err)
	}
}

// Each body would wait for the memory of the others if it queued for one part at a time.
func TestConcurrentLargeXMLBodiesAllObtainMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{memory: newDocumentMemory(128 << 20)}
		var requests sync.WaitGroup
		for range 16 {
			requests.Go(func() {
				body := (&request{handler: h, ctx: t.Context()}).meterBody(strings.NewReader(strings.Repeat(" ", maxXMLBytes)), maxXMLBytes)
				defer body.release()
				for buffer, err := make([]byte, maxXMLBytes/16), error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
					if _, err = body.Read(buffer); err != nil && !errors.Is(err, io.EOF) {
						t.Error(err)
					}
				}
			})
		}
		requests.Wait()
	})
}

func TestCompletionsWaitOnlyForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &request{handler: &handler{memory: newDocumentMemory(128 << 20)}, ctx: t.Context()}
		for r.memory.deletions.TryReserve(deletionBytesPerEntry) != nil {
		}
		if _, err := r.reserveParts(object.MaxPartCount); err != nil {
			t.Fatalf("a completion beside bulk deletions: %v", err)
		}
		if _, err := r.reserveParts(object.MaxPartCount); !errors.Is(err, flow.ErrMemoryExhausted) {
			t.Errorf("a second completion of %d parts: error %v, expected ErrMemoryExhausted", object.MaxPartCount, err)
		}
	})
}
