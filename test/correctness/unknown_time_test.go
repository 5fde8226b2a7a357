package correctness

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
	"github.com/tristore/tristore/test/knownissue"
)

// newFixtureWithoutClusterTime stores "key", and restarts two sites, of which that of node 0 is two hours behind.
func newFixtureWithoutClusterTime(t *testing.T) *fixture {
	var siteOffsets [cluster.SiteCount]atomic.Int64
	f := newFixtureWithSiteClocks(t, &siteOffsets)
	f.requireSuccess(http.MethodPut, "key", "content")
	time.Sleep(5 * time.Second)
	f.Crash(f.ListNodes()...)
	siteOffsets[0].Store(int64(-2 * time.Hour))
	f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
	time.Sleep(time.Minute)
	return f
}

func TestExpiredURLIsRefusedWithoutClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutClusterTime(t)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.Config.Nodes[0].S3Address+"/"+testcluster.Bucket+"/key", nil)
		requireNoError(t, err)
		signer := sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region)
		requireNoError(t, signer.Presign(request, 10*time.Minute, time.Now().Add(-2*time.Hour)))
		received, err := f.newHTTPClient().Do(request)
		requireNoError(t, err)
		defer received.Body.Close()
		if received.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the expired URL returned %d, expected 503", received.StatusCode)
		}
		if actual := f.sendRequest(1, http.MethodGet, "key", ""); actual.body != "content" {
			t.Errorf("a GET with a signed header returned %d from a gateway with a correct clock", actual.status)
		}
	})
}

func TestGatewayIsReadyAfterTwoSitesRestartWithDifferentClocks(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: "the gateway with a correct clock is not ready: the node has not received the cluster time"})
	synctest.Test(t, func(t *testing.T) {
		if err := newFixtureWithoutClusterTime(t).Node(1).CheckReady(); err != nil {
			t.Fatalf("the gateway with a correct clock is not ready: %v", err)
		}
	})
}
