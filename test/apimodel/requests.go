package apimodel

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"fmt"
	"net/http"

	"github.com/tristore/tristore/internal/history/payload"
)

const (
	noSuchKey    = "NoSuchKey"
	noSuchBucket = "NoSuchBucket"
	// unwrittenETag is the condition for a key of which no version is known.
	unwrittenETag = `"00000000000000000000000000000000"`
)

// version is a body that some PUT has sent, or a range of it.
type version struct {
	seed         uint64
	offset, size int
	// copyETag is that of a copy to another key, which is never a multipart object.
	copyETag string
}

// byteRange has the offsets of its first and last byte, as the Range header does.
type byteRange struct{ first, last int }

// drawBody returns a new body and its ETag. Some span checksum chunks, and a few span records.
func (w *Workload) drawBody() (body []byte, etag string) {
	size := payload.MinimumSize + w.random.IntN(20_000)
	if draw := w.random.IntN(500); draw == 0 {
		size += 4 << 20
	} else if draw < 100 {
		size += 60_000 + w.random.IntN(100_000)
	}
	seed := uint64(len(w.versions) + 1)
	body = payload.Generate(seed, size)
	etag = fmt.Sprintf(`"%x"`, md5.Sum(body))
	w.versions[etag] = version{seed: seed, size: size, copyETag: etag}
	return body, etag
}

// prepareRequest returns a function that sends a random request for the active key at index.
func (w *Workload) prepareRequest(index int) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := w.acquireKey(index)
	lastETag := cmp.Or(key.lastETag, unwrittenETag)
	var send func()
	preparePut := func(description string, header http.Header, required condition) {
		body, etag := w.drawBody()
		send = func() {
			w.recordWrite(key, w.send(http.MethodPut, key.name, header, body), step{description: description, condition: required, written: etag})
		}
	}
	switch draw := w.random.IntN(100); {
	case draw < 10:
		preparePut("put", nil, condition{})
	case draw < 35 && key.lastETag != absent:
		preparePut("put-if-match", http.Header{"If-Match": {lastETag}}, requireState(lastETag))
	case draw < 45:
		preparePut("put-if-absent", http.Header{"If-None-Match": {"*"}}, requireState(absent))
	case draw < 53:
		send = func() {
			result := w.send(http.MethodDelete, key.name, http.Header{"If-Match": {lastETag}}, nil)
			w.recordWrite(key, result, step{description: "delete-if-match", condition: requireState(lastETag, absent), written: absent})
		}
	case draw < 70:
		source := w.acquireKey((index + w.random.IntN(activeKeyCount)) % activeKeyCount)
		copyObject := w.prepareCopy(source, key)
		send = func() {
			defer w.releaseKey(source)
			copyObject()
		}
	default:
		first := w.random.IntN(w.versions[lastETag].size + 1)
		selected := &byteRange{first, first + w.random.IntN(100_000)}
		send = func() { w.read(key, selected) }
	}
	return func() {
		defer w.releaseKey(key)
		send()
	}
}

func (w *Workload) releaseKey(key *keyHistory) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key.unresolvedCount--
}

// prepareCopy names the version of the source, so that it is known what a copy without a response may have
// written. A copy onto the source itself replaces only the metadata.
func (w *Workload) prepareCopy(source, destination *keyHistory) func() {
	etag := cmp.Or(source.lastETag, unwrittenETag)
	header, written := buildCopyHeader(source, etag), cmp.Or(w.versions[etag].copyETag, etag)
	header.Set("X-Amz-Metadata-Directive", "REPLACE")
	return func() {
		result := w.send(http.MethodPut, destination.name, header, nil)
		w.recordCopySource(source, result, "copy-source", etag)
		if source != destination && !result.hadNoEffect() {
			w.recordWrite(destination, result, step{description: "copy", written: written})
		}
	}
}

func buildCopyHeader(source *keyHistory, etag string) http.Header {
	return http.Header{"X-Amz-Copy-Source": {bucket + "/" + source.name}, "X-Amz-Copy-Source-If-Match": {etag}}
}

// recordCopySource records what the result of a copy of the version etag shows about its source.
func (w *Workload) recordCopySource(source *keyHistory, result response, description, etag string) {
	switch {
	case result.isSuccess():
		w.recordStep(source, result, step{description: description, condition: requireState(etag)})
	case result.status == http.StatusPreconditionFailed:
		w.recordStep(source, result, step{description: description, condition: requireState(etag, absent).negate()})
	case result.errorCode == noSuchKey:
		w.recordStep(source, result, step{description: description, condition: requireState(absent)})
	}
}

func (w *Workload) recordViolation(format string, arguments ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.violations = append(w.violations, fmt.Errorf(format, arguments...))
}

// recordWrite records what result shows about a write.
func (w *Workload) recordWrite(key *keyHistory, result response, write step) {
	switch {
	case result.status == http.StatusPreconditionFailed && write.condition.states != nil:
		write.condition = write.condition.negate()
	case result.errorCode == noSuchKey:
		write.condition = requireState(absent)
	case result.hadNoEffect():
		return
	default:
		if write.isWrite = true; !result.isSuccess() {
			result.end = never
		}
	}
	w.recordStep(key, result, write)
}

func (w *Workload) recordStep(key *keyHistory, result response, recorded step) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	recorded.start, recorded.end = result.start, result.end
	key.steps = append(key.steps, recorded)
	w.responseCounts[fmt.Sprint(recorded.description, " ", result.status)]++
	switch {
	case recorded.end == never:
		key.unresolvedCount++
	case recorded.isWrite:
		key.lastETag = recorded.written
	case len(recorded.condition.states) == 1 && !recorded.condition.isNegated:
		key.lastETag = recorded.condition.states[0]
	}
}

// read reads selected, or the whole object if it is nil, and verifies every byte that arrives.
func (w *Workload) read(key *keyHistory, selected *byteRange) response {
	header := http.Header{}
	if selected != nil {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", selected.first, selected.last))
	}
	result := w.send(http.MethodGet, key.name, header, nil)
	if etag := result.header.Get("ETag"); etag != "" && (result.isSuccess() || result.err != nil) {
		w.verifyBody(key, selected, result)
		w.recordStep(key, result, step{description: "get", condition: requireState(etag)})
	} else if result.errorCode == noSuchKey {
		w.recordStep(key, result, step{description: "get", condition: requireState(absent)})
	}
	return result
}

func (w *Workload) verifyBody(key *keyHistory, selected *byteRange, result response) {
	w.mutex.Lock()
	written := w.versions[result.header.Get("ETag")]
	w.mutex.Unlock()
	first, end, expectedRange := 0, written.size, ""
	if selected != nil {
		first, end = selected.first, min(selected.last+1, written.size)
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", first, end-1, written.size)
	}
	expected := make([]byte, max(end-first, 0))
	payload.Fill(expected, written.seed, int64(written.offset+first))
	isComplete := len(result.body) == len(expected)
	if !bytes.HasPrefix(expected, result.body) || (result.isSuccess() && !isComplete) || result.header.Get("Content-Range") != expectedRange {
		w.recordViolation("%s: a GET of range %v returned %d bytes with header %v, which are not those of version %+v",
			key.name, selected, len(result.body), result.header, written)
	}
}
