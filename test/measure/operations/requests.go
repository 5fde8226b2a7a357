package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

const (
	bucket                     = devcluster.Bucket
	preparationConnectionCount = 512
	photoBytes                 = 160_000
	rangeBytes                 = 64 << 10
	smallPartBytes             = 4 << 10
	largeObjectCount           = 32
	keysPerRequest             = 1000
	// listedCount is the number of uploads or parts in a listing.
	listedCount = 100
)

// content begins with the body of every object and part.
var content = harness.GenerateBytes(1, 8<<20)

var operations = []operation{
	{"GetRange", 128, 40_000, prepareRangeGets},
	{"ListPrefixes", 16, 2500, preparePrefixListings},
	{"CopyObject", 128, 8000, prepareCopies},
	{"PostObject", 128, 8000, preparePosts},
	{"CreateMultipartUpload", 128, 40_000, prepareUploadCreations},
	{"UploadPart", 128, 15_000, preparePartUploads},
	{"UploadPartCopy", 16, 100, preparePartCopies},
	{"CompleteMultipartUpload", 128, 20_000, prepareCompletions},
	{"AbortMultipartUpload", 128, 30_000, prepareAborts},
	{"ListMultipartUploads", 16, 5000, prepareUploadListings},
	{"ListParts", 16, 6000, preparePartListings},
	{"DeleteObjects", 4, 100, prepareObjectDeletions},
	{"CreateBucket", 1, 300, prepareBucketCreations},
	{"DeleteBucket", 1, 300, prepareBucketDeletions},
}

// keySet is a random prefix, which keeps the keys and buckets of an operation apart from those of the others.
type keySet string

func newKeySet() keySet { return keySet(fmt.Sprintf("%x", rand.Text()[:4])) }

func (s keySet) formatKey(index int) string { return fmt.Sprintf("%s/%06d", s, index) }

func (s keySet) formatBucket(index int) string { return fmt.Sprintf("%s-%d", s, index) }

// checkCount returns err, if it is not nil.
func checkCount(err error, name string, actual, expected int) error {
	if err == nil && actual != expected {
		return fmt.Errorf("%s is %d, expected %d", name, actual, expected)
	}
	return err
}

func (g *gateways) putObjects(ctx context.Context, objectCount, size int, formatKey func(index int) string) error {
	return g.sendRequests(ctx, preparationConnectionCount, 0, objectCount, func(ctx context.Context, client *minio.Core, index int) error {
		options := minio.PutObjectOptions{DisableContentSha256: true}
		_, err := client.PutObject(ctx, bucket, formatKey(index), bytes.NewReader(content[:size]), int64(size), "", "", options)
		return err
	})
}

func prepareRangeGets(ctx context.Context, g *gateways, _ int) (requestFunc, error) {
	keys := newKeySet()
	return func(ctx context.Context, client *minio.Core, index int) error {
		offset := index * 1_000_003 % (len(content) - rangeBytes)
		var options minio.GetObjectOptions
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+rangeBytes-1))
		body, _, _, err := client.GetObject(ctx, bucket, keys.formatKey(index%largeObjectCount), options)
		if err != nil {
			return err
		}
		defer body.Close()
		actual := make([]byte, rangeBytes)
		if _, err := io.ReadFull(body, actual); err != nil {
			return err
		}
		if !bytes.Equal(actual, content[offset:offset+rangeBytes]) {
			return fmt.Errorf("the range at offset %d has wrong bytes", offset)
		}
		return nil
	}, g.putObjects(ctx, largeObjectCount, len(content), keys.formatKey)
}

func preparePrefixListings(ctx context.Context, g *gateways, _ int) (requestFunc, error) {
	const keysPerPrefix = 40
	keys := newKeySet()
	formatKey := func(index int) string { return fmt.Sprint(keys.formatKey(index/keysPerPrefix), "/", index) }
	return func(_ context.Context, client *minio.Core, _ int) error {
		page, err := client.ListObjectsV2(bucket, string(keys)+"/", "", "", "/", keysPerRequest)
		return checkCount(err, "the number of prefixes", len(page.CommonPrefixes), keysPerRequest)
	}, g.putObjects(ctx, keysPerRequest*keysPerPrefix, 100, formatKey)
}

func prepareCopies(ctx context.Context, g *gateways, _ int) (requestFunc, error) {
	const sourceCount = 2047
	sources := newKeySet()
	copies := newKeySet()
	return func(ctx context.Context, client *minio.Core, index int) error {
		source := minio.CopySrcOptions{Bucket: bucket, Object: sources.formatKey(index % sourceCount)}
		_, err := client.Client.CopyObject(ctx, minio.CopyDestOptions{Bucket: bucket, Object: copies.formatKey(index)}, source)
		return err
	}, g.putObjects(ctx, sourceCount, photoBytes, sources.formatKey)
}

func preparePosts(_ context.Context, g *gateways, _ int) (requestFunc, error) {
	keys := newKeySet()
	return func(ctx context.Context, client *minio.Core, index int) error {
		request, err := newFormRequest(ctx, client, keys.formatKey(index))
		if err != nil {
			return err
		}
		response, err := g.transport.RoundTrip(request)
		if err != nil {
			return err
		}
		return checkCount(response.Body.Close(), "the status", response.StatusCode, http.StatusNoContent)
	}, nil
}

func newFormRequest(ctx context.Context, client *minio.Core, key string) (*http.Request, error) {
	policy := minio.NewPostPolicy()
	if err := errors.Join(policy.SetBucket(bucket), policy.SetKey(key), policy.SetExpires(time.Now().Add(time.Hour))); err != nil {
		return nil, err
	}
	url, fields, err := client.PresignedPostPolicy(ctx, policy)
	if err != nil {
		return nil, err
	}
	// Writes to a bytes.Buffer cannot fail.
	body := bytes.NewBuffer(make([]byte, 0, photoBytes+4096))
	form := multipart.NewWriter(body)
	for name, value := range fields {
		_ = form.WriteField(name, value)
	}
	file, _ := form.CreateFormFile("file", "photo.jpg")
	_, _ = file.Write(content[:photoBytes])
	_ = form.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url.String(), body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", form.FormDataContentType())
	return request, nil
}

// uploadSet is multipart uploads, by index.
type uploadSet struct {
	keySet
	uploadIDs []string
}

func (u uploadSet) createUpload(ctx context.Context, client *minio.Core, index int) (err error) {
	u.uploadIDs[index], err = client.NewMultipartUpload(ctx, bucket, u.formatKey(index), minio.PutObjectOptions{})
	return err
}

func (u uploadSet) putPart(ctx context.Context, client *minio.Core, index, partNumber int) (minio.ObjectPart, error) {
	options := minio.PutObjectPartOptions{DisableContentSha256: true}
	return client.PutObjectPart(ctx, bucket, u.formatKey(index), u.uploadIDs[index], partNumber, bytes.NewReader(content[:smallPartBytes]), smallPartBytes, options)
}

func (g *gateways) createUploads(ctx context.Context, uploadCount int) (uploadSet, error) {
	uploads := uploadSet{newKeySet(), make([]string, uploadCount)}
	return uploads, g.sendRequests(ctx, preparationConnectionCount, 0, uploadCount, uploads.createUpload)
}

func prepareUploadCreations(_ context.Context, _ *gateways, requestCount int) (requestFunc, error) {
	return uploadSet{newKeySet(), make([]string, requestCount)}.createUpload, nil
}

func preparePartUploads(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	uploads, err := g.createUploads(ctx, requestCount)
	return func(ctx context.Context, client *minio.Core, index int) error {
		_, err := uploads.putPart(ctx, client, index, 1)
		return err
	}, err
}

func preparePartCopies(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	sources := newKeySet()
	uploads, err := g.createUploads(ctx, requestCount)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, client *minio.Core, index int) error {
		sourceKey := sources.formatKey(index % largeObjectCount)
		_, err := client.CopyObjectPart(ctx, bucket, sourceKey, bucket, uploads.formatKey(index), uploads.uploadIDs[index], 1, 0, int64(len(content)), nil)
		return err
	}, g.putObjects(ctx, largeObjectCount, len(content), sources.formatKey)
}

func prepareCompletions(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	uploads, err := g.createUploads(ctx, requestCount)
	if err != nil {
		return nil, err
	}
	parts := make([]minio.CompletePart, requestCount)
	err = g.sendRequests(ctx, preparationConnectionCount, 0, requestCount, func(ctx context.Context, client *minio.Core, index int) error {
		part, err := uploads.putPart(ctx, client, index, 1)
		parts[index] = minio.CompletePart{PartNumber: 1, ETag: part.ETag}
		return err
	})
	return func(ctx context.Context, client *minio.Core, index int) error {
		_, err := client.CompleteMultipartUpload(ctx, bucket, uploads.formatKey(index), uploads.uploadIDs[index], parts[index:index+1], minio.PutObjectOptions{})
		return err
	}, err
}

func prepareAborts(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	uploads, err := g.createUploads(ctx, requestCount)
	return func(ctx context.Context, client *minio.Core, index int) error {
		return client.AbortMultipartUpload(ctx, bucket, uploads.formatKey(index), uploads.uploadIDs[index])
	}, err
}

func prepareUploadListings(ctx context.Context, g *gateways, _ int) (requestFunc, error) {
	uploads, err := g.createUploads(ctx, 100*listedCount)
	return func(ctx context.Context, client *minio.Core, _ int) error {
		page, err := client.ListMultipartUploads(ctx, bucket, string(uploads.keySet), "", "", "", listedCount)
		return checkCount(err, "the number of uploads", len(page.Uploads), listedCount)
	}, err
}

func preparePartListings(ctx context.Context, g *gateways, _ int) (requestFunc, error) {
	uploads, err := g.createUploads(ctx, 1)
	if err != nil {
		return nil, err
	}
	err = g.sendRequests(ctx, listedCount, 1, listedCount, func(ctx context.Context, client *minio.Core, partNumber int) error {
		_, err := uploads.putPart(ctx, client, 0, partNumber)
		return err
	})
	return func(ctx context.Context, client *minio.Core, _ int) error {
		page, err := client.ListObjectParts(ctx, bucket, uploads.formatKey(0), uploads.uploadIDs[0], 0, keysPerRequest)
		return checkCount(err, "the number of parts", len(page.ObjectParts), listedCount)
	}, err
}

func prepareObjectDeletions(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	keys := newKeySet()
	return func(ctx context.Context, client *minio.Core, index int) (err error) {
		objects := make(chan minio.ObjectInfo, keysPerRequest)
		for keyIndex := range keysPerRequest {
			objects <- minio.ObjectInfo{Key: keys.formatKey(index*keysPerRequest + keyIndex)}
		}
		close(objects)
		for failure := range client.RemoveObjects(ctx, bucket, objects, minio.RemoveObjectsOptions{}) {
			err = failure.Err
		}
		return err
	}, g.putObjects(ctx, requestCount*keysPerRequest, 100, keys.formatKey)
}

func (s keySet) createBucket(ctx context.Context, client *minio.Core, index int) error {
	return client.MakeBucket(ctx, s.formatBucket(index), minio.MakeBucketOptions{})
}

func prepareBucketCreations(context.Context, *gateways, int) (requestFunc, error) {
	return newKeySet().createBucket, nil
}

func prepareBucketDeletions(ctx context.Context, g *gateways, requestCount int) (requestFunc, error) {
	names := newKeySet()
	return func(ctx context.Context, client *minio.Core, index int) error {
		return client.RemoveBucket(ctx, names.formatBucket(index))
	}, g.sendRequests(ctx, 1, 0, requestCount, names.createBucket)
}
