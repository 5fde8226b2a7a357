package s3

import (
	"net/http"
	"strconv"
	"time"

	"github.com/tristore/tristore/internal/object"
)

// maxDateOffset is how far a date can be from the cluster time and still count as the present.
const maxDateOffset = time.Minute

func formatHTTPDate(date time.Time) string { return date.UTC().Format(http.TimeFormat) }

// closeSecond is object.Store.CloseSecond at the start of the request. A local clock must not move a range's time floor.
func (r *request) closeSecond(version *object.Object) *object.Object {
	if version.IsSecondClosed || r.isTimeConfirmed != nil && !r.isTimeConfirmed() {
		return version
	}
	return r.store.CloseSecond(r.ctx, version, r.now().Add(-time.Since(r.startTime)))
}

// setLastModified also sets Date. A Date after Last-Modified tells the client that no later version has that date
// (RFC 9110, section 8.8.2.2), so the two are equal while the second is open.
//
// SDKs adjust their signing time by Date, unless the response has Age. So Date is never far ahead, and has Age if it is far behind.
func (r *request) setLastModified(info *object.Info) {
	modified := formatHTTPDate(info.Modified)
	r.setHeader("Last-Modified", modified)
	now := r.now()
	switch lead := info.Modified.Sub(now); {
	case lead > maxDateOffset:
		r.setHeader("Date", formatHTTPDate(now))
	case lead > 0 || !info.IsSecondClosed:
		r.setHeader("Date", modified)
		if age := -lead; age > maxDateOffset {
			r.setHeader("Age", strconv.FormatInt(int64(age/time.Second), 10))
		}
	}
}

// getReadConditions returns the request's preconditions, without an If-Modified-Since in the future that is not the date of info.
// A client can hold such a date from before a reset of the cluster time, and later writes of the key have earlier ones.
func (r *request) getReadConditions(info *object.Info) preconditions {
	conditions := r.conditions
	if since, isValid := parseHTTPDate(conditions.ifModifiedSince); isValid && since.Unix() != info.Modified.Unix() && since.Sub(r.now()) > maxDateOffset {
		conditions.ifModifiedSince = ""
	}
	return conditions
}
