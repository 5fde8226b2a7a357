package index_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

const failoverRoundTrip = 20 * time.Millisecond

// The conditions fail if a PUT that the old leader has committed takes effect again at the new one.
func TestPausedLeaderDelaysOnlyItsOwnRange(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.split("b", "c")
		f.assignLeaders(func(rangeIndex int) uint32 { return uint32(rangeIndex + 1) })
		limits := map[string]time.Duration{"a": 380 * time.Millisecond, "b": 110 * time.Millisecond, "c": 110 * time.Millisecond}
		var requests sync.WaitGroup
		for i := range 400 {
			if i == 200 {
				f.Network.Pause(1)
			}
			for prefix, limit := range limits {
				requests.Go(func() {
					startTime := time.Now()
					_, err := f.client.Put(f.ctx, makeKey(fmt.Sprint(prefix, i)), epoch, makeObject(1), index.Conditions{IfAbsent: true})
					if elapsed := time.Since(startTime); err != nil || elapsed > limit {
						t.Errorf("PUT %s%d took %v with error %v, expected at most %v", prefix, i, elapsed, err, limit)
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
		}
		requests.Wait()
		f.Network.Resume(1)
		f.expectConsistentReplicas()
	})
}

func TestListingReadsItsRangesInParallel(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.split("b", "c", "d")
		f.assignLeaders(func(rangeIndex int) uint32 { return uint32(rangeIndex + 1) })
		expected := []string{"a", "b", "c", "d"}
		for _, name := range expected {
			f.put(name, 1)
		}
		startTime := time.Now()
		names, err := listAll(f.ctx, f.client, index.ListQuery{BucketID: bucketID, Limit: 10})
		f.expectSuccess(err)
		expectEqual(f, "listing", names, expected)
		if elapsed := time.Since(startTime); elapsed > 3*failoverRoundTrip {
			t.Errorf("listing of four ranges took %v, expected at most %v", elapsed, 3*failoverRoundTrip)
		}
	})
}
