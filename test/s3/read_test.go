package s3_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/checksum"
)

func TestCase10Ranges(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		content := generateText(10, 2_500_000)
		c.put("key", content)
		for header, bounds := range map[string][2]int{
			"0-1": {0, 1}, "2499990-": {2499990, 2499999}, "-3": {2499997, 2499999}, "-9999999": {0, 2499999},
			"5-99999999999999999999": {5, 2499999}, "65535-2097152": {65535, 2097152},
		} {
			c.get("key", "Range", "bytes="+header).expectStatus(206).expectBody(content[bounds[0]:bounds[1]+1]).expectHeader("Accept-Ranges", "bytes").
				expectHeader("Content-Range", "bytes "+strconv.Itoa(bounds[0])+"-"+strconv.Itoa(bounds[1])+"/2500000")
		}
		c.get("key", "Range", "bytes=2500000-").expectError(416, "InvalidRange").expectHeader("Content-Range", "bytes */2500000")
		c.get("key", "Range", "bytes=-0").expectError(416, "InvalidRange")
		c.get("key", "Range", "bytes=0-1,4-5").expectStatus(200).expectBody(content)
		c.get("key", "Range", "bytes=0-1", "If-Range", `"old"`).expectStatus(200).expectBody(content)
	})
}

func TestCase11RangesOfEmptyObject(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "")
		c.expectContent("key", "")
		c.get("key", "Range", "bytes=0-").expectError(416, "InvalidRange")
		c.get("key", "Range", "bytes=-1").expectError(416, "InvalidRange")
		c.send("GET", "key", "partNumber=1", nil).expectStatus(200).expectBody("")
	})
}

func TestCase12RangeOmitsObjectChecksum(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, algorithm := range checksum.Algorithms() {
			name, value := "x-amz-checksum-"+algorithm.String(), computeChecksum(algorithm, "content")
			c.put("key", "content", name, value)
			c.get("key", "x-amz-checksum-mode", "ENABLED").expectHeader(name, value)
			c.get("key", "x-amz-checksum-mode", "ENABLED", "Range", "bytes=0-1").expectStatus(206).expectHeader(name, "")
			c.send("PUT", "key", "", []byte("altered"), name, value).expectError(400, "BadDigest")
		}
		c.expectContent("key", "content")
	})
}

func TestCase13DateConditionsCompareWholeSeconds(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		etag := c.put("key", "content")
		modified := c.get("key").header.Get("Last-Modified")
		modifiedTime, err := http.ParseTime(modified)
		if err != nil {
			t.Fatal(err)
		}
		earlier := modifiedTime.Add(-time.Second).Format(http.TimeFormat)
		c.get("key", "If-Modified-Since", modified).expectStatus(304).expectHeader("ETag", etag)
		c.get("key", "If-Modified-Since", earlier).expectStatus(200)
		c.get("key", "If-Unmodified-Since", modified).expectStatus(200)
		c.get("key", "If-Unmodified-Since", earlier).expectError(412, "PreconditionFailed")
		c.get("key", "If-Unmodified-Since", earlier, "If-Match", `"other", `+etag).expectStatus(200)
		c.get("key", "If-Modified-Since", modified, "If-None-Match", `"other"`).expectStatus(200)
		c.get("key", "If-None-Match", "W/"+etag).expectStatus(304)
	})
}

func TestResponseOverridesCannotAddHeaders(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content", "Cache-Control", "stored")
		c.send("GET", "key", "response-cache-control=no-cache&response-content-type=a%2Fb", nil).
			expectHeader("Cache-Control", "no-cache").expectHeader("Content-Type", "a/b")
		c.send("GET", "key", "response-content-type=a%0D%0AInjected:%20b", nil).expectError(400, "InvalidArgument")
	})
}
