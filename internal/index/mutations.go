package index

import (
	"context"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// Conditions restrict a mutation to a state of the current object. The zero value has none.
type Conditions struct {
	// IfAbsent fails with ErrConditionFailed if the key has an object.
	IfAbsent bool
	// IfMatch fails with ErrNotFound if the key has no object, and with ErrConditionFailed if the
	// object has another ETag.
	IfMatch *indexpb.ETag
	// IfVersion fails with ErrConditionFailed unless the key has an object with this version.
	IfVersion *indexpb.ObjectVersion

	// The remaining conditions apply to a mutation that writes an object.

	// IfNullVersion is IfVersion for the key's null version, which need not be current.
	IfNullVersion *indexpb.ObjectVersion
	// KeepsNoncurrentNullVersion fails with ErrBucketVersioned if the write would replace such an object.
	KeepsNoncurrentNullVersion bool
	// ExpectsVersionID, if not nil, fails with ErrStaleConfiguration unless it tells whether versioning is enabled.
	ExpectsVersionID *bool
	// Origin restricts nothing. Put passes it to the feed.
	Origin indexpb.FeedEvent_Origin

	// The remaining fields relax the lock of a version, and need release.ObjectLock. A retention applies
	// unless it ends by ReachedTime, or is in governance mode and BypassesGovernance is set.
	ReachedTime        *indexpb.ClockReading
	BypassesGovernance bool
}

func (c *Client) encodeConditions(conditions Conditions) *indexpb.Arguments {
	if conditions == (Conditions{Origin: conditions.Origin}) {
		return nil
	}
	return c.buildArguments(conditions)
}

func (c *Client) buildArguments(conditions Conditions) *indexpb.Arguments {
	return &indexpb.Arguments{
		IfAbsent: conditions.IfAbsent, IfMatch: conditions.IfMatch, IfVersion: conditions.IfVersion, IfNullVersion: conditions.IfNullVersion,
		KeepsNoncurrentNullVersion: conditions.KeepsNoncurrentNullVersion, ExpectsVersionId: conditions.ExpectsVersionID,
		ReachedTime: conditions.ReachedTime, BypassesGovernance: conditions.BypassesGovernance,
	}
}

// Released is the bytes of the locators that a mutation dropped, by extent. It is only a hint: it
// is empty if the first answer to the mutation was lost, and can repeat that of a concurrent
// mutation of the same key.
type Released = []*clusterpb.ExtentBytes

// WriteResult is the outcome of a mutation that writes an object.
type WriteResult struct {
	Released Released
	// ConfigurationVersion is that of the bucket in the range. It includes every change that was acknowledged before the call.
	ConfigurationVersion uint64
}

// Put replaces the object of key, or adds a version if the bucket is versioned. object.VersionId differs from
// those of the key's other versions. epoch is the minimum epoch of the extents in object.Locators,
// or the map's epoch if there are none; the other mutations follow the same rule.
func (c *Client) Put(ctx context.Context, key Key, epoch uint64, object *indexpb.Object, conditions Conditions) (WriteResult, error) {
	mutation := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Arguments: c.encodeConditions(conditions)}
	if conditions.Origin != indexpb.FeedEvent_REQUEST && c.config.Source.Map().Supports(release.Feeds) {
		mutation.Origin = conditions.Origin
	}
	return c.writeObject(ctx, key, epoch, object, mutation)
}

func (c *Client) writeObject(ctx context.Context, key Key, epoch uint64, object *indexpb.Object, mutation *indexpb.Mutation) (WriteResult, error) {
	result, err := c.commitObject(ctx, key, epoch, object, mutation)
	if err == nil && mutation.Ambiguous && !mutation.HasFinalTime {
		c.readStoredTime(ctx, key, object)
	}
	return WriteResult{Released: result.GetReleased(), ConfigurationVersion: result.GetConfigurationVersion()}, err
}

// commitObject commits a mutation whose row is object. If the range's leader or time floor raises the
// modification time, it updates object.ModifiedMs.
// It sets object.HasVersionId from the status, which is also stored for a repeated attempt.
func (c *Client) commitObject(ctx context.Context, key Key, epoch uint64, object *indexpb.Object, mutation *indexpb.Mutation) (*indexpb.Result, error) {
	c.attachObject(mutation, object)
	result, err := c.commitMutation(ctx, key, epoch, mutation)
	updateObject(object, result)
	return result, err
}

// attachObject makes object the row of mutation, without the fields that only a range sets.
func (c *Client) attachObject(mutation *indexpb.Mutation, object *indexpb.Object) {
	object.VersionNumber = 0
	object.HasVersionId = false
	object.FirstModifiedMs = 0
	object.HasProvisionalTime = false
	object.RestoredMs = 0
	object.HasAmbiguousTime = false
	object.NoncurrentSinceMs = 0
	mutation.KeepsNoncurrentAge = true
	c.addLockArguments(mutation, object)
	mutation.Row = indexpb.EncodeRow(object)
	mutation.ModifiedMs = object.ModifiedMs
}

// updateObject takes the result of the mutation that has object as its row, or nil.
func updateObject(object *indexpb.Object, result *indexpb.Result) {
	if raisedMs := result.GetDetails().GetModifiedMs(); raisedMs != 0 {
		object.ModifiedMs = raisedMs
	}
	object.HasVersionId = result.GetStatus() == indexpb.Status_CREATED_VERSION
}

func (c *Client) mutate(ctx context.Context, key Key, epoch uint64, mutation *indexpb.Mutation) (Released, error) {
	result, err := c.commitMutation(ctx, key, epoch, mutation)
	return result.GetReleased(), err
}

// Delete removes the object of key. Without conditions, an absent object is not an error.
// It fails with ErrBucketVersioned, as ReplaceMetadata does.
func (c *Client) Delete(ctx context.Context, key Key, epoch uint64, conditions Conditions) (Released, error) {
	return c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Arguments: c.encodeConditions(conditions)})
}

// ReplaceMetadata replaces the object of key with object, keeping the current row's locators and tags.
// It fails with ErrNotFound or ErrConditionFailed unless the current version ID is versionID and conditions hold.
func (c *Client) ReplaceMetadata(ctx context.Context, key Key, epoch, versionID uint64, object *indexpb.Object, conditions Conditions) (WriteResult, error) {
	arguments := c.buildArguments(conditions)
	arguments.VersionId = versionID
	return c.writeObject(ctx, key, epoch, object, &indexpb.Mutation{Kind: indexpb.Mutation_REPLACE_METADATA, Arguments: arguments})
}

// Relocate applies each of relocations to the row of key that holds its old locators. It fails with
// ErrConditionFailed if none applies.
func (c *Client) Relocate(ctx context.Context, key Key, epoch uint64, relocations ...*indexpb.Relocation) error {
	_, err := c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_RELOCATE, Arguments: &indexpb.Arguments{Relocations: relocations}})
	return err
}

// CreateUpload adds an incomplete upload. upload.UploadId is not empty and was never used before.
func (c *Client) CreateUpload(ctx context.Context, key Key, epoch uint64, upload *indexpb.Upload) error {
	_, err := c.mutate(ctx, key, epoch, &indexpb.Mutation{
		Kind: indexpb.Mutation_CREATE_UPLOAD, Row: indexpb.EncodeRow(upload), Arguments: &indexpb.Arguments{UploadId: upload.UploadId},
	})
	return err
}

// PutPart adds or replaces a part. It fails with ErrNoSuchUpload.
func (c *Client) PutPart(ctx context.Context, key Key, epoch uint64, uploadID []byte, part *indexpb.Part) (Released, error) {
	return c.mutate(ctx, key, epoch, &indexpb.Mutation{
		Kind: indexpb.Mutation_PUT_PART, Row: indexpb.EncodeRow(part), Arguments: &indexpb.Arguments{UploadId: uploadID, PartNumber: part.Number},
	})
}

// CompleteUpload replaces the object of key with object, whose locators, upload ID and part count
// the range sets from the rows of parts, and removes the upload with all of its parts. It fails
// with ErrAlreadyCompleted, ErrNoSuchUpload, ErrPartChanged or an error of conditions.
func (c *Client) CompleteUpload(ctx context.Context, key Key, epoch uint64, uploadID []byte, object *indexpb.Object, parts []*indexpb.PartVersion, conditions Conditions) (WriteResult, error) {
	arguments := c.buildArguments(conditions)
	arguments.UploadId = uploadID
	arguments.Parts = parts
	return c.writeObject(ctx, key, epoch, object, &indexpb.Mutation{Kind: indexpb.Mutation_COMPLETE_UPLOAD, Arguments: arguments})
}

// AbortUpload removes an upload and its parts. It fails with ErrNoSuchUpload.
func (c *Client) AbortUpload(ctx context.Context, key Key, epoch uint64, uploadID []byte) (Released, error) {
	return c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_ABORT_UPLOAD, Arguments: &indexpb.Arguments{UploadId: uploadID}})
}
