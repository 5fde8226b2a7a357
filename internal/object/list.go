package object

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tristore/tristore/internal/index"
)

// List returns one page of objects.
func (s *Store) List(ctx context.Context, query ListQuery) (ListPage, error) {
	var page ListPage
	err := s.scanIndex(ctx, query.BucketID, func(ctx context.Context) error {
		entries, isTruncated, err := s.config.Index.List(ctx, query.toIndex())
		page = ListPage{Entries: make([]ListEntry, len(entries)), IsTruncated: isTruncated}
		for i := range entries {
			entry := &entries[i]
			page.Entries[i] = ListEntry{Key: entry.Key, IsCommonPrefix: entry.IsCommonPrefix}
			if !entry.IsCommonPrefix {
				page.Entries[i].Size = int64(entry.Size)
				page.Entries[i].ETag = FormatETag(entry.ETag[:], entry.PartCount)
				page.Entries[i].Modified = time.UnixMilli(entry.ModifiedMs)
				page.Entries[i].Checksum = decodeChecksum(entry.ChecksumAlgorithm, entry.ChecksumType, nil)
			}
		}
		return err
	})
	return page, err
}

// ListUploads returns one page of uploads.
func (s *Store) ListUploads(ctx context.Context, query ListQuery) (ListPage, error) {
	var page ListPage
	err := s.scanIndex(ctx, query.BucketID, func(ctx context.Context) error {
		uploads, isTruncated, err := s.config.Index.ListUploads(ctx, query.toIndex(), parseUploadID(query.UploadIDAfter))
		page.IsTruncated = isTruncated
		for _, listed := range uploads {
			entry := ListEntry{Key: listed.Key, IsCommonPrefix: listed.Upload == nil}
			if listed.Upload != nil {
				entry.UploadID = hex.EncodeToString(listed.Upload.UploadId)
				entry.Modified = time.UnixMilli(listed.Upload.InitiatedMs)
				entry.Checksum = decodeChecksum(listed.Upload.ChecksumAlgorithm, listed.Upload.ChecksumType, nil)
			}
			page.Entries = append(page.Entries, entry)
		}
		return err
	})
	return page, err
}

func (q ListQuery) toIndex() index.ListQuery {
	return index.ListQuery{BucketID: q.BucketID, Prefix: q.Prefix, Delimiter: q.Delimiter, After: q.StartAfter, Limit: q.Limit, ReadTimeout: stepTimeout}
}
