package s3_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/harness"
)

const minPartSize = 5 << 20

var bucketCount atomic.Int32

// client sends requests for one bucket, each to the next gateway, so that every test also checks
// that gateways agree.
type client struct {
	t                    testing.TB
	cluster              *testCluster
	bucket               string
	accessKey, secretKey string
	gatewayIndex         *atomic.Int32
	gatewayStep          int32
	// sessionToken is empty with a permanent key.
	sessionToken string
}

// newBucket returns a client of a new bucket.
func newBucket(t testing.TB, cluster *testCluster) client {
	c := client{t, cluster, fmt.Sprintf("bucket-%d", bucketCount.Add(1)), cluster.AccessKey, cluster.SecretKey, new(atomic.Int32), 1, ""}
	c.gatewayIndex.Store(bucketCount.Load())
	c.send("PUT", "", "", nil).expectStatus(200)
	return c
}

// newBucket returns a client of another new bucket of the same cluster.
func (c client) newBucket() client { return newBucket(c.t, c.cluster) }

// pinToOneGateway returns a client whose consecutive writes share an extent.
func (c client) pinToOneGateway() client {
	c.gatewayStep = 0
	return c
}

func (c client) newSigner() *sigv4.Signer {
	return sigv4.NewSigner(c.accessKey, c.secretKey, c.cluster.Region)
}

// newRequest returns an unsigned request. headers alternates names and values.
func (c client) newRequest(method, key, query string, body []byte, headers ...string) *http.Request {
	endpoint := c.cluster.Endpoints[int(c.gatewayIndex.Add(c.gatewayStep))%len(c.cluster.Endpoints)]
	request, err := http.NewRequest(method, endpoint, bytes.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	request.URL.Path, request.URL.RawQuery = "/"+c.bucket+"/"+key, query
	if c.bucket == "" {
		request.URL.Path = "/" + key
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	return request
}

func (c client) sign(request *http.Request, payloadHash string) *http.Request {
	if c.sessionToken != "" {
		request.Header.Set("X-Amz-Security-Token", c.sessionToken)
	}
	if err := c.newSigner().Sign(request, payloadHash, time.Now()); err != nil {
		c.t.Fatal(err)
	}
	return request
}

func (c client) presign(request *http.Request, signingTime time.Time) *http.Request {
	if c.sessionToken != "" {
		request.URL.RawQuery += "&X-Amz-Security-Token=" + c.sessionToken
	}
	if err := c.newSigner().Presign(request, time.Hour, signingTime); err != nil {
		c.t.Fatal(err)
	}
	return request
}

func (c client) send(method, key, query string, body []byte, headers ...string) response {
	c.t.Helper()
	return c.execute(c.sign(c.newRequest(method, key, query, body, headers...), computeSHA256(body)))
}

// execute may be called from any goroutine: it reports a transport error as status 0.
func (c client) execute(request *http.Request) response {
	result := response{t: c.t, description: request.Method + " " + request.URL.RequestURI()}
	httpResponse, err := c.cluster.transport.RoundTrip(request)
	if result.err = err; err == nil {
		defer httpResponse.Body.Close()
		result.status, result.header = httpResponse.StatusCode, httpResponse.Header
		result.body, result.err = io.ReadAll(httpResponse.Body)
	}
	return result
}

// put stores content and returns its ETag.
func (c client) put(key, content string, headers ...string) string {
	c.t.Helper()
	return c.send("PUT", key, "", []byte(content), headers...).expectStatus(200).header.Get("ETag")
}

func (c client) get(key string, headers ...string) response {
	c.t.Helper()
	return c.send("GET", key, "", nil, headers...)
}

func (c client) expectContent(key, expected string) {
	c.t.Helper()
	c.get(key).expectStatus(200).expectBody(expected)
}

func (c client) expectAbsent(key string) {
	c.t.Helper()
	c.get(key).expectError(404, "NoSuchKey")
}

// putKeys stores each key with itself as content.
func (c client) putKeys(keys ...string) {
	c.t.Helper()
	for _, key := range keys {
		c.put(key, key)
	}
}

// listing has the elements of every listing response.
type listing struct {
	Keys        []string `xml:"Contents>Key"`
	VersionKeys []string `xml:"Version>Key"`
	UploadIDs   []string `xml:"Upload>UploadId"`
	PartNumbers []int    `xml:"Part>PartNumber"`
	Buckets     []string `xml:"Buckets>Bucket>Name"`
	Prefixes    []string `xml:"CommonPrefixes>Prefix"`
	IsTruncated bool
	KeyCount    int

	Prefix, Marker, StartAfter, NextMarker, NextContinuationToken string
	NextKeyMarker, NextUploadIdMarker, NextPartNumberMarker       string
}

func (c client) list(query string) (page listing) {
	c.t.Helper()
	c.send("GET", "", query, nil).expectStatus(200).decode(&page)
	return page
}

type response struct {
	t           testing.TB
	description string
	status      int
	header      http.Header
	body        []byte
	err         error
}

func (r response) expectStatus(expected int) response {
	r.t.Helper()
	if r.status != expected || r.err != nil {
		r.t.Fatalf("%.200s: status %d, error %v, expected %d: %.400q", r.description, r.status, r.err, expected, r.body)
	}
	return r
}

func (r response) expectError(status int, code string) response {
	r.t.Helper()
	var document struct{ Code, RequestId string }
	r.expectStatus(status).decode(&document)
	if document.Code != code || document.RequestId == "" {
		r.t.Fatalf("%.200s: body %s, expected code %s and a request ID", r.description, r.body, code)
	}
	return r.expectHeader("x-amz-request-id", document.RequestId)
}

func (r response) expectHeader(name, expected string) response {
	r.t.Helper()
	if actual := r.header.Get(name); actual != expected {
		r.t.Fatalf("%s: header %s is %q, expected %q", r.description, name, actual, expected)
	}
	return r
}

func (r response) expectBody(expected string) response {
	r.t.Helper()
	if string(r.body) != expected {
		r.t.Fatalf("%s: body of %d bytes %.60q, expected %d bytes %.60q", r.description, len(r.body), r.body, len(expected), expected)
	}
	return r
}

func (r response) decode(target any) {
	r.t.Helper()
	if err := xml.Unmarshal(r.body, target); err != nil {
		r.t.Fatalf("%s: decode %.400q: %v", r.description, r.body, err)
	}
}

func (r response) decodeETag() string {
	r.t.Helper()
	var document struct{ ETag string }
	r.expectStatus(200).decode(&document)
	return document.ETag
}

func expectEqual[T comparable](t testing.TB, actual []T, expected ...T) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("actual %#v, expected %#v", actual, expected)
	}
}

// runConcurrently returns the response of each of count concurrent calls.
func runConcurrently(count int, call func(index int) response) []response {
	responses := make([]response, count)
	var group sync.WaitGroup
	for index := range responses {
		group.Go(func() { responses[index] = call(index) })
	}
	group.Wait()
	return responses
}

func computeSHA256(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

func computeContentMD5(content string) string {
	digest := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(digest[:])
}

func computeChecksum(algorithm checksum.Algorithm, content string) string {
	digest := algorithm.New()
	_, _ = io.WriteString(digest, content)
	return base64.StdEncoding.EncodeToString(digest.Sum(nil))
}

func generateText(seed byte, size int) string { return string(harness.GenerateBytes(seed, size)) }

// upload is a multipart upload in progress.
type upload struct {
	client
	key, query string
}

func (c client) createUpload(key string, headers ...string) upload {
	c.t.Helper()
	var document struct{ UploadId string }
	c.send("POST", key, "uploads", nil, headers...).expectStatus(200).decode(&document)
	return upload{c, key, "uploadId=" + url.QueryEscape(document.UploadId)}
}

func (u upload) sendPart(number int, content string, headers ...string) response {
	return u.send("PUT", u.key, fmt.Sprintf("%s&partNumber=%d", u.query, number), []byte(content), headers...)
}

// putPart returns the Part element that lists the stored part.
func (u upload) putPart(number int, content string) string {
	u.t.Helper()
	return formatPart(number, u.sendPart(number, content).expectStatus(200).header.Get("ETag"))
}

func formatPart(number int, etag string) string {
	return fmt.Sprintf("<Part><ETag>%s</ETag><PartNumber>%d</PartNumber></Part>", etag, number)
}

func (u upload) complete(parts string, headers ...string) response {
	return u.send("POST", u.key, u.query, []byte("<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>"), headers...)
}

func formatDeleteRequest(keys ...string) string {
	return "<Delete><Object><Key>" + strings.Join(keys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>"
}
