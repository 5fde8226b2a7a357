package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/timing"
)

const (
	sweepInterval = 20 * time.Second
	sweepTimeout  = 10 * time.Minute
)

// membership is the relation of a drive to a group at one generation.
type membership struct {
	driveID    uint64
	groupID    uint32
	generation uint64
}

// runSweeps deletes the files on this node's drives whose slots have moved to other drives.
func (s *Service) runSweeps(ctx context.Context) {
	// Listing a group that the drive belongs to is expensive, so that is done once per generation.
	var cleanMemberships map[membership]bool
	for timing.Sleep(ctx, sweepInterval) {
		clusterMap, previous := s.config.Source.Map(), cleanMemberships
		cleanMemberships = map[membership]bool{}
		for _, local := range clusterMap.Drives {
			if local.NodeId != s.config.Transport.NodeID() {
				continue
			}
			err := s.sweepDrive(ctx, drive.LocateDrive(clusterMap, local.Id), previous, cleanMemberships)
			if !errors.Is(err, drive.ErrUnavailable) {
				s.logFailure(ctx, "stale shard files could not be deleted", err, "path", local.Path)
			}
		}
	}
}

func (s *Service) sweepDrive(ctx context.Context, address drive.Address, wasClean, isClean map[membership]bool) error {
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
			isClean[current] = true
			continue
		}
		files, listErr := s.drives.ListShardFiles(ctx, address, groupID)
		err = errors.Join(err, listErr)
		if files = selectStaleFiles(files, group, address.DriveID); len(files) > 0 {
			err = errors.Join(err, s.deleteStaleFiles(ctx, address, groupID, files))
		} else if listErr == nil && isMember {
			isClean[current] = true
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

// deleteStaleFiles keeps a file for as long as the slot's current drive may lack its blocks,
// and copies them there if they cannot be rebuilt. The destination of a move keeps its files, and
// copies them too: it may have held the slot before, and the move cannot finish without them.
func (s *Service) deleteStaleFiles(ctx context.Context, address drive.Address, groupID uint32, files []drive.ShardFile) error {
	clusterMap, err := s.config.Source.RefreshMap(ctx)
	if err != nil {
		return fmt.Errorf("refresh map: %w", err)
	}
	group := clusterMap.Groups[groupID]
	if group.State == clusterpb.Group_FENCING { // The drive may join the group at this generation.
		return nil
	}
	rows, err := s.listExtents(ctx, []uint32{groupID}, cluster.AllExtents)
	if err != nil {
		return fmt.Errorf("list extents of group %d: %w", groupID, err)
	}
	rowsByID := map[uint64]*clusterpb.Extent{}
	for _, row := range rows {
		rowsByID[row.Id] = row
	}
	var restoreErr error
	for _, file := range selectStaleFiles(files, group, address.DriveID) {
		shard := drive.Shard{Address: address, ExtentID: file.ExtentID, Slot: file.Slot}
		if row := rowsByID[file.ExtentID]; erasure.SlotSet(row.GetMissingSlots()).Contains(file.Slot) {
			if current := drive.LocateShard(clusterMap, row.Id, file.Slot); needsFormerDrives(clusterMap, row) && clusterMap.IsDriveOnline(current.DriveID) {
				restoreErr = cmp.Or(s.restoreShard(ctx, shard, current, min(file.BlockCount, cmp.Or(row.BlockCount, file.BlockCount))), restoreErr)
			}
			continue
		}
		if group.Move.GetDestinationDriveId() == address.DriveID && int(group.Move.GetSlot()) == file.Slot {
			continue
		}
		s.config.Hook.Reach(PointBeforeStaleDelete)
		if err := s.drives.DeleteStale(ctx, shard, group.Generation); errors.Is(err, drive.ErrFenced) {
			return restoreErr // The group has changed. The next sweep judges the files again.
		} else if err != nil {
			return err
		}
		s.metrics.staleFiles.Inc()
	}
	return restoreErr
}
