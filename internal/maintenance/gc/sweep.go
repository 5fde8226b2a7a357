package gc

import (
	"cmp"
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
// was offline at the deletion, or are created by a write that arrives after it. A sweep reads all
// rows of its group, so it also measures the extents whose erasure is due.
type sweeper struct {
	*collector
	previousRound     time.Time
	quarantines       map[uint32]maintenance.FileQuarantine // By group.
	erasures          map[uint32]*groupErasure
	expiredTombstones map[uint32]maintenance.ExpiredTombstones // By group.
	// firstSweepMs is the cluster time of the first round with an erasure period.
	firstSweepMs int64
}

func (s *sweeper) sweepDueGroups(ctx context.Context) error {
	clusterMap := s.Source.Map()
	groupIDs := clusterMap.ListMaintainedGroups(s.NodeID)
	s.loadQuarantines(ctx)
	defer s.saveQuarantines(ctx)
	maps.DeleteFunc(s.quarantines, func(groupID uint32, _ maintenance.FileQuarantine) bool { return !slices.Contains(groupIDs, groupID) })
	for groupID := range s.erasures {
		if !slices.Contains(groupIDs, groupID) {
			delete(s.erasures, groupID)
			s.config.ErasureReports.RemoveGroup(groupID)
		}
	}
	if s.firstSweepMs == 0 && clusterMap.HasErasurePeriod() {
		s.firstSweepMs = s.Clock.Now().UnixMilli()
	}
	now := time.Now()
	periodMs := intervalsPerSweep * clusterMap.Settings().CollectionIntervalMs
	var failures []error
	for _, groupID := range groupIDs {
		isErasureDue := s.advanceErasureSchedule(clusterMap, groupID, now)
		if isErasureDue || maintenance.IsDue(uint64(groupID), periodMs, s.previousRound.UnixMilli(), now.UnixMilli()) || s.hasEndedQuarantine(groupID) {
			failures = append(failures, s.sweepGroup(ctx, groupID))
		}
	}
	s.previousRound = now
	return errors.Join(failures...)
}

func (s *sweeper) getQuarantine(groupID uint32) maintenance.FileQuarantine {
	if s.quarantines[groupID] == nil {
		s.quarantines[groupID] = maintenance.FileQuarantine{}
	}
	return s.quarantines[groupID]
}

func (s *sweeper) loadQuarantines(ctx context.Context) {
	for shard, start := range s.config.QuarantineFile.LoadOnce(ctx) {
		s.getQuarantine(cluster.ExtentGroupID(shard.ExtentID)).Add(shard, start)
	}
}

func (s *sweeper) saveQuarantines(ctx context.Context) {
	startTimes := maintenance.FileQuarantine{}
	for _, quarantine := range s.quarantines {
		maps.Copy(startTimes, quarantine)
	}
	s.config.QuarantineFile.Save(ctx, startTimes)
}

// hasEndedQuarantine reports whether a file of the group can be deleted without waiting for the next periodic sweep.
func (s *sweeper) hasEndedQuarantine(groupID uint32) bool {
	clusterMap := s.Source.Map()
	period := cluster.Duration(clusterMap.Settings().QuarantinePeriodMs)
	for shard := range s.quarantines[groupID] {
		if clusterMap.IsDriveOnline(shard.DriveID) && s.quarantines[groupID].HasEnded(shard, s.Clock.Now(), period, clusterMap.Header.ClockHistory) {
			return !clusterMap.AreDeletionsSuspended()
		}
	}
	return false
}

func (s *sweeper) sweepGroup(ctx context.Context, groupID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	files := maintenance.FileSweep{StartMs: s.Clock.Now().UnixMilli(), Map: s.Source.Map(), Quarantine: s.getQuarantine(groupID)}
	var rows []*clusterpb.Extent
	err := cluster.VisitExtents(ctx, s.Table, cluster.ExtentQuery{GroupIDs: []uint32{groupID}}, func(row *clusterpb.Extent) error {
		rows = append(rows, row)
		return nil
	})
	if err != nil {
		return fmt.Errorf("list extents of group %d: %w", groupID, err)
	}
	// The extents that are allocated meanwhile look like strays, until sweepStrayFiles reads their rows.
	strays := map[uint64][]drive.Shard{}
	tombstones, unlistedDriveIDs, listErr := s.visitShardFiles(ctx, groupID, func(address drive.Address, file drive.ShardFile) {
		index, hasRow := slices.BinarySearchFunc(rows, file.ExtentID, func(row *clusterpb.Extent, id uint64) int { return cmp.Compare(row.Id, id) })
		if hasRow {
			files.UntrimmedCount += countUntrimmedFiles(rows[index], []uint32{file.BlockCount}, files.Map.Header.CollectableEpoch)
		} else {
			strays[file.ExtentID] = append(strays[file.ExtentID], drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot})
		}
	})
	// A drive that did not answer keeps its quarantines, so that its node's restarts do not prolong them.
	maps.DeleteFunc(files.Quarantine, func(shard drive.Shard, _ time.Time) bool {
		return !slices.Contains(unlistedDriveIDs, shard.DriveID) && !slices.Contains(strays[shard.ExtentID], shard)
	})
	err = errors.Join(listErr, s.sweepStrayFiles(ctx, strays, files.Quarantine))
	files.FileCount = len(files.Quarantine)
	files.Err = err
	if len(unlistedDriveIDs) > 0 {
		files.Err = drive.ErrUnavailable
	}
	s.reportErasure(groupID, rows, files)
	var tombstoneErr error
	s.expiredTombstones[groupID], tombstoneErr = s.expiredTombstones[groupID].Sweep(ctx, s.Table, s.config.LogProgress, s.config.Drives, tombstones)
	return errors.Join(err, tombstoneErr, s.measureDueExtents(ctx, rows))
}

// sweepStrayFiles quarantines the files that control in two sites shows to have no row, and deletes them afterwards.
func (s *sweeper) sweepStrayFiles(ctx context.Context, strays map[uint64][]drive.Shard, quarantine maintenance.FileQuarantine) error {
	var failures []error
	for extentIDs := range slices.Chunk(slices.Sorted(maps.Keys(strays)), cluster.MaxDeletionStateExtents) {
		now := s.Clock.Now()
		state, err := s.readDeletionState(ctx, extentIDs...)
		if err != nil {
			return err
		}
		for _, extentID := range extentIDs {
			hasEnded := func(shard drive.Shard) bool {
				return quarantine.HasEnded(shard, now, state.QuarantinePeriod, state.ClockHistory)
			}
			if state.Extents[extentID] == nil && slices.ContainsFunc(strays[extentID], hasEnded) {
				if err := s.checkArchivedKeys(ctx, extentID); err != nil {
					failures = append(failures, err)
					continue
				}
			}
			for _, shard := range strays[extentID] {
				switch {
				case state.Extents[extentID] != nil:
					delete(quarantine, shard)
				case hasEnded(shard):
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

// visitShardFiles visits the files of a group on those of its drives that answer, one drive at a time. It returns their tombstones.
func (s *sweeper) visitShardFiles(ctx context.Context, groupID uint32, visit func(drive.Address, drive.ShardFile)) (
	tombstones []maintenance.Tombstone, unlistedDriveIDs []uint64, _ error,
) {
	clusterMap := s.Source.Map()
	var failures []error
	for _, driveID := range clusterMap.Groups[groupID].GetDriveIds() {
		if !clusterMap.IsDriveOnline(driveID) {
			unlistedDriveIDs = append(unlistedDriveIDs, driveID)
			continue
		}
		address := drive.LocateDrive(clusterMap, driveID)
		files, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) ([]drive.ShardFile, error) {
			files, listed, err := s.config.Drives.ListGroupFiles(ctx, address, groupID)
			for _, tombstone := range listed {
				tombstones = append(tombstones, maintenance.Tombstone{Address: address, Tombstone: tombstone})
			}
			return files, err
		})
		if err != nil {
			failures = append(failures, err)
			unlistedDriveIDs = append(unlistedDriveIDs, driveID)
		}
		for _, file := range files {
			visit(address, file)
		}
	}
	return tombstones, unlistedDriveIDs, errors.Join(failures...)
}

func (s *sweeper) deleteStrayFile(ctx context.Context, shard drive.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	if err := s.config.Drives.DeleteFinally(ctx, shard); err != nil {
		return err
	}
	s.metrics.strayFiles.Inc()
	return nil
}
