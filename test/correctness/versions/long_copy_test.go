package versions

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A copy that takes more than 5 s sends its response headers before its commit.
func TestLongCopyReturnsItsVersionID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isCopying, suspendsVersioning atomic.Bool
		var f *fixture.Fixture
		f = fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, _ int, point fault.Point) {
			if point == object.PointAfterFirstRecord && isCopying.Load() {
				time.Sleep(6 * time.Second)
			}
			if point == object.PointBeforeCommit && suspendsVersioning.Load() {
				f.SendRequest(1, http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
			}
		}})
		content := strings.Repeat("a", 1<<20+1)
		f.RequireSuccess(http.MethodPut, "source", content)
		isCopying.Store(true)
		copyObject := func(expectedElement string) (versionID string) {
			t.Helper()
			copied := f.RequireSuccess(http.MethodPut, "copy", "", "X-Amz-Copy-Source", testcluster.Bucket+"/source")
			if copied.Header.Get("Content-Length") != "" || !strings.Contains(copied.Body, expectedElement) {
				t.Fatalf("the response is %+v, expected a chunked one with %s", copied, expectedElement)
			}
			return copied.Header.Get("X-Amz-Version-Id")
		}
		if versionID := copyObject("<CopyObjectResult"); versionID != "" {
			t.Errorf("the copy in an unversioned bucket has the version ID %q", versionID)
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		versionID := copyObject("<CopyObjectResult")
		if expected := f.RequireSuccess(http.MethodHead, "copy", "").Header.Get("X-Amz-Version-Id"); versionID != expected {
			t.Errorf("the copy returned the version ID %q, expected %q", versionID, expected)
		}
		suspendsVersioning.Store(true)
		copyObject("<Code>SlowDown")
		if actual := f.RequireSuccess(http.MethodHead, "copy", "").Header.Get("X-Amz-Version-Id"); actual != versionID {
			t.Errorf("the current version after the refused copy is %q, expected %q", actual, versionID)
		}
	})
}

func TestStalledCopySendsItsStatusAndEndsWithItsClient(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, 9*time.Second)
		f.RequireSuccess(http.MethodPut, "source", "content")
		isDelayed.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+f.Config.Nodes[0].S3Address+"/"+testcluster.Bucket+"/copy", nil)
		fixture.RequireNoError(t, err)
		request.Header.Set("X-Amz-Copy-Source", testcluster.Bucket+"/source")
		fixture.RequireNoError(t, sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
		received, err := f.NewHTTPClient().Do(request)
		if err == nil {
			received.Body.Close()
		}
		f.Network.ResetConnections(testcluster.ClientHost) // As TCP does at the next write.
		time.Sleep(10 * time.Second)
		fixture.RequireNoError(t, err)
		f.RequireEntries("Version:source")
	})
}
