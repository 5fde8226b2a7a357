package apimodel

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"

	"github.com/tristore/tristore/internal/history/payload"
)

// preparePartCopy returns a function that copies a random range of one active key into the only part of
// an upload, and completes that upload on the condition that the destination has its last known state.
func (w *Workload) preparePartCopy(random *rand.Rand) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	source, destination := w.acquireKey(random.IntN(activeKeyCount)), w.acquireKey(random.IntN(activeKeyCount))
	sourceETag, original := source.lastETag, w.versions[source.lastETag]
	first := random.IntN(max(original.size, 1))
	size := 1 + random.IntN(max(original.size-first, 1))
	return func() {
		defer w.releaseKey(source)
		defer w.releaseKey(destination)
		if sourceETag == absent {
			return
		}
		var upload struct {
			ID string `xml:"UploadId"`
		}
		if result := w.send(http.MethodPost, destination.name+"?uploads", nil, nil); !result.isSuccess() {
			return
		} else if err := xml.Unmarshal(result.body, &upload); err != nil {
			w.recordViolation("%s: CreateMultipartUpload returned %q: %w", destination.name, result.body, err)
			return
		}
		path := destination.name + "?uploadId=" + url.QueryEscape(upload.ID)
		header := buildCopyHeader(source, sourceETag)
		header.Set("X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", first, first+size-1))
		result := w.send(http.MethodPut, path+"&partNumber=1", header, nil)
		if w.recordCopySource(source, result, "part-copy-source", sourceETag); result.isSuccess() {
			w.completeUpload(destination, path, version{seed: original.seed, offset: original.offset + first, size: size})
		}
	}
}

// completeUpload names the part by the ETag that its expected bytes have.
func (w *Workload) completeUpload(key *keyHistory, path string, part version) {
	body := make([]byte, part.size)
	payload.Fill(body, part.seed, int64(part.offset))
	digest := md5.Sum(body)
	part.copyETag = fmt.Sprintf(`"%x"`, digest)
	etag := fmt.Sprintf(`"%x-1"`, md5.Sum(digest[:]))
	w.mutex.Lock()
	w.versions[etag], w.versions[part.copyETag] = part, part
	lastETag := key.lastETag
	w.mutex.Unlock()

	header := http.Header{"If-Match": {lastETag}}
	if lastETag == absent {
		header = http.Header{"If-None-Match": {"*"}}
	}
	result := w.send(http.MethodPost, path, header, fmt.Appendf(nil,
		"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", part.copyETag))
	if result.errorCode == "InvalidPart" {
		w.recordViolation("%s: the copied part does not have the ETag of version %+v", key.name, part)
	}
	w.recordWrite(key, result, step{description: "complete", condition: requireState(lastETag), written: etag})
}
