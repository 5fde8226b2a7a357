package s3client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/history"
)

const testPartSize, testPartConcurrency = 100, 4

// putThroughServer uploads partCount parts to a server that answers each part with handlePart, and
// returns the response and the method of the request that ended the upload.
func putThroughServer(t *testing.T, partCount int64, handlePart http.HandlerFunc) (Response, string) {
	var finalMethod atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch query := request.URL.Query(); {
		case query.Has("uploads"):
			fmt.Fprint(writer, "<UploadId>1</UploadId>")
		case query.Has("partNumber"):
			handlePart(writer, request)
		default:
			finalMethod.Store(request.Method)
			fmt.Fprint(writer, "<ETag>1</ETag>")
		}
	}))
	defer server.Close()
	client, err := New(Config{Endpoints: []string{server.URL}, Bucket: "photos", Timeout: 10 * time.Second, PartSize: testPartSize, PartConcurrency: testPartConcurrency})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	response := client.Put("key", 1, partCount*testPartSize)
	method, _ := finalMethod.Load().(string)
	return response, method
}

func TestPartsAreUploadedConcurrently(t *testing.T) {
	var arrivedCount atomic.Int32
	allArrived := make(chan struct{})
	response, finalMethod := putThroughServer(t, 3*testPartConcurrency, func(_ http.ResponseWriter, request *http.Request) {
		if arrivedCount.Add(1) == testPartConcurrency {
			close(allArrived)
		}
		select {
		case <-allArrived:
		case <-request.Context().Done():
		}
	})
	if response.Outcome != history.OK || finalMethod != http.MethodPost || arrivedCount.Load() != 3*testPartConcurrency {
		t.Errorf("response %+v after %d parts and a final %q, expected a completed upload", response, arrivedCount.Load(), finalMethod)
	}
}

func TestRefusedPartStopsAndAbortsTheUpload(t *testing.T) {
	var arrivedCount atomic.Int32
	response, finalMethod := putThroughServer(t, 100, func(writer http.ResponseWriter, _ *http.Request) {
		arrivedCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	if response.Outcome != history.Refused || finalMethod != http.MethodDelete || arrivedCount.Load() > testPartConcurrency {
		t.Errorf("response %+v after %d parts and a final %q, expected a refusal and an abort", response, arrivedCount.Load(), finalMethod)
	}
}
