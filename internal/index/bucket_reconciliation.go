package index

import (
	"context"
	"errors"
	"slices"
	"sync"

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
	var mutex sync.Mutex
	var isDeleted bool
	var markers []*indexpb.BucketMarker
	reopened := &indexpb.BucketMarker{State: indexpb.BucketMarker_OPEN}
	err = c.visitRanges(ctx, span, func(ctx context.Context, key []byte) ([]byte, error) {
		result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_BUCKET_STATE, Key: key})
		marker := result.GetDetails().GetMarker()
		mutex.Lock()
		defer mutex.Unlock()
		markers = append(markers, marker)
		isDeleted = isDeleted || marker.GetState() == indexpb.BucketMarker_DELETED
		reopened.Attempt = max(reopened.Attempt, marker.GetAttempt()+cluster.RecoveryAdvance)
		return result.GetDetails().GetNextKey(), err
	})
	if err == nil && slices.ContainsFunc(markers, func(marker *indexpb.BucketMarker) bool { return !marker.EqualVT(markers[0]) }) {
		err = c.visitRanges(ctx, span, func(ctx context.Context, key []byte) ([]byte, error) {
			result, err := c.changeMarker(ctx, indexpb.Mutation_FINISH_BUCKET_DELETION, key, reopened)
			return result.GetDetails().GetNextKey(), err
		})
	}
	if err != nil || !isDeleted {
		return true, err
	}
	if _, err = c.DeleteBucket(ctx, bucketID); errors.Is(err, ErrBucketNotEmpty) {
		return true, nil
	}
	return false, err
}

// ReadConfiguration returns the latest configuration with versioning that any range of a bucket enforces, or nil.
// It has object lock if any range has.
func (c *Client) ReadConfiguration(ctx context.Context, bucketID uint64) (*indexpb.BucketConfiguration, error) {
	var mutex sync.Mutex
	var latest *indexpb.BucketConfiguration
	err := c.visitRanges(ctx, indexkey.BucketSpan(bucketID), func(ctx context.Context, key []byte) ([]byte, error) {
		result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_BUCKET_STATE, Key: key, IncludesConfiguration: true})
		configuration := result.GetDetails().GetConfiguration()
		mutex.Lock()
		defer mutex.Unlock()
		if configuration.GetVersioning() != clusterpb.Versioning_VERSIONING_OFF {
			if configuration.Version > latest.GetVersion() {
				latest, configuration = configuration, latest
			}
			latest.KeepProtection(configuration)
		}
		return result.GetDetails().GetNextKey(), err
	})
	return latest, err
}
