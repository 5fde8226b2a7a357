package s3_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestChunkedCodingDoesNotCancelASignedLength(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	request := c.presign(c.newRequest("PUT", "key", "", []byte("abc"), "Content-Length", "3"), time.Now())
	request.Header.Set("Transfer-Encoding", "chunked")
	request.Header.Del("Content-Length") // writeHead sends it.
	conn := c.dial(request)
	conn.writeHead(request, 3)
	conn.writeText("7\r\ncontent\r\n0\r\n\r\n")
	conn.readResponse().expectError(403, "SignatureDoesNotMatch")
	c.expectAbsent("key")
}

func TestUnsignedIfRangeDoesNotCancelASignedRange(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	for etag, expected := range map[string]int{c.put("key", "content"): 206, `"other"`: 403} {
		request := c.presign(c.newRequest("GET", "key", "", nil, "Range", "bytes=0-1"), time.Now())
		request.Header.Set("If-Range", etag)
		c.execute(request).expectStatus(expected)
	}
}

func TestUnsignedIfMatchDoesNotCancelASignedCondition(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	c.put("key", "content")
	conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "key"}, {"If-Match": "other"}`, c.bucket)
	for request, expected := range map[*http.Request]int{
		c.presign(c.newRequest("PUT", "key", "", nil, "If-Unmodified-Since", pastDate), time.Now()):    403,
		c.presign(c.newRequest("DELETE", "key", "", nil, "If-Unmodified-Since", pastDate), time.Now()): 403,
		c.newFormRequest(time.Hour, conditions, "new", "key", "key", "If-Match", "other"):              400,
	} {
		request.Header.Set("If-Match", "*")
		c.execute(request).expectStatus(expected)
	}
	c.expectContent("key", "content")
}
