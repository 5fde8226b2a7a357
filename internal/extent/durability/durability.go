// Package durability evaluates the durability rule for acknowledged stripes, before the commit of a PUT, a part, a copy
// or a completion. Like the guards and repair, it counts no slot that the extent's row lists as missing, for whatever reason.
package durability

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	readTimeout = time.Second
	// verificationTimeout bounds all questions to the drives of one call of FindWeakStripes.
	verificationTimeout     = 2 * time.Second
	verificationConcurrency = 8
)

// Stripe identifies an acknowledged stripe.
type Stripe struct {
	ExtentID uint64
	Geometry erasure.Geometry
	Blocks   format.BlockRange
}

// LocateStripe returns the stripe that holds a record.
func LocateStripe(locator *clusterpb.Locator) Stripe {
	return Stripe{locator.ExtentId, erasure.Geometry(locator.Geometry), format.BlockRange{Start: locator.StripeBlock, End: locator.StripeBlock + locator.UnitBlockCount}}
}

// Candidate is a stripe whose durability is in question.
type Candidate struct {
	Stripe
	Evidence *Evidence
	// Holders has the slots whose present drives have acknowledged the stripe. It is nil unless the caller is the writer.
	Holders *erasure.SlotSet
}

// Evidence is one read of extents' rows from control. It is immutable.
type Evidence struct {
	// Map precedes the read, so a slot that is empty on its drive in Map is missing in the row.
	Map *cluster.Map
	// Rows lacks the extents that do not exist. It is empty after Err.
	Rows map[uint64]*clusterpb.Extent
	Err  error
}

// ReadEvidence waits at most readTimeout, because uploads continue without control.
func ReadEvidence(ctx context.Context, source cluster.Source, table cluster.ExtentTable, extentIDs []uint64) *Evidence {
	evidence := &Evidence{Map: source.Map(), Rows: map[uint64]*clusterpb.Extent{}}
	if len(extentIDs) == 0 {
		return evidence
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var rows []*clusterpb.Extent
	rows, evidence.Err = table.GetExtents(ctx, extentIDs)
	for _, row := range rows {
		evidence.Rows[row.Id] = row
	}
	return evidence
}

// IsBeyondSeal reports whether the final seal of row, which may be nil, has dropped the stripe.
func (s Stripe) IsBeyondSeal(row *clusterpb.Extent) bool {
	return row.GetState() != clusterpb.Extent_OPEN && row.BlockCount < s.Blocks.End
}

// FindWeakStripes returns the candidates that are below the durability rule, with the slots that remain of each.
// It asks the drives only where control has not answered, or cannot know which slots the writer has skipped.
func FindWeakStripes(ctx context.Context, clusterMap *cluster.Map, drives *drive.Client, candidates []Candidate) map[Stripe]erasure.SlotSet {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	weak := map[Stripe]erasure.SlotSet{}
	var mutex sync.Mutex
	var evaluations errgroup.Group
	evaluations.SetLimit(verificationConcurrency)
	for _, candidate := range candidates {
		evaluations.Go(func() error {
			if intact := candidate.findIntactSlots(ctx, clusterMap, drives); !candidate.Geometry.IsDurable(intact) {
				mutex.Lock()
				defer mutex.Unlock()
				weak[candidate.Stripe] = intact
			}
			return nil
		})
	}
	_ = evaluations.Wait() // None fails.
	return weak
}

func (c Candidate) findIntactSlots(ctx context.Context, clusterMap *cluster.Map, drives *drive.Client) erasure.SlotSet {
	row, group := c.Evidence.Rows[c.ExtentID], clusterMap.Groups[cluster.ExtentGroupID(c.ExtentID)]
	usable := c.findUsableSlots(clusterMap)
	switch {
	case c.IsBeyondSeal(row) || row.GetHasWrongParity():
		return erasure.SlotSet{}
	case row.GetBlockCount() >= c.Blocks.End:
		return usable.Intersect(c.findSealedHolders(row))
	}
	usable = usable.Subtract(row.UntrustedSlots())
	var valid, invalid erasure.SlotSet
	if c.Evidence.Err != nil {
		valid, invalid = c.verifyBlocks(ctx, clusterMap, drives, usable, c.Blocks)
		if c.Holders == nil {
			invalid = invalid.Union(group.RebuildingSlots().Subtract(valid))
		}
	}
	switch intact := usable.Subtract(invalid); {
	case c.Holders != nil:
		return intact.Intersect(*c.Holders).Union(valid)
	case intact == c.Geometry.Slots(): // Without a loss, the stripe is as durable as at its acknowledgment.
		return intact
	case c.Evidence.Err == nil:
		valid, _ = c.verifyBlocks(ctx, clusterMap, drives, usable, format.BlockRange{Start: c.Blocks.End - 1, End: c.Blocks.End})
	}
	return valid
}

// findUsableSlots returns the slots whose drives count toward durability, and have had them since before the read of the row.
func (c Candidate) findUsableSlots(clusterMap *cluster.Map) (usable erasure.SlotSet) {
	groupID := cluster.ExtentGroupID(c.ExtentID)
	earlierIDs := c.Evidence.Map.Groups[groupID].GetDriveIds()
	for slot, driveID := range clusterMap.Groups[groupID].GetDriveIds() {
		if slot < len(earlierIDs) && earlierIDs[slot] == driveID && clusterMap.IsDriveUsable(driveID) {
			usable = usable.With(slot)
		}
	}
	return usable.Intersect(c.Geometry.Slots())
}

// findSealedHolders returns the slots that are complete in row, or that the writer has skipped only after the stripe.
func (s Stripe) findSealedHolders(row *clusterpb.Extent) erasure.SlotSet {
	holders := s.Geometry.Slots()
	for slot := range row.MissingSlots().All() {
		if row.CountAcknowledgedBlocks(slot) < s.Blocks.End {
			holders = holders.Without(slot)
		}
	}
	return holders
}

// verifyBlocks classifies those of slots whose drives answer.
func (s Stripe) verifyBlocks(
	ctx context.Context, clusterMap *cluster.Map, drives *drive.Client, slots erasure.SlotSet, blocks format.BlockRange,
) (valid, invalid erasure.SlotSet) {
	var mutex sync.Mutex
	extent.RunForSlots(slots, func(slot int) {
		shard := drive.LocateShard(clusterMap, s.ExtentID, slot)
		if !clusterMap.IsDriveOnline(shard.DriveID) || ctx.Err() != nil {
			return
		}
		isValid := true
		for start := blocks.Start; isValid && start < blocks.End; start += drive.MaxRequestBlocks {
			states, err := drives.Verify(ctx, drive.ClassClient, shard, start, min(blocks.End-start, drive.MaxRequestBlocks))
			if err != nil {
				return
			}
			isValid = states.AllValid()
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isValid {
			valid = valid.With(slot)
		} else {
			invalid = invalid.With(slot)
		}
	})
	return valid, invalid
}
