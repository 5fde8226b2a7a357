package s3

import (
	"context"
	"net/http"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxDateOffset is how far a date can be from the cluster time and still count as the present.
	maxDateOffset = time.Minute
	// closingTimeout bounds the delay of a read of a recent version while its range commits nothing.
	closingTimeout = 2 * time.Second
)

func formatHTTPDate(date time.Time) string { return date.UTC().Format(http.TimeFormat) }

// closeSecond is object.Store.CloseSecond at the start of the request.
//
// While the second is open, Date is the date of version, and SDKs sign their next requests by it. A recent version is
// therefore served even if its range commits nothing, and an older one is not.
func (r *request) closeSecond(version *object.Object) (*object.Object, error) {
	if version.IsSecondClosed {
		return version, nil
	}
	now, isTimeConfirmed := r.now(), r.isTimeConfirmed == nil || r.isTimeConfirmed()
	readTime := now.Add(-time.Since(r.startTime))
	if now.Sub(version.Modified) <= maxDateOffset-closingTimeout {
		if !isTimeConfirmed {
			return version, nil
		}
		ctx, cancel := context.WithTimeout(r.ctx, closingTimeout)
		defer cancel()
		if closed, err := r.store.CloseSecond(ctx, version, readTime); err == nil {
			return closed, nil
		}
		return version, nil
	}
	if !isTimeConfirmed { // A local clock must not move a range's time floor, but the second of version has ended after one more.
		timing.Sleep(r.ctx, time.Second)
		readTime = version.Modified.Add(time.Second + object.ClosingDelay)
	}
	return r.store.CloseSecond(r.ctx, version, readTime)
}

// setLastModified also sets Date. A Date after Last-Modified tells the client that no later version has that date
// (RFC 9110, section 8.8.2.2), so the two are equal while the second is open.
//
// SDKs adjust their signing time by Date, so it is never far ahead. closeSecond keeps it from being far behind.
func (r *request) setLastModified(info *object.Info) {
	modified := formatHTTPDate(info.Modified)
	r.setHeader("Last-Modified", modified)
	now := r.now()
	switch lead := info.Modified.Sub(now); {
	case lead > maxDateOffset:
		r.setHeader("Date", formatHTTPDate(now))
	case lead > 0 || !info.IsSecondClosed:
		r.setHeader("Date", modified)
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
