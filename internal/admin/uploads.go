package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	maxCountedUploads = 1000
	maxPartsPerUpload = 10_000
	// maxConcurrentUploadReads bounds the index requests that countUploads has in flight.
	maxConcurrentUploadReads = 16
)

type incompleteUpload struct {
	bucket *clusterpb.Bucket
	*indexpb.ListedUpload
}

func (s *Service) countUploads(ctx context.Context, _ adminapi.Empty) (adminapi.UploadUsage, error) {
	uploads, isTruncated, err := s.listIncompleteUploads(ctx)
	if err != nil {
		return adminapi.UploadUsage{}, err
	}
	var byteCount atomic.Uint64
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentUploadReads)
	for _, upload := range uploads {
		reads.Go(func() error {
			_, parts, err := s.Index.GetUpload(ctx, index.Key{BucketID: upload.bucket.Id, Name: upload.Key}, upload.Upload.GetUploadId(), 0, maxPartsPerUpload)
			if err != nil && !errors.Is(err, index.ErrNoSuchUpload) && !errors.Is(err, index.ErrBucketDeleted) {
				return fmt.Errorf("list the parts of %q in bucket %q: %w", upload.Key, upload.bucket.Name, err)
			}
			for _, part := range parts {
				byteCount.Add(part.Size)
			}
			return nil
		})
	}
	err = reads.Wait()
	return adminapi.UploadUsage{UploadCount: len(uploads), Bytes: byteCount.Load(), Truncated: isTruncated}, err
}

// listIncompleteUploads returns at most maxCountedUploads uploads of any buckets, and whether there are more.
func (s *Service) listIncompleteUploads(ctx context.Context) (uploads []incompleteUpload, isTruncated bool, err error) {
	var mutex sync.Mutex // Guards uploads.
	var hasMore atomic.Bool
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxConcurrentUploadReads)
	for _, bucket := range s.Control.Map().Buckets {
		if bucket.State == clusterpb.Bucket_DELETED || hasMore.Load() {
			continue
		}
		listings.Go(func() error {
			page, isPageTruncated, err := s.Index.ListUploads(ctx, index.ListQuery{BucketID: bucket.Id, Limit: maxCountedUploads}, nil)
			if errors.Is(err, index.ErrBucketDeleted) {
				return nil
			}
			if err != nil {
				return fmt.Errorf("list the uploads of bucket %q: %w", bucket.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, upload := range page {
				uploads = append(uploads, incompleteUpload{bucket, upload})
			}
			if isPageTruncated || len(uploads) > maxCountedUploads {
				hasMore.Store(true)
			}
			return nil
		})
	}
	err = listings.Wait()
	return uploads[:min(len(uploads), maxCountedUploads)], hasMore.Load(), err
}
