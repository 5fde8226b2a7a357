package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// reclamationInterval lets control see the space of one reclaimed slot before the drive reclaims the next.
	reclamationInterval = 3 * time.Second
	// reclamationBatchSize is the number of files whose successors are verified between two reads of control.
	reclamationBatchSize = 16
)

func waitForReclamation(ctx context.Context) bool { return timing.Sleep(ctx, reclamationInterval) }

// reclaimSpace deletes one former slot from each drive of this node whose rebuilds lack space.
//
// The flag in the map rests on the control leader alone, and only starts the work. A file is deleted before the end of
// its quarantine if all of the following hold.
//
//  1. Control replicas in two sites permit deletions and show that the file satisfies isReclaimable.
//  2. Its quarantine has lasted so long that the recovery points contain the change of the slot.
//  3. Every unit of the extent on the slot's current drive then matches the checksum that its writer stored.
//  4. A second read of control shows the first condition again, with the same drives and generation of the group.
//  5. The drive has no fence of a later generation, at which it could hold the slot again.
func (s *Service) reclaimSpace(ctx context.Context) {
	clusterMap := s.config.Source.Map()
	var reclamations sync.WaitGroup
	for _, former := range s.formerSlots.selectReclaimable(clusterMap) {
		reclamations.Go(func() {
			deletedBytes, err := s.reclaimSlot(ctx, former)
			s.formerSlots.recordReclamation(former, deletedBytes)
			attributes := []any{"path", clusterMap.Drives[former.driveID].Path, "group", former.groupID, "slot", former.slot, "deleted_bytes", deletedBytes}
			s.logFailure(ctx, "files of a former slot could not be reclaimed", err, attributes...)
			if deletedBytes > 0 {
				s.config.Logger.Info("files of a former slot were deleted early for a rebuild", attributes...)
			}
		})
	}
	reclamations.Wait()
}

// isReclaimable reports whether state shows another drive as complete in the slot of a stale file. The former drive
// of an open extent may hold stripes that no seal has found, and that of a lost stripe may be needed to complete it.
func isReclaimable(state cluster.DeletionState, shard drive.Shard) bool {
	row, group := state.Extents[shard.ExtentID], state.Group
	if row == nil || row.State == clusterpb.Extent_OPEN || row.Unrecoverable || row.MissingSlots().Contains(shard.Slot) {
		return false
	}
	isMoveDestination := group.Move.GetDestinationDriveId() == shard.DriveID && int(group.Move.GetSlot()) == shard.Slot
	return shard.Slot < len(group.DriveIds) && group.DriveIds[shard.Slot] != shard.DriveID && !isMoveDestination
}

// reclaimSlot deletes all files of former that it can, because a recovery of control tells a slot's drives apart by their files.
func (s *Service) reclaimSlot(ctx context.Context, former *formerSlot) (deletedBytes uint64, err error) {
	shards := slices.SortedFunc(maps.Keys(former.quarantine), func(a, b drive.Shard) int { return cmp.Compare(a.ExtentID, b.ExtentID) })
	for batch := range slices.Chunk(shards, reclamationBatchSize) {
		deleted, err := s.reclaimFiles(ctx, former, batch)
		for _, shard := range deleted {
			deletedBytes += former.fileBytes[shard]
		}
		if err != nil {
			return deletedBytes, err
		}
	}
	return deletedBytes, nil
}

func (s *Service) reclaimFiles(ctx context.Context, former *formerSlot, shards []drive.Shard) (deleted []drive.Shard, err error) {
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	before, err := s.readDeletionState(ctx, former.groupID, shards)
	if err != nil {
		return nil, err
	}
	minPeriod := max(before.RecoveryPointAge, cluster.MaxRecoveryPointAge)
	var verified []drive.Shard
	for _, shard := range shards {
		if !isReclaimable(before, shard) || !former.quarantine.HasEnded(shard, s.config.Clock.Now(), minPeriod, before.ClockHistory) {
			continue
		}
		isComplete, err := s.verifySuccessor(ctx, before, shard)
		if err != nil {
			return nil, err
		}
		if isComplete {
			verified = append(verified, shard)
		}
	}
	s.config.Hook.Reach(PointAfterSuccessorCheck)
	after, err := s.readDeletionState(ctx, former.groupID, shards)
	if err != nil || !isSameAssignment(before.Group, after.Group) {
		return nil, err
	}
	for _, shard := range verified {
		if !isReclaimable(after, shard) {
			continue
		}
		s.config.Hook.Reach(PointBeforeStaleDelete)
		if err := s.drives.DeleteStale(ctx, shard, after.Group.Generation); err != nil {
			return deleted, err
		}
		s.metrics.staleFiles.Inc()
		deleted = append(deleted, shard)
	}
	return deleted, nil
}

// isSameAssignment reports whether the slots of a group are unchanged, and can change only in a later generation.
func isSameAssignment(before, after *clusterpb.Group) bool {
	return after.State != clusterpb.Group_FENCING && after.Generation == before.Generation && slices.Equal(after.DriveIds, before.DriveIds)
}

func (s *Service) readDeletionState(ctx context.Context, groupID uint32, shards []drive.Shard) (cluster.DeletionState, error) {
	extentIDs := make([]uint64, len(shards))
	for index, shard := range shards {
		extentIDs[index] = shard.ExtentID
	}
	return maintenance.CallWithTimeout(ctx, func(ctx context.Context) (cluster.DeletionState, error) {
		return s.config.Table.ReadDeletionState(ctx, groupID, extentIDs)
	})
}

// verifySuccessor scrubs the file that has replaced stale. It reports whether all its units are correct, and queues
// its repair otherwise. The error is that of a drive that did not answer.
func (s *Service) verifySuccessor(ctx context.Context, state cluster.DeletionState, stale drive.Shard) (isComplete bool, readErr error) {
	successor := stale
	successor.Address = drive.LocateDrive(s.config.Source.Map(), state.Group.DriveIds[stale.Slot])
	blockCount := state.Extents[stale.ExtentID].BlockCount
	units := unitReader{extentID: stale.ExtentID, slot: stale.Slot, endBlock: blockCount}
	defer units.discard()
	units.fetch = func(ctx context.Context, firstBlock uint32, blocks []byte) (states drive.BlockStates, _ error) {
		states, _, readErr = readBlocks(ctx, s.drives, drive.ClassRepair, successor, firstBlock, blocks)
		return states, readErr
	}
	isComplete = true
	for position := uint32(0); isComplete && position < blockCount; {
		unit, err := units.readUnit(ctx, position, blockCount)
		isComplete = err == nil
		position += uint32(len(unit) / drive.BlockSize)
	}
	if readErr != nil {
		return false, fmt.Errorf("verify %v: %w", successor, readErr)
	}
	if !isComplete {
		s.config.Table.ReportDamage(stale.ExtentID, erasure.SlotSetOf(stale.Slot))
	}
	return isComplete, nil
}
