package gc

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

// deleteExtent removes the shard files of a quarantined extent, and then its row. The files on
// drives that are offline are left to sweepGroup.
func (c *Collector) deleteExtent(ctx context.Context, row *clusterpb.Extent) error {
	c.config.Hook.Reach(PointBeforeDelete)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	clusterMap := c.config.Source.Map()
	var deletions errgroup.Group
	for slot, driveID := range clusterMap.Groups[cluster.ExtentGroupID(row.Id)].GetDriveIds() {
		if clusterMap.IsDriveOnline(driveID) {
			deletions.Go(func() error { return c.config.Drives.Delete(ctx, drive.LocateShard(clusterMap, row.Id, slot)) })
		}
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	c.config.Hook.Reach(PointAfterDelete)
	if err := c.config.Table.DeleteExtent(ctx, row.Id); err != nil {
		return err
	}
	c.metrics.deletedExtents.Inc()
	return nil
}

// sweepGroup deletes the shard files whose extent no longer exists. They remain on a drive that
// was offline at the deletion, or are created by a write that arrives after it.
func (c *Collector) sweepGroup(ctx context.Context, groupID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, extentTimeout)
	defer cancel()
	clusterMap := c.config.Source.Map()
	strays := map[uint64][]drive.Shard{}
	var failures []error
	for _, driveID := range clusterMap.Groups[groupID].GetDriveIds() {
		if !clusterMap.IsDriveOnline(driveID) {
			continue
		}
		address := drive.LocateDrive(clusterMap, driveID)
		files, err := callWithTimeout(ctx, func(ctx context.Context) ([]drive.ShardFile, error) {
			return c.config.Drives.ListShardFiles(ctx, address, groupID)
		})
		failures = append(failures, err)
		for _, file := range files {
			strays[file.ExtentID] = append(strays[file.ExtentID], drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot})
		}
	}
	err := cluster.VisitExtents(ctx, c.config.Table, cluster.ExtentQuery{GroupIDs: []uint32{groupID}}, func(row *clusterpb.Extent) error {
		delete(strays, row.Id)
		return nil
	})
	if err != nil {
		return fmt.Errorf("list extents of group %d: %w", groupID, err)
	}
	for extentID, shards := range strays {
		failures = append(failures, c.deleteStrayShards(ctx, extentID, shards))
	}
	return errors.Join(failures...)
}

// deleteStrayShards deletes shards after control has explicitly denied that their extent exists.
func (c *Collector) deleteStrayShards(ctx context.Context, extentID uint64, shards []drive.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := c.config.Table.GetExtent(ctx, extentID); !errors.Is(err, cluster.ErrExtentNotFound) {
		return err
	}
	for _, shard := range shards {
		if err := c.config.Drives.Delete(ctx, shard); err != nil {
			return err
		}
		c.metrics.strayFiles.Inc()
	}
	return nil
}
