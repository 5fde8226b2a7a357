package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
)

// The steps of DeleteBucket.
const (
	PointBucketBeforeClose    fault.Point = "delete_bucket.before_close"
	PointBucketBeforeDecision fault.Point = "delete_bucket.before_decision"
	PointBucketBeforeFinish   fault.Point = "delete_bucket.before_finish"
)

// FaultPoints lists the points that a Client reaches.
var FaultPoints = []fault.Point{PointBucketBeforeClose, PointBucketBeforeDecision, PointBucketBeforeFinish}

const (
	closingPollInterval = 100 * time.Millisecond
	// A mutation cancels a deletion after waiting for it this many times.
	maxClosingPolls = 15
	// maxDroppedUploadRows bounds the time for which one step of a deletion occupies the replicas of a range.
	maxDroppedUploadRows = 5000
)

// DeleteBucket makes the deletion of a bucket without versions final in every range, dropping its
// incomplete uploads, or fails with ErrBucketNotEmpty. It is idempotent and safe to call
// concurrently. Mutations wait while it runs, and cancel a deletion whose caller has crashed.
//
// It is a two-phase commit whose record is the marker in the range of the bucket's lowest key:
//  1. Begin a numbered attempt there, or join the one in progress.
//  2. Close the bucket in every range under that number, and then ask replicas in two sites
//     whether it has an object there.
//  3. Decide, in the first range, between DELETED and OPEN. The first decision of an attempt wins.
//  4. Copy the decision to every range. A range stays closed until then, so DELETED proves that
//     all ranges were empty at one time.
func (c *Client) DeleteBucket(ctx context.Context, bucketID uint64) (Released, error) {
	return c.DeleteBucketIf(ctx, bucketID, nil)
}

// DeleteBucketIf is DeleteBucket with a precondition, which may be nil. Each attempt calls checkPrecondition between steps
// 2 and 3, and an error reopens the bucket and is returned. Whoever invalidates the precondition then calls CancelBucketDeletion.
func (c *Client) DeleteBucketIf(ctx context.Context, bucketID uint64, checkPrecondition func() error) (Released, error) {
	var preconditionErr error
	isAllowed := func() bool {
		if checkPrecondition != nil {
			preconditionErr = checkPrecondition()
		}
		return preconditionErr == nil
	}
	for {
		// Listing first spares the writers of a bucket that is in use.
		hasKeys, err := c.hasKeys(ctx, bucketID)
		if hasKeys {
			return nil, ErrBucketNotEmpty
		}
		if err != nil && !errors.Is(err, ErrBucketDeleted) {
			return nil, err
		}
		released, isDeleted, err := c.attemptBucketDeletion(ctx, bucketID, isAllowed)
		if err != nil {
			return nil, fmt.Errorf("%w: delete bucket %d: %s", ErrOutcomeUnknown, bucketID, err.Error())
		}
		if isDeleted {
			return released, nil
		}
		if preconditionErr != nil {
			return nil, preconditionErr
		}
	}
}

// CancelBucketDeletion makes an undecided deletion of the bucket start again. It fails with ErrBucketDeleted.
func (c *Client) CancelBucketDeletion(ctx context.Context, bucketID uint64) error {
	marker, err := c.readFirstMarker(ctx, bucketID)
	isDeleted := marker.GetState() == indexpb.BucketMarker_DELETED
	if marker.GetState() == indexpb.BucketMarker_CLOSING {
		_, isDeleted, err = c.decideBucketDeletion(ctx, bucketID, &indexpb.BucketMarker{State: indexpb.BucketMarker_OPEN, Attempt: marker.Attempt})
	}
	if isDeleted {
		return ErrBucketDeleted
	}
	return err
}

func (c *Client) hasKeys(ctx context.Context, bucketID uint64) (bool, error) {
	versions, _, err := c.ListVersions(ctx, VersionQuery{ListQuery: ListQuery{BucketID: bucketID, Limit: 1}})
	return len(versions) > 0, err
}

func (c *Client) attemptBucketDeletion(ctx context.Context, bucketID uint64, isAllowed func() bool) (released Released, isDeleted bool, err error) {
	span := indexkey.BucketSpan(bucketID)
	result, err := c.changeMarker(ctx, indexpb.Mutation_BEGIN_BUCKET_DELETION, span.Start, nil)
	if err != nil {
		return nil, false, err
	}
	closing := result.Details.GetMarker()
	decision := &indexpb.BucketMarker{State: indexpb.BucketMarker_DELETED, Attempt: closing.GetAttempt()}
	if closing.GetState() == indexpb.BucketMarker_CLOSING {
		c.config.FaultHook.Reach(PointBucketBeforeClose)
		isEmpty, err := c.closeBucket(ctx, span, result.Details.NextKey, closing)
		if err != nil {
			return nil, false, err
		}
		if !isEmpty || !isAllowed() {
			decision.State = indexpb.BucketMarker_OPEN
		}
	}
	c.config.FaultHook.Reach(PointBucketBeforeDecision)
	return c.decideBucketDeletion(ctx, bucketID, decision)
}

// closeBucket stores the marker closing in the ranges of span after the first one, which has it already and
// ends at firstRangeEnd. It reports whether all ranges of span then have that marker and no object.
func (c *Client) closeBucket(ctx context.Context, span indexkey.Span, firstRangeEnd []byte, closing *indexpb.BucketMarker) (isEmpty bool, err error) {
	if len(firstRangeEnd) > 0 && span.Contains(firstRangeEnd) {
		if err := c.copyMarker(ctx, indexpb.Mutation_CLOSE_BUCKET, indexkey.Span{Start: firstRangeEnd, End: span.End}, closing); err != nil {
			return false, err
		}
	}
	isEmpty = true
	err = c.readBucketStates(ctx, span, false, func(state *indexpb.Details) {
		isEmpty = isEmpty && !state.GetHasObjects() && state.GetMarker().EqualVT(closing)
	})
	return isEmpty, err
}

// copyMarker applies step to every range of span.
func (c *Client) copyMarker(ctx context.Context, step indexpb.Mutation_Kind, span indexkey.Span, marker *indexpb.BucketMarker) error {
	arguments := &indexpb.Arguments{Marker: marker}
	return c.visitRanges(ctx, span, func(key []byte) *operation { return newCommandOperation(step, key, arguments) }, nil)
}

// readBucketStates calls visit with the result of BUCKET_STATE from every range of span.
func (c *Client) readBucketStates(ctx context.Context, span indexkey.Span, includesConfiguration bool, visit func(state *indexpb.Details)) error {
	return c.visitRanges(ctx, span, func(key []byte) *operation {
		return newReadOperation(&indexpb.Read{Kind: indexpb.Read_BUCKET_STATE, Key: key, IncludesConfiguration: includesConfiguration})
	}, func(op *operation) *operation {
		visit(op.result.Details)
		return nil
	})
}

// decideBucketDeletion proposes a decision for one attempt, and copies the one that wins to every range.
func (c *Client) decideBucketDeletion(ctx context.Context, bucketID uint64, proposal *indexpb.BucketMarker) (released Released, isDeleted bool, err error) {
	decision, err := c.proposeDecision(ctx, bucketID, proposal)
	if err != nil {
		return nil, false, err
	}
	c.config.FaultHook.Reach(PointBucketBeforeFinish)
	buildFinish := func(key []byte) *operation { return buildFinishOperation(key, decision) }
	err = c.visitRanges(ctx, indexkey.BucketSpan(bucketID), buildFinish, func(op *operation) *operation {
		released = append(released, op.result.Released...)
		if op.result.Details.GetHasUploads() || op.result.Details.GetHasOutboxRows() {
			return buildFinish(op.key)
		}
		return nil
	})
	return released, decision.GetState() == indexpb.BucketMarker_DELETED, err
}

// proposeDecision returns the decision that has won in the bucket's first range.
func (c *Client) proposeDecision(ctx context.Context, bucketID uint64, proposal *indexpb.BucketMarker) (*indexpb.BucketMarker, error) {
	result, err := c.changeMarker(ctx, indexpb.Mutation_DECIDE_BUCKET_DELETION, indexkey.BucketSpan(bucketID).Start, proposal)
	decision := result.GetDetails().GetMarker()
	if decision.GetState() == indexpb.BucketMarker_CLOSING {
		// A later attempt began, so this one ended with OPEN.
		decision = &indexpb.BucketMarker{State: indexpb.BucketMarker_OPEN, Attempt: proposal.Attempt}
	}
	return decision, err
}

func buildFinishOperation(key []byte, decision *indexpb.BucketMarker) *operation {
	return newCommandOperation(indexpb.Mutation_FINISH_BUCKET_DELETION, key, &indexpb.Arguments{Marker: decision, UploadRowLimit: maxDroppedUploadRows})
}

func (c *Client) changeMarker(ctx context.Context, step indexpb.Mutation_Kind, key []byte, marker *indexpb.BucketMarker) (*indexpb.Result, error) {
	return c.executeCommand(ctx, &indexpb.Mutation{Kind: step, Key: key, Arguments: &indexpb.Arguments{Marker: marker}})
}

// readFirstMarker returns the marker of the bucket's first range, which is the record of the two-phase commit.
func (c *Client) readFirstMarker(ctx context.Context, bucketID uint64) (*indexpb.BucketMarker, error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_BUCKET_STATE, Key: indexkey.BucketSpan(bucketID).Start})
	return result.GetDetails().GetMarker(), err
}

// waitForBucket delays mutations of one bucket that found a closing marker for the waitCount-th time. If the attempt has ended
// or is overdue, it copies the decision, but only to their ranges: a pass over all ranges for each waiting mutation
// would overload the stores.
func (c *Client) waitForBucket(ctx context.Context, delayed []*operation, waitCount int) error {
	bucketID, closing := indexkey.BucketID(delayed[0].key), delayed[0].result.Details.GetMarker()
	hasEnded := false
	if waitCount == 1 {
		marker, err := c.readFirstMarker(ctx, bucketID)
		hasEnded = err == nil && !marker.EqualVT(closing)
	}
	if !hasEnded && waitCount%maxClosingPolls != 0 {
		if !timing.Sleep(ctx, closingPollInterval) {
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
		return nil
	}
	decision, err := c.proposeDecision(ctx, bucketID, &indexpb.BucketMarker{State: indexpb.BucketMarker_OPEN, Attempt: closing.GetAttempt()})
	if err != nil {
		return err
	}
	keys := make([][]byte, len(delayed))
	for i, op := range delayed {
		keys[i] = op.key
	}
	slices.SortFunc(keys, bytes.Compare)
	return c.visitKeyOwners(ctx, keys, func(ctx context.Context, keys [][]byte) ([]byte, error) {
		result, err := c.executeCommand(ctx, buildFinishOperation(keys[0], decision).mutation)
		return result.GetDetails().GetNextKey(), err
	})
}
