package s3

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/object"
)

// preconditions are the preconditions of RFC 9110, section 13.1.
type preconditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

func parseConditions(header http.Header) preconditions {
	return preconditions{header.Get("If-Match"), header.Get("If-None-Match"), header.Get("If-Modified-Since"), header.Get("If-Unmodified-Since")}
}

// revealsObject reports whether the outcome of a write depends on more than the object's existence.
func (c preconditions) revealsObject() bool {
	return c.ifMatch != "" && c.ifMatch != "*" || c.ifNoneMatch != "" && c.ifNoneMatch != "*" || c.ifUnmodifiedSince != ""
}

func (r *request) getCopySourceConditions() preconditions {
	return preconditions{r.getHeader("X-Amz-Copy-Source-If-Match"), r.getHeader("X-Amz-Copy-Source-If-None-Match"),
		r.getHeader("X-Amz-Copy-Source-If-Modified-Since"), r.getHeader("X-Amz-Copy-Source-If-Unmodified-Since")}
}

// evaluate returns 200, 304 or 412. An ETag condition takes precedence over its date counterpart.
func (c preconditions) evaluate(info *object.Info) int {
	if c.ifMatch != "" {
		if !matchesETag(c.ifMatch, info.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, isValid := parseHTTPDate(c.ifUnmodifiedSince); isValid && info.IsModifiedSince(since) {
		return http.StatusPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		if matchesETag(strings.ReplaceAll(c.ifNoneMatch, `W/"`, `"`), info.ETag) {
			return http.StatusNotModified
		}
	} else if since, isValid := parseHTTPDate(c.ifModifiedSince); isValid && !info.IsModifiedSince(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// dateLayouts are the three of HTTP, and the variants of RFC 5322 with a one-digit day or a numeric zone.
var dateLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", time.RFC850, time.ANSIC, "Mon, 2 Jan 2006 15:04:05 -0700"}

func parseHTTPDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}

// matchesETag reports whether list, a comma-separated list of quoted or unquoted ETags or "*", has etag.
func matchesETag(list, etag string) bool {
	for entry := range strings.SplitSeq(list, ",") {
		if entry = unquoteETag(entry); entry == "*" || entry == etag {
			return true
		}
	}
	return false
}

func unquoteETag(text string) string { return strings.Trim(text, "\" \t\r\n") }

// matchesIfRange reports whether the Range header applies, given the If-Range header ifRange.
// A date never matches, because two versions can share a second, and the client would join their bytes.
func matchesIfRange(ifRange string, info *object.Info) bool {
	return ifRange == "" || unquoteETag(ifRange) == info.ETag
}

// evaluateForWrite evaluates the preconditions on current, and returns the conditions under which
// that result still holds at the commit.
func (c preconditions) evaluateForWrite(current *object.Object) (object.Conditions, error) {
	switch {
	case c.evaluate(&current.Info) != http.StatusOK:
		return object.Conditions{}, errPreconditionFailed
	case c.ifUnmodifiedSince != "":
		return object.Conditions{IfCurrent: current}, nil
	}
	return object.Conditions{IfMatch: current.ETag}, nil
}

// writeConditionally calls write with the request's preconditions.
//
// The index evaluates "absent" and one ETag atomically. Any other condition is evaluated on the
// current version, and the write then requires that version, or its absence.
func (r *request) writeConditionally(write func(object.Conditions) error) error {
	switch etag := unquoteETag(r.conditions.ifMatch); {
	case r.conditions == preconditions{}:
		return write(object.Conditions{})
	case r.conditions == preconditions{ifNoneMatch: "*"}:
		return write(object.Conditions{IfAbsent: true})
	case r.conditions.ifNoneMatch == "" && etag != "" && !strings.Contains(etag, ","):
		return write(object.Conditions{IfMatch: etag})
	}
	conditions := object.Conditions{IfAbsent: true}
	current, err := r.store.Get(r.ctx, r.address())
	if err == nil {
		conditions, err = r.conditions.evaluateForWrite(current)
	} else if marker, isMarker := errors.AsType[*object.DeleteMarkerError](err); isMarker && r.query.Has("versionId") {
		_, err = r.conditions.evaluateForWrite(marker.Object)
		conditions = object.Conditions{IfCurrent: marker.Object}
	}
	if err != nil && (!errors.Is(err, object.ErrNoSuchKey) || r.conditions.ifMatch != "") {
		return err
	}
	err = write(conditions)
	if errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNoSuchKey) {
		return errConditionalConflict
	}
	return err
}
