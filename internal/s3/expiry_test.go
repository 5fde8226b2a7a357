package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// The gateway's time is an hour ahead, as between a jump of its monotonic clock and its next heartbeat.
func TestExpiryByAnUnconfirmedTimeGetsSlowDown(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		h := newHandler(Options{
			Source: fixedSource{cached: buildAccessMap(t)}, Now: func() time.Time { return time.Now().Add(time.Hour) },
			IsTimeConfirmed: func() bool { return isConfirmed },
		})
		httpRequest := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://host/photos/key", nil)
		if err := sigv4.NewSigner("owner", "secret", defaultRegion).Presign(httpRequest, time.Minute, time.Now()); err != nil {
			t.Fatal(err)
		}
		recorder := httptest.NewRecorder()
		h.ServeHTTP(recorder, httpRequest)
		if expected := map[bool]int{false: http.StatusServiceUnavailable, true: http.StatusForbidden}[isConfirmed]; recorder.Code != expected {
			t.Errorf("with a confirmed time: %t, the request got %d, expected %d", isConfirmed, recorder.Code, expected)
		}
	}
}
