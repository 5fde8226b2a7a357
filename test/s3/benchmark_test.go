package s3_test

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/harness"
)

var siteRTT = flag.Duration("site-rtt", 20*time.Millisecond, "round trip between sites in BenchmarkOperations")

// timedOperation prepares, untimed, the request that it returns.
type timedOperation struct {
	name    string
	prepare func(c client) func()
}

// BenchmarkOperations times each operation alone, through the gateways in turn. Run it with -benchtime=12x.
func BenchmarkOperations(b *testing.B) {
	c := newBucket(b, startProcesses(b, devcluster.Layout{SiteRTT: siteRTT}))
	for _, operation := range slices.Concat(listObjectOperations(), listMultipartOperations(), listBucketOperations(c)) {
		b.Run(operation.name, func(b *testing.B) {
			c.t = b
			var durations []time.Duration
			for b.Loop() {
				b.StopTimer()
				send := operation.prepare(c)
				b.StartTimer()
				startTime := time.Now()
				send()
				durations = append(durations, time.Since(startTime))
			}
			slices.Sort(durations)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
		})
	}
}

// prepareRequest returns a function that sends an unsigned payload and checks the status and the body length.
func (c client) prepareRequest(method, key, query string, body []byte, headers ...string) func() {
	request := c.sign(c.newRequest(method, key, query, body, headers...), sigv4.UnsignedPayload)
	return func() {
		response, err := c.cluster.transport.RoundTrip(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
		}
		if err != nil || response.StatusCode >= 300 {
			c.t.Fatalf("%s %s?%s: response %v, error %v", method, key, query, response, err)
		}
	}
}

func listObjectOperations() (operations []timedOperation) {
	for _, size := range []int{4 << 10, 160_000, 4 << 20, 64 << 20} {
		content, key := harness.GenerateBytes(1, size), strconv.Itoa(size)
		operations = append(operations,
			timedOperation{"Put/" + key, func(c client) func() { return c.prepareRequest("PUT", key, "", content) }},
			timedOperation{"Get/" + key, func(c client) func() { return c.prepareRequest("GET", key, "", nil) }},
			timedOperation{"Copy/" + key, func(c client) func() {
				return c.prepareRequest("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/"+key)
			}})
	}
	const largeKey = "67108864"
	return append(operations,
		timedOperation{"GetRange", func(c client) func() {
			return c.prepareRequest("GET", largeKey, "", nil, "Range", "bytes=30000000-30004095")
		}},
		timedOperation{"Head", func(c client) func() { return c.prepareRequest("HEAD", largeKey, "", nil) }},
		timedOperation{"ReplaceMetadata", func(c client) func() {
			return c.prepareRequest("PUT", largeKey, "", nil, "x-amz-copy-source", c.bucket+"/"+largeKey, "x-amz-metadata-directive", "REPLACE")
		}},
		timedOperation{"Delete", func(c client) func() {
			c.put("deleted", "content")
			return c.prepareRequest("DELETE", "deleted", "", nil)
		}},
		timedOperation{"DeleteObjects/1000", func(c client) func() {
			return c.prepareRequest("POST", "", "delete", []byte(formatDeleteRequest(c.putNumberedKeys("deleted/%04d", 1000)...)))
		}})
}

// sendInBatches sends count requests, 100 at a time.
func sendInBatches(count int, send func(index int) response) (responses []response) {
	for start := 0; start < count; start += 100 {
		responses = append(responses, runConcurrently(min(100, count-start), func(index int) response { return send(start + index) })...)
	}
	for _, response := range responses {
		response.expectStatus(200)
	}
	return responses
}

func (c client) putNumberedKeys(format string, count int) []string {
	keys := make([]string, count)
	sendInBatches(count, func(index int) response {
		keys[index] = fmt.Sprintf(format, index)
		return c.send("PUT", keys[index], "", nil)
	})
	return keys
}

func listMultipartOperations() []timedOperation {
	content := harness.GenerateBytes(2, 8<<20)
	return []timedOperation{
		{"CreateUpload", func(c client) func() { return c.prepareRequest("POST", "upload", "uploads", nil) }},
		{"UploadPart/8MiB", func(c client) func() {
			return c.prepareRequest("PUT", "upload", c.createUpload("upload").query+"&partNumber=1", content)
		}},
		{"UploadPartCopy/8MiB", func(c client) func() {
			return c.prepareRequest("PUT", "upload", c.createUpload("upload").query+"&partNumber=1", nil,
				"x-amz-copy-source", c.bucket+"/67108864", "x-amz-copy-source-range", "bytes=0-8388607")
		}},
		{"CompleteUpload", func(c client) func() {
			u := c.createUpload("upload")
			parts := u.putPart(1, string(content)) + u.putPart(2, "last")
			return func() { u.complete(parts).expectStatus(200) }
		}},
		{"ListParts/1000", func(c client) func() {
			u := c.createUpload("upload")
			sendInBatches(1000, func(index int) response { return u.sendPart(index+1, "") })
			return c.prepareRequest("GET", u.key, u.query, nil)
		}},
		{"ListUploads", func(c client) func() { return c.prepareRequest("GET", "", "uploads", nil) }},
		{"AbortUpload", func(c client) func() {
			return c.prepareRequest("DELETE", "upload", c.createUpload("upload").query, nil)
		}},
	}
}

func listBucketOperations(c client) []timedOperation {
	c.putNumberedKeys("listed/%04d/0f8fad5b-d9cb-469f-a165-70867728950e.jpg", 2000)
	return []timedOperation{
		{"List/1", func(c client) func() {
			return c.prepareRequest("GET", "", "list-type=2&prefix=listed/&max-keys=1", nil)
		}},
		{"List/1000", func(c client) func() { return c.prepareRequest("GET", "", "list-type=2&prefix=listed/", nil) }},
		{"ListPrefixes/1000", func(c client) func() {
			return c.prepareRequest("GET", "", "list-type=2&prefix=listed/&delimiter=/", nil)
		}},
		{"HeadBucket", func(c client) func() { return c.prepareRequest("HEAD", "", "", nil) }},
		{"CreateExistingBucket", func(c client) func() { return c.prepareRequest("PUT", "", "", nil) }},
		{"CreateBucket", func(c client) func() { return func() { c.newBucket() } }},
		{"DeleteBucket", func(c client) func() { return c.newBucket().prepareRequest("DELETE", "", "", nil) }},
	}
}
