package extent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
)

// Appender writes the stripes of one open extent synchronously, for callers that need no pipeline.
type Appender struct {
	Drives *drive.Client
	// Health, unless it is nil, observes the appends.
	Health *DriveHealth
	Class  drive.Class
	// Timeout bounds each append. A stripe that can be acknowledged waits at most StragglerTimeout for
	// its remaining slots.
	Timeout, StragglerTimeout time.Duration
	Geometry                  erasure.Geometry
	Shards                    []drive.Shard // By slot.
	GroupGeneration           uint64
}

// AppendStripe writes units, which it releases, to the slots in targets at stripeBlock. It returns the slots
// that have synced their unit, and an error unless those are all of targets. If ctx ends first, it returns no slots.
func (a *Appender) AppendStripe(ctx context.Context, stripeBlock uint32, units []*buffer.Buffer, targets erasure.SlotSet) (synced erasure.SlotSet, err error) {
	results := make(chan appendResult, targets.Count())
	for slot := range targets.All() {
		a.Drives.WaitForPacer(ctx, a.Class, uint32(len(units[slot].Bytes)/drive.BlockSize))
		a.sendUnit(slot, stripeBlock, units[slot], results)
	}
	for _, unit := range units {
		unit.Release()
	}
	var stragglerDeadline <-chan time.Time
	for range targets.Count() {
		select {
		case result := <-results:
			if result.err == nil {
				synced = synced.With(result.slot)
			} else {
				err = errors.Join(err, result.err)
			}
		case <-stragglerDeadline:
			return synced, errors.Join(err, fmt.Errorf("slots %v have not synced %v after the others: %w", targets.Subtract(synced), a.StragglerTimeout, context.DeadlineExceeded))
		case <-ctx.Done():
			return erasure.SlotSetOf(), ctx.Err()
		}
		if stragglerDeadline == nil && a.Geometry.CanAcknowledge(synced) {
			stragglerDeadline = time.After(a.StragglerTimeout)
		}
	}
	return synced, err
}

type appendResult struct {
	slot int
	err  error
}

func (a *Appender) sendUnit(slot int, stripeBlock uint32, unit *buffer.Buffer, results chan<- appendResult) {
	shard := a.Shards[slot]
	var startTime time.Time
	if a.Health != nil {
		startTime = a.Health.StartRequest(shard.DriveID)
	}
	a.Drives.Append(a.Class, shard, a.GroupGeneration, stripeBlock, rpc.Payload{Buffer: unit, Bytes: unit.Bytes}, a.Timeout, func(err error) {
		if a.Health != nil {
			a.Health.FinishRequest(shard.DriveID, startTime, err)
		}
		results <- appendResult{slot, err}
	})
}
