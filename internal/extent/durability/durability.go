// Package durability evaluates the durability rule for acknowledged stripes, before the commit of a PUT, a part, a copy
// or a completion. Like the guards and repair, it counts no slot that the extent's row lists as missing, for whatever reason.
package durability

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	readTimeout             = time.Second
	verificationConcurrency = 16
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

// assessment is what is known of one stripe.
type assessment struct {
	Stripe
	intact erasure.SlotSet
	// mayBeSkipped means that the stripe has lost a slot, and that its writer may have skipped some of intact.
	mayBeSkipped bool
}

// FindWeakStripes returns the candidates that are below the durability rule, with the slots that remain of each.
// It asks the drives only where control has not answered, or cannot know which slots the writer has skipped.
// The error wraps extent.ErrUnavailable if online drives are too slow to decide the latter.
func FindWeakStripes(ctx context.Context, clusterMap *cluster.Map, drives *drive.Client, candidates []Candidate) (map[Stripe]erasure.SlotSet, error) {
	v := &verifier{clusterMap: clusterMap, drives: drives}
	assessments := make([]*assessment, len(candidates))
	var tasks errgroup.Group
	tasks.SetLimit(verificationConcurrency)
	for index, candidate := range candidates {
		tasks.Go(func() error {
			assessments[index] = candidate.assess(ctx, v)
			return nil
		})
	}
	if _ = tasks.Wait(); ctx.Err() != nil {
		return nil, fmt.Errorf("evaluate the durability rule for %d stripes: %w", len(candidates), ctx.Err())
	}

	uncertain := map[uint64][]*assessment{}
	for _, stripe := range assessments {
		if stripe.mayBeSkipped {
			uncertain[stripe.ExtentID] = append(uncertain[stripe.ExtentID], stripe)
		}
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(verificationConcurrency)
	for _, stripes := range uncertain {
		probes.Go(func() error { return v.removeSkippedSlots(ctx, stripes) })
	}
	if err := probes.Wait(); err != nil {
		return nil, err
	}
	weak := map[Stripe]erasure.SlotSet{}
	for _, stripe := range assessments {
		if !stripe.Geometry.IsDurable(stripe.intact) {
			weak[stripe.Stripe] = stripe.intact
		}
	}
	return weak, nil
}

func (c Candidate) assess(ctx context.Context, v *verifier) *assessment {
	row, usable := c.Evidence.Rows[c.ExtentID], c.findUsableSlots(v.clusterMap)
	switch {
	case c.IsBeyondSeal(row) || row.GetHasWrongParity():
		return &assessment{Stripe: c.Stripe}
	case row.GetBlockCount() >= c.Blocks.End:
		return &assessment{Stripe: c.Stripe, intact: usable.Intersect(c.findSealedHolders(row))}
	}
	usable = usable.Subtract(row.UntrustedSlots())
	var valid, invalid, rebuilding erasure.SlotSet
	if c.Evidence.Err != nil {
		valid, invalid = v.verifyStripe(ctx, c.Stripe, usable)
		rebuilding = v.clusterMap.Groups[cluster.ExtentGroupID(c.ExtentID)].RebuildingSlots()
	}
	intact := usable.Subtract(invalid)
	if c.Holders != nil {
		return &assessment{Stripe: c.Stripe, intact: intact.Intersect(*c.Holders).Union(valid)}
	}
	// Without a loss, the stripe is as durable as at its acknowledgment.
	hasLoss := intact.Subtract(rebuilding) != c.Geometry.Slots()
	return &assessment{c.Stripe, intact, hasLoss && !c.Geometry.IsDurable(valid)}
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
