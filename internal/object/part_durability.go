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
	geometries := map[uint64]erasure.Geometry{}
	for _, part := range parts {
		for _, locator := range part.Locators {
			geometries[locator.ExtentId] = erasure.Geometry(locator.Geometry)
		}
	}
	// The rows are read after the map, so a slot that is empty on the map's drive is missing in them.
	clusterMap := s.config.Source.Map()
	ctx, cancel := context.WithTimeout(ctx, extentRowsTimeout)
	defer cancel()
	rows, _ := s.config.Extents.GetExtents(ctx, slices.Collect(maps.Keys(geometries)))
	rowsByID := map[uint64]*clusterpb.Extent{}
	for _, row := range rows {
		rowsByID[row.Id] = row
	}
	for extentID, geometry := range geometries {
		intact, uncertain := classifySlots(clusterMap, clusterMap.Groups[cluster.ExtentGroupID(extentID)], rowsByID[extentID])
		// Without a known loss, the stripes are as durable as at their acknowledgment.
		if hasLoss := !geometry.Slots().Subtract(intact.Union(uncertain)).IsEmpty(); hasLoss && !geometry.IsDurable(intact) {
			return fmt.Errorf("%w: extent %#x with geometry %v remains only in slots %v", extent.ErrUnavailable, extentID, geometry, intact)
		}
	}
	return nil
}

// classifySlots returns the slots of group that count for the acknowledged stripes of an extent, and the offline ones
// that may hold them or may have been skipped. row is nil if it is unknown.
func classifySlots(clusterMap *cluster.Map, group *clusterpb.Group, row *clusterpb.Extent) (intact, uncertain erasure.SlotSet) {
	usable, online, lost := cluster.SelectSlots(group, clusterMap.IsDriveUsable), clusterMap.FindOnlineSlots(group), group.RebuildingSlots()
	if !cluster.IsSealedData(row) {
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
