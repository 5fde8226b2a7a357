package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/timing"
)

const (
	sweepInterval = 20 * time.Second
	sweepTimeout  = 10 * time.Minute
	// sweepsPerRecheck spaces the reads of control for files that only wait for the end of their quarantine.
	sweepsPerRecheck = 15
)

// membership is the relation of a drive to a group at one generation.
type membership struct {
	driveID    uint64
	groupID    uint32
	generation uint64
}

// sweeper deletes the files on this node's drives whose slots have moved to other drives.
type sweeper struct {
	*Service
	// Listing a group that the drive belongs to is expensive, so that is done once per generation.
	cleanMemberships map[membership]bool
	quarantine       maintenance.FileQuarantine
	// staleFiles holds the block counts of the files that the current sweep has found.
	staleFiles map[drive.Shard]uint32
	// fileStates holds what control last showed about those files.
	fileStates map[drive.Shard]staleFileState
	sweepCount int
	// formerTombstones are those that the current sweep has found in groups that their drives have left. The collector lists only members.
	formerTombstones  []maintenance.Tombstone
	expiredTombstones maintenance.ExpiredTombstones
}

func waitForSweep(ctx context.Context) bool { return timing.Sleep(ctx, sweepInterval) }

func (s *sweeper) sweepDrives(ctx context.Context) {
	if !s.config.Clock.IsTimeKnown() {
		return
	}
	clusterMap := s.config.Source.Map()
	wasClean := s.cleanMemberships
	s.cleanMemberships = map[membership]bool{}
	s.staleFiles = map[drive.Shard]uint32{}
	s.formerTombstones = nil
	s.sweepCount++
	maps.Copy(s.quarantine, s.config.QuarantineFile.LoadOnce(ctx))
	result := maintenance.FileSweep{StartMs: s.config.Clock.Now().UnixMilli(), Map: clusterMap, Quarantine: s.quarantine}
	// A drive that did not answer keeps its quarantines. It may not have been opened yet.
	isUnlisted := map[uint64]bool{}
	for _, local := range clusterMap.Drives {
		if local.NodeId != s.config.Transport.NodeID() {
			continue
		}
		err := s.sweepDrive(ctx, drive.LocateDrive(clusterMap, local.Id), wasClean)
		if err != nil && local.State != clusterpb.Drive_REMOVED {
			result.Err = err
			isUnlisted[local.Id] = clusterMap.IsDriveUsable(local.Id)
		}
		if !errors.Is(err, drive.ErrUnavailable) && !errors.Is(err, cluster.ErrDeletionsSuspended) {
			s.logFailure(ctx, "stale shard files could not be deleted", err, "path", local.Path)
		}
	}
	var err error
	s.expiredTombstones, err = s.expiredTombstones.Sweep(ctx, s.config.Table, s.config.LogProgress, s.drives, s.formerTombstones)
	if !errors.Is(err, drive.ErrUnavailable) && !errors.Is(err, cluster.ErrDeletionsSuspended) {
		s.logFailure(ctx, "expired tombstones could not be deleted", err)
	}
	isGone := func(shard drive.Shard) bool {
		_, isStale := s.staleFiles[shard]
		return !isStale && !isUnlisted[shard.DriveID]
	}
	maps.DeleteFunc(s.quarantine, func(shard drive.Shard, _ time.Time) bool { return isGone(shard) })
	maps.DeleteFunc(s.fileStates, func(shard drive.Shard, _ staleFileState) bool { return isGone(shard) })
	s.publishFormerSlots()
	s.config.QuarantineFile.Save(ctx, s.quarantine)
	if clusterMap.HasErasurePeriod() {
		result.FileCount = len(s.staleFiles)
		s.config.ErasureReports.Publish(result.BuildReport(clusterpb.ErasureReport_MOVED_FILES, 0, clusterMap.Settings()))
	}
}

func (s *sweeper) sweepDrive(ctx context.Context, address drive.Address, wasClean map[membership]bool) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	groupIDs, err := s.drives.ListGroups(ctx, address)
	for _, groupID := range groupIDs {
		group := s.config.Source.Map().Groups[groupID]
		if group == nil {
			continue
		}
		current := membership{address.DriveID, groupID, group.Generation}
		isMember := slices.Contains(group.DriveIds, address.DriveID)
		if isMember && wasClean[current] {
			s.cleanMemberships[current] = true
			continue
		}
		files, tombstones, listErr := s.drives.ListGroupFiles(ctx, address, groupID)
		err = errors.Join(err, listErr)
		if !isMember {
			for _, tombstone := range tombstones {
				s.formerTombstones = append(s.formerTombstones, maintenance.Tombstone{Address: address, Tombstone: tombstone})
			}
		}
		files = selectStaleFiles(files, group, address.DriveID)
		for batch := range slices.Chunk(files, cluster.MaxDeletionStateExtents) {
			err = errors.Join(err, s.sweepFiles(ctx, address, groupID, batch))
		}
		if len(files) == 0 && listErr == nil && isMember {
			s.cleanMemberships[current] = true
		}
	}
	return err
}

// selectStaleFiles returns the files whose slot belongs to another drive.
func selectStaleFiles(files []drive.ShardFile, group *clusterpb.Group, driveID uint64) []drive.ShardFile {
	return slices.DeleteFunc(files, func(file drive.ShardFile) bool {
		return file.Slot < len(group.DriveIds) && group.DriveIds[file.Slot] == driveID
	})
}

// sweepFiles quarantines the files that control shows to be unneeded, and deletes those for which it
// shows that again after the quarantine. It keeps a file for as long as the slot's current drive may lack
// its blocks, and copies them there if they cannot be rebuilt. The destination of a move keeps its files,
// and copies them too: it may have held the slot before, and the move cannot finish without them.
func (s *sweeper) sweepFiles(ctx context.Context, address drive.Address, groupID uint32, files []drive.ShardFile) error {
	now := s.config.Clock.Now()
	clusterMap := s.config.Source.Map()
	isDue := s.sweepCount%sweepsPerRecheck == 0 || !clusterMap.Groups[groupID].RebuildingSlots().IsEmpty()
	var shards []drive.Shard
	for _, file := range files {
		shard := drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot}
		s.staleFiles[shard] = file.BlockCount
		shards = append(shards, shard)
		_, hasState := s.fileStates[shard]
		isDue = isDue || !hasState || !s.quarantine.HasBegun(shard, now) ||
			s.quarantine.HasEnded(shard, now, cluster.Duration(clusterMap.Settings().QuarantinePeriodMs), clusterMap.Header.ClockHistory)
	}
	if !isDue {
		return nil
	}
	state, err := s.readDeletionState(ctx, groupID, shards)
	// A drive may join a group that is being fenced. A map of another generation locates other drives.
	if err != nil || state.Group.State == clusterpb.Group_FENCING || !slices.Equal(state.Group.DriveIds, clusterMap.Groups[groupID].DriveIds) {
		return err
	}
	var firstErr error
	for _, file := range files {
		shard := drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot}
		row := state.Extents[file.ExtentID]
		s.fileStates[shard] = staleFileState{hasExtent: row != nil, isReclaimable: isReclaimable(state, shard)}
		blockCount := file.BlockCount
		if row.GetBlockCount() > 0 && !row.HasProvisionalSeal {
			blockCount = min(blockCount, row.BlockCount)
		}
		switch {
		case row.MissingSlots().Union(row.UntrustedSlots()).Contains(file.Slot):
			delete(s.quarantine, shard)
			firstErr = cmp.Or(firstErr, s.restoreNeededBlocks(ctx, clusterMap, row, shard, blockCount))
		case state.Group.Move.GetDestinationDriveId() == address.DriveID && int(state.Group.Move.GetSlot()) == file.Slot:
			delete(s.quarantine, shard)
		case s.quarantine.HasEnded(shard, now, state.QuarantinePeriod, state.ClockHistory):
			firstErr = cmp.Or(firstErr, s.deleteStaleFile(ctx, clusterMap, state, shard, blockCount))
		default:
			s.quarantine.Add(shard, s.config.Clock.Now())
		}
	}
	return firstErr
}

// deleteStaleFile deletes shard once the slot's current drive has shown that it holds every valid block
// among the first blockCount. A row calls a slot complete until a failure of that drive is noticed.
func (s *sweeper) deleteStaleFile(ctx context.Context, clusterMap *cluster.Map, state cluster.DeletionState, shard drive.Shard, blockCount uint32) error {
	if state.Extents[shard.ExtentID] != nil && shard.Slot < len(state.Group.DriveIds) {
		current := drive.LocateShard(clusterMap, shard.ExtentID, shard.Slot)
		if !clusterMap.IsDriveOnline(current.DriveID) {
			return nil
		}
		if _, err := s.restoreShard(ctx, drive.ClassRepair, shard, current, 0, blockCount); err != nil {
			return err
		}
	}
	if state.Extents[shard.ExtentID] == nil {
		if err := backup.CheckArchivedKeys(ctx, clusterMap, s.drives, s.config.Table, shard.ExtentID); err != nil {
			return err
		}
	}
	s.config.Hook.Reach(PointBeforeStaleDelete)
	err := s.drives.DeleteStale(ctx, shard, state.Group.Generation)
	if errors.Is(err, drive.ErrFenced) {
		return nil // The group has changed. The next sweep examines the file again.
	}
	if err == nil {
		delete(s.quarantine, shard)
		delete(s.fileStates, shard)
		s.metrics.staleFiles.Inc()
	}
	return err
}
