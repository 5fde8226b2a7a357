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
		if intact := findIntactSlots(clusterMap, clusterMap.Groups[cluster.ExtentGroupID(extentID)], rowsByID[extentID]); !geometry.IsDurable(intact) {
			return fmt.Errorf("%w: extent %#x with geometry %v remains only in slots %v", extent.ErrUnavailable, extentID, geometry, intact)
		}
	}
	return nil
}

// findIntactSlots returns the slots of group that are not known to have lost the acknowledged stripes of an extent.
// row is nil if it is unknown.
func findIntactSlots(clusterMap *cluster.Map, group *clusterpb.Group, row *clusterpb.Extent) erasure.SlotSet {
	usable, rebuilding := cluster.SelectSlots(group, clusterMap.IsDriveUsable), group.RebuildingSlots()
	if !cluster.IsSealedData(row) {
		if row != nil && row.GroupGeneration == group.GetGeneration() {
			return usable // It was allocated on the present drives.
		}
		return usable.Subtract(rebuilding)
	}
	// A seal during an outage lists the absent drives as missing, although they hold the earlier stripes.
	suspect := clusterMap.FindOnlineSlots(group).Union(rebuilding)
	for _, report := range row.DamageReports {
		suspect = suspect.With(int(report.Slot))
	}
	return usable.Subtract(row.MissingSlots().Intersect(suspect))
}
