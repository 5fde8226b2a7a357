package object

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// HasObject reports whether the key has a current object.
func (s *Store) HasObject(ctx context.Context, address Address) (bool, error) {
	current, err := s.findVersion(ctx, address, nil)
	return current != nil && !current.IsDeleteMarker, err
}

var errReplacesNullVersion = errors.New("versioning is suspended, so the copy would replace the key's noncurrent null version; enable versioning and repeat the command")

// CheckUndelete returns an error if Undelete would now destroy a noncurrent version.
func (s *Store) CheckUndelete(ctx context.Context, address Address) error {
	nullVersion, err := s.findVersion(ctx, address, &indexpb.VersionSelector{})
	if nullVersion == nil || nullVersion.IsDeleteMarker || err != nil {
		return err
	}
	current, err := s.findVersion(ctx, address, nil)
	if !current.GetHasVersionId() || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	clusterMap, err := s.config.Source.RefreshMap(ctx)
	if err != nil {
		return err
	}
	bucket := clusterMap.Buckets[address.BucketID]
	if bucket.GetVersioning() != clusterpb.Versioning_VERSIONING_ENABLED {
		return errReplacesNullVersion
	}
	return s.ApplyConfiguration(ctx, bucket)
}

// Undelete stores a copy of the deleted object of row, with its ETag, checksum and metadata. It reports false if
// the key exists and overwrites is false. CheckUndelete precedes it, and the range repeats that check.
func (s *Store) Undelete(ctx context.Context, address Address, row *indexpb.Object, overwrites bool) (isStored bool, err error) {
	row = row.CloneVT()
	row.VersionId = rand.Uint64()
	row.Lock = nil // A new version has only the bucket's default retention.
	upload := s.config.Writer.NewUpload()
	defer upload.Release()
	epoch, err := s.copyRecords(ctx, upload, address, row)
	if err != nil {
		return false, err
	}
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return false, err
	}
	row.ModifiedMs = now.UnixMilli()
	err = s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		result, err := s.config.Index.Put(ctx, address.toKey(), epoch, row, index.Conditions{IfAbsent: !overwrites, KeepsNoncurrentNullVersion: true, Origin: indexpb.FeedEvent_UNDELETE})
		s.reportGarbage(result.Released)
		isStored = err == nil
		if errors.Is(err, index.ErrConditionFailed) {
			return nil
		}
		if errors.Is(err, index.ErrBucketVersioned) {
			return errReplacesNullVersion
		}
		return err
	})
	return isStored, err
}

// copyRecords replaces the locators of row by those of copies, and returns the epoch for its commit. The old records
// cannot be referenced again, because the collector may have proved them unreferenced.
func (s *Store) copyRecords(ctx context.Context, upload *writer.Upload, address Address, row *indexpb.Object) (epoch uint64, err error) {
	if err := s.checkLostKeys(ctx, row); err != nil {
		return 0, err
	}
	owner := format.Owner{BucketID: address.BucketID, Key: address.Key, VersionID: row.VersionId}
	for position, locator := range row.Locators {
		if row.Locators[position], err = s.copyRecord(ctx, upload, owner, locator); err != nil {
			return 0, err
		}
	}
	return s.prepareCommit(ctx, upload, owner, row.Locators)
}

// checkLostKeys returns an error if row needs a cluster key that a recovery has given up, and that this gateway cannot open.
func (s *Store) checkLostKeys(ctx context.Context, row *indexpb.Object) error {
	envelopes := [][]byte{row.Envelope}
	for _, part := range row.Parts {
		envelopes = append(envelopes, part.Envelope)
	}
	for _, key := range s.config.Source.Map().KeyRing.GetKeys() {
		if !key.IsLost {
			continue
		}
		for _, envelope := range envelopes {
			if keyID, err := encryption.ParseEnvelopeKeyID(envelope); err != nil || keyID != encryption.KeyID(key.Id) {
				continue
			}
			if _, _, err := s.config.Keys.OpenEnvelope(ctx, envelope); err != nil {
				return fmt.Errorf("the object is encrypted under the lost master key %v, so its copy would be unreadable", encryption.KeyID(key.MasterKeyId))
			}
		}
	}
	return nil
}

// VersionPosition relates a version that may have been deleted to the present versions of its key.
type VersionPosition struct {
	// Exists reports that the key has a version with the same S3 version ID.
	Exists bool
	// IsCurrent reports that the version is current, or would be after RestoreVersion.
	IsCurrent bool
	// IsBlocked reports that it would supersede a current version and may not, or that another null version has its position.
	IsBlocked bool
}

// LocateVersion returns the position of row, for a RestoreVersion with the same overwrites.
func (s *Store) LocateVersion(ctx context.Context, address Address, row *indexpb.Object, overwrites bool) (VersionPosition, error) {
	current, err := s.findVersion(ctx, address, nil)
	if current == nil || err != nil {
		return VersionPosition{IsCurrent: true}, err
	}
	existing, err := s.findVersion(ctx, address, row.Selector())
	// All objects from before versioning have one number, also those of buckets that had the same name.
	if overwrites && existing != nil && existing.VersionId != row.VersionId {
		return VersionPosition{IsBlocked: true}, nil
	}
	if existing != nil || err != nil || current.VersionNumber > row.VersionNumber {
		return VersionPosition{Exists: existing != nil, IsCurrent: current.VersionId == row.VersionId}, err
	}
	// A bucket that was created again can have newer versions with lower numbers.
	isOutOfOrder := current.VersionNumber == row.VersionNumber || time.UnixMilli(current.ModifiedMs).Unix() > time.UnixMilli(row.ModifiedMs).Unix()
	isAllowed := !isOutOfOrder && (current.IsDeleteMarker || overwrites && !row.IsDeleteMarker)
	return VersionPosition{IsCurrent: isAllowed, IsBlocked: !isAllowed}, nil
}

// NameDisplacedVersion gives row a version ID if it is a null version that another one has displaced, as an overwrite
// does while versioning is suspended. It can then return beside that one. The ID is the same in every call.
func (s *Store) NameDisplacedVersion(ctx context.Context, address Address, row *indexpb.Object) error {
	if row.HasVersionId || row.IsDeleteMarker {
		return nil
	}
	restored, err := s.findVersion(ctx, address, &indexpb.VersionSelector{HasVersionId: true, VersionId: row.VersionId})
	if err != nil {
		return err
	}
	nullVersion, err := s.findVersion(ctx, address, row.Selector())
	row.HasVersionId = restored != nil || nullVersion != nil && nullVersion.VersionNumber != row.VersionNumber
	return err
}

// findVersion returns nil if the key lacks the version. A nil selector names the current one.
func (s *Store) findVersion(ctx context.Context, address Address, selector *indexpb.VersionSelector) (version *indexpb.Object, err error) {
	err = s.callIndex(ctx, address.BucketID, func(ctx context.Context) (err error) {
		version, err = s.config.Index.GetVersion(ctx, address.toKey(), selector)
		return err
	})
	if errors.Is(err, ErrNoSuchKey) {
		return nil, nil
	}
	return version, err
}

// RestoreVersion stores a copy of the permanently deleted version of row, with its ID, time and position.
func (s *Store) RestoreVersion(ctx context.Context, address Address, row *indexpb.Object, overwrites bool) error {
	row = row.CloneVT()
	row.MetadataVersionId++ // An expiry that examined the version before its deletion must fail.
	upload := s.config.Writer.NewUpload()
	defer upload.Release()
	epoch, err := s.copyRecords(ctx, upload, address, row)
	if err != nil {
		return err
	}
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return err
	}
	return s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		err := s.config.Index.RestoreVersion(ctx, address.toKey(), epoch, row, overwrites, now)
		if errors.Is(err, index.ErrConditionFailed) {
			return fmt.Errorf("%w: another version of the key has the position of version %s", ErrConflict, row.FormatVersionID())
		}
		return err
	})
}
