package deletion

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestScopedBucketDeletionAndVersioningExcludeEachOther(t *testing.T) {
	for delayedPoint, expected := range map[fault.Point][]int{
		index.PointBucketBeforeClose:    {http.StatusOK, http.StatusForbidden, http.StatusOK},
		index.PointBucketBeforeDecision: {http.StatusOK, http.StatusForbidden, http.StatusOK},
		index.PointBucketBeforeFinish:   {http.StatusNotFound, http.StatusNoContent, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == delayedPoint && nodeIndex == 1 {
					time.Sleep(3 * time.Second)
				}
			}})
			deleted := f.NewScopedClient().StartRequest(1, http.MethodDelete, "", "")
			time.Sleep(time.Second)
			configured := f.SendRequest(0, http.MethodPut, "?versioning", fixture.EnableVersioning)
			actual := []int{configured.Status, (<-deleted).Status, f.SendRequest(0, http.MethodPut, "key", "content").Status}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: PutBucketVersioning, DeleteBucket and a later PutObject returned %v, expected %v", delayedPoint, actual, expected)
			}
		})
	}
}

func TestBucketDeletionObservesEveryConcurrentSetting(t *testing.T) {
	t.Parallel()
	for query, document := range map[string]string{
		"?policy":            `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"*"}}`,
		"?publicAccessBlock": "<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy></PublicAccessBlockConfiguration>",
		"?feed":              "",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == index.PointBucketBeforeDecision && nodeIndex == 1 {
					time.Sleep(5 * time.Second)
				}
			}})
			deleted := f.NewScopedClient().StartRequest(1, http.MethodDelete, "", "")
			time.Sleep(time.Second)
			if configured, deletion := f.SendRequest(0, http.MethodPut, query, document), <-deleted; configured.Status >= 300 || deletion.Status != http.StatusForbidden {
				t.Errorf("PUT %s returned %d and DeleteBucket %d, expected success and 403", query, configured.Status, deletion.Status)
			}
		})
	}
}
