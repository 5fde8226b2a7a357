package recovery

import (
	"context"
	"errors"
	"sync/atomic"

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
				if c.areFilesDeleted(ctx, row) {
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
// lack its first block, and none has it. The drives may still be opening, so it waits for an answer.
func (c *Client) areFilesDeleted(ctx context.Context, row *clusterpb.Extent) bool {
	clusterMap := c.control.Map()
	if row.BlockCount == 0 || c.control.Now().UnixMilli() < row.QuarantinedMs+clusterMap.Settings().QuarantinePeriodMs {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		var isAbsent, isPresent atomic.Bool
		extent.RunForSlots(erasure.Geometry(row.Geometry).Slots().Subtract(row.MissingSlots()), func(slot int) {
			states, err := c.drives.Verify(ctx, drive.ClassRepair, drive.LocateShard(clusterMap, row.Id, slot), 0, 1)
			if err == nil && states.AllValid() {
				isPresent.Store(true)
			} else if err == nil {
				isAbsent.Store(true)
			}
		})
		if isAbsent.Load() || isPresent.Load() || !timing.Sleep(ctx, pollInterval) {
			return isAbsent.Load() && !isPresent.Load()
		}
	}
}
