package aged

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/test/harness"
)

const (
	bucket   = devcluster.Bucket
	dayCount = 5 * 365
	// newestKey follows all range boundaries, as after the expiry of every older object.
	newestKey = "2027/01/10/photo.jpg"

	listingTarget, changeTarget = 2 * time.Second, 10 * time.Second
	creationTimeout             = 15 * time.Minute
)

// prepareRanges divides the bucket into rangeCount ranges, of which only the last has an object and an upload.
func prepareRanges(ctx context.Context, c *harness.Cluster, rangeCount int) ([]step, error) {
	startTime := time.Now()
	if err := createRanges(ctx, c, rangeCount); err != nil {
		return nil, fmt.Errorf("create %d ranges: %w", rangeCount, err)
	}
	log.Printf("created %d ranges in %.0f s", rangeCount, time.Since(startTime).Seconds())
	client, err := newS3Client(c)
	if err != nil {
		return nil, err
	}
	if _, err := client.Client.PutObject(ctx, bucket, newestKey, strings.NewReader("photo"), 5, minio.PutObjectOptions{}); err != nil {
		return nil, fmt.Errorf("put key %q: %w", newestKey, err)
	}
	if _, err := client.NewMultipartUpload(ctx, bucket, newestKey, minio.PutObjectOptions{}); err != nil {
		return nil, fmt.Errorf("create an upload of key %q: %w", newestKey, err)
	}
	return listRangeSteps(c, client, rangeCount), nil
}

func newS3Client(c *harness.Cluster) (*minio.Core, error) {
	return minio.NewCore(strings.TrimPrefix(c.Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(c.AccessKey, c.SecretKey, ""), Region: c.Region, Transport: &http.Transport{MaxIdleConnsPerHost: 1024}, MaxRetries: 1,
	})
}

func formatBoundary(rangeIndex, rangeCount int) string {
	day := time.Date(2022, time.January, 1+rangeIndex*dayCount/rangeCount, 0, 0, 0, 0, time.UTC)
	return fmt.Sprintf("%s/%06d", day.Format("2006/01/02"), rangeIndex)
}

// createRanges gives each cell an equal part of the days. It moves each part while that is still one range.
func createRanges(ctx context.Context, c *harness.Cluster, rangeCount int) error {
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	client := index.NewClient(index.ClientConfig{Transport: c.Transport, Source: c.Control})
	defer client.Close()
	bucketID := c.Control.Map().FindBucket(bucket).GetId()
	keys := make([]index.Key, rangeCount-1)
	for i := range keys {
		keys[i] = index.Key{BucketID: bucketID, Name: formatBoundary(i+1, rangeCount)}
	}
	cells := c.Control.Map().Cells
	var parts [][]index.Key
	for cellID, cell := range cells {
		part := keys[len(parts)*len(keys)/len(cells) : (len(parts)+1)*len(keys)/len(cells)]
		if parts = append(parts, part); len(part) > 0 {
			if err := splitIntoCell(ctx, client, part[0], cellID, cell.NodeIds); err != nil {
				return err
			}
		}
	}
	var splits errgroup.Group
	for _, part := range parts {
		splits.Go(func() error { return client.Split(ctx, part) })
	}
	return splits.Wait()
}

// splitIntoCell starts a range at key, and returns when its replicas are on nodeIDs, which are those of cellID.
func splitIntoCell(ctx context.Context, client *index.Client, key index.Key, cellID uint32, nodeIDs []uint32) error {
	if err := client.Split(ctx, []index.Key{key}); err != nil {
		return err
	}
	for {
		route, err := client.Locate(ctx, key)
		if err != nil || slices.Equal(slices.Sorted(slices.Values(route.NodeIds)), slices.Sorted(slices.Values(nodeIDs))) {
			return err
		}
		if err := client.Move(ctx, key, cellID); err != nil {
			return err
		}
		time.Sleep(time.Second)
	}
}

func listRangeSteps(c *harness.Cluster, client *minio.Core, rangeCount int) []step {
	listObjects := func(context.Context) error {
		page, err := client.ListObjectsV2(bucket, "", "", "", "", 1)
		if err == nil && (len(page.Contents) != 1 || page.Contents[0].Key != newestKey || page.IsTruncated) {
			return fmt.Errorf("the page is %+v, expected only key %q", page, newestKey)
		}
		return err
	}
	return []step{
		{"ListObjectsV2, no cached routes", listingTarget, listObjects},
		{"ListObjectsV2", listingTarget, listObjects},
		{"ListMultipartUploads", listingTarget, func(ctx context.Context) error {
			page, err := client.ListMultipartUploads(ctx, bucket, "", "", "", "", 1000)
			if err == nil && (len(page.Uploads) != 1 || page.Uploads[0].Key != newestKey || page.IsTruncated) {
				return fmt.Errorf("the page is %+v, expected only an upload of key %q", page, newestKey)
			}
			return err
		}},
		{"admin ranges", listingTarget, func(ctx context.Context) error {
			list, err := adminapi.ListRanges.Call(ctx, c.NewAdminClient(), adminapi.Empty{})
			if err == nil && len(list.Ranges) < rangeCount {
				return fmt.Errorf("the list has %d ranges, expected at least %d", len(list.Ranges), rangeCount)
			}
			return err
		}},
		{"PutBucketVersioning", changeTarget, func(ctx context.Context) error { return client.EnableVersioning(ctx, bucket) }},
		{"PutBucketLifecycleConfiguration", changeTarget, func(ctx context.Context) error {
			rule := lifecycle.Rule{ID: "logs", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: "logs/"}, Expiration: lifecycle.Expiration{Days: 30}}
			return client.SetBucketLifecycle(ctx, bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}})
		}},
		{"DeleteBucket", changeTarget, func(ctx context.Context) error {
			if err := client.RemoveObject(ctx, bucket, newestKey, minio.RemoveObjectOptions{VersionID: "null"}); err != nil {
				return err
			}
			return client.RemoveBucket(ctx, bucket)
		}},
	}
}
