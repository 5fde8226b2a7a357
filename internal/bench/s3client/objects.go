package s3client

import (
	"crypto/md5"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/history"
)

// Put writes the payload of seed with the given size. Response.Version is set whatever the outcome,
// but its ETag only after success.
func (c *Client) Put(key string, seed uint64, size int64) Response {
	target := c.chooseEndpoint()
	var result reply
	if c.IsMultipart(size) {
		result = c.putMultipart(target, key, seed, size)
	} else {
		result = c.send(target, &request{method: http.MethodPut, key: key, seed: seed, size: size})
	}
	result.Version = history.Version{Seed: seed, Size: size}
	if result.Outcome == history.OK {
		result.Version.ETag = history.HashETag(result.etag)
	}
	return result.Response
}

// IsMultipart reports whether Put uploads an object of this size in parts.
func (c *Client) IsMultipart(size int64) bool {
	return c.config.PartSize > 0 && size > c.config.PartSize
}

// ComputeETag returns the Version.ETag of a single-part object, which is derived from its MD5.
func ComputeETag(seed uint64, size int64) uint64 {
	return history.HashETag(hashPayload(md5.New(), seed, 0, size))
}

// putMultipart uploads the parts through one endpoint, and aborts the upload if a part fails.
func (c *Client) putMultipart(target *endpoint, key string, seed uint64, size int64) reply {
	result := c.send(target, &request{method: http.MethodPost, key: key, query: "uploads="})
	uploadID, _ := findElement(result.document, "UploadId")
	uploadQuery := "uploadId=" + escapeQueryValue(html.UnescapeString(uploadID))
	var parts []string
	if result.Outcome == history.OK {
		var failure *reply
		if parts, failure = c.putParts(target, key, uploadQuery, seed, size); failure != nil {
			result = *failure
		}
	}
	if result.Outcome != history.OK {
		if uploadID != "" && result.Status != 0 {
			c.send(target, &request{method: http.MethodDelete, key: key, query: uploadQuery})
		}
		if result.Outcome != history.Refused {
			result.Outcome = history.Failed
		}
		return result
	}
	result = c.send(target, &request{method: http.MethodPost, key: key, query: uploadQuery,
		document: "<CompleteMultipartUpload>" + strings.Join(parts, "") + "</CompleteMultipartUpload>"})
	// CompleteMultipartUpload can report an error in the body of a 200 response.
	etag, found := findElement(result.document, "ETag")
	if result.etag = unescapeETag(etag); result.Outcome == history.OK && !found {
		result.Outcome, result.Err = history.Unknown, errors.New("CompleteMultipartUpload returned no ETag")
	}
	return result
}

// putParts keeps Config.PartConcurrency parts in flight, and starts none after a failure. It returns the
// <Part> elements in order, or the first failed reply.
func (c *Client) putParts(target *endpoint, key, uploadQuery string, seed uint64, size int64) ([]string, *reply) {
	parts := make([]string, (size+c.config.PartSize-1)/c.config.PartSize)
	var failure atomic.Pointer[reply]
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(max(c.config.PartConcurrency, 1), len(parts)) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= int64(len(parts)) && failure.Load() == nil; number = startedCount.Add(1) {
				offset := (number - 1) * c.config.PartSize
				result := c.send(target, &request{method: http.MethodPut, key: key, query: fmt.Sprintf("partNumber=%d&%s", number, uploadQuery),
					seed: seed, offset: offset, size: min(c.config.PartSize, size-offset)})
				if result.Outcome != history.OK {
					failure.CompareAndSwap(nil, &result)
				}
				parts[number-1] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, html.EscapeString(result.etag))
			}
		})
	}
	workers.Wait()
	return parts, failure.Load()
}

// Get reads an object and verifies that all of its bytes belong to one payload.
func (c *Client) Get(key string) Response {
	return c.read(&request{method: http.MethodGet, key: key, verifyPayload: true})
}

// Head reads the size and ETag of an object.
func (c *Client) Head(key string) Response {
	return c.read(&request{method: http.MethodHead, key: key})
}

func (c *Client) read(request *request) Response {
	result := c.send(c.chooseEndpoint(), request)
	if result.Outcome == history.OK {
		result.Version.ETag = history.HashETag(result.etag)
	}
	return result.Response
}

// Delete removes an object.
func (c *Client) Delete(key string) Response {
	return c.send(c.chooseEndpoint(), &request{method: http.MethodDelete, key: key}).Response
}

func escapeQueryValue(value string) string {
	return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}
