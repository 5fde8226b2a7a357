package correctness

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

// separateIndexNodeCount is the number of nodes with the index role in newFixtureWithSeparateRoles. They precede the others.
const separateIndexNodeCount = 9

// newFixtureWithSeparateRoles returns a cluster in which no node has both the index role and the control role.
func newFixtureWithSeparateRoles(t *testing.T, hook func(context.Context, int, fault.Point)) *fixture {
	return newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 7, Hook: hook, ModifyConfig: func(file *config.Cluster) {
		for nodeIndex := range file.Nodes {
			file.Nodes[nodeIndex].Roles = rolesWithoutIndex
			if nodeIndex < separateIndexNodeCount {
				file.Nodes[nodeIndex].Roles = rolesWithoutControl
			}
		}
	}})
}

// stallLogs returns a hook that blocks every sync of a Raft log while isStalled is set.
func stallLogs(isStalled *atomic.Bool) func(context.Context, int, fault.Point) {
	return func(ctx context.Context, _ int, point fault.Point) {
		for point == replication.PointLogBeforeSync && isStalled.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// hasClosedDate reports whether the response's Date is after its Last-Modified, which no later write then has.
func (r response) hasClosedDate(t *testing.T) bool {
	t.Helper()
	modified, modifiedErr := http.ParseTime(r.header.Get("Last-Modified"))
	date, dateErr := http.ParseTime(r.header.Get("Date"))
	if modifiedErr != nil || dateErr != nil || date.Before(modified) || len(r.header["Date"]) != 1 {
		t.Errorf("the response %d has Date %q and Last-Modified %q", r.status, r.header["Date"], r.header.Get("Last-Modified"))
	}
	return date.After(modified)
}

// waitForClosedDate returns the Last-Modified of key from the first response with a later Date.
func (f *fixture) waitForClosedDate(key string) string {
	f.t.Helper()
	for range 300 {
		if read := f.requireSuccess(http.MethodHead, key, ""); read.hasClosedDate(f.t) {
			return read.header.Get("Last-Modified")
		}
		time.Sleep(300 * time.Millisecond)
	}
	f.t.Fatalf("no response for key %q had a Date after its Last-Modified", key)
	return ""
}

// putAtTheStartOfASecond writes "key" early enough that the next write starts within the same second.
func (f *fixture) putAtTheStartOfASecond(gatewayIndex int, content string) {
	f.sendRequest(gatewayIndex, http.MethodPut, "key", "opens an extent")
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	f.sendRequest(gatewayIndex, http.MethodPut, "key", content)
}

// The stall ends before the reader's commit times out, or after. In either case the replaced object gets no later Date.
func TestReadDuringAStalledPutReturnsNoDateThatThePutShares(t *testing.T) {
	for _, stallAfterRead := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var isStalled atomic.Bool
			f := newFixture(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
			f.putAtTheStartOfASecond(0, "cached")
			modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
			isStalled.Store(true)
			delayed := f.startRequest(0, http.MethodPut, "key", "delayed")
			time.Sleep(1500 * time.Millisecond)
			pendingRead := f.startRequest(0, http.MethodGet, "key", "")
			time.Sleep(stallAfterRead)
			isStalled.Store(false)
			written, read := <-delayed, <-pendingRead
			if written.status != http.StatusOK || read.status != http.StatusOK {
				t.Fatalf("the PUT returned %d and the GET %d, expected 200", written.status, read.status)
			}
			current := f.requireSuccess(http.MethodHead, "key", "")
			if read.body == "cached" && read.hasClosedDate(t) && current.header.Get("Last-Modified") == modified {
				t.Errorf("the replaced object was read with the Date %s, and its successor has its date %s", read.header.Get("Date"), modified)
			}
		})
	}
}

func TestReadRaisesADelayedPutAtALeaderWithoutClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture
		f = newFixtureWithSeparateRoles(t, func(_ context.Context, nodeIndex int, point fault.Point) {
			if point == object.PointBeforeCommit && isDelayed.Load() {
				f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
			}
		})
		gatewayIndex := slices.Max(f.ListNodes())
		f.putAtTheStartOfASecond(gatewayIndex, "cached")
		isDelayed.Store(true)
		delayed := f.startRequest(gatewayIndex, http.MethodPut, "key", "delayed")
		modified := f.waitForClosedDate("key")
		// Only the gateway keeps running and has the cluster time. The index nodes restart without control.
		f.Crash(f.ListNodes()[:gatewayIndex]...)
		f.Start(f.ListNodes()[:separateIndexNodeCount]...)
		f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		written := <-delayed
		if actual := f.sendRequest(gatewayIndex, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusOK {
			t.Errorf("the delayed PUT returned %d, and a HEAD with If-Modified-Since then returned %d", written.status, actual.status)
		}
	})
}

func TestDateFollowsLastModifiedOnlyOnceTheSecondIsClosed(t *testing.T) {
	for _, version := range []release.Version{release.Baseline, release.FinalTimes} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixtureAtVersion(t, version)
			f.putAtTheStartOfASecond(0, "first")
			f.requireSuccess(http.MethodPut, "key", "second")
			read := f.requireSuccess(http.MethodGet, "key", "")
			if read.hasClosedDate(t) {
				t.Errorf("a read within the object's second has the Date %s", read.header.Get("Date"))
			}
			modified := read.header.Get("Last-Modified")
			time.Sleep(3 * time.Second)
			read = f.sendRequest(1, http.MethodGet, "key", "", "If-Modified-Since", modified)
			if read.status != http.StatusNotModified || !read.hasClosedDate(t) || read.header.Get("Last-Modified") != modified {
				t.Errorf("the object's own date %s gave %d with the headers %v, expected 304 with a later Date", modified, read.status, read.header)
			}
			if read = f.sendRequest(1, http.MethodGet, "key", "", "If-Range", modified, "Range", "bytes=1-"); read.body != "second" {
				t.Errorf("If-Range with a date gave %d and the body %q, expected the whole object", read.status, read.body)
			}
		})
	}
}

func TestDateDoesNotFollowALastModifiedFarInTheFuture(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().Add(time.Hour).UnixMilli()}
		_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: "key"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		requireNoError(t, err)
		date, err := http.ParseTime(f.requireSuccess(http.MethodHead, "key", "").header.Get("Date"))
		requireNoError(t, err)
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
				f := newFixture(t, testcluster.Options{Seed: 1})
				f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
				f.putAtTheStartOfASecond(0, "old")
				old := f.requireSuccess(http.MethodHead, "key", "").header
				time.Sleep(c.overwriteDelay)
				removedID := f.requireSuccess(http.MethodPut, "key", "new").header.Get("X-Amz-Version-Id")
				removedDate := f.waitForClosedDate("key")
				time.Sleep(5 * time.Second)
				lastFetchTime := time.Now().UTC().Format(http.TimeFormat)
				time.Sleep(2 * time.Second)
				f.requireSuccess(http.MethodDelete, "key?versionId="+removedID, "")
				time.Sleep(2 * time.Second)
				oldDate := old.Get("Last-Modified")
				if actual := f.waitForClosedDate("key"); actual != oldDate {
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
					if actual := f.sendRequest(1, request.method, request.key, "", request.header, request.date); actual.status != request.expectedStatus {
						t.Errorf("request %+v returned %d", request, actual.status)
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
		f := newFixture(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.requireSuccess(http.MethodPut, "other", "raises the time floor")
		f.stepWallClocks(offset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		f.requireSuccess(http.MethodPut, "key", "cached")
		modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
		time.Sleep(2 * time.Second)
		f.requireSuccess(http.MethodPut, "key", "new")
		if actual := f.sendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.status)
		}
		time.Sleep(80 * time.Second)
		f.requireClusterTime(offset, time.Second)
	})
}

func TestAbandonedWriteIsNotDatedByItsFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.requireSuccess(http.MethodPut, "other", "the gateway learns the route")
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		writeTime := time.Now()
		f.requireSuccess(http.MethodPut, "key", "old")
		// The context ends before the commit is answered.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().UnixMilli()}
		_, _ = f.Node(0).Index.Put(ctx, index.Key{BucketID: f.BucketID, Name: "key"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		time.Sleep(20 * time.Second)
		f.requireSuccess(http.MethodPut, "other", "raises the time floor")
		response := f.requireSuccess(http.MethodHead, "key", "")
		modified, err := http.ParseTime(response.header.Get("Last-Modified"))
		requireNoError(t, err)
		if response.header.Get("Content-Length") != "0" {
			t.Fatal("the second write has not taken effect")
		}
		if delay := modified.Sub(writeTime); delay > 5*time.Second {
			t.Errorf("Last-Modified is %v after the write", delay)
		}
	})
}
