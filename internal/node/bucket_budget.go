package node

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// computeBucketBudget returns the bytes of bucket configurations that fit memoryLimit. A node holds several
// copies of them, in addition to the memory that it needs without any.
func computeBucketBudget(memoryLimit int64) int64 {
	const baseBytes, divisor = 96 << 20, 16
	return (memoryLimit - baseBytes) / divisor
}

// budgetedBuckets refuses a configuration that takes the cached buckets above maxBytes. Control's own limit
// is the same for every memory_limit.
type budgetedBuckets struct {
	cluster.BucketTable
	getMap   func() *cluster.Map
	maxBytes int64
}

func (b budgetedBuckets) AddBucket(ctx context.Context, bucket *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	if err := b.checkAddedBytes(bucket.Owner, countDocumentBytes(bucket)); err != nil {
		return nil, err
	}
	return b.BucketTable.AddBucket(ctx, bucket)
}

func (b budgetedBuckets) ModifyBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) (*clusterpb.Bucket, error) {
	if err := b.checkGrowth(bucketID, modify); err != nil {
		return nil, err
	}
	return b.BucketTable.ModifyBucket(ctx, bucketID, modify)
}

func (b budgetedBuckets) SetBucketCORS(ctx context.Context, bucketID uint64, corsXML []byte) error {
	if err := b.checkGrowth(bucketID, func(bucket *clusterpb.Bucket) { bucket.CorsXml = corsXML }); err != nil {
		return err
	}
	return b.BucketTable.SetBucketCORS(ctx, bucketID, corsXML)
}

// checkGrowth admits every change that does not enlarge the bucket's documents, such as that of its versioning state.
func (b budgetedBuckets) checkGrowth(bucketID uint64, modify func(*clusterpb.Bucket)) error {
	buckets := b.getMap().Buckets
	next := buckets[bucketID].CloneVT()
	if next == nil {
		return nil
	}
	modify(next)
	return b.checkAddedBytes(next.Owner, countDocumentBytes(next)-countDocumentBytes(buckets[bucketID]))
}

func (b budgetedBuckets) checkAddedBytes(owner string, addedBytes int64) error {
	if addedBytes <= 0 {
		return nil
	}
	var usage cluster.BucketUsage
	usage.Add(addedBytes, true)
	for _, bucket := range b.getMap().Buckets {
		usage.Add(countDocumentBytes(bucket), bucket.Owner == owner)
	}
	if !usage.FitsLimit(b.maxBytes) {
		return fmt.Errorf("the configurations would have %d bytes, and memory_limit allows %d: %w", usage.ClusterTotal, b.maxBytes, cluster.ErrTooManyBuckets)
	}
	return nil
}

// countDocumentBytes omits what a full budget must not refuse: the public access block, and the prefixes that inventories record.
func countDocumentBytes(bucket *clusterpb.Bucket) int64 {
	exempt := cluster.CopyWithoutDocuments(bucket)
	exempt.Access, exempt.InventoryPrefixes = bucket.Access, bucket.InventoryPrefixes
	return int64(bucket.SizeVT() - exempt.SizeVT() + len(bucket.Access.GetPolicy()))
}
