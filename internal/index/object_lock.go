package index

import (
	"cmp"
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// SetRetention gives a version, or the current one if selector is nil, the mode and the date of retention. It fails
// with ErrLocked, ErrObjectLockDisabled, and ErrNotFound, also for a delete marker. It needs release.ObjectLock.
func (c *Client) SetRetention(ctx context.Context, key Key, epoch uint64, selector *indexpb.VersionSelector, retention *indexpb.ObjectLock, conditions Conditions) error {
	arguments := c.buildArguments(conditions)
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

// addLockArguments moves the lock of a new version into the arguments of mutation, from which the range derives that of the row.
// Every version gets the clock offset, because only the range knows whether the bucket has a default retention.
func (c *Client) addLockArguments(mutation *indexpb.Mutation, object *indexpb.Object) {
	if m := c.config.Source.Map(); m.Supports(release.ObjectLock) {
		mutation.ClockOffsetMs = m.Header.ClockHistory.BoundOffsetMs(object.ModifiedMs, c.readMaxMeasuredMs())
	}
	if object.Lock != nil {
		mutation.Arguments = cmp.Or(mutation.Arguments, new(indexpb.Arguments))
		mutation.Arguments.Lock, object.Lock = object.Lock, nil
	}
}

func (c *Client) readMaxMeasuredMs() int64 {
	if c.config.ReadMaxMeasuredMs == nil {
		return 0
	}
	return c.config.ReadMaxMeasuredMs()
}
