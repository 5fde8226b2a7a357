package s3

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestResponseThatTheGatewayAbortsIsLogged(t *testing.T) {
	for cause, isLogged := range map[error]bool{os.ErrDeadlineExceeded: true, syscall.EPIPE: false} {
		var log strings.Builder
		h := newHandler(Options{Source: fixedSource{cached: buildAccessMap(t)}, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		r := newRequest(h, httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/photos/a", nil))
		if err := r.route(); err != nil {
			t.Fatal(err)
		}
		r.status = http.StatusOK
		r.record(fmt.Errorf("%w: %w", errClientWrite, cause), true, 0)
		if strings.Contains(log.String(), "S3 request") != isLogged {
			t.Errorf("the log after %v is %q, expected a line: %v", cause, log.String(), isLogged)
		}
	}
}
