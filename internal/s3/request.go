package s3

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/session/sessionpb"
)

// errClientWrite marks a failure to send the response, which is not a server fault.
var errClientWrite = errors.New("write to client")

// request is the state of one S3 request.
type request struct {
	*handler
	ctx       context.Context
	http      *http.Request
	id        string
	startTime time.Time

	// Set by route.
	bucketName, key string
	query           sigv4.Query
	operation       operation

	// Set by admit.
	clusterMap    *cluster.Map
	isMapFresh    bool
	authorization sigv4.Authorization
	// accessKey is the key that has signed, or the issuer of claims. It is nil in an anonymous request.
	accessKey *clusterpb.AccessKey
	// claims is nil without a session.
	claims    *sessionpb.Claims
	principal policy.Principal
	// formFields is nil outside a POST form.
	formFields map[string]string
	bucket     *clusterpb.Bucket
	conditions preconditions
	// isAdmitted means that the principal is known, and has passed authorize.
	isAdmitted bool
	// passedChecks holds the further conditions of requireCheck.
	passedChecks []func() error
	// sessionMatchStepCount is the cost of the evaluations with a session policy.
	sessionMatchStepCount atomic.Int64

	payload      payload
	isBodyOpened bool
	// deleteEntries holds the outcomes of DeleteObjects, for the trace.
	deleteEntries []deleteEntry

	writer http.ResponseWriter
	// status is zero until the response headers are final.
	status    int
	sentBytes int64
	// isCopyEncrypted means that the result of the copy in progress is certain to be encrypted.
	isCopyEncrypted bool
	// isKeepaliveSent means that sendKeepalive has sent the status.
	isKeepaliveSent bool
	// copyVersionID is the object.Content.VersionID of CopyObject, whose headers can precede its commit.
	copyVersionID uint64
	// expectsVersionID means that those headers name copyVersionID. The commit requires that they are right.
	expectsVersionID bool
	// headerValues backs the one-element slices of the response headers.
	headerValues     [10]string
	headerValueCount int
	// responseMemory, if not nil, is released when the request ends.
	responseMemory *flow.Reservation
	// hasResponseMemory is set once the handler has accounted for its response, which may have needed no reservation.
	hasResponseMemory bool
}

func newRequest(h *handler, writer http.ResponseWriter, httpRequest *http.Request) *request {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], h.lastRequestID.Add(1))
	var text [16]byte
	hex.Encode(text[:], number[:])
	return &request{handler: h, ctx: httpRequest.Context(), http: httpRequest, writer: writer, id: string(text[:]), startTime: time.Now(),
		clusterMap: h.source.Map(), operation: operation{name: "Unknown"}}
}

func (r *request) address() object.Address {
	return object.Address{BucketID: r.bucket.Id, Key: r.key, VersionID: r.query.Get("versionId")}
}

// getHeader returns the first value of the request header canonicalName, or "".
func (r *request) getHeader(canonicalName string) string {
	if values := r.http.Header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// parseCount parses the value text of a non-negative integer parameter, which is defaultValue if empty.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, errInvalidArgument.withMessage("%s is %q, expected an integer from 0 to 2147483647.", name, text)
	}
	return int(count), nil
}

// parsePageLimit parses a page size, and reduces it to maxPageEntries.
func parsePageLimit(name, text string) (int, error) {
	limit, err := parseCount(name, text, maxPageEntries)
	return min(limit, maxPageEntries), err
}

// setHeader sets a response header. The name is sent as given: SDKs keep the case of metadata names.
func (r *request) setHeader(name, value string) {
	index := r.headerValueCount
	if index == len(r.headerValues) {
		r.writer.Header()[name] = []string{value}
		return
	}
	r.headerValues[index] = value
	r.headerValueCount++
	r.writer.Header()[name] = r.headerValues[index : index+1 : index+1]
}

func (r *request) setETag(etag string) { r.setHeader("ETag", `"`+etag+`"`) }

// writeStatus makes the response headers final.
func (r *request) writeStatus(status int) {
	r.setHeader("x-amz-request-id", r.id)
	r.setCORSHeaders()
	r.status = status
	r.writer.WriteHeader(status)
}

// writeEmpty sends a response without a body. It returns nil, as the result of an operation.
func (r *request) writeEmpty(status int) error {
	r.writeStatus(status)
	return nil
}

func (r *request) writeBody(data []byte) (int, error) {
	byteCount, err := r.writer.Write(data)
	r.sentBytes += int64(byteCount)
	if err != nil {
		return byteCount, fmt.Errorf("%w: %w", errClientWrite, err)
	}
	return byteCount, nil
}
