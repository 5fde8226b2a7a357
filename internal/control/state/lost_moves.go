package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivepb"
)

// slotHolder is a drive with files of one slot.
type slotHolder struct {
	drive.Address
	*drivepb.SlotFileCount
}

// restoreLostMoves gives each slot whose drive has answered, and has no file of it, to the drive with the most of its files.
// A drive deletes the files of a moved slot only once the destination has them, so the rows of the extents remain correct.
// A slot whose drive does not answer, or has deleted only some files, moves only if recovery.NewestGroups shows the complete
// slot on a drive that has more files of it. The counts alone cannot tell a destination from an earlier source.
func (m *Machine) restoreLostMoves(writer Writer, counts map[drive.Address][]*drivepb.SlotFileCount, recovery Recovery) error {
	isListed := map[uint64]bool{}
	holdersByGroup := map[uint32][]slotHolder{}
	for address, slotCounts := range counts {
		isListed[address.DriveID] = true
		for _, count := range slotCounts {
			holdersByGroup[count.GroupId] = append(holdersByGroup[count.GroupId], slotHolder{address, count})
		}
	}
	newestGroups := map[uint32]*clusterpb.Group{}
	for _, group := range recovery.NewestGroups {
		newestGroups[group.Id] = group
	}
	moves := &clusterpb.MapUpdate{}
	var destinations []drive.Address
	for _, groupID := range slices.Sorted(maps.Keys(holdersByGroup)) {
		group := m.workingMap.Groups[groupID]
		if group == nil {
			continue
		}
		selected := m.selectDestinations(group, newestGroups[groupID], holdersByGroup[groupID], isListed)
		if len(selected) == 0 {
			continue
		}
		next := group.CloneVT()
		next.Move = nil
		for slot, address := range selected {
			next.DriveIds[slot] = address.DriveID
			destinations = append(destinations, address)
		}
		moves.Groups = append(moves.Groups, next)
	}
	if len(moves.Groups) == 0 {
		return nil
	}
	if err := m.registerLostDrives(writer, destinations, recovery.StorageNodes); err != nil {
		return err
	}
	return m.storeMapChange(writer, moves)
}

// selectDestinations returns the new drives of group, by slot.
func (m *Machine) selectDestinations(group, newest *clusterpb.Group, holders []slotHolder, isListed map[uint64]bool) map[int]drive.Address {
	fileCounts := map[int]uint64{}
	holders = slices.DeleteFunc(holders, func(holder slotHolder) bool { return int(holder.Slot) >= len(group.DriveIds) })
	for _, holder := range holders {
		if group.DriveIds[holder.Slot] == holder.DriveID {
			fileCounts[int(holder.Slot)] = holder.FileCount
		}
	}
	slices.SortFunc(holders, func(a, b slotHolder) int {
		return cmp.Or(cmp.Compare(b.FileCount, a.FileCount), cmp.Compare(a.DriveID, b.DriveID), cmp.Compare(a.Slot, b.Slot))
	})
	selected := map[int]drive.Address{}
	driveIDs := slices.Clone(group.DriveIds)
	// A drive can have moved to another slot of the group, which it gets only after it has lost its own.
	for previousCount := -1; previousCount < len(selected); {
		previousCount = len(selected)
		for _, holder := range holders {
			slot := int(holder.Slot)
			// A drive that was leaving, or that a replacement has made a former drive, has files from before the restored map.
			isOutdated := m.workingMap.Drives[holder.DriveID].GetState() != clusterpb.Drive_ACTIVE ||
				slices.ContainsFunc(group.FormerDrives, func(former *clusterpb.FormerDrive) bool { return former.DriveId == holder.DriveID })
			isMoveLogged := newest.GetGeneration() > group.Generation && slot < len(newest.DriveIds) &&
				newest.DriveIds[slot] == holder.DriveID && !newest.RebuildingSlots().Contains(slot)
			isEmptied := isListed[group.DriveIds[slot]] && fileCounts[slot] == 0
			if holder.FileCount > fileCounts[slot] && (isEmptied || isMoveLogged) && !isOutdated && !slices.Contains(driveIDs, holder.DriveID) {
				selected[slot], driveIDs[slot], fileCounts[slot] = holder.Address, holder.DriveID, holder.FileCount
			}
		}
	}
	return selected
}
