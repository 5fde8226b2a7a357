package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
)

// configurationTimeout bounds a change that visits every range of a bucket.
const configurationTimeout = 6 * stepTimeout

// ConfigureBucket lets modify change the versioning state, the lifecycle rules, the object lock or the feed of a bucket.
// A feed without an ID gets one.
//
// Control orders concurrent changes by giving each a higher configuration version. The ranges enforce the
// configuration, so the change is complete only when ApplyConfiguration has copied it to all of them.
func (s *Store) ConfigureBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) error {
	controlContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	now, err := s.config.WaitForTime(controlContext)
	if err != nil {
		return translateError(err)
	}
	bucket, err := s.config.Buckets.ModifyBucket(controlContext, bucketID, func(bucket *clusterpb.Bucket) {
		modify(bucket)
		// The time keeps the version above those in the ranges even if control was recovered to an earlier state.
		bucket.ConfigurationVersion = max(bucket.ConfigurationVersion+1, uint64(now.UnixMilli()))
		if bucket.Feed != nil && bucket.Feed.Id == 0 {
			bucket.Feed.Id = bucket.ConfigurationVersion
		}
	})
	if err != nil {
		return err
	}
	if err = s.CancelBucketDeletion(ctx, bucketID); err == nil {
		err = s.ApplyConfiguration(ctx, bucket)
	}
	if err == nil || errors.Is(err, ErrNoSuchBucket) || errors.Is(err, cluster.ErrBucketNotFound) {
		return err
	}
	// The configuration has changed, so err must not become a refusal.
	return fmt.Errorf("%w: complete the configuration of bucket %d: %s", index.ErrOutcomeUnknown, bucketID, err.Error())
}

// ApplyConfiguration returns once every range enforces the configuration of bucket, or a later one. A reader
// calls it before it reports the configuration, because the writer may have crashed before it finished.
func (s *Store) ApplyConfiguration(ctx context.Context, bucket *clusterpb.Bucket) error {
	if bucket.AppliedConfigurationVersion == bucket.ConfigurationVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, configurationTimeout)
	defer cancel()
	if err := s.config.Index.ConfigureBucket(ctx, bucket); err != nil {
		return err
	}
	_, err := s.config.Buckets.ModifyBucket(ctx, bucket.Id, func(current *clusterpb.Bucket) {
		current.AppliedConfigurationVersion = max(current.AppliedConfigurationVersion, bucket.ConfigurationVersion)
	})
	if err != nil {
		return fmt.Errorf("record configuration version %d as applied: %w", bucket.ConfigurationVersion, err)
	}
	return nil
}

// CancelBucketDeletion makes a running DeleteBucketIf check the configuration again, or returns ErrNoSuchBucket.
func (s *Store) CancelBucketDeletion(ctx context.Context, bucketID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, configurationTimeout)
	defer cancel()
	return s.scanIndex(ctx, bucketID, func(ctx context.Context) error { return s.config.Index.CancelBucketDeletion(ctx, bucketID) })
}

// ApplyPendingConfigurations completes the changes whose requests have failed, because no lifecycle rule of such a
// bucket runs. The gateways in service divide the buckets, and nodeID is the caller's.
func (s *Store) ApplyPendingConfigurations(ctx context.Context, nodeID uint32) error {
	clusterMap := s.config.Source.Map()
	var failures []error
	for _, bucket := range clusterMap.Buckets {
		if bucket.State == clusterpb.Bucket_DELETED || bucket.AppliedConfigurationVersion == bucket.ConfigurationVersion {
			continue
		}
		gateways := clusterMap.ListNodesInService((*clusterpb.Roles).GetGateway)
		slices.SortFunc(gateways, func(a, b *clusterpb.Node) int { return cmp.Compare(a.Id, b.Id) })
		// The assigned gateway may be cut off from the index, so about one other helps in each round.
		if len(gateways) > 0 && (gateways[bucket.Id%uint64(len(gateways))].Id == nodeID || rand.N(len(gateways)) == 0) {
			failures = append(failures, s.ApplyConfiguration(ctx, bucket))
		}
	}
	return errors.Join(failures...)
}
