package object

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const extentRowsTimeout = time.Second

// checkPartDurability evaluates the durability rule again for parts, which can be days old at their completion.
// Without an answer of control, only the map counts.
func (s *Store) checkPartDurability(ctx context.Context, parts []*indexpb.Part) error {
	extentIDs := map[uint64]bool{}
	for _, part := range parts {
		for _, locator := range part.Locators {
			extentIDs[locator.ExtentId] = true
		}
	}
	// The rows are read after the map, so a slot that is empty on the map's drive is missing in them.
	clusterMap := s.config.Source.Map()
	ctx, cancel := context.WithTimeout(ctx, extentRowsTimeout)
	defer cancel()
	rows, controlErr := s.config.Extents.GetExtents(ctx, slices.Collect(maps.Keys(extentIDs)))
	rowsByID := map[uint64]*clusterpb.Extent{}
	for _, row := range rows {
		rowsByID[row.Id] = row
	}
	for _, part := range parts {
		for _, locator := range part.Locators {
			row := rowsByID[locator.ExtentId]
			if row == nil && controlErr == nil { // The part may have been relocated since its read.
				return fmt.Errorf("%w: extent %#x of part %d does not exist", extent.ErrUnavailable, locator.ExtentId, part.Number)
			}
			if err := checkRecordDurability(clusterMap, locator, row); err != nil {
				return fmt.Errorf("part %d: %w", part.Number, err)
			}
		}
	}
	return nil
}

// checkRecordDurability takes the row of the locator's extent, or nil if that is unknown.
func checkRecordDurability(clusterMap *cluster.Map, locator *clusterpb.Locator, row *clusterpb.Extent) error {
	if row.GetState() != clusterpb.Extent_OPEN && row.BlockCount < locator.StripeBlock+locator.UnitBlockCount {
		return fmt.Errorf("%w: its bytes are lost, because extent %#x was sealed with %d blocks", ErrInvalidPart, row.Id, row.BlockCount)
	}
	geometry := erasure.Geometry(locator.Geometry)
	intact, uncertain := classifySlots(clusterMap, clusterMap.Groups[cluster.ExtentGroupID(locator.ExtentId)], row)
	// Without a known loss, the stripe is as durable as at its acknowledgment.
	if hasLoss := !geometry.Slots().Subtract(intact.Union(uncertain)).IsEmpty(); hasLoss && !geometry.IsDurable(intact) {
		return fmt.Errorf("%w: extent %#x with geometry %v remains only in slots %v", extent.ErrUnavailable, locator.ExtentId, geometry, intact)
	}
	return nil
}

// classifySlots returns the slots of group that count for the acknowledged stripes of an extent, and the offline ones
// that may hold them or may have been skipped. row is nil if it is unknown.
func classifySlots(clusterMap *cluster.Map, group *clusterpb.Group, row *clusterpb.Extent) (intact, uncertain erasure.SlotSet) {
	usable, online, lost := cluster.SelectSlots(group, clusterMap.IsDriveUsable), clusterMap.FindOnlineSlots(group), group.RebuildingSlots()
	if row.GetBlockCount() == 0 { // An extent without a seal has missing slots only through damage.
		usable = usable.Subtract(row.MissingSlots())
		if row == nil || row.GroupGeneration != group.GetGeneration() { // It may precede the replacements.
			usable = usable.Subtract(lost)
		}
		return usable.Intersect(online), usable.Subtract(online)
	}
	for _, report := range row.DamageReports {
		lost = lost.With(int(report.Slot))
	}
	// A seal during an outage lists the absent drives as missing, although they hold the earlier stripes.
	return usable.Subtract(row.MissingSlots()), usable.Intersect(row.MissingSlots()).Subtract(online.Union(lost))
}
