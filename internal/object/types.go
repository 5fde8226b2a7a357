package object

import (
	"errors"
	"io"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Size limits, in bytes.
const (
	MaxObjectSize = 256 << 30
	MaxPutSize    = 5 << 30
	MinPartSize   = 5 << 20
)

// These errors and every flow.Refusal leave the object unchanged. Errors of a Body are returned wrapped, and also change
// nothing. Any other error of a mutation leaves its outcome unknown.
var (
	ErrNoSuchBucket         = errors.New("bucket does not exist")
	ErrBucketNotEmpty       = errors.New("bucket is not empty")
	ErrNoSuchKey            = errors.New("object does not exist")
	ErrNoSuchUpload         = errors.New("multipart upload does not exist")
	ErrPreconditionFailed   = errors.New("write condition is false")
	ErrConflict             = errors.New("object changed during the request")
	ErrBadDigest            = errors.New("body does not match Content-MD5")
	ErrBadChecksum          = errors.New("parts do not match the declared checksum")
	ErrIncompleteBody       = errors.New("body is shorter than its declared size")
	ErrTooLarge             = errors.New("object exceeds the size limit")
	ErrInvalidPart          = errors.New("part is absent or has another ETag or checksum")
	ErrPartTooSmall         = errors.New("part other than the last is smaller than 5 MiB")
	ErrSizeMismatch         = errors.New("parts do not add up to the declared object size")
	ErrInvalidVersionMarker = errors.New("version marker is malformed or has no position")
	ErrBucketVersioned      = index.ErrBucketVersioned
	ErrLocked               = index.ErrLocked
	ErrObjectLockDisabled   = index.ErrObjectLockDisabled
	ErrRetentionUndecided   = errors.New("the end of the retention is unconfirmed")
	ErrVersioningChanged    = index.ErrStaleConfiguration
)

// Address names an object. BucketID is a clusterpb.Bucket ID.
type Address struct {
	BucketID uint64
	Key      string
	// VersionID is empty for the current version, and for a write. Otherwise IsValidVersionID accepts it.
	VersionID string
}

// Header is a stored HTTP header, such as Cache-Control or user metadata.
type Header struct {
	Name  string
	Value string
}

// Metadata is stored with an object and not interpreted.
type Metadata struct {
	ContentType string
	Headers     []Header
	Tags        []*clusterpb.Tag
	// Lock is nil for an object without one. In a write, the bucket's default retention completes it.
	Lock *Lock
}

// Conditions are evaluated atomically with a write. The zero value always holds.
type Conditions struct {
	IfAbsent bool
	// IfMatch is an unquoted ETag, or "*" for any existing object. An absent object gives ErrNoSuchKey.
	IfMatch string
	// IfCurrent requires that no write has replaced the bytes or the metadata of this version.
	IfCurrent *Object
	// IfNullVersion is IfCurrent for the key's null version, which need not be current.
	IfNullVersion *Object
	// BypassesGovernance lets the deletion of a version, or SetRetention, disregard a retention in governance mode.
	BypassesGovernance bool
}

// Body is the content of a PUT or of a part.
type Body interface {
	io.Reader
	// Finish is called after the declared size has been read, and before the commit. It verifies
	// the remaining framing, signatures and checksums, and returns the checksum to store, if any.
	Finish() (checksum.Value, error)
}

// Content is a Body with its declared properties.
type Content struct {
	// Client selects the share of an overloaded write path.
	Client flow.Client
	Body   Body
	// Size is -1 if the body ends at io.EOF.
	Size int64
	// SizeHint, if positive, estimates an unknown Size for admission control.
	SizeHint int64
	// MD5 is the expected digest, or nil.
	MD5 []byte
	// VersionID, unless zero, is the random ID that the object gets if its range has versioning enabled.
	VersionID uint64
	// ExpectsVersionID, if not nil, makes Put fail with ErrVersioningChanged unless it tells whether the object gets
	// that ID.
	ExpectsVersionID *bool
	// Origin tells the feed which kind of request wrote the object.
	Origin indexpb.FeedEvent_Origin
	// isPart means that the locators will share a row with those of other parts.
	isPart bool
}

// Info describes one version of an object.
type Info struct {
	VersionID string
	Size      int64
	ETag      string // Unquoted.
	Modified  time.Time
	// IsSecondClosed means that no later write of the key has the second of Modified, or an earlier one. Only reads set it.
	IsSecondClosed bool
	// Restored is zero unless the version has replaced a newer state of the address that was read.
	Restored time.Time
	// HasAmbiguousTime means that such a state may have had the second of Modified.
	HasAmbiguousTime bool
	// ConfigurationVersion is that of the bucket in the key's range, which can be ahead of the cached map.
	ConfigurationVersion uint64
	Checksum             checksum.Value
	Metadata             Metadata
	IsEncrypted          bool
	// Parts is empty unless the object came from a multipart upload. Its entries have no ETag or time.
	Parts []Part
}

// IsModifiedSince reports whether a client that has read the address with the date since may have another version.
func (i *Info) IsModifiedSince(since time.Time) bool {
	if since.Unix() == i.Modified.Unix() {
		return i.HasAmbiguousTime
	}
	return since.Unix() < i.Modified.Unix() || !i.Restored.IsZero() && since.Unix() <= i.Restored.Unix()
}

// Part describes one part of a multipart upload or object.
type Part struct {
	Number      int
	Size        int64
	ETag        string
	Modified    time.Time
	Checksum    checksum.Value
	IsEncrypted bool
}

// ListQuery selects one page of keys and common prefixes.
type ListQuery struct {
	BucketID  uint64
	Prefix    string
	Delimiter string
	// StartAfter is exclusive. If it lies within a common prefix, that whole prefix is skipped.
	StartAfter string
	// UploadIDAfter continues within the uploads of the key StartAfter. Only ListUploads uses it.
	UploadIDAfter string
	// VersionMarker does the same for ListVersions.
	VersionMarker string
	Limit         int
}

// ListEntry is an object, an upload or a common prefix.
type ListEntry struct {
	Key            string
	IsCommonPrefix bool
	Size           int64
	ETag           string
	UploadID       string
	// Modified is the initiation time for an upload.
	Modified time.Time
	// Checksum has no digest.
	Checksum checksum.Value
	// Only ListVersions sets the remaining fields.
	VersionID                    string
	IsNoncurrent, IsDeleteMarker bool
	versionNumber                uint64
}

// ListPage holds entries in key order. The last entry is the cursor of the next page.
type ListPage struct {
	Entries     []ListEntry
	IsTruncated bool
}

// Upload describes a multipart upload in progress.
type Upload struct {
	Initiated time.Time
	Metadata  Metadata
	// Checksum has the algorithm and type that the upload declared, and no digest.
	Checksum checksum.Value
}

// Completion is the content of CompleteMultipartUpload.
type Completion struct {
	// Parts are in ascending order of Number, with the ETag and optionally the checksum to expect.
	Parts      []Part
	Conditions Conditions
	// Checksum is the expected checksum of the object, if its digest is not empty.
	Checksum checksum.Value
	// HasChecksumType means that the upload must have the type of Checksum.
	HasChecksumType bool
	// Size is the expected object size, or -1.
	Size int64
}
