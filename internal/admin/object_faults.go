package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// recordID identifies a stored record.
type recordID struct {
	extentID            uint64
	stripeBlock, offset uint32
}

func getRecordID(locator *clusterpb.Locator) recordID {
	return recordID{locator.ExtentId, locator.StripeBlock, locator.Offset}
}

// listObjectFaults names each version and upload of key with a record for which findReason is not empty. The scans of the
// index merge the records of a key, and the remedy for one version would destroy or hide another.
func (s *Service) listObjectFaults(ctx context.Context, key index.Key, findReason func(*clusterpb.Locator) string) (faults []adminapi.ObjectFault, err error) {
	visit := func(fault adminapi.ObjectFault, locators []*clusterpb.Locator) {
		for _, locator := range locators {
			if fault.Reason = findReason(locator); fault.Reason != "" {
				fault.Bucket = s.Control.Map().GetBucketName(key.BucketID)
				fault.Key = key.Name
				fault.Extent = adminapi.FormatID(locator.ExtentId)
				faults = append(faults, fault)
				return
			}
		}
	}
	if err := errors.Join(s.visitVersions(ctx, key, visit), s.visitUploads(ctx, key, visit)); err != nil {
		return nil, fmt.Errorf("read the versions and uploads of key %q: %w", key.Name, err)
	}
	return faults, nil
}

func (s *Service) visitVersions(ctx context.Context, key index.Key, visit func(adminapi.ObjectFault, []*clusterpb.Locator)) error {
	query := index.VersionQuery{ListQuery: index.ListQuery{BucketID: key.BucketID, Prefix: key.Name, Limit: 1}}
	for {
		versions, err := callWithTimeout(ctx, func(ctx context.Context) ([]*indexpb.ListedVersion, error) {
			versions, _, err := s.Index.ListVersions(ctx, query)
			return versions, err
		})
		if err != nil || len(versions) == 0 || versions[0].Key != key.Name {
			return err
		}
		listed := versions[0]
		object, err := callWithTimeout(ctx, func(ctx context.Context) (*indexpb.Object, error) {
			return s.Index.GetVersion(ctx, key, listed.Object.Selector())
		})
		if err != nil && !errors.Is(err, index.ErrNotFound) {
			return err
		}
		visit(adminapi.ObjectFault{VersionID: s.formatFaultVersionID(key.BucketID, listed)}, object.GetLocators())
		query.After = key.Name
		query.AfterVersionNumber = &listed.Object.VersionNumber
	}
}

// formatFaultVersionID returns the VersionID of an adminapi.ObjectFault.
func (s *Service) formatFaultVersionID(bucketID uint64, listed *indexpb.ListedVersion) string {
	isVersioned := s.Control.Map().Buckets[bucketID].GetVersioning() != clusterpb.Versioning_VERSIONING_OFF
	if isVersioned || listed.Object.HasVersionId || !listed.IsLatest {
		return listed.Object.FormatVersionID()
	}
	return ""
}

func (s *Service) visitUploads(ctx context.Context, key index.Key, visit func(adminapi.ObjectFault, []*clusterpb.Locator)) error {
	query := index.ListQuery{BucketID: key.BucketID, Prefix: key.Name, Limit: 1}
	for uploadID := []byte(nil); ; query.After = key.Name {
		uploads, err := callWithTimeout(ctx, func(ctx context.Context) ([]*indexpb.ListedUpload, error) {
			uploads, _, err := s.Index.ListUploads(ctx, query, uploadID)
			return uploads, err
		})
		if err != nil || len(uploads) == 0 || uploads[0].Key != key.Name {
			return err
		}
		uploadID = uploads[0].Upload.UploadId
		_, parts, err := s.readUpload(ctx, key, uploadID)
		if err != nil && !errors.Is(err, index.ErrNoSuchUpload) {
			return err
		}
		var locators []*clusterpb.Locator
		for _, part := range parts {
			locators = append(locators, part.Locators...)
		}
		visit(adminapi.ObjectFault{UploadID: hex.EncodeToString(uploadID)}, locators)
	}
}

// readUpload returns an upload with all its parts.
func (s *Service) readUpload(ctx context.Context, key index.Key, uploadID []byte) (upload *indexpb.Upload, parts []*indexpb.Part, err error) {
	for afterPartNumber := uint32(0); ; {
		page, err := callWithTimeout(ctx, func(ctx context.Context) (page []*indexpb.Part, err error) {
			upload, page, err = s.Index.GetUpload(ctx, key, uploadID, afterPartNumber, scanPageSize)
			return page, err
		})
		if err != nil || len(page) == 0 {
			return upload, parts, err
		}
		parts, afterPartNumber = append(parts, page...), page[len(page)-1].Number
	}
}
