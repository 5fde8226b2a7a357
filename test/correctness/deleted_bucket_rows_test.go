package correctness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

// The direct change of control stands for a recovery point of the index that precedes the deletion of the bucket.
func TestRecoveryLeavesNoRowsInADeletedBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		key := index.Key{BucketID: f.BucketID, Name: f.putObjects(0, "photo", 1)[0]}
		requireNoError(t, f.Node(0).Control.MarkBucketDeleted(t.Context(), f.BucketID))
		time.Sleep(2 * maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.releaseAndConverge()
		_, err := f.Node(0).Index.Get(t.Context(), key)
		requireNoError(t, err)
		if bucket := f.Node(0).Control.Map().Buckets[f.BucketID]; bucket == nil || bucket.State != clusterpb.Bucket_ACTIVE {
			t.Errorf("key %q has a row and its bucket is {%v}, expected an active bucket in which it can be deleted", key.Name, bucket)
		}
	})
}
