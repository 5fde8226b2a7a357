package s3

import (
	"net/http"
	"time"

	"github.com/tristore/tristore/internal/object"
)

// maxDateLead bounds how far Date follows a Last-Modified in the future. SDKs adjust their signing time by Date.
const maxDateLead = time.Minute

func formatHTTPDate(date time.Time) string { return date.UTC().Format(http.TimeFormat) }

// closeSecond is object.Store.CloseSecond at the start of the request. A local clock must not move a range's time floor.
func (r *request) closeSecond(version *object.Object) *object.Object {
	if version.IsSecondClosed || r.isTimeKnown != nil && !r.isTimeKnown() {
		return version
	}
	return r.store.CloseSecond(r.ctx, version, r.now().Add(-time.Since(r.startTime)))
}

// setLastModified also sets Date. A Date after Last-Modified tells the client that no later version has that date
// (RFC 9110, section 8.8.2.2), so the two are equal while the second is open.
func (r *request) setLastModified(info *object.Info) {
	modified := formatHTTPDate(info.Modified)
	r.setHeader("Last-Modified", modified)
	now := r.now()
	switch lead := info.Modified.Sub(now); {
	case lead > maxDateLead:
		r.setHeader("Date", formatHTTPDate(now))
	case lead > 0 || !info.IsSecondClosed:
		r.setHeader("Date", modified)
	}
}
