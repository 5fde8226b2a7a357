package extent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/rpc"
)

// Appender writes the stripes of one open extent synchronously, for callers that need no pipeline.
type Appender struct {
	Drives *drive.Client
	// Peers, unless it is nil, observes the appends.
	Peers *peerhealth.View
	Class drive.Class
	// Timeout bounds each append. A stripe that can be acknowledged waits at most StragglerTimeout for
	// its remaining slots.
	Timeout, StragglerTimeout time.Duration
	Geometry                  erasure.Geometry
	Shards                    []drive.Shard // By slot.
	GroupGeneration           uint64
}

// AppendStripe writes units, which it releases, to the slots in targets at stripeBlock. It returns the slots
// that have synced their unit, and an error unless those are all of targets. If ctx ends first, it returns no slots.
// Each of targets must have synced the previous stripe.
func (a *Appender) AppendStripe(ctx context.Context, stripeBlock uint32, units []*buffer.Buffer, targets erasure.SlotSet) (synced erasure.SlotSet, err error) {
	results := make(chan appendResult, targets.Count())
	for slot := range targets.All() {
		a.sendUnit(ctx, slot, stripeBlock, units[slot], results)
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

// sendUnit waits for the link before each request of unit, but not for the responses. The last response
// sends the slot's one result, which has the errors of all requests.
func (a *Appender) sendUnit(ctx context.Context, slot int, stripeBlock uint32, unit *buffer.Buffer, results chan<- appendResult) {
	blockCounts := a.Drives.SplitTransfer(uint32(len(unit.Bytes) / drive.BlockSize))
	var mutex sync.Mutex
	pendingCount := len(blockCounts)
	result := appendResult{slot: slot}
	recordResponse := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		result.err = errors.Join(result.err, err)
		pendingCount--
		if pendingCount == 0 {
			results <- result
		}
	}
	var blockOffset uint32
	startTime := time.Now()
	for _, blockCount := range blockCounts {
		drives, err := a.Drives.WaitForLink(ctx, startTime, a.Class, rpc.Send, a.Shards[slot], blockCount)
		if err != nil {
			recordResponse(err)
			continue
		}
		blocks := unit.Bytes[blockOffset*drive.BlockSize:][:blockCount*drive.BlockSize]
		a.sendBlocks(drives, a.Shards[slot], stripeBlock+blockOffset, stripeBlock, rpc.Payload{Buffer: unit, Bytes: blocks}, recordResponse)
		blockOffset += blockCount
	}
}

func (a *Appender) sendBlocks(drives *drive.Client, shard drive.Shard, firstBlock, syncedEnd uint32, blocks rpc.Payload, done func(error)) {
	var request peerhealth.Request
	if a.Peers != nil {
		request = a.Peers.StartRequest(peerhealth.BackgroundAppend, shard)
	}
	drives.Append(a.Class, shard, a.GroupGeneration, firstBlock, syncedEnd, blocks, a.Timeout, func(err error) {
		if a.Peers != nil {
			a.Peers.FinishRequest(request, err)
		}
		done(err)
	})
}
