package s3_test

import (
	"crypto/md5"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
)

func TestCase21AbortAndUploadPartSerializeWithCompletion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for round := range 8 {
			u := c.createUpload("abort-" + strconv.Itoa(round))
			parts := u.putPart(1, "listed")
			responses := runConcurrently(2, func(index int) response {
				if index == 0 {
					return u.complete(parts)
				}
				return c.send("DELETE", u.key, u.query, nil)
			})
			if responses[0].status == 200 {
				responses[1].expectError(404, "NoSuchUpload")
				c.expectContent(u.key, "listed")
			} else {
				responses[0].expectError(404, "NoSuchUpload")
				responses[1].expectStatus(204)
				c.expectAbsent(u.key)
			}

			u = c.createUpload("replace-" + strconv.Itoa(round))
			parts = u.putPart(1, "listed")
			u.putPart(2, "not listed")
			responses = runConcurrently(2, func(index int) response {
				if index == 0 {
					return u.complete(parts)
				}
				return u.sendPart(1, "replacement")
			})
			if responses[0].status == 200 {
				responses[1].expectError(404, "NoSuchUpload")
				c.expectContent(u.key, "listed")
			} else {
				responses[0].expectError(400, "InvalidPart")
				responses[1].expectStatus(200)
				c.expectAbsent(u.key)
			}
		}
	})
}

func TestCase22InvalidCompletionLeavesUploadResumable(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		large := generateText(22, minPartSize)
		u := c.createUpload("key")
		first, second, third := u.putPart(1, large), u.putPart(3, large[1:]), u.putPart(7, "last")
		u.complete(third+first).expectError(400, "InvalidPartOrder")
		u.complete(first+first).expectError(400, "InvalidPartOrder")
		u.complete(formatPart(1, strings.Repeat("0", 32))).expectError(400, "InvalidPart")
		u.complete(first+second+third).expectError(400, "EntityTooSmall")
		u.complete("").expectError(400, "MalformedXML")
		u.complete(first+third, "x-amz-mp-object-size", "1").expectError(400, "InvalidRequest")
		c.expectAbsent("key")
		firstMD5, thirdMD5 := md5.Sum([]byte(large)), md5.Sum([]byte("last"))
		expectedETag := fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(firstMD5[:], thirdMD5[:])))
		expectEqual(t, []string{u.complete(first + third).decodeETag()}, expectedETag)
		c.get("key").expectHeader("ETag", expectedETag).expectBody(large + "last")
		c.send("GET", "key", "partNumber=2", nil).expectStatus(206).expectBody("last").expectHeader("x-amz-mp-parts-count", "2")

		small := c.createUpload("small")
		small.complete(small.putPart(1, "x")).expectStatus(200)
		c.expectContent("small", "x")
	})
}

func TestResumingListsUploadsAndPartsInPages(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		uploads := []upload{c.createUpload("a"), c.createUpload("a"), c.createUpload("b")}
		var queries []string
		for page := (listing{IsTruncated: true}); page.IsTruncated && len(queries) < 5; {
			page = c.list("uploads&max-uploads=1&key-marker=" + page.NextKeyMarker + "&upload-id-marker=" + page.NextUploadIdMarker)
			queries = append(queries, "uploadId="+strings.Join(page.UploadIDs, ","))
		}
		expectEqual(t, queries, uploads[0].query, uploads[1].query, uploads[2].query)

		u := uploads[0]
		for _, number := range []int{10000, 2, 5} {
			u.putPart(number, "x")
		}
		u.sendPart(10001, "x").expectError(400, "InvalidArgument")
		var firstPage, secondPage listing
		c.send("GET", "a", u.query+"&max-parts=2", nil).decode(&firstPage)
		c.send("GET", "a", u.query+"&part-number-marker="+firstPage.NextPartNumberMarker, nil).decode(&secondPage)
		expectEqual(t, append(firstPage.PartNumbers, secondPage.PartNumbers...), 2, 5, 10000)
		expectEqual(t, []bool{firstPage.IsTruncated, secondPage.IsTruncated}, true, false)
	})
}

func TestPartCopyComputesFullObjectChecksum(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		content := generateText(1, minPartSize+1000)
		sourceETag := c.put("a+b c", content)
		u := c.createUpload("copy", "x-amz-checksum-algorithm", "CRC64NVME")
		copyPart := func(number int, byteRange, etag string) response {
			return u.sendPart(number, "", "x-amz-copy-source", "/"+c.bucket+"/a%2Bb%20c", "x-amz-copy-source-range", byteRange, "x-amz-copy-source-if-match", etag)
		}
		copyPart(1, "bytes=0-1", `"other"`).expectError(412, "PreconditionFailed")
		parts := formatPart(1, copyPart(1, "bytes=0-5242879", sourceETag).decodeETag()) +
			formatPart(2, copyPart(2, "bytes=5242880-5243879", sourceETag).decodeETag())
		u.complete(parts, "x-amz-checksum-crc64nvme", "AAAAAAAAAAA=").expectError(400, "BadDigest")
		u.complete(parts).expectStatus(200)
		c.get("copy", "x-amz-checksum-mode", "ENABLED").expectBody(content).
			expectHeader("x-amz-checksum-crc64nvme", computeChecksum(checksum.CRC64NVME, content)).expectHeader("x-amz-checksum-type", "FULL_OBJECT")
	})
}
