package object

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Delete is DeleteWithMarker for a caller that needs no version ID.
func (s *Store) Delete(ctx context.Context, address Address, conditions Conditions) error {
	_, err := s.DeleteWithMarker(ctx, address, conditions)
	return err
}

// DeleteWithMarker removes the version that address names. Without a version
// ID it adds a delete marker if the bucket is versioned, and removes the object otherwise. It returns the ID
// of the delete marker that it added or removed, or "". An absent object or version is not an error.
// A locked version gives ErrLocked or ErrRetentionUndecided.
func (s *Store) DeleteWithMarker(ctx context.Context, address Address, conditions Conditions) (markerID string, err error) {
	if err := s.config.Index.AdmitWrite(address.toKey()); err != nil {
		return "", err
	}
	err = s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (released index.Released, err error) {
		if address.VersionID == "" {
			released, markerID, err = s.deleteCurrent(ctx, address, epoch, conditions.toIndex())
			return released, err
		}
		var isDeleteMarker bool
		err = s.mutateLockedVersion(ctx, address, conditions, (*Lock).AllowsDeletion, func(lockConditions index.Conditions) (err error) {
			released, isDeleteMarker, err = s.config.Index.DeleteVersion(ctx, address.toKey(), epoch, address.toSelector(), lockConditions)
			return err
		})
		if isDeleteMarker {
			markerID = address.VersionID
		}
		return released, err
	})
	if errors.Is(err, ErrNoSuchKey) {
		return "", nil
	}
	return markerID, err
}

// DeleteUnversioned removes the object of a bucket that was never versioned, and otherwise returns ErrBucketVersioned.
func (s *Store) DeleteUnversioned(ctx context.Context, address Address, conditions Conditions) error {
	if err := s.config.Index.AdmitWrite(address.toKey()); err != nil {
		return err
	}
	err := s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) {
		return s.config.Index.Delete(ctx, address.toKey(), epoch, conditions.toIndex())
	})
	if errors.Is(err, ErrNoSuchKey) {
		return nil
	}
	return err
}

// deleteCurrent takes the cached map only as a hint: a range refuses a deletion that lacks a required marker.
func (s *Store) deleteCurrent(ctx context.Context, address Address, epoch uint64, conditions index.Conditions) (released index.Released, markerID string, err error) {
	if s.config.Source.Map().Buckets[address.BucketID].GetVersioning() == clusterpb.Versioning_VERSIONING_OFF {
		released, err := s.config.Index.Delete(ctx, address.toKey(), epoch, conditions)
		if !errors.Is(err, index.ErrBucketVersioned) {
			return released, "", err
		}
	}
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return nil, "", err
	}
	marker := &indexpb.Object{VersionId: rand.Uint64(), ModifiedMs: now.UnixMilli()}
	released, isCreated, err := s.config.Index.PutDeleteMarker(ctx, address.toKey(), epoch, marker, conditions)
	if isCreated {
		markerID = marker.FormatVersionID()
	}
	return released, markerID, err
}
