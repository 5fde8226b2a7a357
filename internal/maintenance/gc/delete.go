package gc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
)

// action is the next step in the collection of an extent.
type action int

const (
	actionNone action = iota
	actionReclaim
	actionRestartQuarantine
	actionEndQuarantine
)

// planAction chooses the step for row, which is nil if the extent does not exist. An extent that was renewed
// after it was listed is above collectableEpoch. Its proof would raise a floor that rejects the commits of live writers.
func planAction(row *clusterpb.Extent, collectableEpoch uint64, now time.Time, quarantinePeriod time.Duration, history *clusterpb.ClockHistory) action {
	start := time.UnixMilli(row.GetQuarantinedMs())
	switch {
	case row.GetState() == clusterpb.Extent_SEALED && row.Epoch <= collectableEpoch && !cluster.IsRecoveryExtent(row.Id):
		return actionReclaim
	case row.GetState() != clusterpb.Extent_QUARANTINED:
		return actionNone
	case history.HasElapsed(start, now, quarantinePeriod):
		return actionEndQuarantine
	case now.Sub(start) < -quarantinePeriod: // The start time is wrong, and waiting for it could take years.
		return actionRestartQuarantine
	default:
		return actionNone
	}
}

// readPlan returns the row of an extent on which two sites agree, and its next step.
func (c *collector) readPlan(ctx context.Context, extentID uint64) (*clusterpb.Extent, action, error) {
	now := c.Clock.Now() // It precedes the read, because a hold makes the period grow with the time.
	state, err := c.readDeletionState(ctx, extentID)
	if err != nil {
		return nil, actionNone, err
	}
	row := state.Extents[extentID]
	period := extendQuarantinePeriod(state.QuarantinePeriod)
	next := planAction(row, c.Source.Map().Header.CollectableEpoch, now, period, state.ClockHistory)
	if next == actionEndQuarantine && !state.IsOutOfSpace && c.mayLogPrecedeQuarantine(ctx, row, state) {
		next = actionNone
	}
	return row, next, nil
}

// extendQuarantinePeriod covers the time in which the newest recovery point may have the extent as sealed, or lack the
// relocation of its records.
func extendQuarantinePeriod(period time.Duration) time.Duration {
	return max(period, cluster.MaxRecoveryPointAge)
}

// readDeletionState requires at least one extent, and that all are in one group.
func (c *collector) readDeletionState(ctx context.Context, extentIDs ...uint64) (cluster.DeletionState, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	return c.Table.ReadDeletionState(ctx, cluster.ExtentGroupID(extentIDs[0]), extentIDs)
}

func (c *collector) restartQuarantine(ctx context.Context, row *clusterpb.Extent) error {
	_, err := cluster.ModifyExtent(ctx, c.Table, row, func(current *clusterpb.Extent) bool {
		current.QuarantinedMs = 0 // Control sets it to the cluster time.
		return current.State == clusterpb.Extent_QUARANTINED
	})
	return err
}

// endQuarantine repeats the proof that nothing refers to an extent. It leaves one that has become
// undecodable to the search of the whole index.
func (c *collector) endQuarantine(ctx context.Context, row *clusterpb.Extent) error {
	if cluster.IsRecoveryExtent(row.Id) { // No index row refers to it, and newer checkpoints have replaced it.
		return c.deleteExtent(ctx, row)
	}
	measured, isDeferred, err := c.measureOrDefer(ctx, row)
	if isDeferred {
		return err
	}
	if err == nil {
		return c.deleteOrRestore(ctx, row, measured)
	}
	geometry := erasure.Geometry(row.Geometry)
	if !errors.Is(err, format.ErrCorrupt) && geometry.Margin(geometry.Slots().Subtract(row.MissingSlots())) >= 0 {
		return err
	}
	_, err = cluster.ModifyExtent(ctx, c.Table, row, func(current *clusterpb.Extent) bool {
		current.Unrecoverable, current.RepackReason = true, clusterpb.RepackReason_UNASSESSED // No object is known to be lost.
		return current.State == clusterpb.Extent_QUARANTINED
	})
	return err
}

// deleteOrRestore acts on a measurement that began after the quarantine of row had ended.
func (c *collector) deleteOrRestore(ctx context.Context, row *clusterpb.Extent, measured usage) error {
	if measured.referencedBytes > 0 {
		c.metrics.restoredExtents.Inc()
		return c.RestoreExtent(ctx, row)
	}
	return c.deleteExtent(ctx, row)
}

// deleteExtent removes the row of a quarantined extent, and then its shard files, so that an extent that
// can still be restored has all its files. Files that it fails to delete are left to sweepGroup.
func (c *collector) deleteExtent(ctx context.Context, quarantined *clusterpb.Extent) error {
	extentID := quarantined.Id
	if err := c.checkArchivedKeys(ctx, extentID); err != nil {
		return err
	}
	c.config.Hook.Reach(PointBeforeDelete)
	hasTombstones, err := c.createTombstones(ctx, quarantined)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	if err := c.Table.DeleteExtent(ctx, quarantined); err != nil {
		return err
	}
	c.metrics.deletedExtents.Inc()
	c.config.Hook.Reach(PointAfterDelete)
	state, err := c.readDeletionState(ctx, extentID)
	if err != nil {
		return err
	}
	if row := state.Extents[extentID]; row != nil {
		return fmt.Errorf("the row has state %s after its deletion", row.State)
	}
	clusterMap := c.Source.Map()
	deleteShard := func(shard drive.Shard) error { return c.config.Drives.DeleteFinally(ctx, shard) }
	if hasTombstones || needsTombstones(clusterMap, quarantined, state) {
		deleteShard = func(shard drive.Shard) error {
			return c.config.Drives.ReplaceWithTombstone(ctx, shard, quarantined.OutputIds...)
		}
	}
	return runOnShards(clusterMap, state.Group, extentID, deleteShard)
}

// runOnShards calls run concurrently for the shards of an extent on the online drives of group, and on the destination of its move.
func runOnShards(clusterMap *cluster.Map, group *clusterpb.Group, extentID uint64, run func(drive.Shard) error) error {
	var calls errgroup.Group
	startCall := func(slot int, driveID uint64) {
		if clusterMap.IsDriveOnline(driveID) {
			shard := drive.Shard{Address: drive.LocateDrive(clusterMap, driveID), ExtentID: extentID, Slot: slot}
			calls.Go(func() error { return run(shard) })
		}
	}
	for slot, driveID := range group.DriveIds {
		startCall(slot, driveID)
	}
	if move := group.Move; move != nil {
		startCall(int(move.Slot), move.DestinationDriveId)
	}
	return calls.Wait()
}
