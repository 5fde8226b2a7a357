package s3

import (
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type disconnectedWriter struct{ http.ResponseWriter }

func (disconnectedWriter) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestLongCopySendsKeepaliveAndEndsWithItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		r := newRequest(newHandler(Options{Source: fixedSource{cached: buildAccessMap(t)}}), recorder, httptest.NewRequest(http.MethodPut, "/photos/a", nil))
		expectSentText := func(delay time.Duration, expected string) {
			t.Helper()
			err := r.runWithKeepalive(func() error {
				time.Sleep(delay)
				return nil
			})
			if err != nil || recorder.Body.String() != expected {
				t.Fatalf("response body %q and error %v, expected %q", recorder.Body, err, expected)
			}
		}
		expectSentText(keepaliveDelay-time.Millisecond, "")
		expectSentText(2*time.Millisecond, xmlDeclaration)
		if actual := recorder.Header().Get("X-Accel-Buffering"); actual != "no" {
			t.Errorf("X-Accel-Buffering is %q, expected no", actual)
		}
		// A later call sends at once, and then after each keepaliveInterval.
		expectSentText(keepaliveInterval-time.Millisecond, xmlDeclaration+" ")
		expectSentText(keepaliveInterval+time.Millisecond, xmlDeclaration+"   ")

		r.writeError(errSlowDown)
		var document struct{ Code string }
		err := xml.Unmarshal(recorder.Body.Bytes(), &document)
		if err != nil || recorder.Code != http.StatusOK || document.Code != "SlowDown" || strings.Count(recorder.Body.String(), "<?xml") != 1 {
			t.Errorf("status %d, body %q and error %v, expected 200 with one SlowDown document", recorder.Code, recorder.Body, err)
		}

		r.writer = disconnectedWriter{recorder}
		err = r.runWithKeepalive(func() error {
			<-r.ctx.Done()
			return r.ctx.Err()
		})
		if !errors.Is(err, errClientWrite) {
			t.Errorf("error %v after the client disconnected, expected %v", err, errClientWrite)
		}
	})
}
