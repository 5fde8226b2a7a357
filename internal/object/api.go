package object

import (
	"context"
	"io"
)

// Store is a gateway's view of all objects. It is safe for concurrent use.
type Store struct{}

// Object is one version of an object. It holds no resources.
type Object struct{ Info }

// Put stores content and returns after the index commit.
func (s *Store) Put(ctx context.Context, address Address, content Content, metadata Metadata, conditions Conditions) (Info, error) {
	panic("unimplemented")
}

// Get returns the current version, linearizably.
func (s *Store) Get(ctx context.Context, address Address) (*Object, error) { panic("unimplemented") }

// WriteRange writes verified bytes of the object to w, in bounded memory. It calls w only with
// verified bytes, so a caller that sends its headers at the first Write can still report an early error.
func (s *Store) WriteRange(ctx context.Context, w io.Writer, object *Object, offset, length int64) error {
	panic("unimplemented")
}

// OpenRange is WriteRange as a reader, for copies.
func (s *Store) OpenRange(ctx context.Context, object *Object, offset, length int64) io.ReadCloser {
	panic("unimplemented")
}

// ReplaceMetadata is the self-copy. It returns ErrConflict if object is no longer the current version.
func (s *Store) ReplaceMetadata(ctx context.Context, object *Object, metadata Metadata) (Info, error) {
	panic("unimplemented")
}

// Delete removes the object. An absent object is not an error.
func (s *Store) Delete(ctx context.Context, address Address, conditions Conditions) error {
	panic("unimplemented")
}

// List returns one page of objects.
func (s *Store) List(ctx context.Context, query ListQuery) (ListPage, error) { panic("unimplemented") }

// CreateUpload starts a multipart upload and returns its ID.
func (s *Store) CreateUpload(ctx context.Context, address Address, upload Upload) (string, error) {
	panic("unimplemented")
}

// GetUpload returns an upload with at most partLimit parts numbered above partsAfter, and whether more follow.
func (s *Store) GetUpload(ctx context.Context, address Address, uploadID string, partsAfter, partLimit int) (upload Upload, parts []Part, isTruncated bool, err error) {
	panic("unimplemented")
}

// PutPart stores one part.
func (s *Store) PutPart(ctx context.Context, address Address, uploadID string, number int, content Content) (Part, error) {
	panic("unimplemented")
}

// CompleteUpload commits the object. Repeating it returns the same Info.
func (s *Store) CompleteUpload(ctx context.Context, address Address, uploadID string, completion Completion) (Info, error) {
	panic("unimplemented")
}

// AbortUpload drops an upload and its parts.
func (s *Store) AbortUpload(ctx context.Context, address Address, uploadID string) error {
	panic("unimplemented")
}

// ListUploads returns one page of uploads.
func (s *Store) ListUploads(ctx context.Context, query ListQuery) (ListPage, error) {
	panic("unimplemented")
}

// DeleteBucket deletes an empty bucket in the index and then in control. Incomplete uploads are dropped.
func (s *Store) DeleteBucket(ctx context.Context, bucketID uint64) error { panic("unimplemented") }
