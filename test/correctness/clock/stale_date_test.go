package clock

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// An SDK signs its next request with the time of Date, which for an open second is that of the PUT.
func TestDateIsCurrentWhileARangeCannotCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		putAtTheStartOfASecond(f, 0, "content")
		time.Sleep(90 * time.Second)
		isStalled.Store(true)
		defer isStalled.Store(false)
		read := f.SendRequest(0, http.MethodHead, "key", "")
		date, err := http.ParseTime(read.Header.Get("Date"))
		fixture.RequireNoError(t, err)
		if age := time.Since(date); age > time.Minute {
			t.Errorf("Date is %v behind the cluster time in a response with status %d, expected at most a minute", age, read.Status)
		}
		if read.Status != http.StatusServiceUnavailable {
			t.Errorf("the read returned %d, expected 503, because a success would promise that no stalled write has its date", read.Status)
		}
	})
}

func TestReadOfAnOldOpenSecondWaitsForItsCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		putAtTheStartOfASecond(f, 0, "content")
		time.Sleep(90 * time.Second)
		isStalled.Store(true)
		pendingRead := f.StartRequest(0, http.MethodGet, "key", "")
		time.Sleep(4 * time.Second)
		isStalled.Store(false)
		if read := <-pendingRead; read.Body != "content" || !read.HasClosedDate(t) {
			t.Errorf("the read returned %+v, expected the object with a Date after its Last-Modified", read)
		}
	})
}

// The gateway's clock is right, but must not move the time floor.
func TestDateIsCurrentWithoutClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutClusterTime(t)
		read := f.SendRequest(1, http.MethodGet, "key", "")
		if read.Body != "content" || !read.HasClosedDate(t) {
			t.Fatalf("the read returned %+v, expected the object with a Date after its Last-Modified", read)
		}
		stored, err := f.Node(1).Index.ReadVersion(t.Context(), index.Key{BucketID: f.BucketID, Name: "key"}, nil, nil)
		fixture.RequireNoError(t, err)
		if leadMs := stored.TimeFloorMs - stored.Object.ModifiedMs; leadMs > time.Second.Milliseconds() {
			t.Errorf("the time floor is %d ms after the object's date, expected at most a second", leadMs)
		}
	})
}
