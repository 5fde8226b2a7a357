package correctness

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestScopedBucketDeletionAndVersioningExcludeEachOther(t *testing.T) {
	for delayedPoint, expected := range map[fault.Point][]int{
		index.PointBucketBeforeClose:    {http.StatusOK, http.StatusForbidden, http.StatusOK},
		index.PointBucketBeforeDecision: {http.StatusOK, http.StatusForbidden, http.StatusOK},
		index.PointBucketBeforeFinish:   {http.StatusNotFound, http.StatusNoContent, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == delayedPoint && nodeIndex == 1 {
					time.Sleep(3 * time.Second)
				}
			}})
			deleted := f.newScopedClient().startRequest(1, http.MethodDelete, "", "")
			time.Sleep(time.Second)
			configured := f.sendRequest(0, http.MethodPut, "?versioning", enableVersioning)
			actual := []int{configured.status, (<-deleted).status, f.sendRequest(0, http.MethodPut, "key", "content").status}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: PutBucketVersioning, DeleteBucket and a later PutObject returned %v, expected %v", delayedPoint, actual, expected)
			}
		})
	}
}
