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

const (
	extentRowsTimeout = time.Second
	// The commit of a part has evaluated the durability rule. For minPartRecheckAge, control knows of no later damage, as for a PUT.
	minPartRecheckAge = 2 * time.Second
)

// extentRows is one read of rows from control.
type extentRows struct {
	// clusterMap precedes the read, so a slot that is empty on the map's drive is missing in the rows.
	clusterMap *cluster.Map
	// byID has nil for an extent that does not exist, and for all after err.
	byID map[uint64]*clusterpb.Extent
	err  error
}

func (s *Store) readExtentRows(ctx context.Context, parts []*indexpb.Part) *extentRows {
	result := &extentRows{clusterMap: s.config.Source.Map(), byID: map[uint64]*clusterpb.Extent{}}
	for _, part := range parts {
		for _, locator := range part.Locators {
			result.byID[locator.ExtentId] = nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, extentRowsTimeout)
	defer cancel()
	var rows []*clusterpb.Extent
	rows, result.err = s.config.Extents.GetExtents(ctx, slices.Collect(maps.Keys(result.byID)))
	for _, row := range rows {
		result.byID[row.Id] = row
	}
	return result
}

// selectPartsToRecheck omits the recent parts that satisfy the durability rule by the map alone.
func (s *Store) selectPartsToRecheck(ctx context.Context, parts []*indexpb.Part) []*indexpb.Part {
	ctx, cancel := context.WithTimeout(ctx, extentRowsTimeout)
	defer cancel()
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return parts
	}
	clusterMap := s.config.Source.Map()
	return slices.DeleteFunc(slices.Clone(parts), func(part *indexpb.Part) bool {
		isWeakened := func(locator *clusterpb.Locator) bool { return checkRecordDurability(clusterMap, locator, nil) != nil }
		return now.Sub(time.UnixMilli(part.ModifiedMs)).Abs() < minPartRecheckAge && !slices.ContainsFunc(part.Locators, isWeakened)
	})
}

// checkPartDurability evaluates the durability rule again for parts, which can be days old at their completion.
// Without an answer of control, only the map counts.
func (s *Store) checkPartDurability(ctx context.Context, parts []*indexpb.Part) error {
	if parts = s.selectPartsToRecheck(ctx, parts); len(parts) == 0 {
		return nil
	}
	rows := s.readExtentRows(ctx, parts)
	for _, part := range parts {
		for _, locator := range part.Locators {
			row := rows.byID[locator.ExtentId]
			if row == nil && rows.err == nil { // The part may have been relocated since its read.
				return fmt.Errorf("%w: extent %#x of part %d does not exist", extent.ErrUnavailable, locator.ExtentId, part.Number)
			}
			if err := checkRecordDurability(rows.clusterMap, locator, row); err != nil {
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
