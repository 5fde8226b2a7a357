package correctness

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
)

func TestCompletionAcceptsAPartThatIsSentAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := newDelayingFixture(t, &isDelayed, 50*time.Millisecond)
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
			upload := "key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireSuccess(http.MethodPost, "key?uploads", "").body)[1]
			etag := f.requireSuccess(http.MethodPut, upload+"&partNumber=1", "part").header.Get("ETag")
			isDelayed.Store(true)
			repeated := f.startRequest(0, http.MethodPut, upload+"&partNumber=1", "part")
			time.Sleep(delay)
			f.requireSuccess(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
			<-repeated
			f.requireContents("key", "part")
		}
	})
}

func TestDelayedPutChangesLastModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture
		f = newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
			if point == object.PointBeforeCommit && isDelayed.Swap(false) {
				f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
			}
		}})
		leaderIndex, _ := f.findLeader(node.IndexStoreDirectory)
		gatewayIndex := (leaderIndex + 1) % len(f.ListNodes())
		isDelayed.Store(true)
		delayed := f.startRequest(gatewayIndex, http.MethodPut, "key", "delayed")
		time.Sleep(500 * time.Millisecond)
		f.sendRequest(leaderIndex, http.MethodPut, "key", "cached")
		modified := f.sendRequest(leaderIndex, http.MethodHead, "key", "").header.Get("Last-Modified")
		time.Sleep(3 * time.Second)
		f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		written := <-delayed
		if actual := f.sendRequest(leaderIndex, http.MethodGet, "key", "", "If-Modified-Since", modified); actual.body != "delayed" {
			t.Errorf("the delayed PUT returned %d; GET with If-Modified-Since then returned %d %q", written.status, actual.status, actual.body)
		}
	})
}
