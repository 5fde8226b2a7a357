package object

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Put stores content and returns after the index commit.
func (s *Store) Put(ctx context.Context, address Address, content Content, metadata Metadata, conditions Conditions) (Info, error) {
	indexConditions := conditions.toIndex()
	indexConditions.ExpectsVersionID, indexConditions.Origin = content.ExpectsVersionID, content.Origin
	if content.VersionID == 0 {
		content.VersionID = chooseRestoredVersionID(metadata.Headers)
	}
	var row *indexpb.Object
	var result index.WriteResult
	err := s.storeAndCommit(ctx, address, content, func(ctx context.Context, epoch uint64, stored storedContent) (index.Released, error) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return nil, err
		}
		row = &indexpb.Object{
			Size:              uint64(stored.size),
			Etag:              stored.md5,
			ModifiedMs:        now.UnixMilli(),
			ChecksumAlgorithm: uint32(stored.checksum.Algorithm),
			Checksum:          stored.checksum.Digest,
			VersionId:         stored.versionID,
			ContentType:       metadata.ContentType,
			Tags:              metadata.Tags,
			Lock:              metadata.Lock,
			Locators:          stored.locators,
		}
		if row.Envelope, row.Headers, err = s.sealHeaders(ctx, stored.dataKey, metadata.Headers); err != nil {
			return nil, err
		}
		result, err = s.config.Index.Put(ctx, address.toKey(), epoch, row, indexConditions)
		return result.Released, err
	})
	if err != nil {
		return Info{}, err
	}
	return decodeInfo(row, metadata.Headers, result.ConfigurationVersion), nil
}

// ReplaceMetadata is the self-copy. It returns ErrConflict if the bytes of object were
// replaced, or if conditions, which held for object, no longer hold. It keeps the tags. In a versioned
// bucket it returns ErrBucketVersioned, and the caller writes a new version.
func (s *Store) ReplaceMetadata(ctx context.Context, object *Object, metadata Metadata, conditions Conditions) (Info, error) {
	var result index.WriteResult
	row := object.row.CloneVT()
	row.Locators = nil
	row.MetadataVersionId = rand.Uint64()
	row.ContentType = metadata.ContentType
	err := s.mutateIndex(ctx, object.address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return nil, err
		}
		row.ModifiedMs = now.UnixMilli()
		if row.Envelope, row.Headers, err = s.sealHeaders(ctx, object.dataKey, metadata.Headers); err != nil {
			return nil, err
		}
		result, err = s.config.Index.ReplaceMetadata(ctx, object.address.toKey(), epoch, row.VersionId, row, conditions.toIndex())
		if errors.Is(err, index.ErrConditionFailed) || errors.Is(err, index.ErrNotFound) {
			return nil, fmt.Errorf("%w: version %016x was replaced", ErrConflict, row.VersionId)
		}
		return nil, err
	})
	if err != nil {
		return Info{}, err
	}
	return decodeInfo(row, metadata.Headers, result.ConfigurationVersion), nil
}
