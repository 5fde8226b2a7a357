package index

import (
	"context"
	"errors"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// AdvanceTime raises the time floor of the range of key to the second of timeMs, which is a cluster time that has passed.
// Every write of key that commits afterwards has that second or a later one.
func (c *Client) AdvanceTime(ctx context.Context, key Key, epoch uint64, timeMs int64) error {
	if c.config.Source.Map().Supports(release.FinalTimes) {
		_, err := c.executeCommand(ctx, &indexpb.Mutation{
			Kind: indexpb.Mutation_ADVANCE_TIME, Key: key.encode(), Epoch: epoch, ModifiedMs: timeMs, TimeEpoch: c.findTimeEpoch(timeMs),
		})
		return err
	}
	// A confirmation that matches no version has the same effect, and stores of release 0.4.0 apply it.
	_, err := c.commitObject(ctx, key, epoch, &indexpb.Object{ModifiedMs: timeMs}, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIRM_TIME})
	if errors.Is(err, ErrConditionFailed) {
		return nil
	}
	return err
}

func (c *Client) findTimeEpoch(timeMs int64) uint64 {
	if c.config.FindTimeEpoch == nil {
		return 0
	}
	return c.config.FindTimeEpoch(timeMs)
}

// readStoredTime updates the ModifiedMs of a committed object if it still exists. Before release.FinalTimes,
// the result of a repeated attempt lacks that time.
func (c *Client) readStoredTime(ctx context.Context, key Key, object *indexpb.Object) {
	if stored, err := c.GetVersion(ctx, key, object.Selector()); err == nil && stored.IsSameWrite(object) {
		object.ModifiedMs = stored.ModifiedMs
	}
}
