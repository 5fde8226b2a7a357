package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/timing"
)

// undoQuarantines returns the quarantined object extents to the collector. Their proofs may rest on relocations
// and deletions that the recovered ranges lack.
func (c *Client) undoQuarantines(ctx context.Context) error {
	const maxConcurrentUpdates = 256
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
