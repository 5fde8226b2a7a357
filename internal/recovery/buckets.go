package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

// reconcileBuckets makes control and all ranges agree on which of control's buckets exist. It returns the IDs of
// the other buckets that have objects.
func (c *Client) reconcileBuckets(ctx context.Context) (lostBucketIDs []uint64, err error) {
	indexedIDs, err := c.index.ListBucketIDs(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the buckets of the index: %w", err)
	}
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, bucket := range clusterMap.Buckets {
		if bucket.State == clusterpb.Bucket_DELETED || !clusterMap.Supports(release.Release040) {
			continue
		}
		exists, err := c.index.ReconcileBucket(ctx, bucket.Id)
		if err == nil && !exists {
			err = c.control.MarkBucketDeleted(ctx, bucket.Id)
		}
		if err != nil {
			return nil, fmt.Errorf("reconcile bucket %q: %w", bucket.Name, err)
		}
	}
	return slices.DeleteFunc(indexedIDs, func(bucketID uint64) bool {
		bucket := clusterMap.Buckets[bucketID]
		return bucket != nil && bucket.State != clusterpb.Bucket_DELETED
	}), nil
}

// reconfigureBuckets makes the ranges of a recovered cluster enforce the versioning states and lifecycle rules
// that control reports. Each store has its own recovery point, so either may have lost the latest change.
func (c *Client) reconfigureBuckets(ctx context.Context) error {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return err
	}
	store := object.NewStore(object.Config{Buckets: c.control, Index: c.index, WaitForTime: c.control.WaitForTime})
	for _, bucket := range clusterMap.Buckets {
		if bucket.ConfigurationVersion == 0 || bucket.State == clusterpb.Bucket_DELETED {
			continue
		}
		if err := store.ConfigureBucket(ctx, bucket.Id, func(*clusterpb.Bucket) {}); err != nil {
			return fmt.Errorf("apply the versioning state and lifecycle rules of bucket %q: %w", bucket.Name, err)
		}
	}
	return nil
}
