package node

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestOneOwnerCannotTakeTheWholeBucketBudget(t *testing.T) {
	const maxBytes = 2 << 20
	clusterMap := &cluster.Map{Buckets: map[uint64]*clusterpb.Bucket{1: {Owner: "first", CorsXml: make([]byte, maxBytes)}, 2: {Owner: "second"}}}
	budget := budgetedBuckets{getMap: func() *cluster.Map { return clusterMap }, maxBytes: maxBytes}
	for _, test := range []struct {
		bucketID   uint64
		addedBytes int
		expected   error
	}{{1, 100, cluster.ErrTooManyBuckets}, {2, 20 << 10, nil}, {2, 21 << 10, cluster.ErrTooManyBuckets}} {
		err := budget.checkGrowth(test.bucketID, func(bucket *clusterpb.Bucket) {
			bucket.CorsXml = append(bucket.CorsXml, make([]byte, test.addedBytes)...)
		})
		if !errors.Is(err, test.expected) {
			t.Errorf("adding %d bytes to bucket %d returned %v, expected %v", test.addedBytes, test.bucketID, err, test.expected)
		}
	}
}
