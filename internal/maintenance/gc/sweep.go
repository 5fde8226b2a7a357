package gc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance"
)

// intervalsPerSweep is the number of collection intervals between the sweeps of a group.
const intervalsPerSweep = 30

// sweeper deletes the shard files whose extent no longer exists. They remain on a drive that
// was offline at the deletion, or are created by a write that arrives after it.
type sweeper struct {
	*collector
	previousRound time.Time
	quarantines   map[uint32]maintenance.FileQuarantine // By group.
}

func (s *sweeper) sweepDueGroups(ctx context.Context) error {
	clusterMap := s.Source.Map()
	groupIDs := clusterMap.ListMaintainedGroups(s.NodeID)
	maps.DeleteFunc(s.quarantines, func(groupID uint32, _ maintenance.FileQuarantine) bool { return !slices.Contains(groupIDs, groupID) })
	now := time.Now()
	periodMs := intervalsPerSweep * clusterMap.Settings().CollectionIntervalMs
	var failures []error
	for _, groupID := range groupIDs {
		if maintenance.IsDue(uint64(groupID), periodMs, s.previousRound.UnixMilli(), now.UnixMilli()) || s.hasEndedQuarantine(groupID) {
			failures = append(failures, s.sweepGroup(ctx, groupID))
		}
	}
	s.previousRound = now
	return errors.Join(failures...)
}

// hasEndedQuarantine reports whether a file of the group can be deleted without waiting for the next periodic sweep.
func (s *sweeper) hasEndedQuarantine(groupID uint32) bool {
	clusterMap := s.Source.Map()
	period := cluster.Duration(clusterMap.Settings().QuarantinePeriodMs)
	for shard := range s.quarantines[groupID] {
		if s.quarantines[groupID].HasEnded(shard, s.Clock.Now(), period) {
			return clusterMap.Header.DeletionsSuspendedReason == ""
		}
	}
	return false
}

func (s *sweeper) sweepGroup(ctx context.Context, groupID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	strays, listErr := s.listShardFiles(ctx, groupID)
	err := cluster.VisitExtents(ctx, s.Table, cluster.ExtentQuery{GroupIDs: []uint32{groupID}}, func(row *clusterpb.Extent) error {
		delete(strays, row.Id)
		return nil
	})
	if err != nil {
		return fmt.Errorf("list extents of group %d: %w", groupID, err)
	}
	if s.quarantines[groupID] == nil {
		s.quarantines[groupID] = maintenance.FileQuarantine{}
	}
	quarantine := s.quarantines[groupID]
	maps.DeleteFunc(quarantine, func(shard drive.Shard, _ time.Time) bool { return !slices.Contains(strays[shard.ExtentID], shard) })
	failures := []error{listErr}
	for extentIDs := range slices.Chunk(slices.Sorted(maps.Keys(strays)), cluster.MaxDeletionStateExtents) {
		now := s.Clock.Now()
		state, err := s.readDeletionState(ctx, extentIDs...)
		if err != nil {
			return err
		}
		for _, extentID := range extentIDs {
			for _, shard := range strays[extentID] {
				switch {
				case state.Extents[extentID] != nil:
					delete(quarantine, shard)
				case quarantine.HasEnded(shard, now, state.QuarantinePeriod):
					delete(quarantine, shard)
					failures = append(failures, s.deleteStrayFile(ctx, shard))
				default:
					quarantine.Add(shard, s.Clock.Now())
				}
			}
		}
	}
	return errors.Join(failures...)
}

// listShardFiles returns, by extent, the files of a group on those of its drives that answer.
func (s *sweeper) listShardFiles(ctx context.Context, groupID uint32) (map[uint64][]drive.Shard, error) {
	clusterMap := s.Source.Map()
	shards := map[uint64][]drive.Shard{}
	var failures []error
	for _, driveID := range clusterMap.Groups[groupID].GetDriveIds() {
		if !clusterMap.IsDriveOnline(driveID) {
			continue
		}
		address := drive.LocateDrive(clusterMap, driveID)
		files, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) ([]drive.ShardFile, error) {
			return s.config.Drives.ListShardFiles(ctx, address, groupID)
		})
		failures = append(failures, err)
		for _, file := range files {
			shards[file.ExtentID] = append(shards[file.ExtentID], drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot})
		}
	}
	return shards, errors.Join(failures...)
}

func (s *sweeper) deleteStrayFile(ctx context.Context, shard drive.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	if err := s.config.Drives.Delete(ctx, shard); err != nil {
		return err
	}
	s.metrics.strayFiles.Inc()
	return nil
}
