package deletion

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// I22: requests that find their bucket deleted in the index visit every range only once, and only if the deleter has stalled.
func TestConcurrentRequestsCompleteABucketDeletionAtMostOnce(t *testing.T) {
	for deleterDelay, expectedPassCount := range map[time.Duration]int32{3 * time.Second: 0, 15 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			const deleterIndex, readerIndex = 1, 0
			var passCount atomic.Int32
			f := fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				switch {
				case point != index.PointBucketBeforeFinish:
				case nodeIndex == deleterIndex:
					time.Sleep(deleterDelay)
				default:
					passCount.Add(1)
					time.Sleep(time.Second)
				}
			}})
			deleted := f.NewScopedClient().StartRequest(deleterIndex, http.MethodDelete, "", "")
			time.Sleep(time.Second)
			var requests sync.WaitGroup
			for range 20 {
				requests.Go(func() {
					if status := f.SendRequest(readerIndex, http.MethodGet, "key", "").Status; status != http.StatusNotFound {
						t.Errorf("GetObject returned %d, expected 404", status)
					}
				})
			}
			requests.Wait()
			if status := (<-deleted).Status; status != http.StatusNoContent || passCount.Load() != expectedPassCount {
				t.Errorf("DeleteBucket returned %d after %d passes of the readers, expected 204 after %d", status, passCount.Load(), expectedPassCount)
			}
		})
	}
}
