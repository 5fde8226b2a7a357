package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

// restoredBucketOwner owns the buckets whose creation was lost. It is the owner of the root key.
const restoredBucketOwner = "root"

// reconcileBuckets makes control and all ranges agree on which buckets exist, and returns how many it restored.
func (c *Client) reconcileBuckets(ctx context.Context) (restoredCount int, err error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return 0, err
	}
	if !clusterMap.Supports(release.Incarnations) {
		c.reportProgress("lost creations and deletions of buckets are reconciled only at cluster version %d; repeat the recovery after the upgrade, and before its release", release.Incarnations)
		return 0, c.reconfigureBuckets(ctx)
	}
	bucketIDs, err := c.index.ListBucketIDs(ctx)
	if err != nil {
		return 0, fmt.Errorf("list the buckets of the index: %w", err)
	}
	bucketIDs = slices.AppendSeq(bucketIDs, maps.Keys(clusterMap.Buckets))
	slices.Sort(bucketIDs)
	for _, bucketID := range slices.Compact(bucketIDs) {
		bucket := clusterMap.Buckets[bucketID]
		if bucket == nil { // A client may have created it since.
			if clusterMap, err = c.readMap(ctx); err != nil {
				return restoredCount, err
			}
			bucket = clusterMap.Buckets[bucketID]
		}
		isListed := bucket != nil && bucket.State == clusterpb.Bucket_ACTIVE
		exists, err := c.index.ReconcileBucket(ctx, bucketID, !isListed)
		switch {
		case err != nil || exists == isListed:
		case exists:
			restoredCount++
			err = c.restoreBucket(ctx, bucketID)
		default:
			err = c.control.MarkBucketDeleted(ctx, bucketID)
		}
		if err != nil {
			return restoredCount, fmt.Errorf("reconcile bucket %d: %w", bucketID, err)
		}
	}
	return restoredCount, c.reconfigureBuckets(ctx)
}

// restoreBucket lists a bucket whose objects could otherwise be neither read nor erased.
func (c *Client) restoreBucket(ctx context.Context, bucketID uint64) error {
	return c.control.ChangeMap(ctx, func(clusterMap *cluster.Map) (*clusterpb.MapUpdate, error) {
		// Its configuration is lost, and only a versioned bucket can show every row that it may have.
		previous := clusterMap.Buckets[bucketID]
		bucket := &clusterpb.Bucket{
			Id: bucketID, ModifiedVersion: previous.GetModifiedVersion(), Name: previous.GetName(),
			Owner: cmp.Or(previous.GetOwner(), restoredBucketOwner), CreatedMs: cmp.Or(previous.GetCreatedMs(), c.control.Now().UnixMilli()),
			Versioning: clusterpb.Versioning_VERSIONING_ENABLED, ConfigurationVersion: previous.GetConfigurationVersion() + cluster.RecoveryAdvance,
		}
		for number := 1; bucket.Name == "" || clusterMap.FindBucket(bucket.Name) != nil; number++ {
			bucket.Name = fmt.Sprintf("recovered-%d-%d", bucketID, number)
		}
		c.reportProgress("the index has objects of a bucket that control lacks; restoring it as %q of owner %q", bucket.Name, bucket.Owner)
		return &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}, nil
	})
}

// reconfigureBuckets makes the ranges of a recovered cluster enforce the bucket configurations
// that control reports. Each store has its own recovery point, so either may have lost the latest change.
func (c *Client) reconfigureBuckets(ctx context.Context) error {
	clusterMap, err := c.readMap(ctx)
	if err != nil || clusterMap.Header.RecoveryHold == "" {
		return err
	}
	store := object.NewStore(object.Config{Buckets: c.control, Index: c.index, WaitForTime: c.control.WaitForTime})
	for _, bucket := range clusterMap.Buckets {
		if bucket.State == clusterpb.Bucket_DELETED {
			continue
		}
		if err := c.reconfigureBucket(ctx, store, bucket); err != nil {
			return fmt.Errorf("apply the configuration of bucket %q: %w", bucket.Name, err)
		}
	}
	return nil
}

// reconfigureBucket also returns to control an object lock configuration that only the ranges have, which never drop one.
func (c *Client) reconfigureBucket(ctx context.Context, store *object.Store, bucket *clusterpb.Bucket) error {
	var objectLock *clusterpb.ObjectLockConfiguration
	var err error
	if c.control.Map().Supports(release.ObjectLock) {
		objectLock, err = c.index.FindObjectLock(ctx, bucket.Id)
	}
	if err != nil || bucket.ConfigurationVersion == 0 && objectLock == nil {
		return err
	}
	return store.ConfigureBucket(ctx, bucket.Id, func(bucket *clusterpb.Bucket) {
		if bucket.ObjectLock == nil && objectLock != nil {
			bucket.ObjectLock = objectLock
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		}
	})
}
