package object

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// HasObject reports whether the key has a current object.
func (s *Store) HasObject(ctx context.Context, address Address) (bool, error) {
	err := s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		_, err := s.config.Index.Get(ctx, address.toKey())
		return err
	})
	if errors.Is(err, ErrNoSuchKey) {
		return false, nil
	}
	return err == nil, err
}

// Undelete stores a copy of the deleted object of row, with its ETag, checksum and metadata. It reports false if
// the key exists and overwrites is false. The old records cannot be referenced again, because the collector may
// have proved them unreferenced.
func (s *Store) Undelete(ctx context.Context, address Address, row *indexpb.Object, overwrites bool) (isStored bool, err error) {
	row = row.CloneVT()
	row.VersionId = rand.Uint64()
	owner := format.Owner{BucketID: address.BucketID, Key: address.Key, VersionID: row.VersionId}
	upload := s.config.Writer.NewUpload()
	defer upload.Release()
	for position, locator := range row.Locators {
		record, err := s.config.Reader.ReadRecord(ctx, format.RecordEntry{Owner: owner, Locator: locator})
		if err != nil {
			return false, err
		}
		pending := upload.Append(record)
		record.Data.Release()
		row.Locators[position], err = pending.Wait(ctx)
		if err != nil {
			return false, err
		}
	}
	epoch, err := upload.PrepareCommit(ctx)
	if err != nil {
		return false, err
	}
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return false, err
	}
	row.ModifiedMs = now.UnixMilli()
	err = s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		released, err := s.config.Index.Put(ctx, address.toKey(), epoch, row, index.Conditions{IfAbsent: !overwrites})
		s.reportGarbage(released)
		isStored = err == nil
		if errors.Is(err, index.ErrConditionFailed) {
			return nil
		}
		return err
	})
	return isStored, err
}
