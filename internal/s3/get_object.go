package s3

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

const maxReadAttempts = 3

// objectResponse is the response to GetObject or HeadObject. It sends its headers at the first
// Write, so that a storage failure before the first verified byte still becomes an S3 error.
type objectResponse struct {
	request   *request
	info      *object.Info
	overrides []object.Header
	selected  byteRange
	isPartial bool
	// checksum covers exactly the selected bytes, or is the zero Value.
	checksum  checksum.Value
	partCount int
}

func (r *request) getObject() error {
	overrides, err := r.parseHeaderOverrides()
	if err != nil {
		return err
	}
	// The version that was found may be overwritten and reclaimed before its first byte is read.
	for range maxReadAttempts {
		if err := r.sendObject(overrides); r.status != 0 || !errors.Is(err, object.ErrConflict) {
			return err
		}
	}
	return flow.ErrConcurrentChange
}

func (r *request) sendObject(overrides []object.Header) error {
	get := r.store.Get
	if r.expectsWholeBody() {
		get = r.store.GetForDownload
	}
	current, isNotModified, err := r.getConditionally(get)
	if err != nil {
		return err
	}
	if isNotModified {
		r.setCachingHeaders(current.Metadata, overrides)
		return r.writeNotModified(&current.Info)
	}
	response := &objectResponse{request: r, info: &current.Info, overrides: overrides}
	if err := response.selectBytes(); err != nil {
		return err
	}
	if r.http.Method == http.MethodHead || response.selected.length == 0 {
		response.writeHeaders()
		return nil
	}
	if err := r.store.AdmitDownload(r.identifyClient(), current, response.selected.length); err != nil {
		return err
	}
	return r.store.WriteRange(r.ctx, response, current, response.selected.offset, response.selected.length)
}

// expectsWholeBody reports whether the response is likely to be the object from its first byte.
func (r *request) expectsWholeBody() bool {
	return r.http.Method == http.MethodGet && !r.query.Has("partNumber") &&
		r.getHeader("Range") == "" && r.getHeader("If-None-Match") == "" && r.getHeader("If-Modified-Since") == ""
}

// getConditionally returns the object unless a precondition fails. isNotModified means that the response must be a 304.
func (r *request) getConditionally(get func(context.Context, object.Address) (*object.Object, error)) (current *object.Object, isNotModified bool, err error) {
	if current, err = get(r.ctx, r.address()); err == nil {
		current, err = r.closeSecond(current)
	}
	if err != nil {
		return nil, false, r.describeAbsentVersion(err)
	}
	status := r.getReadConditions(&current.Info).evaluate(&current.Info)
	if status == http.StatusPreconditionFailed {
		return nil, false, errPreconditionFailed
	}
	return current, status == http.StatusNotModified, nil
}

func (r *request) writeNotModified(info *object.Info) error {
	r.setETag(info.ETag)
	r.setVersionHeader(info)
	r.setLastModified(info)
	return r.writeEmpty(http.StatusNotModified)
}

func (o *objectResponse) selectBytes() (err error) {
	r, size := o.request, o.info.Size
	rangeHeader := r.getHeader("Range")
	if r.query.Has("partNumber") {
		if rangeHeader != "" {
			return errInvalidRequest.withMessage("A request cannot have both Range and partNumber.")
		}
		return o.selectPart()
	}
	if !matchesIfRange(r.getHeader("If-Range"), o.info) {
		if err := r.checkOverride("if-range", "range"); err != nil {
			return err
		}
		rangeHeader = ""
	}
	if o.selected, o.isPartial, err = parseRange(rangeHeader, size); err != nil {
		r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(size, 10))
		return err
	}
	if !o.isPartial {
		o.checksum = o.info.Checksum
	}
	return nil
}

// selectPart selects a part by its position, since a downloader requests 1 to x-amz-mp-parts-count
// even if the uploader left gaps between its part numbers.
func (o *objectResponse) selectPart() error {
	position, err := o.request.parsePartNumber()
	if err != nil {
		return err
	}
	parts := o.info.Parts
	if o.partCount = len(parts); o.partCount == 0 {
		parts = []object.Part{{Size: o.info.Size, Checksum: o.info.Checksum}}
	}
	if position > len(parts) {
		return errInvalidPart.withMessage("partNumber is %d; the object has %d parts.", position, len(parts))
	}
	for _, part := range parts[:position-1] {
		o.selected.offset += part.Size
	}
	o.selected.length, o.checksum = parts[position-1].Size, parts[position-1].Checksum
	o.checksum.Type = checksum.FullObject
	o.isPartial = o.selected.length > 0
	return nil
}

func (o *objectResponse) writeHeaders() {
	r := o.request
	r.setETag(o.info.ETag)
	r.setLastModified(o.info)
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Length", strconv.FormatInt(o.selected.length, 10))
	r.setMetadataHeaders(o.info.Metadata, o.overrides)
	r.setVersionHeader(o.info)
	r.setEncryptionHeader(o.info.IsEncrypted)
	r.setExpirationHeader(o.info)
	r.setLockHeaders(o.info.Metadata.Lock)
	if tagCount := len(o.info.Metadata.Tags); tagCount > 0 && r.allows(r.bucket, r.key, selectAction(policy.GetObjectTagging, r.query.Get("versionId"))) {
		r.setHeader("x-amz-tagging-count", strconv.Itoa(tagCount))
	}
	if o.partCount > 0 {
		r.setHeader("x-amz-mp-parts-count", strconv.Itoa(o.partCount))
	}
	if len(o.checksum.Digest) > 0 && strings.EqualFold(r.getHeader("X-Amz-Checksum-Mode"), "ENABLED") {
		r.setChecksumHeader(o.checksum, len(o.info.Parts))
		r.setChecksumTypeHeader(o.info.Checksum)
	}
	status := http.StatusOK
	if o.isPartial {
		status = http.StatusPartialContent
		r.setHeader("Content-Range", o.selected.formatContentRange(o.info.Size))
	}
	r.writeStatus(status)
}

// Write implements io.Writer.
func (o *objectResponse) Write(data []byte) (int, error) {
	if o.request.status == 0 {
		o.writeHeaders()
	}
	return o.request.writeBody(data)
}
