package schedule

import (
	"math/rand/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/placement"
)

// spacePriority is the reason for which a slot needs another drive. No move may take the space that a slot
// with a higher priority needs.
type spacePriority int

const (
	priorityBalancing spacePriority = iota
	// priorityOffline is that of a slot that is rebuilt unless its drive returns.
	priorityOffline
	priorityDrain
	priorityBlockedRebuild
	priorityLost
)

// waitingSlots has, by priority, the slots that need a drive and have no destination yet.
type waitingSlots [priorityLost + 1][]placement.SlotID

// listWaitingSlots takes the result of listBlockedRebuilds.
func (o *Observation) listWaitingSlots(blocked []placement.Move) (waiting waitingSlots) {
	lostDrives, outage := o.findLostDrives(), o.Map.FindOutage()
	blockedSlots := map[uint32]erasure.SlotSet{}
	for _, move := range blocked {
		blockedSlots[move.Group] = erasure.SlotSetOf(move.Slot)
	}
	for _, group := range listByID(o.Map.Groups) {
		online := o.Map.FindOnlineSlots(group)
		for slot, driveID := range group.DriveIds {
			var priority spacePriority
			switch {
			case group.Move != nil && int(group.Move.Slot) == slot:
				continue
			case lostDrives[driveID] && o.canFenceGroup(group, online) && !o.isSlotIrreplaceable(group, slot, online):
				priority = priorityLost
			case blockedSlots[group.Id].Contains(slot):
				priority = priorityBlockedRebuild
			case outage.ContainsSite(uint32(erasure.SlotSite(slot))):
				continue
			case IsDriveDraining(o.Map, driveID):
				priority = priorityDrain
			case !online.Contains(slot) && !o.isInMaintenance(o.Map.Nodes[o.Map.Drives[driveID].NodeId]):
				priority = priorityOffline
			default:
				continue
			}
			waiting[priority] = append(waiting[priority], placement.SlotID{Group: group.Id, Slot: slot})
		}
	}
	return waiting
}

// reserveSpace reserves the space for the slots of one priority in layout, and returns by site how many have none.
func (w *waitingSlots) reserveSpace(layout *placement.Layout, priority spacePriority) [cluster.SiteCount]int {
	class := drive.ClassRepair
	if priority == priorityBlockedRebuild {
		class = drive.ClassClient
	}
	return layout.ReserveSpace(w[priority], newReserveFunction(class))
}

// getMovePriority returns the priority of the move of group.
func (o *Observation) getMovePriority(group *clusterpb.Group) spacePriority {
	switch sourceID := group.DriveIds[group.Move.Slot]; {
	case o.isRebuildMove(group) || !o.Map.IsDriveOnline(sourceID):
		return priorityBlockedRebuild
	case IsDriveDraining(o.Map, sourceID):
		return priorityDrain
	default:
		return priorityBalancing
	}
}

// findObstructingMoves returns the IDs of the groups whose moves have yet to write to space that a rebuild or a drain
// with a higher priority needs. A move that restores shards is never among them.
func (o *Observation) findObstructingMoves(waiting *waitingSlots, random *rand.Rand) map[uint32]bool {
	obstructing := map[uint32]bool{}
	for priority := priorityDrain; priority <= priorityLost; priority++ {
		if len(waiting[priority]) == 0 {
			continue
		}
		cancellable := map[uint32]bool{}
		for _, group := range o.Map.Groups {
			if group.Move != nil && o.getMovePriority(group) < min(priority, priorityBlockedRebuild) && o.countUncopiedBlocks(group) > 0 {
				cancellable[group.Id] = true
			}
		}
		if len(cancellable) == 0 {
			continue
		}
		unplacedCounts := waiting.reserveSpace(BuildLayout(o, func(uint32) bool { return true }, random), priority)
		if unplacedCounts == [cluster.SiteCount]int{} {
			continue
		}
		countsAfterCancellation := waiting.reserveSpace(BuildLayout(o, func(groupID uint32) bool { return !cancellable[groupID] }, random), priority)
		for groupID := range cancellable {
			if site := erasure.SlotSite(int(o.Map.Groups[groupID].Move.Slot)); countsAfterCancellation[site] < unplacedCounts[site] {
				obstructing[groupID] = true
			}
		}
	}
	return obstructing
}
