package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// RestoredBucket is a bucket that control lacked or had deleted, although the recovered index has its objects.
type RestoredBucket struct {
	Name  string `json:"name"`
	Owner string `json:"owner"`
	// FormerName is empty if control had no record of the bucket.
	FormerName string `json:"former_name,omitempty"`
}

// reconcileBuckets makes control and all ranges agree on which buckets exist, and adds those that control lacked to report.
// It restores them, because no request and no erasure would reach their rows, which may be the only copy of acknowledged writes.
func (c *Client) reconcileBuckets(ctx context.Context, report *Report) error {
	indexedIDs, err := c.index.ListBucketIDs(ctx)
	if err != nil {
		return fmt.Errorf("list the buckets of the index: %w", err)
	}
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return err
	}
	isActive := func(bucketID uint64) bool {
		return clusterMap.Buckets[bucketID] != nil && clusterMap.Buckets[bucketID].State != clusterpb.Bucket_DELETED
	}
	lostIDs := slices.DeleteFunc(indexedIDs, func(bucketID uint64) bool { return isActive(bucketID) || bucketID == cluster.SystemBucketID })
	for _, bucketID := range lostIDs {
		if err := c.control.RestoreBucket(ctx, bucketID); err != nil {
			return fmt.Errorf("restore bucket %d: %w", bucketID, err)
		}
	}
	clusterMap = c.control.Map()
	for _, bucketID := range slices.Sorted(maps.Keys(clusterMap.Buckets)) {
		if !isActive(bucketID) {
			continue
		}
		bucket, exists := clusterMap.Buckets[bucketID], true
		// Otherwise an earlier run has reconciled it, and gateways may be deleting it.
		if cluster.GetRecoveryPhase(clusterMap.Header).IsUnfinished() || slices.Contains(lostIDs, bucketID) {
			exists, err = c.index.ReconcileBucket(ctx, bucketID)
		}
		if err == nil && !exists {
			err = c.control.MarkBucketDeleted(ctx, bucketID)
		}
		if err != nil {
			return fmt.Errorf("reconcile bucket %q: %w", bucket.Name, err)
		}
		if exists && cluster.HasRestoredName(bucket) {
			report.RestoredBuckets = append(report.RestoredBuckets, RestoredBucket{Name: bucket.Name, Owner: bucket.Owner, FormerName: bucket.FormerName})
			report.LostBucketCount++
		}
	}
	return nil
}

// reconfigureBuckets makes the ranges of a recovered cluster enforce the bucket configurations
// that control reports. Each store has its own recovery point, so either may have lost the latest change.
// Neither versioning nor object lock can be turned off, so control adopts those of the ranges if it lacks them.
func (c *Client) reconfigureBuckets(ctx context.Context) error {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return err
	}
	store := object.NewStore(object.Config{Buckets: c.control, Index: c.index, WaitForTime: c.control.WaitForTime})
	for _, bucket := range clusterMap.Buckets {
		if bucket.State == clusterpb.Bucket_DELETED {
			continue
		}
		enforced, err := c.index.ReadConfiguration(ctx, bucket.Id)
		if err != nil {
			return fmt.Errorf("read the configuration of bucket %q from its ranges: %w", bucket.Name, err)
		}
		if bucket.ConfigurationVersion == 0 && enforced == nil {
			continue
		}
		adoptProtection := func(current *clusterpb.Bucket) {
			merged := indexpb.NewBucketConfiguration(current)
			merged.KeepProtection(enforced)
			current.Versioning, current.ObjectLock = merged.Versioning, merged.ObjectLock
		}
		if err := store.ConfigureBucket(ctx, bucket.Id, adoptProtection); err != nil {
			return fmt.Errorf("apply the configuration of bucket %q: %w", bucket.Name, err)
		}
	}
	return nil
}
