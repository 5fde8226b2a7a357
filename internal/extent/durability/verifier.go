package durability

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// probeTimeout bounds the question which drives have one stripe.
	probeTimeout = 5 * time.Second
	// verificationTimeout bounds the search for damage in one stripe.
	verificationTimeout = 2 * time.Second
	// verificationAttemptCount keeps one pause of this process, however long, from making every drive count as silent.
	verificationAttemptCount = 2
	busyRetryInterval        = 100 * time.Millisecond
)

// verifier asks the online drives of clusterMap.
type verifier struct {
	clusterMap *cluster.Map
	drives     *drive.Client
	// silentDriveIDs has the drives that have exceeded verificationTimeout in each attempt, so that only one stripe waits for each.
	silentDriveIDs sync.Map
}

// verifyStripe is verifyBlocks for all blocks of stripe.
func (v *verifier) verifyStripe(ctx context.Context, stripe Stripe, slots erasure.SlotSet) (valid, invalid erasure.SlotSet) {
	group := v.clusterMap.Groups[cluster.ExtentGroupID(stripe.ExtentID)]
	slots = slots.Subtract(cluster.SelectSlots(group, func(driveID uint64) bool {
		_, isSilent := v.silentDriveIDs.Load(driveID)
		return isSilent
	}))
	for range verificationAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, verificationTimeout)
		attemptValid, attemptInvalid := v.verifyBlocks(attemptContext, stripe, slots, stripe.Blocks)
		invalid = invalid.Union(attemptInvalid) // A drive that has answered may be silent in the next attempt.
		valid = valid.Union(attemptValid).Subtract(invalid)
		hasTimedOut := attemptContext.Err() != nil
		cancel()
		if !hasTimedOut {
			return valid, invalid
		}
	}
	for slot := range slots.Subtract(valid.Union(invalid)).All() {
		v.silentDriveIDs.Store(group.DriveIds[slot], nil)
	}
	return valid, invalid
}

// removeSkippedSlots limits the intact slots of stripes, which are in one extent, to the drives that have them. A writer sends
// nothing more to a slot that it has skipped, so the answer for one stripe holds for the earlier ones. The last stripe normally
// decides for all, and otherwise a bisection finds the last durable one.
func (v *verifier) removeSkippedSlots(ctx context.Context, stripes []*assessment) error {
	slices.SortFunc(stripes, func(a, b *assessment) int { return cmp.Compare(a.Blocks.Start, b.Blocks.Start) })
	for position := len(stripes) - 1; len(stripes) > 0; position = len(stripes) / 2 {
		probed := stripes[position]
		holders, err := v.findHolders(ctx, probed)
		if err != nil {
			return err
		}
		decided, undecided := stripes[position:], stripes[:position]
		if probed.Geometry.IsDurable(holders) {
			decided, undecided = stripes[:position+1], stripes[position+1:]
		}
		for _, stripe := range decided {
			stripe.intact = stripe.intact.Intersect(holders)
		}
		stripes = undecided
	}
	return nil
}

// findHolders returns intact slots of stripe whose drives have its last block: all of them, or enough for the durability rule.
func (v *verifier) findHolders(ctx context.Context, stripe *assessment) (erasure.SlotSet, error) {
	group := v.clusterMap.Groups[cluster.ExtentGroupID(stripe.ExtentID)]
	online := stripe.intact.Intersect(v.clusterMap.FindOnlineSlots(group))
	if !stripe.Geometry.IsDurable(online) {
		return online, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	valid, invalid := v.verifyBlocks(ctx, stripe.Stripe, online, format.BlockRange{Start: stripe.Blocks.End - 1, End: stripe.Blocks.End})
	// A failed link can last, so its drives are not awaited.
	reachable := cluster.SelectSlots(group, func(driveID uint64) bool { return v.drives.IsReachable(v.clusterMap.Drives[driveID].GetNodeId()) })
	if possible := online.Intersect(reachable).Subtract(invalid).Union(valid); !stripe.Geometry.IsDurable(valid) && stripe.Geometry.IsDurable(possible) {
		return valid, fmt.Errorf("%w: slots %v of extent %#x do not answer, and the durability rule needs them", extent.ErrUnavailable, possible.Subtract(valid), stripe.ExtentID)
	}
	return valid, nil
}

// verifyBlocks classifies those of slots whose drives answer before the valid ones satisfy the durability rule.
func (v *verifier) verifyBlocks(ctx context.Context, stripe Stripe, slots erasure.SlotSet, blocks format.BlockRange) (valid, invalid erasure.SlotSet) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	extent.RunForSlots(slots, func(slot int) {
		shard := drive.LocateShard(v.clusterMap, stripe.ExtentID, slot)
		if !v.clusterMap.IsDriveOnline(shard.DriveID) || ctx.Err() != nil {
			return
		}
		isValid, err := v.verifyShard(ctx, shard, blocks)
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !isValid {
			invalid = invalid.With(slot)
		} else if valid = valid.With(slot); stripe.Geometry.IsDurable(valid) {
			cancel()
		}
	})
	return valid, invalid
}

// verifyShard returns an error if the node gives no verdict. A drive that its node calls unavailable has no valid block,
// although an old map may still show it as online.
func (v *verifier) verifyShard(ctx context.Context, shard drive.Shard, blocks format.BlockRange) (isValid bool, err error) {
	for start := blocks.Start; start < blocks.End; {
		switch states, err := v.drives.Verify(ctx, drive.ClassClient, shard, start, min(blocks.End-start, drive.MaxRequestBlocks)); {
		case errors.Is(err, drive.ErrBusy) && timing.Sleep(ctx, busyRetryInterval):
		case errors.Is(err, drive.ErrUnavailable), err == nil && !states.AllValid():
			return false, nil
		case err != nil:
			return false, err
		default:
			start += drive.MaxRequestBlocks
		}
	}
	return true, nil
}
