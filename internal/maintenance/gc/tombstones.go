package gc

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
)

// needsTombstones reports whether a recovery could restore index rows that refer to the extent of quarantined. That happens
// when the log has no space until extents are deleted.
func needsTombstones(clusterMap *cluster.Map, quarantined *clusterpb.Extent, state cluster.DeletionState) bool {
	isUnarchived := state.UnarchivedSinceMs != 0 && quarantined.QuarantinedMs > state.UnarchivedSinceMs
	return isUnarchived && quarantined.BlockCount > 0 && !cluster.IsRecoveryExtent(quarantined.Id) && clusterMap.Supports(release.ExtentTombstones)
}

// mayLogPrecedeQuarantine reports that no survey has shown the log of the index to have the changes on which the quarantine
// rests. It covers the leaders whose lags control does not hear.
func (c *collector) mayLogPrecedeQuarantine(ctx context.Context, quarantined *clusterpb.Extent, state cluster.DeletionState) bool {
	if quarantined.BlockCount == 0 || cluster.IsRecoveryExtent(quarantined.Id) || !c.Source.Map().Supports(release.SurveyedLogs) {
		return false
	}
	return !c.config.LogProgress.CheckLag(ctx, func(maxLag time.Duration) bool {
		return state.ClockHistory.HasElapsed(time.UnixMilli(quarantined.QuarantinedMs), c.Clock.Now(), maxLag)
	})
}

// createTombstones precedes the deletion of the row of quarantined. After that nothing records the proof, so the sweep deletes
// the files of a collector that has failed without tombstones.
func (c *collector) createTombstones(ctx context.Context, quarantined *clusterpb.Extent) (areNeeded bool, err error) {
	clusterMap := c.Source.Map()
	if cluster.IsRecoveryExtent(quarantined.Id) || !clusterMap.Supports(release.EarlyTombstones) {
		return false, nil
	}
	state, err := c.readDeletionState(ctx, quarantined.Id)
	if err != nil || !needsTombstones(clusterMap, quarantined, state) && !c.mayLogPrecedeQuarantine(ctx, quarantined, state) {
		return false, err
	}
	if state.Extents[quarantined.Id].GetQuarantinedMs() != quarantined.QuarantinedMs { // The proof belongs to another quarantine.
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	// A drive can lack the space until its shard file is deleted, and is asked again then.
	_ = runOnShards(clusterMap, state.Group, quarantined.Id, func(shard drive.Shard) error {
		return c.config.Drives.CreateTombstone(ctx, shard, quarantined.OutputIds...)
	})
	return true, nil
}
