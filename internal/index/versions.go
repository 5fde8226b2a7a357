package index

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// ConfigureBucket returns once every range of the bucket has its versioning state and configuration
// version, or later ones. The ranges decide what a write does, so no gateway needs to know them.
func (c *Client) ConfigureBucket(ctx context.Context, bucket *clusterpb.Bucket) error {
	arguments := &indexpb.Arguments{Configuration: indexpb.NewBucketConfiguration(bucket)}
	buildOperation := func(key []byte) *operation {
		return newCommandOperation(indexpb.Mutation_CONFIGURE_BUCKET, key, arguments)
	}
	err := c.visitRanges(ctx, indexkey.BucketSpan(bucket.Id), buildOperation, func(op *operation) *operation {
		if op.result.Details.GetHasOutboxRows() {
			return buildOperation(op.key)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: configure bucket %d: %s", ErrOutcomeUnknown, bucket.Id, err.Error())
	}
	return nil
}

// PutDeleteMarker is Delete for a bucket that may be versioned. marker has a random VersionId and a
// time, and is updated as the object of Put is.
func (c *Client) PutDeleteMarker(ctx context.Context, key Key, epoch uint64, marker *indexpb.Object, conditions Conditions) (released Released, isCreated bool, err error) {
	result, err := c.commitObject(ctx, key, epoch, marker, &indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Arguments: c.encodeConditions(conditions)})
	return result.GetReleased(), isVersionCreated(result), err
}

// DeleteVersion removes one version permanently if conditions hold for it. It fails with ErrNotFound and ErrLocked.
func (c *Client) DeleteVersion(ctx context.Context, key Key, epoch uint64, selector *indexpb.VersionSelector, conditions Conditions) (released Released, isDeleteMarker bool, err error) {
	arguments := c.buildArguments(conditions)
	arguments.Selector = selector
	result, err := c.commitMutation(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_DELETE_VERSION, Arguments: arguments})
	return result.GetReleased(), result.GetStatus() == indexpb.Status_DELETED_MARKER, err
}

// RestoreVersion inserts a permanently deleted version with its ID, number and time. It fails with
// ErrStaleConfiguration in an unversioned bucket, and with ErrConditionFailed if the key has that ID or number, or if
// version would supersede a current object and is a delete marker or overwrites is false.
// Unless version has a retention that applies at the cluster time now, it gets the bucket's default from then on.
func (c *Client) RestoreVersion(ctx context.Context, key Key, epoch uint64, version *indexpb.Object, overwrites bool, now time.Time) error {
	version.HasProvisionalTime = false
	mutation := &indexpb.Mutation{Kind: indexpb.Mutation_RESTORE_VERSION, Row: indexpb.EncodeRow(version), Arguments: &indexpb.Arguments{IfAbsent: !overwrites}}
	if c.config.Source.Map().Supports(release.RestoredRetention) {
		mutation.Arguments.RestorationMs = now.UnixMilli()
		c.addLockArguments(mutation, &indexpb.Object{ModifiedMs: now.UnixMilli()})
	}
	_, err := c.mutate(ctx, key, epoch, mutation)
	return err
}

// SetTags replaces the tags of a version, or of the current one if selector is nil. It fails with
// ErrNotFound, also for a delete marker.
// It returns the version that it changed, or nil if the result does not name it; see Details.TaggedVersion.
func (c *Client) SetTags(ctx context.Context, key Key, epoch uint64, selector *indexpb.VersionSelector, tags []*clusterpb.Tag) (*indexpb.VersionSelector, error) {
	result, err := c.commitMutation(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_SET_TAGS, Arguments: &indexpb.Arguments{Selector: selector, Tags: tags}})
	return result.GetDetails().GetTaggedVersion(), err
}

// ExpireVersion applies expiry to a version that ListVersions returned. marker is as in PutDeleteMarker for
// a current version, and nil otherwise. It fails with ErrStaleConfiguration, and with ErrNotFound or
// ErrConditionFailed if the version has changed or does not satisfy the conditions of expiry. The caller has seen the
// retention of version end; a later one, or a legal hold, gives ErrLocked.
func (c *Client) ExpireVersion(ctx context.Context, key Key, epoch uint64, expiry *indexpb.Expiry, version, marker *indexpb.Object) (Released, error) {
	mutation := &indexpb.Mutation{
		Kind: indexpb.Mutation_EXPIRE, Arguments: &indexpb.Arguments{Expiry: expiry, Selector: version.Selector(), IfVersion: version.Version()},
	}
	if marker != nil {
		result, err := c.commitObject(ctx, key, epoch, marker, mutation)
		return result.GetReleased(), err
	}
	mutation.Arguments.ReachedTime = version.Lock.GetRetainUntil()
	return c.mutate(ctx, key, epoch, mutation)
}

// ExpireUpload is AbortUpload for a lifecycle rule. It also fails with ErrStaleConfiguration and ErrConditionFailed.
func (c *Client) ExpireUpload(ctx context.Context, key Key, epoch uint64, expiry *indexpb.Expiry, uploadID []byte) (Released, error) {
	return c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_EXPIRE, Arguments: &indexpb.Arguments{Expiry: expiry, UploadId: uploadID}})
}

// VersionQuery selects a page of versions: by key, and then newest first.
type VersionQuery struct {
	ListQuery
	// AfterVersionNumber, if not nil, makes the page start with the older versions of the key After.
	AfterVersionNumber *uint64
}

// ListVersions is List for versions and delete markers.
func (c *Client) ListVersions(ctx context.Context, query VersionQuery) (versions []*indexpb.ListedVersion, truncated bool, err error) {
	prefix, startKey := query.findStart()
	cursor := VersionCursor{Key: startKey}
	if after := indexkey.Encode(query.BucketID, query.After); query.AfterVersionNumber != nil && bytes.Equal(startKey, indexkey.Successor(after)) {
		cursor = VersionCursor{Key: after, BelowVersionNumber: query.AfterVersionNumber}
	}
	limit, err := c.scanPrefix(ctx, query.ListQuery, prefix, cursor.Key, func() int { return len(versions) }, func(key []byte) *indexpb.Read {
		read := query.buildRead(indexpb.Read_LIST_VERSIONS, prefix, key, len(versions))
		read.KeepsKeysWhole = true // A page shows each key at one instant.
		if bytes.Equal(key, cursor.Key) {
			read.BelowVersionNumber = cursor.BelowVersionNumber
		}
		return read
	}, func(_ *indexpb.Read, result *indexpb.Result) ([]byte, error) {
		versions = append(versions, result.Details.GetVersions()...)
		if len(versions) > query.Limit {
			return nil, nil
		}
		cursor = getNextCursor(result.Details)
		return cursor.Key, nil
	})
	if err != nil {
		return nil, false, err
	}
	return versions[:min(len(versions), limit)], len(versions) > limit, nil
}

// VersionCursor is the position at which a scan of versions continues.
type VersionCursor struct {
	// Key is an index key. It is empty at the end of the index.
	Key []byte
	// BelowVersionNumber, if not nil, skips the other versions of Key.
	BelowVersionNumber *uint64
}

func getNextCursor(details *indexpb.Details) VersionCursor {
	if details == nil {
		return VersionCursor{}
	}
	return VersionCursor{Key: details.NextKey, BelowVersionNumber: details.NextBelowVersionNumber}
}

// VersionScan selects the versions that ScanVersions returns.
type VersionScan struct {
	// Prefix is an index key prefix.
	Prefix []byte
	Limit  int
	// NeedsHistory skips the keys that have no noncurrent version and no delete marker.
	NeedsHistory                   bool
	IncludesLocators, IncludesTags bool
	// IncludesEnvelopes needs release.LostKeyScans.
	IncludesEnvelopes bool
}

// ScanVersions returns one page of one range from cursor on, which has the scan's prefix. A page can be
// empty. The scan is complete when the next cursor lacks the prefix.
func (c *Client) ScanVersions(ctx context.Context, scan VersionScan, cursor VersionCursor) ([]*indexpb.ListedVersion, VersionCursor, error) {
	result, err := c.read(ctx, &indexpb.Read{
		Kind: indexpb.Read_LIST_VERSIONS, Key: cursor.Key, BelowVersionNumber: cursor.BelowVersionNumber,
		Prefix: scan.Prefix, Limit: uint32(scan.Limit), NeedsHistory: scan.NeedsHistory, IncludesLocators: scan.IncludesLocators, IncludesTags: scan.IncludesTags,
		IncludesEnvelopes: scan.IncludesEnvelopes,
	})
	return result.GetDetails().GetVersions(), getNextCursor(result.GetDetails()), err
}
