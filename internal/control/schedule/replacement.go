package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/placement"
)

// PlanSlotChanges returns, lowest margin first, the selected groups as they should be after a fence:
// in state ACTIVE, with new drives in the slots of lost drives and of completed moves. A group in
// state FENCING that needs no change is returned with its current drives.
func PlanSlotChanges(o *Observation, isSelected func(*clusterpb.Group) bool, random *rand.Rand) []*clusterpb.Group {
	type candidate struct {
		group     *clusterpb.Group
		margin    int
		lostSlots erasure.SlotSet
	}
	lostDrives := o.findLostDrives()
	var candidates []candidate
	hasLostSlots := map[uint32]bool{}
	for _, group := range o.Map.Groups {
		lostSlots := cluster.SelectSlots(group, func(driveID uint64) bool { return lostDrives[driveID] })
		if lostSlots.IsEmpty() && group.Move == nil && group.State != clusterpb.Group_FENCING || !isSelected(group) {
			continue
		}
		online := cluster.SelectSlots(group, o.Map.IsDriveOnline)
		for slot := range lostSlots.All() {
			if o.isSlotIrreplaceable(group, slot, online) {
				lostSlots = lostSlots.Without(slot)
			}
		}
		if o.canFenceGroup(group, online) {
			candidates = append(candidates, candidate{group, cluster.ComputeGroupMargin(group, o.Summaries[group.Id], online), lostSlots})
			if !lostSlots.IsEmpty() {
				hasLostSlots[group.Id] = true
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.margin, b.margin), cmp.Compare(a.group.Id, b.group.Id))
	})
	var layout *placement.Layout
	if len(hasLostSlots) > 0 {
		layout = BuildLayout(o, func(groupID uint32) bool { return !hasLostSlots[groupID] }, random)
	}
	var changed []*clusterpb.Group
	for _, candidate := range candidates {
		group, next := candidate.group, candidate.group.CloneVT()
		next.State = clusterpb.Group_ACTIVE
		for slot := range candidate.lostSlots.All() {
			// Without a candidate the slot stays as it is; the health report says so.
			if driveID, err := layout.ReplaceLostSlot(group.Id, slot, newReserveFunction(drive.ClassRepair)); err == nil {
				next.FormerDrives = append(next.FormerDrives, &clusterpb.FormerDrive{Slot: uint32(slot), DriveId: group.DriveIds[slot]})
				next.DriveIds[slot], next.Move = driveID, nil
				next.SetRebuildingSlots(next.RebuildingSlots().With(slot))
			}
		}
		if next.Move != nil && o.isMoveComplete(group) {
			if cluster.HasProvisionalSeals(o.Summaries[group.Id]) { // The move has copied no block after such a seal.
				next.FormerDrives = append(next.FormerDrives, &clusterpb.FormerDrive{Slot: next.Move.Slot, DriveId: group.DriveIds[next.Move.Slot]})
			}
			next.DriveIds[next.Move.Slot], next.Move = next.Move.DestinationDriveId, nil
		}
		if !next.EqualVT(group) {
			changed = append(changed, next)
		}
	}
	return changed
}

// findRebuildingSlots returns those of the group's rebuilding slots that an extent still lacks.
func (o *Observation) findRebuildingSlots(group *clusterpb.Group) (slots erasure.SlotSet) {
	for _, class := range o.Summaries[group.Id].GetClasses() {
		if !class.Unrecoverable {
			slots = slots.Union(class.MissingSlots())
		}
	}
	return slots.Intersect(group.RebuildingSlots())
}

// findNeededFormerDrives returns those of the group's former drives that may hold a shard that an extent lacks,
// or a stripe after a provisional seal.
func (o *Observation) findNeededFormerDrives(group *clusterpb.Group) []*clusterpb.FormerDrive {
	return slices.DeleteFunc(slices.Clone(group.FormerDrives), func(former *clusterpb.FormerDrive) bool {
		isLacking := slices.ContainsFunc(o.Summaries[group.Id].GetClasses(), func(class *clusterpb.ExtentClass) bool {
			lacking := class.MissingSlots()
			if class.State == clusterpb.Extent_QUARANTINED { // No object needs its lost stripes.
				lacking = class.UnrepairedSlots()
			}
			return class.HasProvisionalSeal || lacking.Contains(int(former.Slot))
		})
		return !isLacking || o.Map.Drives[former.DriveId].State == clusterpb.Drive_REMOVED || group.DriveIds[former.Slot] == former.DriveId
	})
}

// canFenceGroup reports whether enough drives would answer a fence. A live node answers for its failed
// drives, which count if the online slots can rebuild them in either three-site code.
func (o *Observation) canFenceGroup(group *clusterpb.Group, online erasure.SlotSet) bool {
	if o.Map.IsFencedApartFromRemoved(group, online) {
		return true
	}
	width := len(group.DriveIds)
	if !erasure.DefaultGeometry(width).WithoutLocalParity().IsDecodable(online) {
		return erasure.IsGroupFenced(width, online)
	}
	responding := cluster.SelectSlots(group, func(driveID uint64) bool { return !o.Map.Nodes[o.Map.Drives[driveID].NodeId].Down })
	return erasure.IsGroupFenced(width, responding) || o.Map.NeedsMapFence(group) && erasure.IsGroupBlocked(width, responding)
}

// findLostDrives returns the drives whose slots should be rebuilt elsewhere.
func (o *Observation) findLostDrives() map[uint64]bool {
	delay := cluster.Duration(o.Map.Settings().RebuildDelayMs)
	lost := map[uint64]bool{}
	for _, drive := range o.Map.Drives {
		node := o.Map.Nodes[drive.NodeId]
		isExpectedToReturn := o.isInMaintenance(node) && !o.isSuperseded(drive)
		isFailed := drive.State == clusterpb.Drive_FAILED && !isExpectedToReturn && o.SinceOutage[node.Site] > 0
		if isFailed || drive.State == clusterpb.Drive_REMOVED || o.isAbsent(node, delay) {
			lost[drive.Id] = true
		}
	}
	return lost
}

// isSlotIrreplaceable reports whether an extent that cannot be decoded without the slot's drive,
// and without the others in the same condition, could be decoded if they returned. Replacing the
// slot would put that shard out of the readers' reach. A drive whose directory now holds another
// drive is not expected to return.
func (o *Observation) isSlotIrreplaceable(group *clusterpb.Group, slot int, online erasure.SlotSet) bool {
	existing := cluster.SelectSlots(group, func(driveID uint64) bool {
		return o.Map.Drives[driveID].State != clusterpb.Drive_REMOVED && !o.isSuperseded(o.Map.Drives[driveID])
	})
	available := online
	if !o.Map.IsDriveUsable(group.DriveIds[slot]) {
		available = cluster.SelectSlots(group, o.Map.IsDriveUsable)
	}
	return existing.Contains(slot) && slices.ContainsFunc(o.Summaries[group.Id].GetClasses(), func(class *clusterpb.ExtentClass) bool {
		geometry, stored := cluster.DescribeStoredSlots(group, class)
		possible := cluster.FindPossibleHolders(group, class)
		return possible.Contains(slot) && geometry.Margin(stored.Intersect(available)) < 0 && geometry.Margin(possible.Intersect(existing)) >= 0
	})
}

// isMoveComplete reports whether the destination is online and has every extent of the group.
func (o *Observation) isMoveComplete(group *clusterpb.Group) bool {
	summary := o.Summaries[group.Id]
	return o.Map.IsDriveOnline(group.Move.DestinationDriveId) && countOpenExtents(summary) == 0 &&
		!slices.ContainsFunc(summary.GetClasses(), func(class *clusterpb.ExtentClass) bool { return o.isUncopied(group, class) })
}
