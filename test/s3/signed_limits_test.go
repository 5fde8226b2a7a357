package s3_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

func TestChunkedCodingDoesNotCancelASignedLength(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		request := c.presign(c.newRequest("PUT", "key", "", []byte("abc"), "Content-Length", "3"), time.Now())
		request.Header.Set("Transfer-Encoding", "chunked")
		request.Header.Del("Content-Length") // writeHead sends it.
		conn := c.dial(request)
		conn.writeHead(request, 3)
		conn.writeText("7\r\ncontent\r\n0\r\n\r\n")
		conn.readResponse().expectError(403, "SignatureDoesNotMatch")
		c.expectAbsent("key")
	})
}

func TestSignedLengthMayAccompanyASignedDecodedLength(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for content, expected := range map[string]int{"abc": 200, "longer": 400} {
			request := c.newRequest("PUT", "key", "", []byte("abc"), "Content-Length", "3", "x-amz-decoded-content-length", "3", "x-amz-trailer", "x-amz-checksum-crc32")
			request = c.sign(request, sigv4.StreamingUnsignedTrailer)
			request.Header.Set("Transfer-Encoding", "chunked")
			request.Header.Del("Content-Length") // writeHead sends it.
			conn := c.dial(request)
			conn.writeHead(request, 3)
			framed := frameChunked(content, computeChecksum(checksum.CRC32, content))
			conn.writeText(fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(framed), framed))
			conn.readResponse().expectStatus(expected)
		}
		c.expectContent("key", "abc")
	})
}

func TestUnsignedIfRangeDoesNotCancelASignedRange(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for etag, expected := range map[string]int{c.put("key", "content"): 206, `"other"`: 403} {
			request := c.presign(c.newRequest("GET", "key", "", nil, "Range", "bytes=0-1"), time.Now())
			request.Header.Set("If-Range", etag)
			c.execute(request).expectStatus(expected)
		}
	})
}

func TestUnsignedIfMatchDoesNotCancelASignedCondition(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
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
	})
}
