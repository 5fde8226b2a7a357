package clock

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// newFixtureWithoutClusterTime stores "key", and restarts two sites, of which that of node 0 is two hours behind.
func newFixtureWithoutClusterTime(t *testing.T) *fixture.Fixture {
	var siteOffsets [cluster.SiteCount]atomic.Int64
	f := newFixtureWithSiteClocks(t, &siteOffsets)
	f.RequireSuccess(http.MethodPut, "key", "content")
	time.Sleep(5 * time.Second)
	f.Crash(f.ListNodes()...)
	siteOffsets[0].Store(int64(-2 * time.Hour))
	f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
	f.Attest(slices.Concat(f.ListSite(0), f.ListSite(1))...)
	time.Sleep(time.Minute)
	return f
}

// sendPresignedGet returns the status of a URL of "key" that is valid for ten minutes after signingTime.
func sendPresignedGet(f *fixture.Fixture, gatewayIndex int, signingTime time.Time) int {
	url := "http://" + f.Config.Nodes[gatewayIndex].S3Address + "/" + testcluster.Bucket + "/key"
	request, err := http.NewRequestWithContext(f.T.Context(), http.MethodGet, url, nil)
	fixture.RequireNoError(f.T, err)
	signer := sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region)
	fixture.RequireNoError(f.T, signer.Presign(request, 10*time.Minute, signingTime))
	received, err := f.NewHTTPClient().Do(request)
	fixture.RequireNoError(f.T, err)
	defer received.Body.Close()
	return received.StatusCode
}

func TestExpiredURLIsRefusedWithoutClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutClusterTime(t)
		if status := sendPresignedGet(f, 0, time.Now().Add(-2*time.Hour)); status != http.StatusServiceUnavailable {
			t.Errorf("the expired URL returned %d, expected 503", status)
		}
		if actual := f.SendRequest(1, http.MethodGet, "key", ""); actual.Body != "content" {
			t.Errorf("a GET with a signed header returned %d from a gateway with a correct clock", actual.Status)
		}
	})
}

func TestGatewayIsReadyAfterTwoSitesRestartWithDifferentClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutClusterTime(t)
		for gatewayIndex := range 2 {
			if err := f.Node(gatewayIndex).CheckReady(); err != nil {
				t.Fatalf("gateway %d is not ready: %v", gatewayIndex, err)
			}
			if actual := f.SendRequest(gatewayIndex, http.MethodGet, "key", ""); actual.Body != "content" {
				t.Errorf("gateway %d answered a GET with a signed header with %d", gatewayIndex, actual.Status)
			}
			if status := sendPresignedGet(f, gatewayIndex, time.Now()); status != http.StatusOK {
				t.Errorf("gateway %d answered a valid URL with %d", gatewayIndex, status)
			}
		}
	})
}

func TestDeletionWaitsForClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutClusterTime(t)
		if actual := f.SendRequest(1, http.MethodDelete, "key", ""); actual.Status != http.StatusServiceUnavailable {
			t.Errorf("a DELETE that no leader can date returned %d, expected 503", actual.Status)
		}
		f.Start(f.ListSite(2)...)
		f.WaitUntilReady()
		f.RequireSuccess(http.MethodDelete, "key", "")
	})
}
