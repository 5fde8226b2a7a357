package administration

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// refusingBuckets commits one change of a bucket, and refuses the later ones.
type refusingBuckets struct {
	cluster.BucketTable
	refusal     error
	changeCount int
}

func (b *refusingBuckets) ModifyBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) (*clusterpb.Bucket, error) {
	if b.changeCount++; b.changeCount > 1 {
		return nil, b.refusal
	}
	return b.BucketTable.ModifyBucket(ctx, bucketID, modify)
}

func TestCommittedConfigurationIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for _, refusal := range []error{cluster.ErrTooManyBuckets, flow.ErrControlUnavailable} {
			store := object.NewStore(object.Config{
				Source: f.Node(0).Control, Index: f.Node(0).Index, Buckets: &refusingBuckets{BucketTable: f.Node(0).Control, refusal: refusal},
				WaitForTime: func(context.Context) (time.Time, error) { return time.Now(), nil },
			})
			err := store.ConfigureBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) { bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED })
			if errors.Is(err, refusal) || !errors.Is(err, index.ErrOutcomeUnknown) {
				t.Errorf("the error is %v, expected an unknown outcome", err)
			}
		}
	})
}
