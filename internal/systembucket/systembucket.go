// Package systembucket stores the gateways' own objects: the state of jobs, and the segments of feeds.
//
// The bucket has the reserved ID cluster.SystemBucketID and is in no cluster map, so no S3 request can name it. Its
// objects are otherwise ordinary: durable, encrypted, repaired and collected like those of clients. Its requests
// bypass admission control. Writes need release.SystemBucket.
package systembucket

import (
	"bytes"
	"context"
	"errors"
	"math"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/object"
)

// Bucket is the system bucket. It is unversioned and linearizable, and returns the errors of package object.
type Bucket interface {
	// Put supports the conditions IfAbsent and IfMatch. The ETag is the MD5 of content.
	Put(ctx context.Context, key string, content []byte, conditions object.Conditions) (etag string, err error)
	Get(ctx context.Context, key string) (content []byte, etag string, err error)
	// GetRange returns fewer than length bytes at the end of the object.
	GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
	List(ctx context.Context, prefix, startAfter string, limit int) (object.ListPage, error)
	// Delete succeeds for an absent key.
	Delete(ctx context.Context, key string) error
}

// New returns the system bucket of a gateway.
func New(store *object.Store) Bucket { return storeBucket{store} }

type storeBucket struct{ store *object.Store }

func buildAddress(key string) object.Address {
	return object.Address{BucketID: cluster.SystemBucketID, Key: key}
}

type memoryBody struct{ *bytes.Reader }

func (memoryBody) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

// NewContent returns content as the body of object.Store.Put.
func NewContent(content []byte) object.Content {
	return object.Content{Body: memoryBody{bytes.NewReader(content)}, Size: int64(len(content))}
}

func (b storeBucket) Put(ctx context.Context, key string, content []byte, conditions object.Conditions) (string, error) {
	info, err := b.store.Put(ctx, buildAddress(key), NewContent(content), object.Metadata{}, conditions)
	return info.ETag, err
}

func (b storeBucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	return b.readRange(ctx, key, 0, math.MaxInt64)
}

func (b storeBucket) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	content, _, err := b.readRange(ctx, key, offset, length)
	return content, err
}

func (b storeBucket) readRange(ctx context.Context, key string, offset, length int64) ([]byte, string, error) {
	for {
		stored, err := b.store.Get(ctx, buildAddress(key))
		if err != nil {
			return nil, "", err
		}
		clippedOffset := min(offset, stored.Size)
		clippedLength := min(length, stored.Size-clippedOffset)
		content := bytes.NewBuffer(make([]byte, 0, max(clippedLength, 0)))
		err = b.store.WriteRange(ctx, content, stored, clippedOffset, clippedLength)
		if err == nil {
			return content.Bytes(), stored.ETag, nil
		}
		if !errors.Is(err, object.ErrConflict) { // After a conflict, the next attempt reads the replacement.
			return nil, "", err
		}
	}
}

func (b storeBucket) List(ctx context.Context, prefix, startAfter string, limit int) (object.ListPage, error) {
	return b.store.List(ctx, object.ListQuery{BucketID: cluster.SystemBucketID, Prefix: prefix, StartAfter: startAfter, Limit: limit})
}

func (b storeBucket) Delete(ctx context.Context, key string) error {
	return b.store.Delete(ctx, buildAddress(key), object.Conditions{})
}
