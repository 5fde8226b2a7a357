package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/release"
)

const (
	// moveCancelDelay is the absence of a destination's node after which its moves are cancelled.
	moveCancelDelay = time.Minute
	// initialGroupsTimeout is how long a new cluster waits for the last quarter of a site's storage nodes.
	initialGroupsTimeout = time.Minute
)

// CountPausableGroups returns how many groups may refuse new extents at once for one reason: a
// fence or a move. The others continue to take writes.
func CountPausableGroups(m *cluster.Map) int {
	return max(1, m.CountIngestGroups()/4)
}

// PlanGrowth marks slots as rebuilt, cancels moves that cannot complete, exceed max_concurrent_moves, would delay an urgent
// rebuild or would take the space of a rebuild or a drain, starts moves that unblock rebuilds, drain drives or balance them,
// and creates groups once no move is left.
// Existing data is spread over added drives first, so that new groups do not concentrate on those drives.
// Without a site, slots move inside the other two, and no group is created.
func PlanGrowth(o *Observation, random *rand.Rand) []*clusterpb.Group {
	var changed []*clusterpb.Group
	moveCount, hasChurn := 0, o.Churn.detectChurn(o)
	outage := o.Map.FindOutage()
	_, lacksOneSite := outage.GetSite()
	hasAllSites := !lacksOneSite && o.Map.FindUnavailableSites() == [cluster.SiteCount]bool{}
	hasUrgentRebuild := o.Map.HasUrgentRebuild()
	maxMoveCount := int(o.Map.Settings().MaxConcurrentMoves)
	limitedGroups := o.listLimitedMoves()
	excessGroups := limitedGroups[min(maxMoveCount, len(limitedGroups)):]
	blockedSlots := o.listBlockedRebuilds()
	waiting := o.listWaitingSlots(blockedSlots)
	obstructingMoves := o.findObstructingMoves(&waiting, random)
	for _, group := range o.Map.Groups {
		move, rebuildingSlots, formerDrives := group.Move, group.RebuildingSlots(), group.FormerDrives
		if move != nil {
			moveCount++
			if !o.canContinueMove(group) || hasUrgentRebuild && o.isMoveOptional(group) || slices.Contains(excessGroups, group) || obstructingMoves[group.Id] {
				move = nil
			}
		}
		if group.State != clusterpb.Group_FENCING { // A change would conflict with the one that ends the fence.
			rebuildingSlots, formerDrives = o.findRebuildingSlots(group), o.findNeededFormerDrives(group)
		}
		if move != group.Move || rebuildingSlots != group.RebuildingSlots() || len(formerDrives) != len(group.FormerDrives) {
			next := group.CloneVT()
			next.Move = move
			next.FormerDrives = formerDrives
			next.SetRebuildingSlots(rebuildingSlots)
			changed = append(changed, next)
		}
	}
	if len(changed) > 0 || !hasAllSites && !lacksOneSite && len(blockedSlots) == 0 || len(o.Map.Groups) == 0 && !o.areDrivesRegistered() {
		return changed
	}
	buildMoveLayout := func(o *Observation) *placement.Layout {
		layout := BuildLayout(o, func(uint32) bool { return true }, random)
		layout.HasChurn = hasChurn
		waiting.reserveSpace(layout, priorityLost)
		return layout
	}
	layout := buildMoveLayout(o)
	limit := CountPausableGroups(o.Map) - moveCount
	moves := planRebuildMoves(layout, blockedSlots, limit)
	if len(moves) == 0 && (hasAllSites || lacksOneSite && len(blockedSlots) == 0) {
		stopped, stoppedLayout := o.withMaintenanceNodesDown(), layout
		if stopped != o {
			stoppedLayout = buildMoveLayout(stopped)
		}
		moves = stopped.planMoves(stoppedLayout, &waiting, outage, min(limit, maxMoveCount-len(limitedGroups)))
	}
	for _, move := range moves {
		next := o.Map.Groups[move.Group].CloneVT()
		next.State, next.Generation = clusterpb.Group_FENCING, next.Generation+1
		next.Move = &clusterpb.SlotMove{Id: next.Generation, Slot: uint32(move.Slot), DestinationDriveId: move.Destination}
		changed = append(changed, next)
	}
	if moveCount+len(changed) > 0 || !hasAllSites {
		return changed
	}
	ingestWidth, repackWidth := o.chooseGroupWidths()
	// A site with too few eligible drives gets no group until it has more; the health report says so.
	created, _ := layout.CreateMissingGroups(ingestWidth, repackWidth)
	for _, group := range created {
		changed = append(changed, &clusterpb.Group{Id: group.ID, Generation: o.Map.ChooseFirstGeneration(), DriveIds: group.Drives, SizePercent: group.SizePercent})
	}
	return changed
}

// listLimitedMoves returns the groups whose moves max_concurrent_moves limits, in ascending order of the blocks that
// remain to be copied.
func (o *Observation) listLimitedMoves() []*clusterpb.Group {
	groups := slices.DeleteFunc(listByID(o.Map.Groups), func(group *clusterpb.Group) bool { return group.Move == nil || o.isRebuildMove(group) })
	slices.SortStableFunc(groups, func(a, b *clusterpb.Group) int {
		return cmp.Compare(o.countUncopiedBlocks(a), o.countUncopiedBlocks(b))
	})
	return groups
}

// countUncopiedBlocks returns the blocks that the move of group has yet to copy.
func (o *Observation) countUncopiedBlocks(group *clusterpb.Group) (blockCount uint64) {
	for _, class := range o.Summaries[group.Id].GetClasses() {
		if o.isUncopied(group, class) {
			blockCount += cluster.CountShardBlocks(class, erasure.SlotSite(int(group.Move.Slot)))
		}
	}
	return blockCount
}

// isUncopied reports whether the move of group has yet to record a copy of the extents of class, even one without a block.
func (o *Observation) isUncopied(group *clusterpb.Group, class *clusterpb.ExtentClass) bool {
	return o.isAwaitedByMoves(class) && class.CopiedMoveId != group.Move.Id
}

// canCompleteCopy reports whether the copies of the extents of class can be recorded, which needs no lost stripe or a salvage.
func (o *Observation) canCompleteCopy(class *clusterpb.ExtentClass) bool {
	return !class.Unrecoverable || o.Map.Supports(release.SalvagedShards)
}

// isAwaitedByMoves reports whether a move ends only after it has copied the extents of class. A quarantined
// extent whose copy cannot end must not block a drain, so repair rebuilds its slot after the move.
func (o *Observation) isAwaitedByMoves(class *clusterpb.ExtentClass) bool {
	return cluster.IsSealedData(class) || cluster.IsRebuiltByRepair(class) && o.canCompleteCopy(class)
}

// isMoveOptional reports whether the move of group only balances the drives.
func (o *Observation) isMoveOptional(group *clusterpb.Group) bool {
	sourceID := group.DriveIds[group.Move.Slot]
	return o.Map.IsDriveOnline(sourceID) && !o.Map.Drives[sourceID].Full && !IsDriveDraining(o.Map, sourceID)
}

// canContinueMove reports whether the destination of the move of group can receive its slot.
func (o *Observation) canContinueMove(group *clusterpb.Group) bool {
	drive := o.Map.Drives[group.Move.DestinationDriveId]
	hasSpace := !drive.Full || o.isRebuildMove(group) && o.countReclaimableBytes(o.findDriveReport(drive)) > 0
	mayStop := o.isInMaintenance(o.Map.Nodes[drive.NodeId]) && !o.isRebuildMove(group)
	return o.Map.IsDriveUsable(drive.Id) && hasSpace && !IsDriveDraining(o.Map, drive.Id) && !mayStop &&
		o.Nodes[drive.NodeId].Silence < moveCancelDelay
}

// withMaintenanceNodesDown returns o itself unless a node in maintenance is up. Such a node may stop at any time, and its
// approval holds only for the slots that it had then.
func (o *Observation) withMaintenanceNodesDown() *Observation {
	change := &clusterpb.MapUpdate{BaseVersion: o.Map.Version, Version: o.Map.Version + 1}
	for _, node := range o.Map.Nodes {
		if !node.Down && o.isInMaintenance(node) {
			down := node.CloneVT()
			down.Down = true
			change.Nodes = append(change.Nodes, down)
		}
	}
	if len(change.Nodes) == 0 {
		return o
	}
	stopped := *o
	stopped.Map, _ = o.Map.Apply(change) // It rejects only a base version above the map's.
	return &stopped
}

// planMoves returns at most limit moves: those of draining drives if there are any, otherwise those
// that balance the drives and leave space for the waiting slots. No slot of an absent site moves.
func (o *Observation) planMoves(layout *placement.Layout, waiting *waitingSlots, outage cluster.Outage, limit int) []placement.Move {
	var moves []placement.Move
	for _, group := range listByID(o.Map.Groups) {
		if len(moves) >= limit {
			return moves
		}
		if !cluster.AcceptsExtents(group) {
			continue
		}
		draining := cluster.SelectSlots(group, func(driveID uint64) bool { return IsDriveDraining(o.Map, driveID) })
		for slot := range outage.RemoveAbsentSlots(draining).All() {
			if destination, err := layout.ReplaceSlot(group.Id, slot); err == nil {
				moves = append(moves, placement.Move{Group: group.Id, Slot: slot, Destination: destination})
				break
			}
		}
	}
	if len(moves) > 0 || o.Map.HasUrgentRebuild() {
		return moves
	}
	waiting.reserveSpace(layout, priorityDrain)
	waiting.reserveSpace(layout, priorityOffline)
	if site, isActive := outage.GetSite(); isActive {
		layout.ExcludeSite(site)
	}
	return layout.PlanMoves(limit, func(groupID uint32) bool { return o.isGroupHealthy(o.Map.Groups[groupID], outage) })
}

func (o *Observation) isGroupHealthy(group *clusterpb.Group, outage cluster.Outage) bool {
	return cluster.AcceptsExtents(group) && outage.AreDrivesOnline(group) &&
		!slices.ContainsFunc(o.Summaries[group.Id].GetClasses(), func(class *clusterpb.ExtentClass) bool {
			return cluster.IsSealedData(class) && !outage.RemoveAbsentSlots(class.UnrepairedSlots()).IsEmpty()
		})
}

// areDrivesRegistered reports whether a new cluster knows enough of its drives to create groups.
func (o *Observation) areDrivesRegistered() bool {
	var storageCounts, pendingCounts [cluster.SiteCount]int
	for _, node := range o.Map.Nodes {
		if !node.Roles.GetStorage() || node.State != clusterpb.Node_ACTIVE {
			continue
		}
		storageCounts[node.Site]++
		reports := o.getCurrentHeartbeat(node.Id).GetDrives()
		if node.Down || len(reports) == 0 || slices.ContainsFunc(reports, func(report *clusterpb.DriveReport) bool {
			return isWorking(report) && o.Map.Drives[report.Id] == nil
		}) {
			pendingCounts[node.Site]++
		}
	}
	for site, pendingCount := range pendingCounts {
		if pendingCount > 0 && (o.TermDuration < initialGroupsTimeout || 4*pendingCount > storageCounts[site]) {
			return false
		}
	}
	return true
}

func (o *Observation) chooseGroupWidths() (ingestWidth, repackWidth int) {
	driveCounts := map[uint32]int{}
	for _, drive := range o.Map.Drives {
		if isDriveEligible(o.Map, drive) {
			driveCounts[drive.NodeId]++
		}
	}
	var topology placement.Topology
	for nodeID, driveCount := range driveCounts {
		node := DescribeNode(o.Map.Nodes[nodeID])
		node.DriveCount = driveCount
		topology.Nodes = append(topology.Nodes, node)
	}
	ingestWidth, repackWidth = topology.ChooseGroupWidths(int(o.Map.Settings().GroupWidth), int(o.Map.Settings().RepackGroupWidth))
	return ingestWidth, repackWidth
}
