package schedule

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/placement"
)

// listBlockedRebuilds returns, for each group that can begin a move, the first slot whose drive has no space for the
// shards that it lacks. The results have no destination.
func (o *Observation) listBlockedRebuilds() []placement.Move {
	var blocked []placement.Move
	for _, group := range listByID(o.Map.Groups) {
		missingBytes := o.countMissingBytes(group)
		if missingBytes == nil || !cluster.AcceptsExtents(group) || !o.canFenceGroup(group, o.Map.FindOnlineSlots(group)) {
			continue
		}
		for slot, byteCount := range missingBytes {
			if byteCount > 0 && o.lacksRepairSpace(o.Map.Drives[group.DriveIds[slot]], byteCount) {
				blocked = append(blocked, placement.Move{Group: group.Id, Slot: slot})
				break
			}
		}
	}
	return blocked
}

// isRebuildMove reports whether the move of group restores shards for which the slot's drive has no space.
func (o *Observation) isRebuildMove(group *clusterpb.Group) bool {
	missingBytes, slot := o.countMissingBytes(group), group.Move.Slot
	source := o.Map.Drives[group.DriveIds[slot]]
	return missingBytes != nil && missingBytes[slot] > 0 && (source.Full || o.lacksRepairSpace(source, missingBytes[slot]))
}

// countMissingBytes returns the bytes that repair has yet to write by slot, or nil if there are none.
func (o *Observation) countMissingBytes(group *clusterpb.Group) (missingBytes []int64) {
	for _, class := range o.Summaries[group.Id].GetClasses() {
		if !o.isAwaitedByMoves(class) {
			continue
		}
		if !o.canCompleteCopy(class) { // A move would never end.
			return nil
		}
		for slot := range class.UnrepairedSlots().All() {
			if missingBytes == nil {
				missingBytes = make([]int64, len(group.DriveIds))
			}
			missingBytes[slot] += int64(class.BlockCount) * drive.BlockSize
		}
	}
	return missingBytes
}

// lacksRepairSpace waits until the drive is full, because byteCount includes the written part of running rebuilds.
func (o *Observation) lacksRepairSpace(entity *clusterpb.Drive, byteCount int64) bool {
	report := o.findDriveReport(entity)
	if report == nil {
		return false
	}
	writableBytes := countRepairableBytes(report) + int64(o.countReclaimableBytes(report))
	return writableBytes <= 0 || entity.Full && writableBytes < byteCount
}

// countRepairableBytes returns the space that repair can write on the drive of report. It may be negative.
func countRepairableBytes(report *clusterpb.DriveReport) int64 {
	return int64(report.AvailableBytes) - drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassRepair)
}

// newReserveFunction returns a function that computes the space that class must leave free on a drive.
func newReserveFunction(class drive.Class) func(capacityBytes uint64) uint64 {
	return func(capacityBytes uint64) uint64 {
		return uint64(drive.ComputeDefaultReserve(int64(capacityBytes), class))
	}
}

// planRebuildMoves returns at most limit moves of the blocked slots. Unlike a replacement, a move keeps the shards
// that the full drive has. Its destination must not stay full, which would cancel the move.
func planRebuildMoves(layout *placement.Layout, blocked []placement.Move, limit int) []placement.Move {
	var moves []placement.Move
	for _, move := range blocked {
		if len(moves) >= limit {
			break
		}
		if destination, err := layout.ReplaceSlotForRebuild(move.Group, move.Slot, newReserveFunction(drive.ClassClient)); err == nil {
			move.Destination = destination
			moves = append(moves, move)
		}
	}
	return moves
}
