package clock

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// stallLogs returns a hook that blocks every sync of a Raft log while isStalled is set.
func stallLogs(isStalled *atomic.Bool) func(context.Context, int, fault.Point) {
	return func(ctx context.Context, _ int, point fault.Point) {
		for point == replication.PointLogBeforeSync && isStalled.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// waitForClosedDate returns the Last-Modified of key from the first response with a later Date.
func waitForClosedDate(f *fixture.Fixture, key string) string {
	f.T.Helper()
	for range 300 {
		if read := f.RequireSuccess(http.MethodHead, key, ""); read.HasClosedDate(f.T) {
			return read.Header.Get("Last-Modified")
		}
		time.Sleep(300 * time.Millisecond)
	}
	f.T.Fatalf("no response for key %q had a Date after its Last-Modified", key)
	return ""
}

// putAtTheStartOfASecond writes "key" early enough that the next write starts within the same second.
func putAtTheStartOfASecond(f *fixture.Fixture, gatewayIndex int, content string) {
	f.SendRequest(gatewayIndex, http.MethodPut, "key", "opens an extent")
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	f.SendRequest(gatewayIndex, http.MethodPut, "key", content)
}

// The stall ends before the reader's commit times out, or after. In either case the replaced object gets no later Date.
func TestReadDuringAStalledPutReturnsNoDateThatThePutShares(t *testing.T) {
	for _, stallAfterRead := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var isStalled atomic.Bool
			f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
			putAtTheStartOfASecond(f, 0, "cached")
			modified := f.RequireSuccess(http.MethodHead, "key", "").Header.Get("Last-Modified")
			isStalled.Store(true)
			delayed := f.StartRequest(0, http.MethodPut, "key", "delayed")
			time.Sleep(1500 * time.Millisecond)
			pendingRead := f.StartRequest(0, http.MethodGet, "key", "")
			time.Sleep(stallAfterRead)
			isStalled.Store(false)
			written, read := <-delayed, <-pendingRead
			if written.Status != http.StatusOK || read.Status != http.StatusOK {
				t.Fatalf("the PUT returned %d and the GET %d, expected 200", written.Status, read.Status)
			}
			current := f.RequireSuccess(http.MethodHead, "key", "")
			if read.Body == "cached" && read.HasClosedDate(t) && current.Header.Get("Last-Modified") == modified {
				t.Errorf("the replaced object was read with the Date %s, and its successor has its date %s", read.Header.Get("Date"), modified)
			}
		})
	}
}

// No write of the key is in the log, so the read waits only for its own commit. A PUT that has not reached the leader can still get this date.
func TestReadThatCannotCloseItsSecondReturnsNoLaterDate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		putAtTheStartOfASecond(f, 0, "cached")
		f.RequireSuccess(http.MethodHead, "key", "")
		isStalled.Store(true)
		defer isStalled.Store(false)
		time.Sleep(1500 * time.Millisecond)
		if read := f.RequireSuccess(http.MethodGet, "key", ""); read.HasClosedDate(t) {
			t.Errorf("the GET has the Date %s, expected its Last-Modified %s", read.Header.Get("Date"), read.Header.Get("Last-Modified"))
		}
	})
}

func TestClosingASecondReturnsAPutThatCommittedAfterTheFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, 2*time.Second)
		putAtTheStartOfASecond(f, 0, "cached")
		isDelayed.Store(true)
		delayed := f.StartRequest(0, http.MethodPut, "key", "delayed")
		time.Sleep(1500 * time.Millisecond)
		store, readTime := f.Node(0).Store, time.Now()
		first, err := store.Get(t.Context(), f.ToAddress("key"))
		fixture.RequireNoError(t, err)
		if written := <-delayed; written.Status != http.StatusOK || first.Size != int64(len("cached")) || first.IsSecondClosed {
			t.Fatalf("the PUT returned %d and the first read %+v, expected 200 and the replaced object with an open second", written.Status, first.Info)
		}
		closed, err := store.CloseSecond(t.Context(), first, readTime)
		fixture.RequireNoError(t, err)
		if closed.Size != int64(len("delayed")) {
			t.Errorf("CloseSecond returned %+v, expected the object of the delayed PUT", closed.Info)
		}
	})
}

func TestReadRaisesADelayedPutAtALeaderWithoutClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture.Fixture
		f = fixture.NewWithSeparateRoles(t, func(_ context.Context, nodeIndex int, point fault.Point) {
			if point == object.PointBeforeCommit && isDelayed.Load() {
				f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
			}
		})
		gatewayIndex := slices.Max(f.ListNodes())
		putAtTheStartOfASecond(f, gatewayIndex, "cached")
		isDelayed.Store(true)
		delayed := f.StartRequest(gatewayIndex, http.MethodPut, "key", "delayed")
		modified := waitForClosedDate(f, "key")
		// Only the gateway keeps running and has the cluster time. The index nodes restart without control.
		f.Crash(f.ListNodes()[:gatewayIndex]...)
		f.Start(f.ListNodes()[:fixture.SeparateIndexNodeCount]...)
		f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		written := <-delayed
		if actual := f.SendRequest(gatewayIndex, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.Status != http.StatusOK {
			t.Errorf("the delayed PUT returned %d, and a HEAD with If-Modified-Since then returned %d", written.Status, actual.Status)
		}
	})
}

func TestDateFollowsLastModifiedOnlyOnceTheSecondIsClosed(t *testing.T) {
	for _, version := range []release.Version{release.Baseline, release.FinalTimes} {
		synctest.Test(t, func(t *testing.T) {
			f := fixture.NewAtVersion(t, version)
			putAtTheStartOfASecond(f, 0, "first")
			f.RequireSuccess(http.MethodPut, "key", "second")
			read := f.RequireSuccess(http.MethodGet, "key", "")
			if read.HasClosedDate(t) {
				t.Errorf("a read within the object's second has the Date %s", read.Header.Get("Date"))
			}
			modified := read.Header.Get("Last-Modified")
			time.Sleep(3 * time.Second)
			read = f.SendRequest(1, http.MethodGet, "key", "", "If-Modified-Since", modified)
			if read.Status != http.StatusNotModified || !read.HasClosedDate(t) || read.Header.Get("Last-Modified") != modified {
				t.Errorf("the object's own date %s gave %d with the headers %v, expected 304 with a later Date", modified, read.Status, read.Header)
			}
			if read = f.SendRequest(1, http.MethodGet, "key", "", "If-Range", modified, "Range", "bytes=1-"); read.Body != "second" {
				t.Errorf("If-Range with a date gave %d and the body %q, expected the whole object", read.Status, read.Body)
			}
		})
	}
}

func TestDateDoesNotFollowALastModifiedFarInTheFuture(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().Add(time.Hour).UnixMilli()}
		_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: "key"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		fixture.RequireNoError(t, err)
		date, err := http.ParseTime(f.RequireSuccess(http.MethodHead, "key", "").Header.Get("Date"))
		fixture.RequireNoError(t, err)
		if offset := time.Until(date).Abs(); offset > 2*time.Second {
			t.Errorf("Date is %v from the cluster time", offset)
		}
	})
}

func TestDateConditionsSeeARestoredVersion(t *testing.T) {
	for name, c := range map[string]struct {
		overwriteDelay time.Duration
		ownDateStatus  int
	}{"later second": {3 * time.Second, http.StatusNotModified}, "same second": {0, http.StatusOK}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1})
				f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
				putAtTheStartOfASecond(f, 0, "old")
				old := f.RequireSuccess(http.MethodHead, "key", "").Header
				time.Sleep(c.overwriteDelay)
				removedID := f.RequireSuccess(http.MethodPut, "key", "new").Header.Get("X-Amz-Version-Id")
				removedDate := waitForClosedDate(f, "key")
				time.Sleep(5 * time.Second)
				lastFetchTime := time.Now().UTC().Format(http.TimeFormat)
				time.Sleep(2 * time.Second)
				f.RequireSuccess(http.MethodDelete, "key?versionId="+removedID, "")
				time.Sleep(2 * time.Second)
				oldDate := old.Get("Last-Modified")
				if actual := waitForClosedDate(f, "key"); actual != oldDate {
					t.Errorf("the restored version has the date %s, expected %s", actual, oldDate)
				}
				for _, request := range []struct {
					method, key, header, date string
					expectedStatus            int
				}{
					{http.MethodGet, "key", "If-Modified-Since", removedDate, http.StatusOK},
					{http.MethodGet, "key", "If-Modified-Since", lastFetchTime, http.StatusOK},
					{http.MethodGet, "key", "If-Modified-Since", oldDate, c.ownDateStatus},
					{http.MethodGet, "key", "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat), http.StatusNotModified},
					{http.MethodGet, "key?versionId=" + old.Get("X-Amz-Version-Id"), "If-Modified-Since", removedDate, http.StatusNotModified},
					{http.MethodPut, "key", "If-Unmodified-Since", removedDate, http.StatusPreconditionFailed},
					{http.MethodDelete, "key", "If-Unmodified-Since", removedDate, http.StatusPreconditionFailed},
				} {
					if actual := f.SendRequest(1, request.method, request.key, "", request.header, request.date); actual.Status != request.expectedStatus {
						t.Errorf("request %+v returned %d", request, actual.Status)
					}
				}
			})
		})
	}
}

func TestSmallStepBackOfAllClocksRepeatsNoLastModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const offset = -8 * time.Second
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.RequireSuccess(http.MethodPut, "other", "raises the time floor")
		stepWallClocks(f, offset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		f.RequireSuccess(http.MethodPut, "key", "cached")
		modified := f.RequireSuccess(http.MethodHead, "key", "").Header.Get("Last-Modified")
		time.Sleep(2 * time.Second)
		f.RequireSuccess(http.MethodPut, "key", "new")
		if actual := f.SendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.Status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.Status)
		}
		time.Sleep(80 * time.Second)
		f.RequireClusterTime(offset, time.Second)
	})
}

func TestAbandonedWriteIsNotDatedByItsFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.RequireSuccess(http.MethodPut, "other", "the gateway learns the route")
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		writeTime := time.Now()
		f.RequireSuccess(http.MethodPut, "key", "old")
		// The context ends before the commit is answered.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().UnixMilli()}
		_, _ = f.Node(0).Index.Put(ctx, index.Key{BucketID: f.BucketID, Name: "key"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		time.Sleep(20 * time.Second)
		f.RequireSuccess(http.MethodPut, "other", "raises the time floor")
		response := f.RequireSuccess(http.MethodHead, "key", "")
		modified, err := http.ParseTime(response.Header.Get("Last-Modified"))
		fixture.RequireNoError(t, err)
		if response.Header.Get("Content-Length") != "0" {
			t.Fatal("the second write has not taken effect")
		}
		if delay := modified.Sub(writeTime); delay > 5*time.Second {
			t.Errorf("Last-Modified is %v after the write", delay)
		}
	})
}
