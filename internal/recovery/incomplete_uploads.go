package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
)

const (
	concurrentBucketScans = 8
	uploadPageSize        = 1000
)

// ListIncompleteUploads returns the multipart uploads that have parts, by bucket ID and key. One whose completion
// a recovery has lost cannot be told from the others. After an error, it returns those that it has found.
func (c *Client) ListIncompleteUploads(ctx context.Context) ([]*UnindexedObject, error) {
	buckets := c.control.Map().Buckets
	uploadsByBucket := make([][]*UnindexedObject, len(buckets))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(concurrentBucketScans)
	for position, bucketID := range slices.Sorted(maps.Keys(buckets)) {
		scans.Go(func() (err error) {
			uploadsByBucket[position], err = c.listBucketUploads(ctx, buckets[bucketID])
			if err == nil || errors.Is(err, index.ErrBucketDeleted) {
				return nil
			}
			return fmt.Errorf("list the incomplete uploads of bucket %s: %w", buckets[bucketID].Name, err)
		})
	}
	err := scans.Wait()
	return slices.DeleteFunc(slices.Concat(uploadsByBucket...), func(upload *UnindexedObject) bool { return upload == nil }), err
}

// listBucketUploads returns an element for each upload of bucket, which is nil unless its parts were read.
func (c *Client) listBucketUploads(ctx context.Context, bucket *clusterpb.Bucket) (uploads []*UnindexedObject, err error) {
	query := index.ListQuery{BucketID: bucket.Id, Limit: uploadPageSize, ReadTimeout: referenceTimeout}
	var afterUploadID []byte
	for {
		page, isTruncated, err := c.index.ListUploads(ctx, query, afterUploadID)
		if err != nil {
			return uploads, err
		}
		pageUploads := make([]*UnindexedObject, len(page))
		reads, readContext := errgroup.WithContext(ctx)
		reads.SetLimit(concurrentRowReads)
		for position, listed := range page {
			query.After, afterUploadID = listed.Key, listed.Upload.GetUploadId()
			reads.Go(func() (err error) {
				pageUploads[position], err = c.readUpload(readContext, bucket, listed.Key, listed.Upload.GetUploadId())
				return err
			})
		}
		err = reads.Wait()
		if uploads = append(uploads, pageUploads...); err != nil || !isTruncated {
			return uploads, err
		}
	}
}

// readUpload returns nil if the upload has no part, or has ended.
func (c *Client) readUpload(ctx context.Context, bucket *clusterpb.Bucket, key string, uploadID []byte) (*UnindexedObject, error) {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	_, parts, err := c.index.GetUpload(ctx, index.Key{BucketID: bucket.Id, Name: key}, uploadID, 0, object.MaxPartCount)
	if errors.Is(err, index.ErrNoSuchUpload) {
		return nil, nil
	}
	if len(parts) == 0 {
		return nil, err
	}
	upload := &UnindexedObject{Bucket: bucket.Name, Key: key, UploadID: fmt.Sprintf("%x", uploadID), Records: []*clusterpb.Locator{}}
	for _, part := range parts {
		upload.Bytes += part.Size
	}
	return upload, nil
}
