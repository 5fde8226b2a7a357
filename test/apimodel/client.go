package apimodel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// response is the result of one request. Its status is 0 if it did not arrive whole.
type response struct {
	start, end int64
	status     int
	errorCode  string
	header     http.Header
	// body is also set if the transfer failed midway.
	body []byte
	err  error
}

func (r response) isSuccess() bool { return r.status/100 == 2 }

// hadNoEffect reports an answer that docs/durability.md promises to be without effect.
func (r response) hadNoEffect() bool {
	return r.status/100 == 4 || r.status == http.StatusServiceUnavailable
}

func (r response) getError() error {
	if r.isSuccess() || r.err != nil {
		return r.err
	}
	return fmt.Errorf("status %d %s", r.status, r.errorCode)
}

func (w *Workload) send(method, key string, header http.Header, body []byte) response {
	return w.sendToBucket(bucket, method, key, header, body)
}

// sendToBucket sends one request, once, to the next endpoint. An empty key addresses the bucket.
func (w *Workload) sendToBucket(bucketName, method, key string, header http.Header, body []byte) (result response) {
	result.start = w.clock.Now()
	defer func() { result.end = w.clock.Now() }()
	ctx, cancel := context.WithTimeout(context.Background(), w.config.Timeout)
	defer cancel()
	endpoint := w.config.Endpoints[w.requestCount.Add(1)%uint64(len(w.config.Endpoints))]
	request, err := http.NewRequestWithContext(ctx, method, endpoint+"/"+bucketName+"/"+key, bytes.NewReader(body))
	if err == nil {
		maps.Copy(request.Header, header)
		err = w.signer.Sign(request, sigv4.UnsignedPayload, time.Now())
	}
	var received *http.Response
	if err == nil {
		received, err = w.transport.RoundTrip(request)
	}
	if err != nil {
		return response{start: result.start, err: err}
	}
	defer received.Body.Close()
	result.header = received.Header
	if result.body, result.err = io.ReadAll(received.Body); result.err == nil {
		result.status = received.StatusCode
	}
	var document struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	if (method == http.MethodGet && received.StatusCode/100 == 2) || xml.Unmarshal(result.body, &document) != nil {
		return result
	}
	result.errorCode = document.Code
	if result.isSuccess() { // As in Amazon S3, a copy that takes long reports its error in the body of a 200.
		statuses := map[string]int{"SlowDown": http.StatusServiceUnavailable, "PreconditionFailed": http.StatusPreconditionFailed, noSuchKey: http.StatusNotFound}
		result.status = cmp.Or(statuses[document.Code], http.StatusInternalServerError)
	}
	return result
}
