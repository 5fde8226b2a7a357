package correctness

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

// requireNewModificationTime overwrites a new object within its second, after it has set isDelayed.
// endDelay runs two seconds later, and lets that write commit.
func (f *fixture) requireNewModificationTime(gatewayIndex int, isDelayed *atomic.Bool, endDelay func()) {
	f.sendRequest(gatewayIndex, http.MethodPut, "key", "opens an extent")
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	f.sendRequest(gatewayIndex, http.MethodPut, "key", "cached")
	modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
	isDelayed.Store(true)
	delayed := f.startRequest(gatewayIndex, http.MethodPut, "key", "delayed")
	time.Sleep(2 * time.Second)
	endDelay()
	written := <-delayed
	if actual := f.sendRequest(gatewayIndex, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusOK {
		f.t.Errorf("the delayed PUT returned %d, and a HEAD with If-Modified-Since then returned %d", written.status, actual.status)
	}
}

func TestPutThatStallsAfterItsProposalChangesLastModified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, _ int, point fault.Point) {
			for point == replication.PointLogBeforeSync && isStalled.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		}})
		f.requireNewModificationTime(0, &isStalled, func() { isStalled.Store(false) })
	})
}

func TestDelayedPutChangesLastModifiedAtALeaderWithoutClusterTime(t *testing.T) {
	const indexNodeCount = 9
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture
		f = newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 7,
			Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == object.PointBeforeCommit && isDelayed.Load() {
					f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
				}
			},
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := range file.Nodes {
					file.Nodes[nodeIndex].Roles = rolesWithoutIndex
					if nodeIndex < indexNodeCount {
						file.Nodes[nodeIndex].Roles = rolesWithoutControl
					}
				}
			},
		})
		// Only the gateway keeps running and has the cluster time. The index nodes restart without control.
		gatewayIndex := slices.Max(f.ListNodes())
		f.requireNewModificationTime(gatewayIndex, &isDelayed, func() {
			f.Crash(f.ListNodes()[:gatewayIndex]...)
			f.Start(f.ListNodes()[:indexNodeCount]...)
			f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		})
	})
}

func TestEqualDateMatchesAnOverwriteOnlyOnceItsTimeIsConfirmed(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isStalled atomic.Bool
			f := newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, _ int, point fault.Point) {
				for point == replication.PointLogBeforeSync && isStalled.Load() {
					time.Sleep(10 * time.Millisecond)
				}
			}})
			f.requireSuccess(http.MethodPut, "key", "opens an extent")
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
			f.requireSuccess(http.MethodPut, "key", "first")
			f.requireSuccess(http.MethodPut, "key", "cached")
			modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
			if actual := f.sendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusNotModified {
				t.Errorf("the date of an acknowledged overwrite gave %d, expected 304", actual.status)
			}
			if isDeleted {
				f.requireSuccess(http.MethodDelete, "key", "")
			}
			// The gateway is cut off before it learns of the commit, so it never confirms the time.
			isStalled.Store(true)
			var put sync.WaitGroup
			store := f.Node(11).Store
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			put.Go(func() {
				_, _ = store.Put(ctx, f.toAddress("key"), object.Content{Body: body{bytes.NewReader(nil)}}, object.Metadata{}, object.Conditions{})
			})
			time.Sleep(200 * time.Millisecond)
			f.Network.Isolate(f.ListNodeIDs(11)...)
			time.Sleep(2 * time.Second)
			isStalled.Store(false)
			time.Sleep(3 * time.Second)
			for _, header := range []string{"If-Modified-Since", "If-Range"} {
				actual := f.sendRequest(1, http.MethodGet, "key", "", header, modified, "Range", "bytes=1-")
				if isOld := actual.status == http.StatusNotModified || header == "If-Range" && actual.status != http.StatusOK; isOld {
					t.Errorf("isDeleted=%t: %s with the date of the replaced object gave %d", isDeleted, header, actual.status)
				}
			}
			put.Wait()
		})
	}
}

func TestSmallStepBackOfAllClocksRepeatsNoLastModified(t *testing.T) {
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

func TestWriteWhoseTimeWasNotConfirmedIsNotDatedByItsFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.requireSuccess(http.MethodPut, "other", "the gateway learns the route")
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		writeTime := time.Now()
		f.requireSuccess(http.MethodPut, "key", "old")
		// The context ends before the commit is answered, so the second commit is never sent.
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
