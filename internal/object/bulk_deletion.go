package object

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// DeletionResult is the result of DeleteWithMarker for one key.
type DeletionResult struct {
	MarkerID string
	Err      error
}

// DeleteKeys is DeleteWithMarker for each of keys, without a version ID or conditions. The deletions run
// concurrently, and need no goroutine.
func (s *Store) DeleteKeys(ctx context.Context, bucketID uint64, keys []string) []DeletionResult {
	if len(keys) == 0 {
		return nil
	}
	results := make([]DeletionResult, len(keys))
	deletions := make([]index.Deletion, len(keys))
	var admitted []*index.Deletion
	for i, key := range keys {
		deletions[i].Key = index.Key{BucketID: bucketID, Name: key}
		if results[i].Err = s.config.Index.AdmitWrite(deletions[i].Key); results[i].Err == nil {
			admitted = append(admitted, &deletions[i])
		}
	}
	bucketErr := s.mutateIndex(ctx, bucketID, func(ctx context.Context, epoch uint64) (released index.Released, bucketErr error) {
		s.deleteAllCurrent(ctx, bucketID, epoch, slices.Clone(admitted))
		for _, deletion := range admitted {
			released = append(released, deletion.Released...)
			if errors.Is(deletion.Err, index.ErrBucketDeleted) {
				bucketErr = deletion.Err
			}
		}
		return released, bucketErr
	})
	for i, deletion := range deletions {
		switch {
		case deletion.IsMarkerCreated:
			results[i].MarkerID = deletion.Marker.FormatVersionID()
		case errors.Is(deletion.Err, index.ErrBucketDeleted):
			results[i].Err = bucketErr
		case deletion.Err != nil && !errors.Is(deletion.Err, index.ErrNotFound):
			results[i].Err = translateError(deletion.Err)
		}
	}
	return results
}

// deleteAllCurrent is deleteCurrent for many keys. It modifies the slice deletions.
func (s *Store) deleteAllCurrent(ctx context.Context, bucketID, epoch uint64, deletions []*index.Deletion) {
	if s.config.Source.Map().Buckets[bucketID].GetVersioning() == clusterpb.Versioning_VERSIONING_OFF {
		s.config.Index.DeleteAll(ctx, epoch, deletions)
		deletions = slices.DeleteFunc(deletions, func(deletion *index.Deletion) bool { return !errors.Is(deletion.Err, index.ErrBucketVersioned) })
	}
	if len(deletions) == 0 {
		return
	}
	now, err := s.config.WaitForTime(ctx)
	for _, deletion := range deletions {
		deletion.Marker, deletion.Err = &indexpb.Object{VersionId: rand.Uint64(), ModifiedMs: now.UnixMilli()}, err
	}
	if err == nil {
		s.config.Index.DeleteAll(ctx, epoch, deletions)
	}
}
