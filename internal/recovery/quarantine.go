package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// maxConcurrentUpdates bounds the concurrent changes of extent rows.
const maxConcurrentUpdates = 256

// undoQuarantines returns the quarantined object extents to the collector. Their proofs may rest on relocations
// and deletions that the recovered ranges lack.
func (c *Client) undoQuarantines(ctx context.Context) error {
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdates)
	err := cluster.VisitExtents(ctx, c.control, cluster.ExtentQuery{GroupIDs: c.control.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if row.State == clusterpb.Extent_QUARANTINED && !cluster.IsRecoveryExtent(row.Id) {
			updates.Go(func() error {
				if c.areFilesDeleted(ctx, row) { // Its age proves nothing, because control may have lost a shorter quarantine_period.
					return nil
				}
				return maintenance.UndoQuarantine(ctx, c.control, row)
			})
		}
		return nil
	})
	return errors.Join(err, updates.Wait())
}

// quarantineFreedExtents repeats the quarantine of the deleted extents of table that have tombstones, and to which none of entries refers.
// Health would report them as undecodable until the release. Any other one stays sealed, because it may be a lost output of the repacker.
func (c *Client) quarantineFreedExtents(ctx context.Context, table filteredTable, entries []audit.DanglingEntry) error {
	clusterMap := c.control.Map()
	isFreed := maps.Clone(table.isDeleted)
	for _, entry := range entries {
		delete(isFreed, entry.ExtentID)
	}
	if !clusterMap.Supports(release.FreedQuarantines) {
		return nil
	}
	extentIDs := slices.Collect(maps.Keys(isFreed))
	evidence := c.collectEvidence(ctx, clusterMap, extentIDs)
	rows, err := c.control.GetExtents(ctx, slices.DeleteFunc(extentIDs, func(extentID uint64) bool { return !evidence.isCollected(extentID) }))
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdates)
	for _, row := range rows {
		updates.Go(func() error {
			_, err := cluster.ModifyExtent(ctx, c.control, row, func(current *clusterpb.Extent) bool {
				if current.State != clusterpb.Extent_SEALED || current.BlockCount == 0 {
					return false
				}
				current.State = clusterpb.Extent_QUARANTINED
				current.SetMissingSlots(erasure.Geometry(current.Geometry).Slots())
				return true
			})
			return err
		})
	}
	return errors.Join(err, updates.Wait())
}

// areFilesDeleted reports whether a recovery of control has lost the deletion of the extent of row: some drives
// lack its first block, and the others, silent ones included, cannot decode it. A drive that was offline during
// the deletion keeps its file. The drives may still be opening, so it waits for an answer.
func (c *Client) areFilesDeleted(ctx context.Context, row *clusterpb.Extent) bool {
	clusterMap := c.control.Map()
	if row.BlockCount == 0 || slices.ContainsFunc(row.SalvagedShards, func(shard *clusterpb.SalvagedShard) bool { return shard.BlockCount > 0 }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	geometry := erasure.Geometry(row.Geometry)
	for {
		var mutex sync.Mutex
		var absent, present erasure.SlotSet
		extent.RunForSlots(geometry.Slots(), func(slot int) {
			states, err := c.drives.Verify(ctx, drive.ClassRepair, drive.LocateShard(clusterMap, row.Id, slot), 0, 1)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && states.AllValid() {
				present = present.With(slot)
			} else if err == nil {
				absent = absent.With(slot)
			}
		})
		if isDeleted := provesDeletion(row, present, absent); isDeleted || !present.IsEmpty() || !timing.Sleep(ctx, pollInterval) {
			return isDeleted
		}
	}
}

// provesDeletion reports whether the extent of row is undecodable without the slots in absent, whose drives lack its blocks.
// Repair, inventories, scrubs and reads mark the slots of a deleted extent as missing, so no such mark excuses an absent file.
// While present is not empty, a missing slot whose drive has not answered counts as a holder.
func provesDeletion(row *clusterpb.Extent, present, absent erasure.SlotSet) bool {
	geometry := erasure.Geometry(row.Geometry)
	absent = absent.Intersect(geometry.Slots())
	holders := geometry.Slots().Subtract(absent)
	if present.IsEmpty() {
		holders = holders.Subtract(row.MissingSlots())
	}
	return !absent.IsEmpty() && !geometry.IsDecodable(holders)
}
