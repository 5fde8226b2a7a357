package s3_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	pastDate   = "Mon, 01 Jan 2001 00:00:00 GMT"
	futureDate = "Fri, 01 Jan 2100 00:00:00 GMT"
)

func TestHeaderOrParameterIsHonoredOrRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("source")
		etag, source := c.put("key", "original"), c.bucket+"/source"
		part := c.createUpload("key").query + "&partNumber=1"
		for _, test := range []struct {
			methods, query string
			headers        []string
			status         int
			code           string
		}{
			{"PUT DELETE GET", "", []string{"If-Unmodified-Since", pastDate}, 412, "PreconditionFailed"},
			{"PUT DELETE", "", []string{"If-Unmodified-Since", "2001-01-01"}, 400, "InvalidArgument"},
			{"PUT DELETE", "", []string{"If-Unmodified-Since", futureDate, "If-Unmodified-Since", pastDate}, 400, "InvalidArgument"},
			{"PUT DELETE", "", []string{"If-Modified-Since", futureDate}, 501, "NotImplemented"},
			{"PUT DELETE GET", "", []string{"If-Match", ""}, 412, "PreconditionFailed"},
			{"PUT DELETE GET", "", []string{"If-Match", `""`}, 412, "PreconditionFailed"},
			{"PUT DELETE", "", []string{"If-None-Match", `"other"`, "If-None-Match", etag}, 412, "PreconditionFailed"},
			{"PUT DELETE", "", []string{"If-None-Match", ""}, 400, "InvalidArgument"},
			{"PUT", part, []string{"If-Match", `"other"`}, 501, "NotImplemented"},
			{"POST", "uploads", []string{"If-None-Match", "*"}, 501, "NotImplemented"},
			{"PUT", "", []string{"Content-Range", "bytes 0-2/8"}, 400, "InvalidRequest"},
			{"PUT DELETE", "", []string{"Range", "bytes=0-2"}, 501, "NotImplemented"},
			{"PUT", "", []string{"Content-MD5", computeContentMD5(""), "Content-MD5", computeContentMD5("other")}, 400, "InvalidArgument"},
			{"PUT", "", []string{"x-amz-checksum-crc32", ""}, 400, "InvalidArgument"},
			{"PUT", "", []string{"x-amz-checksum-type", "COMPOSITE"}, 400, "InvalidRequest"},
			{"PUT", "", []string{"x-amz-server-side-encryption", "", "x-amz-server-side-encryption", "AES256"}, 400, "InvalidArgument"},
			{"PUT", "x-amz-acl=public-read-write", []string{"x-amz-acl", "private"}, 400, "InvalidArgument"},
			{"PUT DELETE GET", "", []string{"x-amz-future-feature", "on"}, 501, "NotImplemented"},
			{"PUT DELETE", "", []string{"x-amz-expected-bucket-owner", ""}, 400, "InvalidArgument"},
			{"PUT", "", []string{"x-amz-copy-source-if-match", etag}, 501, "NotImplemented"},
			{"PUT", "", []string{"x-amz-copy-source", source, "x-amz-copy-source-range", "bytes=0-1"}, 501, "NotImplemented"},
			{"PUT", "", []string{"x-amz-copy-source", source, "x-amz-copy-source-if-match", ""}, 412, "PreconditionFailed"},
			{"PUT", "", []string{"x-amz-copy-source", source, "x-amz-source-expected-bucket-owner", "other"}, 403, "AccessDenied"},
			{"PUT", "", []string{"x-amz-copy-source", source, "If-Unmodified-Since", pastDate}, 412, "PreconditionFailed"},
			{"PUT", "", []string{"x-amz-copy-source", c.bucket + "/key", "x-amz-metadata-directive", "REPLACE", "If-Unmodified-Since", pastDate}, 412, "PreconditionFailed"},
			{"DELETE GET", "versionId=", nil, 400, "InvalidArgument"},
			{"DELETE GET", "versionId=null&versionId=7", nil, 400, "InvalidArgument"},
			{"PUT", part + "&partNumber=2", nil, 400, "InvalidArgument"},
		} {
			for method := range strings.FieldsSeq(test.methods) {
				actual := c.send(method, "key", test.query, nil, test.headers...)
				actual.description += fmt.Sprintf(" %q", test.headers)
				actual.expectError(test.status, test.code)
			}
		}
		for _, query := range []string{"list-type=3", "list-type=2&marker=key", "start-after=key", "prefix=a&prefix=k"} {
			c.send("GET", "", query, nil).expectError(400, "InvalidArgument")
		}
		c.get("key", "If-None-Match", `"other"`, "If-None-Match", etag).expectStatus(304)
		c.expectContent("key", "original")
		c.put("key", "replaced", "If-Unmodified-Since", c.get("key").header.Get("Last-Modified"))
		c.send("DELETE", "key", "", nil, "If-Unmodified-Since", futureDate).expectStatus(204)
		c.expectAbsent("key")
	})
}

func TestAmbiguousBodyFramingIsRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, headers := range [][]string{{"Content-Encoding", "aws-chunked"}, {"x-amz-decoded-content-length", "3"}} {
			request := c.newRequest("PUT", "key", "", []byte("3\r\nnew\r\n0\r\n\r\n"), headers...)
			c.execute(c.sign(request, sigv4.UnsignedPayload)).expectError(400, "InvalidRequest")
		}
		// net/http always declares the length of a PUT.
		request := c.presign(c.newRequest("PUT", "key", "", nil), time.Now())
		connection := c.dial(request)
		connection.writeText(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\n\r\n", request.URL.RequestURI(), request.URL.Host))
		connection.readResponse().expectStatus(411)
		c.expectAbsent("key")
	})
}

func TestDeleteObjectsHonorsOrRefusesEachElement(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("key")
		deleteWith := func(element string) response {
			return c.send("POST", "", "delete", []byte("<Delete><Object>"+element+"<Key>key</Key></Object></Delete>"))
		}
		for element, code := range map[string]string{"<ETag/>": "PreconditionFailed", `<ETag>""</ETag>`: "PreconditionFailed", "<Size/>": "NotImplemented"} {
			var result struct {
				Codes []string `xml:"Error>Code"`
			}
			deleteWith(element).expectStatus(200).decode(&result)
			expectEqual(t, result.Codes, code)
		}
		deleteWith("<Key>other</Key>").expectError(400, "MalformedXML")
		deleteWith("<Etag>other</Etag>").expectError(400, "MalformedXML")
		c.expectContent("key", "key")
		c.send("PUT", "", "", []byte("<CreateBucketConfiguration><Bucket><Type>Directory</Type></Bucket></CreateBucketConfiguration>")).expectError(501, "NotImplemented")
	})
}

func TestFormFieldIsHonoredOrRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("key")
		for _, test := range []struct {
			name, value string
			status      int
		}{
			{"x-amz-tagging", "a=b&a=c", 400}, {"tagging", "<Tagging/>", 400}, {"x-amz-acl", "public-read-write", 501},
			{"x-amz-server-side-encryption", "aws:kms", 501}, {"x-amz-expected-bucket-owner", "other", 403}, {"If-None-Match", "*", 412},
		} {
			conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "key"}, {%q: %q}`, c.bucket, test.name, test.value)
			c.postForm(time.Hour, conditions, "replaced", "key", "key", test.name, test.value).expectStatus(test.status)
		}
		c.expectContent("key", "key")
	})
}

func TestCompletionVerifiesChecksumTypeAndAlgorithm(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		u := c.createUpload("key", "x-amz-checksum-algorithm", "CRC32")
		part := u.putPart(1, "content")
		addChecksum := func(algorithm string) string {
			return strings.Replace(part, "<Part>", fmt.Sprintf("<Part><Checksum%s>%s</Checksum%[1]s>", algorithm, computeChecksum(checksum.CRC32, "content")), 1)
		}
		u.complete(addChecksum("CRC32C")).expectError(400, "InvalidPart")
		u.complete(part, "x-amz-checksum-type", "FULL_OBJECT").expectError(400, "BadDigest")
		var result struct {
			Location string
			Listed   struct{ ChecksumAlgorithm, ChecksumType string } `xml:"Contents"`
		}
		u.complete(addChecksum("CRC32"), "x-amz-checksum-type", "COMPOSITE", "X-Forwarded-Proto", "https").expectStatus(200).decode(&result)
		c.send("GET", "", "", nil).decode(&result)
		scheme, _, _ := strings.Cut(result.Location, ":")
		expectEqual(t, []string{scheme, result.Listed.ChecksumAlgorithm, result.Listed.ChecksumType}, "https", "CRC32", "COMPOSITE")
	})
}

// The JavaScript SDK v2 signs headers, and then moves them into the query.
func TestPresignedHeadersApplyFromQuery(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		sendPresigned := func(content string) response {
			digest := computeContentMD5("content")
			query := "Content-Type=image%2Fjpeg&x-amz-meta-camera=test&Content-MD5=" + url.QueryEscape(digest)
			request := c.presign(c.newRequest("PUT", "key", query, []byte(content), "x-amz-meta-camera", "test", "Content-MD5", digest), time.Now())
			request.Header = http.Header{"Content-Type": {"text/plain"}}
			return c.execute(request)
		}
		sendPresigned("altered").expectError(400, "BadDigest")
		sendPresigned("content").expectStatus(200)
		c.get("key").expectHeader("Content-Type", "image/jpeg").expectHeader("x-amz-meta-camera", "test")
	})
}

func TestErrorsNameTheirRemedy(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		var document struct {
			Message, RequestTime, MaxAllowedSkewMilliseconds string
			ServerTime                                       time.Time
		}
		c.execute(c.newRequest("PUT", "key", "AWSAccessKeyId=a&Signature=b&Expires=1", nil)).expectError(400, "InvalidRequest").decode(&document)
		if !strings.Contains(document.Message, "s3v4") {
			t.Errorf("message %q, expected the name of boto3's setting", document.Message)
		}
		request, signingTime := c.newRequest("GET", "key", "", nil), time.Now().UTC().Add(-time.Hour)
		if err := c.newSigner().Sign(request, sigv4.UnsignedPayload, signingTime); err != nil {
			t.Fatal(err)
		}
		c.execute(request).expectError(403, "RequestTimeTooSkewed").decode(&document)
		expectEqual(t, []string{document.RequestTime, document.MaxAllowedSkewMilliseconds}, signingTime.Format(sigv4.TimeFormat), "900000")
		expectEqual(t, []time.Duration{document.ServerTime.Sub(signingTime).Round(time.Hour)}, time.Hour)
		c.send("PATCH", "key", "", nil).expectError(405, "MethodNotAllowed").expectHeader("Allow", "GET, HEAD, PUT, DELETE, OPTIONS")
	})
}

func TestUnknownXMLElementsAreRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content")
		u := c.createUpload("key")
		const rule = "<AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
		putCORS := func(children string) response {
			return c.send("PUT", "", "cors", []byte("<CORSConfiguration>"+children+"</CORSConfiguration>"))
		}
		for _, refused := range []response{
			c.send("POST", "", "delete", []byte("<Delete><Object><Key>key</Key></Object><ETag>other</ETag></Delete>")),
			c.send("POST", "", "delete", []byte("<Delete><Object><Key>key<b>suffix</b></Key></Object></Delete>")),
			u.complete(u.putPart(1, "first") + "<Parts>" + u.putPart(2, "second") + "</Parts>"),
			putCORS("<CORSRule>" + rule + "</CORSRule><CorsRule>" + rule + "</CorsRule>"),
			putCORS("<CORSRule>" + rule + "<ExposeHeaders>ETag</ExposeHeaders></CORSRule>"),
		} {
			refused.expectError(400, "MalformedXML")
		}
		c.expectContent("key", "content")
	})
}
