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
		body := &copyBody{request: r, source: strings.NewReader("content")}
		expectSentText := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			if _, err := body.Read(make([]byte, 1)); err != nil || recorder.Body.String() != expected {
				t.Fatalf("response body %q and error %v, expected %q", recorder.Body, err, expected)
			}
		}
		expectSentText(0, "")
		expectSentText(keepaliveDelay, xmlDeclaration)
		expectSentText(keepaliveInterval, xmlDeclaration+" ")

		r.writeError(errSlowDown)
		var document struct{ Code string }
		err := xml.Unmarshal(recorder.Body.Bytes(), &document)
		if err != nil || recorder.Code != http.StatusOK || document.Code != "SlowDown" || strings.Count(recorder.Body.String(), "<?xml") != 1 {
			t.Errorf("status %d, body %q and error %v, expected 200 with one SlowDown document", recorder.Code, recorder.Body, err)
		}

		r.writer = disconnectedWriter{recorder}
		time.Sleep(keepaliveInterval)
		if _, err := body.Read(make([]byte, 1)); !errors.Is(err, errClientWrite) {
			t.Errorf("error %v after the client disconnected, expected %v", err, errClientWrite)
		}
	})
}
