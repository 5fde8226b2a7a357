package s3

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/object"
)

// readConditions are the preconditions of RFC 9110, section 13.1.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

func (r *request) getReadConditions() readConditions {
	return readConditions{r.getHeader("If-Match"), r.getHeader("If-None-Match"),
		r.getHeader("If-Modified-Since"), r.getHeader("If-Unmodified-Since")}
}

func (r *request) getCopySourceConditions() readConditions {
	return readConditions{r.getHeader("X-Amz-Copy-Source-If-Match"), r.getHeader("X-Amz-Copy-Source-If-None-Match"),
		r.getHeader("X-Amz-Copy-Source-If-Modified-Since"), r.getHeader("X-Amz-Copy-Source-If-Unmodified-Since")}
}

// evaluate returns 200, 304 or 412. An ETag condition takes precedence over its date counterpart.
func (c readConditions) evaluate(info *object.Info) int {
	if c.ifMatch != "" {
		if !matchesETag(c.ifMatch, info.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, isValid := parseHTTPDate(c.ifUnmodifiedSince); isValid && info.Modified.Unix() > since.Unix() {
		return http.StatusPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		if matchesETag(strings.ReplaceAll(c.ifNoneMatch, `W/"`, `"`), info.ETag) {
			return http.StatusNotModified
		}
	} else if since, isValid := parseHTTPDate(c.ifModifiedSince); isValid && info.Modified.Unix() <= since.Unix() {
		return http.StatusNotModified
	}
	return http.StatusOK
}

func parseHTTPDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	date, err := http.ParseTime(text)
	return date, err == nil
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
func matchesIfRange(ifRange string, info *object.Info) bool {
	if date, isDate := parseHTTPDate(ifRange); isDate {
		return date.Unix() == info.Modified.Unix()
	}
	return ifRange == "" || unquoteETag(ifRange) == info.ETag
}

// writeConditionally calls write with the conditions of If-Match and If-None-Match.
//
// The index evaluates "absent" and one ETag atomically. Any other condition is evaluated on the
// current version, and the write then requires that version's ETag, or its absence.
func (r *request) writeConditionally(write func(object.Conditions) error) error {
	ifMatch, ifNoneMatch := r.getHeader("If-Match"), r.getHeader("If-None-Match")
	switch etag := unquoteETag(ifMatch); {
	case ifMatch == "" && (ifNoneMatch == "" || ifNoneMatch == "*"):
		return write(object.Conditions{IfAbsent: ifNoneMatch == "*"})
	case ifNoneMatch == "" && etag != "" && !strings.Contains(etag, ","):
		return write(object.Conditions{IfMatch: etag})
	}
	conditions := object.Conditions{IfAbsent: true}
	current, err := r.store.Get(r.ctx, r.address())
	switch {
	case errors.Is(err, object.ErrNoSuchKey) && ifMatch == "":
	case err != nil:
		return err
	case readConditions{ifMatch: ifMatch, ifNoneMatch: ifNoneMatch}.evaluate(&current.Info) != http.StatusOK:
		return errPreconditionFailed
	default:
		conditions = object.Conditions{IfMatch: current.ETag}
	}
	if err = write(conditions); errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNoSuchKey) {
		return errConditionalConflict
	}
	return err
}
