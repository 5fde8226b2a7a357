package index

import (
	"context"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// ListBucketIDs returns the buckets with a row that refers to an extent, in ascending order.
func (c *Client) ListBucketIDs(ctx context.Context) (bucketIDs []uint64, err error) {
	var cursor []byte
	for {
		keys, nextCursor, err := c.ScanReferences(ctx, cursor, 1)
		if err != nil || len(keys) == 0 && len(nextCursor) == 0 {
			return bucketIDs, err
		}
		cursor = nextCursor
		if len(keys) > 0 {
			bucketID := keys[0].BucketId
			bucketIDs = append(bucketIDs, bucketID)
			cursor = indexkey.BucketSpan(bucketID).End
		}
	}
}

// ReconcileBucket gives all ranges of a bucket the same marker after a metadata recovery, in which each can have lost other
// steps of DeleteBucket. If any range has the deletion, it deletes the bucket again, unless the recovery
// has brought objects back.
func (c *Client) ReconcileBucket(ctx context.Context, bucketID uint64) (exists bool, err error) {
	span := indexkey.BucketSpan(bucketID)
	var isDeleted bool
	var markers []*indexpb.BucketMarker
	reopened := &indexpb.BucketMarker{State: indexpb.BucketMarker_OPEN}
	err = c.readBucketStates(ctx, span, false, func(state *indexpb.Details) {
		marker := state.GetMarker()
		markers = append(markers, marker)
		isDeleted = isDeleted || marker.GetState() == indexpb.BucketMarker_DELETED
		reopened.Attempt = max(reopened.Attempt, marker.GetAttempt()+cluster.RecoveryAdvance)
	})
	if err == nil && slices.ContainsFunc(markers, func(marker *indexpb.BucketMarker) bool { return !marker.EqualVT(markers[0]) }) {
		err = c.copyMarker(ctx, indexpb.Mutation_FINISH_BUCKET_DELETION, span, reopened)
	}
	if err != nil || !isDeleted {
		return true, err
	}
	if _, err = c.DeleteBucket(ctx, bucketID); errors.Is(err, ErrBucketNotEmpty) {
		return true, nil
	}
	return false, err
}

// ReadConfiguration returns the latest configuration with versioning or a feed that any range of a bucket enforces, or nil.
// It has object lock if any range has.
func (c *Client) ReadConfiguration(ctx context.Context, bucketID uint64) (*indexpb.BucketConfiguration, error) {
	var latest *indexpb.BucketConfiguration
	err := c.readBucketStates(ctx, indexkey.BucketSpan(bucketID), true, func(state *indexpb.Details) {
		configuration := state.GetConfiguration()
		if configuration.GetVersioning() != clusterpb.Versioning_VERSIONING_OFF || configuration.GetFeed() != nil {
			if configuration.Version > latest.GetVersion() {
				latest, configuration = configuration, latest
			}
			latest.KeepProtection(configuration)
		}
	})
	return latest, err
}
