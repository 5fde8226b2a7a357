// Package index is the client of the ordered key index.
package index

import (
	"context"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Client is safe for concurrent use. Every call blocks, and retries until its context ends.
type Client struct{}

// Key names an object.
type Key struct {
	BucketID uint64
	Name     string
}

// Conditions restrict a mutation to a state of the current object. The zero value has none.
type Conditions struct {
	// IfAbsent fails with ErrConditionFailed if the key has an object.
	IfAbsent bool
	// IfMatch fails with ErrNotFound if the key has no object, and with ErrConditionFailed if the
	// object has another ETag.
	IfMatch *indexpb.ETag
}

// Released is the bytes of the locators that a mutation dropped, by extent. It is a hint: it is
// empty if the first answer to the mutation was lost.
type Released = []*clusterpb.ExtentBytes

// Put replaces the object of key. epoch is the minimum epoch of the extents in object.Locators,
// or the map's epoch if there are none; the other mutations follow the same rule.
func (c *Client) Put(ctx context.Context, key Key, epoch uint64, object *indexpb.Object, conditions Conditions) (Released, error) {
	panic("unimplemented")
}

// Delete removes the object of key. Without conditions, an absent object is not an error.
func (c *Client) Delete(ctx context.Context, key Key, epoch uint64, conditions Conditions) (Released, error) {
	panic("unimplemented")
}

// ReplaceMetadata replaces the object of key with object, keeping the current row's locators.
// It fails with ErrNotFound or ErrConditionFailed unless the current version ID is versionID.
func (c *Client) ReplaceMetadata(ctx context.Context, key Key, epoch, versionID uint64, object *indexpb.Object) error {
	panic("unimplemented")
}

// Relocate replaces oldLocator with newLocator in the object or part row of key that holds it.
// It fails with ErrConditionFailed if no row does.
func (c *Client) Relocate(ctx context.Context, key Key, epoch uint64, oldLocator, newLocator *clusterpb.Locator) error {
	panic("unimplemented")
}

// CreateUpload adds an incomplete upload. upload.UploadId is not empty and was never used before.
func (c *Client) CreateUpload(ctx context.Context, key Key, epoch uint64, upload *indexpb.Upload) error {
	panic("unimplemented")
}

// PutPart adds or replaces a part. It fails with ErrNoSuchUpload.
func (c *Client) PutPart(ctx context.Context, key Key, epoch uint64, uploadID []byte, part *indexpb.Part) (Released, error) {
	panic("unimplemented")
}

// CompleteUpload replaces the object of key with object, whose locators, upload ID and part count
// the range sets from the rows of parts, and removes the upload with all of its parts. It fails
// with ErrAlreadyCompleted, ErrNoSuchUpload, ErrPartChanged or an error of conditions.
func (c *Client) CompleteUpload(ctx context.Context, key Key, epoch uint64, uploadID []byte, object *indexpb.Object, parts []*indexpb.PartVersion, conditions Conditions) (Released, error) {
	panic("unimplemented")
}

// AbortUpload removes an upload and its parts. It fails with ErrNoSuchUpload.
func (c *Client) AbortUpload(ctx context.Context, key Key, epoch uint64, uploadID []byte) (Released, error) {
	panic("unimplemented")
}

// Get returns the object of key, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key Key) (*indexpb.Object, error) { panic("unimplemented") }

// GetUpload returns an upload and at most limit of its parts above afterPartNumber, in order, from
// one snapshot. It fails with ErrNoSuchUpload.
func (c *Client) GetUpload(ctx context.Context, key Key, uploadID []byte, afterPartNumber uint32, limit int) (*indexpb.Upload, []*indexpb.Part, error) {
	panic("unimplemented")
}

// ListQuery selects a page of a bucket's keys in byte order.
type ListQuery struct {
	BucketID  uint64
	Prefix    string
	Delimiter string
	// After excludes every key and common prefix up to and including it. To continue a listing,
	// set it to the key of the last entry.
	After string
	// Limit bounds keys and common prefixes together.
	Limit int
}

// ListEntry is the summary of an object, or a common prefix.
type ListEntry struct {
	Key               string
	IsCommonPrefix    bool
	Size              uint64
	ETag              [16]byte
	PartCount         uint32
	ModifiedMs        int64
	ChecksumAlgorithm uint32
	ChecksumType      uint32
}

// List returns a page of entries, and whether more follow.
func (c *Client) List(ctx context.Context, query ListQuery) (entries []ListEntry, truncated bool, err error) {
	panic("unimplemented")
}

// ListUploads is List for incomplete uploads. If afterUploadID is not empty, the page starts with
// the uploads of the key query.After that have a greater ID.
func (c *Client) ListUploads(ctx context.Context, query ListQuery, afterUploadID []byte) (uploads []*indexpb.ListedUpload, truncated bool, err error) {
	panic("unimplemented")
}

// DeleteBucket makes the deletion of a bucket without objects final in every range, dropping its
// incomplete uploads, or fails with ErrBucketNotEmpty. It is idempotent and safe to call
// concurrently. Mutations wait while it runs, and cancel a deletion whose caller has crashed.
func (c *Client) DeleteBucket(ctx context.Context, bucketID uint64) (Released, error) {
	panic("unimplemented")
}

// RaiseEpochFloor makes the ranges that own keys reject every later mutation below floor.
func (c *Client) RaiseEpochFloor(ctx context.Context, keys []Key, floor uint64) error {
	panic("unimplemented")
}

// RaiseEpochFloorEverywhere is RaiseEpochFloor for every range.
func (c *Client) RaiseEpochFloorEverywhere(ctx context.Context, floor uint64) error {
	panic("unimplemented")
}

// References is the locators of all rows of a key, and the range's epoch floor in the same snapshot.
type References struct {
	Locators   []*clusterpb.Locator
	EpochFloor uint64
}

// GetReferences returns one value per key, or an error. A deleted bucket is not an error.
func (c *Client) GetReferences(ctx context.Context, keys []Key) ([]References, error) {
	panic("unimplemented")
}

// ScanReferences returns, in order, about limit keys that have rows, from cursor on, and the
// next cursor. The first cursor is nil, and so is the one after the last page. A page can be empty.
func (c *Client) ScanReferences(ctx context.Context, cursor []byte, limit int) (keys []*indexpb.KeyReferences, nextCursor []byte, err error) {
	panic("unimplemented")
}

// Split makes each of keys the first key of a range.
func (c *Client) Split(ctx context.Context, keys []Key) error { panic("unimplemented") }

// ListRanges returns the status of every range that a reachable store knows, in key order.
func (c *Client) ListRanges(ctx context.Context) ([]*indexpb.RangeStatus, error) {
	panic("unimplemented")
}

// Locate returns the route of the range that owns key.
func (c *Client) Locate(ctx context.Context, key Key) (*indexpb.Route, error) { panic("unimplemented") }
