package clock

import (
	"context"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestCompletionAcceptsAPartThatIsSentAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, 50*time.Millisecond)
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
			upload := "key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.RequireSuccess(http.MethodPost, "key?uploads", "").Body)[1]
			etag := f.RequireSuccess(http.MethodPut, upload+"&partNumber=1", "part").Header.Get("ETag")
			isDelayed.Store(true)
			repeated := f.StartRequest(0, http.MethodPut, upload+"&partNumber=1", "part")
			time.Sleep(delay)
			f.RequireSuccess(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
			<-repeated
			f.RequireContents("key", "part")
		}
	})
}

func TestDelayedPutChangesLastModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture.Fixture
		f = fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
			if point == object.PointBeforeCommit && isDelayed.Swap(false) {
				f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
			}
		}})
		leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
		gatewayIndex := (leaderIndex + 1) % len(f.ListNodes())
		isDelayed.Store(true)
		delayed := f.StartRequest(gatewayIndex, http.MethodPut, "key", "delayed")
		time.Sleep(500 * time.Millisecond)
		f.SendRequest(leaderIndex, http.MethodPut, "key", "cached")
		modified := f.SendRequest(leaderIndex, http.MethodHead, "key", "").Header.Get("Last-Modified")
		time.Sleep(3 * time.Second)
		f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		written := <-delayed
		if actual := f.SendRequest(leaderIndex, http.MethodGet, "key", "", "If-Modified-Since", modified); actual.Body != "delayed" {
			t.Errorf("the delayed PUT returned %d; GET with If-Modified-Since then returned %d %q", written.Status, actual.Status, actual.Body)
		}
	})
}
