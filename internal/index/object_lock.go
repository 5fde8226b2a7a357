package index

import (
	"context"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// The methods in this file need release.ObjectLock.

// SetRetention gives a version, or the current one if selector is nil, the mode and the date of retention. It fails
// with ErrLocked, ErrObjectLockDisabled, and ErrNotFound, also for a delete marker.
func (c *Client) SetRetention(ctx context.Context, key Key, epoch uint64, selector *indexpb.VersionSelector, retention *indexpb.ObjectLock, conditions Conditions) error {
	arguments := conditions.buildArguments()
	arguments.Selector = selector
	arguments.Lock = retention
	_, err := c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_SET_RETENTION, Arguments: arguments})
	return err
}

// SetLegalHold is SetRetention for the legal hold, which no lock restricts.
func (c *Client) SetLegalHold(ctx context.Context, key Key, epoch uint64, selector *indexpb.VersionSelector, isHeld bool) error {
	arguments := &indexpb.Arguments{Selector: selector, Lock: &indexpb.ObjectLock{LegalHold: &isHeld}}
	_, err := c.mutate(ctx, key, epoch, &indexpb.Mutation{Kind: indexpb.Mutation_SET_LEGAL_HOLD, Arguments: arguments})
	return err
}

// FindObjectLock returns the object lock configuration of any range of a bucket that has one, or nil.
func (c *Client) FindObjectLock(ctx context.Context, bucketID uint64) (*clusterpb.ObjectLockConfiguration, error) {
	var found atomic.Pointer[clusterpb.ObjectLockConfiguration]
	err := c.visitRanges(ctx, indexkey.BucketSpan(bucketID), func(ctx context.Context, key []byte) ([]byte, error) {
		result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_BUCKET_STATE, Key: key})
		found.CompareAndSwap(nil, result.GetDetails().GetObjectLock())
		return result.GetDetails().GetNextKey(), err
	})
	return found.Load(), err
}
