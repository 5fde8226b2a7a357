package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

func TestCase14ConcurrentConditionalWritesHaveOneWinner(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		raceWriters := func(name, value string) (etag string) {
			responses := runConcurrently(12, func(index int) response {
				return c.send("PUT", "key", "", fmt.Appendf(nil, "%s %s %d", name, value, index), name, value)
			})
			for index, response := range responses {
				switch {
				case response.status == 200 && etag == "":
					etag = response.header.Get("ETag")
					c.expectContent("key", fmt.Sprintf("%s %s %d", name, value, index))
				case response.status == 409:
					response.expectError(409, "ConditionalRequestConflict")
				default:
					response.expectError(412, "PreconditionFailed")
				}
			}
			if etag == "" {
				t.Fatalf("%s: no request succeeded", name)
			}
			return etag
		}
		etag := raceWriters("If-Match", raceWriters("If-None-Match", "*"))
		raceWriters("If-Match", `"other", `+etag)
		c.send("DELETE", "key", "", nil, "If-Match", etag).expectError(412, "PreconditionFailed")
	})
}

func (c client) putChunked(key, framedBody string, size int, headers ...string) response {
	headers = append(headers, "x-amz-trailer", "x-amz-checksum-crc32", "x-amz-decoded-content-length", strconv.Itoa(size))
	return c.execute(c.sign(c.newRequest("PUT", key, "", []byte(framedBody), headers...), sigv4.StreamingUnsignedTrailer))
}

func frameChunked(content, crc32 string) string {
	return fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(content), content, crc32)
}

func TestCase15InvalidTrailerOrFramingStoresNothing(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		valid := frameChunked("content", computeChecksum(checksum.CRC32, "content"))
		c.putChunked("key", frameChunked("content", "AAAAAA=="), 7).expectError(400, "BadDigest")
		c.putChunked("key", "7\r\ncontent\r\n0\r\n\r\n", 7).expectError(400, "MalformedTrailerError")
		c.putChunked("key", strings.Replace(valid, "crc32", "sha1", 1), 7).expectError(400, "MalformedTrailerError")
		for _, size := range []int{0, 6, 8} {
			c.putChunked("key", valid, size).expectError(400, "IncompleteBody")
		}
		for length := range len("7\r\ncontent\r\n0\r\n") {
			c.putChunked("key", valid[:length], 7).expectError(400, "IncompleteBody")
		}
		c.putChunked("key", valid[:len(valid)-6], 7).expectError(400, "IncompleteBody")
		c.expectAbsent("key")
		c.putChunked("key", valid, 7).expectStatus(200)
		c.expectContent("key", "content")
	})
}

func TestCase16RepresentationHeadersPersist(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		compressed := "\x1f\x8b\x08 opaque"
		headers := []string{"Cache-Control", "max-age=60", "Content-Disposition", `attachment; filename="é.jpg"`, "Content-Language", "de",
			"Expires", "Thu, 01 Jan 2037 00:00:00 GMT", "Content-Type", "image/jpeg", "x-amz-meta-camera", "two  spaces é"}
		c.putChunked("key", frameChunked(compressed, computeChecksum(checksum.CRC32, compressed)), len(compressed),
			append([]string{"Content-Encoding", "gzip, aws-chunked"}, headers...)...).expectStatus(200)
		response := c.get("key").expectBody(compressed).expectHeader("Content-Encoding", "gzip")
		for index := 0; index < len(headers); index += 2 {
			response.expectHeader(headers[index], headers[index+1])
		}
	})
}

// rawConnection controls the bytes of requests on one connection.
type rawConnection struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func (c client) dial(request *http.Request) rawConnection {
	conn, err := c.cluster.dial(c.t.Context(), "tcp", request.URL.Host)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	return rawConnection{conn, c.t, bufio.NewReader(conn)}
}

func (r rawConnection) closeWrite() {
	_ = r.Conn.(interface{ CloseWrite() error }).CloseWrite() // The response shows a failure.
}

func (r rawConnection) writeHead(request *http.Request, contentLength int64) {
	var head bytes.Buffer
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", request.Method, request.URL.RequestURI(), request.Host, contentLength)
	_ = request.Header.Write(&head)
	r.writeText(head.String() + "\r\n")
}

func (r rawConnection) writeText(text string) {
	if _, err := io.WriteString(r, text); err != nil {
		r.t.Fatal(err)
	}
}

func (r rawConnection) readResponse() response {
	httpResponse, err := http.ReadResponse(r.reader, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	body, err := io.ReadAll(httpResponse.Body)
	return response{r.t, "raw request", httpResponse.StatusCode, httpResponse.Header, body, err}
}

func TestCase17EmptyPutGetsContinue(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		request := c.sign(c.newRequest("PUT", "key", "", nil, "Expect", "100-continue"), sigv4.UnsignedPayload)
		conn := c.dial(request)
		for _, content := range []string{"", "content"} {
			conn.writeHead(request, int64(len(content)))
			conn.readResponse().expectStatus(100)
			conn.writeText(content)
			conn.readResponse().expectStatus(200)
			c.expectContent("key", content)
		}
	})
}

func TestCase23DeleteObjects(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("a", " b&", "kept")
		body := formatDeleteRequest("a", " b&amp;", "absent")
		c.send("POST", "", "delete", []byte(body), "x-amz-checksum-crc32", "AAAAAA==").expectError(400, "BadDigest")
		c.send("POST", "", "delete", []byte(body), "Content-MD5", computeContentMD5("")).expectError(400, "BadDigest")
		tooMany := formatDeleteRequest(strings.Fields(strings.Repeat("kept ", 1001))...)
		c.send("POST", "", "delete", []byte(tooMany)).expectError(400, "MalformedXML")
		expectEqual(t, c.list("").Keys, " b&", "a", "kept")
		var result struct {
			Keys []string `xml:"Deleted>Key"`
		}
		c.send("POST", "", "delete", []byte(body), "x-amz-checksum-crc32", computeChecksum(checksum.CRC32, body)).expectStatus(200).decode(&result)
		expectEqual(t, result.Keys, "a", " b&", "absent")
		expectEqual(t, c.list("").Keys, "kept")
	})
}

func TestBodyMustMatchSignedHash(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, content := range []string{"", "altered"} {
			c.execute(c.sign(c.newRequest("PUT", "key", "", []byte(content)), computeSHA256([]byte("content")))).expectError(400, "XAmzContentSHA256Mismatch")
		}
		c.execute(c.sign(c.newRequest("PUT", "key", "", nil), "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD")).expectError(400, "InvalidArgument")
		c.expectAbsent("key")
	})
}

func TestUnsupportedFeatureNeverRunsAsObjectOperation(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content")
		for _, query := range []string{"torrent", "torrent=x", "renameObject", "futureFeature=1", "uploads"} {
			for _, method := range []string{"PUT", "DELETE"} {
				c.send(method, "key", query, nil).expectError(501, "NotImplemented")
			}
		}
		for _, header := range []string{"x-amz-write-offset-bytes", "x-amz-server-side-encryption-customer-algorithm", "x-amz-server-side-encryption-aws-kms-key-id", "x-amz-grant-read"} {
			c.send("PUT", "key", "", nil, header, "7").expectError(501, "NotImplemented")
		}
		for _, query := range []string{"acl", "acl=x"} {
			c.send("PUT", "key", query, nil, "x-amz-acl", "private").expectStatus(200)
			c.send("DELETE", "key", query, nil).expectError(501, "NotImplemented")
		}
		c.send("PUT", "key", "partNumber=1", nil).expectError(405, "MethodNotAllowed")
		c.send("PUT", "key", "partNumber=1&uploadId=", nil).expectError(404, "NoSuchUpload")
		c.send("DELETE", "key", "uploadId=", nil).expectError(404, "NoSuchUpload")
		c.send("DELETE", "key", "versionId=3", nil).expectError(400, "InvalidArgument")
		c.send("GET", "key", "torrent", nil).expectError(501, "NotImplemented")
		c.send("DELETE", "", "website", nil).expectError(501, "NotImplemented")
		c.expectContent("key", "content")
	})
}

func TestOversizedRequestIsRefusedBeforeItsBody(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for code, test := range map[string]struct {
			request *http.Request
			size    int64
		}{
			"EntityTooLarge":               {c.newRequest("PUT", "key", "", nil), 5<<30 + 1},
			"MaxMessageLengthExceeded":     {c.newRequest("POST", "", "delete", nil), 4<<20 + 1},
			"MetadataTooLarge":             {c.newRequest("PUT", "key", "", nil, "x-amz-meta-a", strings.Repeat("x", 2048)), 1},
			"RequestHeaderSectionTooLarge": {c.newRequest("PUT", "key", "", nil, "Padding", strings.Repeat("x", 32<<10)), 1},
		} {
			conn := c.dial(test.request)
			conn.writeHead(c.sign(test.request, sigv4.UnsignedPayload), test.size)
			conn.readResponse().expectError(400, code)
		}
		c.put("key", "", "x-amz-meta-a", strings.Repeat("x", 2047))
	})
}
