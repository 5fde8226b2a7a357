package index

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// A mutation that fails with an error other than ErrOutcomeUnknown had no effect and never will,
// so the caller may issue a new one. No error matches two of these values.
var (
	// ErrOutcomeUnknown means that the mutation may have taken effect, or may take effect later.
	// The caller neither issues it again nor deletes the data that it refers to.
	ErrOutcomeUnknown = errors.New("index mutation has an unknown outcome")
	// ErrUnavailable means that the context ended, or the client closed, before a leader answered.
	ErrUnavailable = errors.New("index range is unavailable")
	// ErrOverloaded means that the range refused load until the context ended, or for longer than flow control allows.
	ErrOverloaded = errors.New("index range is overloaded")
	// ErrFull means that too few voters of the range have space for new data.
	ErrFull = errors.New("index range is full")
	// ErrBelowEpochFloor means that the mutation's epoch is below the range's epoch floor.
	ErrBelowEpochFloor = errors.New("epoch is below the range's epoch floor")
	// ErrConditionFailed means that the current row does not meet the mutation's condition.
	ErrConditionFailed = errors.New("index condition failed")
	// ErrNotFound means that the key has no object.
	ErrNotFound = errors.New("object does not exist")
	// ErrNoSuchUpload means that the key has no incomplete upload with that ID.
	ErrNoSuchUpload = errors.New("multipart upload does not exist")
	// ErrPartChanged means that a listed part is absent or has another version ID.
	ErrPartChanged = errors.New("part is absent or was replaced")
	// ErrAlreadyCompleted means that another completion of the upload produced the current object.
	ErrAlreadyCompleted = errors.New("multipart upload is already completed")
	// ErrBucketDeleted means that the bucket's deletion is final in the index. Control may not know
	// yet: the caller can call Client.DeleteBucket to finish the deletion, and then tell control.
	ErrBucketDeleted = errors.New("bucket is deleted")
	// ErrBucketNotEmpty means that DeleteBucket found a version or a delete marker.
	ErrBucketNotEmpty = errors.New("bucket is not empty")
	// ErrBucketVersioned means that Delete or ReplaceMetadata would destroy a version.
	ErrBucketVersioned = errors.New("bucket is versioned")
	// ErrStaleConfiguration means that the range has another configuration than the one whose lifecycle rule or feed the request names.
	ErrStaleConfiguration = errors.New("bucket has another configuration")
	// ErrLocked means that a retention or a legal hold of the version forbids the mutation.
	ErrLocked = errors.New("version is locked")
	// ErrObjectLockDisabled means that the mutation has a lock, and the bucket allows none.
	ErrObjectLockDisabled = errors.New("bucket has no object lock configuration")
	// ErrInvalidRequest means that the index could not decode or does not support the request.
	ErrInvalidRequest = errors.New("invalid index request")
)

func convertStatus(status indexpb.Status) error {
	switch status {
	case indexpb.Status_OK, indexpb.Status_CREATED_VERSION, indexpb.Status_CREATED_NULL_VERSION, indexpb.Status_DELETED_MARKER:
		return nil
	case indexpb.Status_BUCKET_VERSIONED:
		return ErrBucketVersioned
	case indexpb.Status_STALE_CONFIGURATION:
		return ErrStaleConfiguration
	case indexpb.Status_LOCKED:
		return ErrLocked
	case indexpb.Status_OBJECT_LOCK_DISABLED:
		return ErrObjectLockDisabled
	case indexpb.Status_NOT_FOUND:
		return ErrNotFound
	case indexpb.Status_CONDITION_FAILED:
		return ErrConditionFailed
	case indexpb.Status_NO_SUCH_UPLOAD:
		return ErrNoSuchUpload
	case indexpb.Status_PART_CHANGED:
		return ErrPartChanged
	case indexpb.Status_ALREADY_COMPLETED:
		return ErrAlreadyCompleted
	case indexpb.Status_BUCKET_DELETED:
		return ErrBucketDeleted
	case indexpb.Status_BELOW_EPOCH_FLOOR:
		return ErrBelowEpochFloor
	case indexpb.Status_OVERLOADED:
		return ErrOverloaded
	case indexpb.Status_STORE_FULL:
		return ErrFull
	default:
		return fmt.Errorf("%w: status %v", ErrInvalidRequest, status)
	}
}
