package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/erasure"
)

// The guards return the reasons for a refusal, or none. Each requires a Snapshot with a Status.

// CheckStop requires that, with the targets stopped, the cluster still serves reads and writes, and
// every object and voter set survives one more failure. A node in maintenance may stop at any time, so
// it counts as stopped.
func (s *Snapshot) CheckStop(targets Targets) []string {
	after := s.withStopped(targets)
	reasons := append(after.listAvailabilityRisks(targets), s.listWitnessStopRisks(targets)...)
	for _, short := range after.listShortSets() {
		reasons = append(reasons, formatVoterShortage(short.name, after.countLiveVoters(short.replicaSet)))
	}
	reasons = sortUnique(reasons)
	var maintenanceNames []string
	for _, node := range s.listSortedNodes() {
		if targets.Nodes[node.Id] == nil && !node.Down && s.isInMaintenance(node) {
			maintenanceNames = append(maintenanceNames, node.Name)
		}
	}
	if len(reasons) > 0 && len(maintenanceNames) > 0 {
		reasons = append(reasons, "nodes in maintenance count as stopped: "+strings.Join(maintenanceNames, ", "))
	}
	return reasons
}

// withStopped returns s without the targets, and without the hardware that may stop or have stopped.
func (s *Snapshot) withStopped(targets Targets) *Snapshot {
	var change clusterpb.MapUpdate
	for _, node := range s.Nodes {
		if targets.Nodes[node.Id] != nil || s.isLivenessUnproved(node) || s.isInMaintenance(node) {
			stopped := node.CloneVT()
			stopped.Down = true
			change.Nodes = append(change.Nodes, stopped)
		}
	}
	for _, drive := range s.listStoppedDrives(targets) {
		stopped := drive.CloneVT()
		stopped.State = clusterpb.Drive_FAILED
		change.Drives = append(change.Drives, stopped)
	}
	return s.withChange(&change)
}

// listStoppedDrives returns the drives that targets names, those that share a device with one, and
// those that are online only according to the map.
func (s *Snapshot) listStoppedDrives(targets Targets) []*clusterpb.Drive {
	isTargetDevice := map[device]bool{}
	for _, drive := range targets.Drives {
		isTargetDevice[findDevice(s.Map, drive)] = drive.DeviceId != 0 && s.IsDriveUsable(drive.Id)
	}
	var drives []*clusterpb.Drive
	for _, drive := range s.Drives {
		hasJustFailed := s.IsDriveOnline(drive.Id) && !s.WorkingDrives[drive.Id]
		if targets.Drives[drive.Id] != nil || isTargetDevice[findDevice(s.Map, drive)] || hasJustFailed {
			drives = append(drives, drive)
		}
	}
	return drives
}

// withoutSlowDrives returns s as if the slow drives had failed. A write may time out on them.
func (s *Snapshot) withoutSlowDrives() *Snapshot {
	var change clusterpb.MapUpdate
	for _, heartbeat := range s.heartbeats {
		for _, report := range heartbeat.GetDrives() {
			if report.Slow && s.IsDriveUsable(report.Id) {
				failed := s.Drives[report.Id].CloneVT()
				failed.State = clusterpb.Drive_FAILED
				change.Drives = append(change.Drives, failed)
			}
		}
	}
	return s.withChange(&change)
}

// findUnwrittenSlots returns the slots of group whose nodes have been down since before each of its open extents was
// allocated. A writer's map is at least as new as its extent, and it sends nothing to a node that is down in that map.
func (s *Snapshot) findUnwrittenSlots(group *clusterpb.Group) erasure.SlotSet {
	return s.findSlotsDownSince(group, s.openEpochs[group.Id].GetOldest())
}

func (s *Snapshot) findSlotsDownSince(group *clusterpb.Group, epoch uint64) erasure.SlotSet {
	return cluster.SelectSlots(group, func(driveID uint64) bool {
		downEpoch := s.Nodes[s.Drives[driveID].NodeId].DownEpoch
		return downEpoch != 0 && downEpoch <= epoch
	})
}

// computeProvedGroupMargin returns the lowest margin that the objects of group are known to have.
func (s *Snapshot) computeProvedGroupMargin(group *clusterpb.Group) int {
	layout := NewGroupLayout(s.Map, group)
	proved, unwritten := s.findProvedSlots(group), s.findUnwrittenSlots(group)
	// A move can complete between the approval and the stop of its destination.
	if move := group.Move; move != nil && !s.IsDriveOnline(move.DestinationDriveId) {
		layout.Online, proved = layout.Online.Without(int(move.Slot)), proved.Without(int(move.Slot))
	}
	margin := layout.computeGroupMargin(nil)
	for _, class := range s.summaries[group.Id].GetClasses() {
		// A provisional seal includes every stripe that may have been acknowledged.
		isProvedEmpty := class.HasProvisionalSeal && class.BlockCount == 0
		if !isProvedEmpty && !s.isBeyondRecovery(group, class) {
			margin = min(margin, layout.computeProvedMargin(class, proved, unwritten))
		}
	}
	return margin
}

// namedSet is a serving replica set with its name in refusals, and the nodes that the map assigns to it.
type namedSet struct {
	replicaSet
	name            string
	assignedNodeIDs []uint32
}

// listShortSets returns the sets that would not survive one more failure.
func (s *Snapshot) listShortSets() (sets []namedSet) {
	for _, surveyed := range s.listTiers() {
		for _, set := range surveyed.listServingSets() {
			if s.countLiveVoters(set) > quorumSize {
				continue
			}
			short := namedSet{set, surveyed.formatSet(set), s.Header.ControlNodes}
			if surveyed.Survey == &s.IndexSurvey {
				short.assignedNodeIDs = s.Cells[set.cellID].GetNodeIds()
			}
			sets = append(sets, short)
		}
	}
	return sets
}

// listAvailabilityRisks returns all reasons of CheckStop, except those of listShortSets and of listWitnessStopRisks.
func (s *Snapshot) listAvailabilityRisks(targets Targets) []string {
	var reasons []string
	margin := erasure.MaxWidth
	hasWritableGroup, responsive := false, s.withoutSlowDrives()
	for _, group := range s.Groups {
		hasWritableGroup = hasWritableGroup || schedule.IsGroupWritable(responsive.Map, group)
		margin = min(margin, s.computeProvedGroupMargin(group))
	}
	if margin < 1 {
		reasons = append(reasons, fmt.Sprintf("the weakest object could have a margin of %d drives, expected at least 1", margin))
	}
	if !hasWritableGroup {
		reasons = append(reasons, "no placement group would accept writes")
	}
	for _, surveyed := range s.listTiers() {
		if len(surveyed.FindUnservedSpans()) > 0 {
			reasons = append(reasons, fmt.Sprintf("some %s keys have no serving leader, so their voters are unknown", surveyed.name))
		}
	}
	if !slices.ContainsFunc(s.listSortedNodes(), isLiveGateway) {
		reasons = append(reasons, "no gateway would run")
	} else if !slices.ContainsFunc(s.listSortedNodes(), s.isServingGateway) {
		reasons = append(reasons, "no gateway with the active master key would run")
	}
	return slices.Concat(reasons, s.listIndexSpaceRisks(), s.listFailedLinks(), s.listAssignedVoterRisks(targets))
}

// listIndexSpaceRisks names the cells whose ranges would refuse PUTs.
func (s *Snapshot) listIndexSpaceRisks() []string {
	var reasons []string
	for _, set := range s.IndexSurvey.listServingSets() {
		voterCount := set.countVoters(func(index int) bool {
			return s.isLiveMember(set, index) && !s.IndexSurvey.stores[set.members[index].NodeId].GetReport().GetIsSpaceLow()
		})
		if voterCount < quorumSize && voterCount < s.countLiveVoters(set) {
			reasons = append(reasons, fmt.Sprintf("%s would have %d live voters with free space, expected at least %d", formatCell(set.cellID), voterCount, quorumSize))
		}
	}
	return reasons
}

// listAssignedVoterRisks checks the voter sets that the map assigns to the targets, because a group can
// complete its move to such a set between the approval and the stop.
func (s *Snapshot) listAssignedVoterRisks(targets Targets) []string {
	nodeIDsByName := map[string][]uint32{"control": s.Header.ControlNodes}
	for _, cell := range s.Cells {
		nodeIDsByName[formatCell(cell.Id)] = cell.NodeIds
	}
	var reasons []string
	for name, nodeIDs := range nodeIDsByName {
		if s.needsTargets(nodeIDs, targets) {
			reasons = append(reasons, formatVoterShortage(name, s.countNodesInService(nodeIDs)))
		}
	}
	return reasons
}

// needsTargets reports whether voterIDs include a target, and would not survive one more failure.
func (s *Snapshot) needsTargets(voterIDs []uint32, targets Targets) bool {
	return s.countNodesInService(voterIDs) <= quorumSize && slices.ContainsFunc(voterIDs, targets.containsNode)
}

func (s *Snapshot) countNodesInService(nodeIDs []uint32) int {
	return len(slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint32) bool { return !cluster.IsInService(s.Nodes[nodeID]) }))
}

func formatVoterShortage(name string, liveCount int) string {
	return fmt.Sprintf("%s would have %d live voters, expected at least %d", name, liveCount, quorumSize+1)
}

func isLiveGateway(node *clusterpb.Node) bool {
	return node.Roles.GetGateway() && cluster.IsInService(node)
}

// isServingGateway does not count a gateway that has the active master key only in memory, because its restart loses that.
func (s *Snapshot) isServingGateway(node *clusterpb.Node) bool {
	return isLiveGateway(node) && (s.MasterKey == nil || s.describeKeyProblem(node) == "")
}

// findProvedSlots returns the online slots of group whose contents its summary describes. A slot
// that was replaced after control built the summary is not yet missing in it.
func (s *Snapshot) findProvedSlots(group *clusterpb.Group) erasure.SlotSet {
	slots := cluster.SelectSlots(group, s.isDriveProved)
	if group.ModifiedVersion > s.Status.MapVersion {
		slots = slots.Subtract(group.RebuildingSlots())
	}
	return slots
}

// isDriveProved reports whether the drive is online, also by the evidence that the map reflects only
// after a delay.
func (s *Snapshot) isDriveProved(driveID uint64) bool {
	drive := s.Drives[driveID]
	node := s.Nodes[drive.NodeId]
	return s.IsDriveOnline(driveID) && s.IsDriveReported(drive) && s.WorkingDrives[driveID] &&
		node.State != clusterpb.Node_REMOVED && !s.isLivenessUnproved(node)
}

func (s *Snapshot) mayDriveReturn(driveID uint64) bool {
	return s.Drives[driveID].GetState() != clusterpb.Drive_REMOVED
}

// findPossibleSlots returns the slots in which a drive that satisfies isSelected may hold shards of class.
// That includes the missing slots, because one damaged block marks its slot for the whole extent.
func findPossibleSlots(group *clusterpb.Group, class *clusterpb.ExtentClass, isSelected func(driveID uint64) bool) erasure.SlotSet {
	geometry, _ := cluster.DescribeStoredSlots(group, class)
	missing := geometry.Slots().Intersect(class.MissingSlots())
	current := geometry.Slots().Intersect(cluster.SelectSlots(group, isSelected))
	return current.Union(missing.Intersect(selectFormerSlots(group, isSelected)))
}

// isBeyondRecovery reports whether the sealed extents of class stay unreadable even if every drive
// that was not removed returns. No guard protects them.
func (s *Snapshot) isBeyondRecovery(group *clusterpb.Group, class *clusterpb.ExtentClass) bool {
	return cluster.IsSealedData(class) && !class.HasProvisionalSeal &&
		erasure.Geometry(class.Geometry).Margin(findPossibleSlots(group, class, s.mayDriveReturn)) < 0
}

// CheckRemove requires that the targets hold nothing.
func (s *Snapshot) CheckRemove(targets Targets) []string {
	return append(s.ListRemainingAssignments(targets), s.ListDataLossRisks(targets)...)
}

// ListRemainingAssignments describes the slots, the former slots, the replicas and the registers that the targets hold.
func (s *Snapshot) ListRemainingAssignments(targets Targets) []string {
	var assignments []string
	for driveID, slotCount := range schedule.CountSlots(s.Map) {
		if targets.containsDrive(s.Map, driveID) {
			assignments = append(assignments, fmt.Sprintf("%s holds %d slots", FormatDrive(s.Map, s.Drives[driveID]), slotCount))
		}
	}
	for _, group := range s.Groups {
		for _, former := range group.FormerDrives {
			if targets.containsDrive(s.Map, former.DriveId) && s.mayDriveReturn(former.DriveId) {
				assignments = append(assignments, FormatDrive(s.Map, s.Drives[former.DriveId])+" is the former drive of slots that are not rebuilt yet, or whose extents await a seal")
			}
		}
	}
	for nodeID, node := range targets.Nodes {
		if s.ControlSurvey.hasMember(nodeID) || slices.Contains(s.listControlVoters(), nodeID) || slices.Contains(s.Header.ControlNodes, nodeID) {
			assignments = append(assignments, node.Name+" is a control voter")
		}
		if s.IndexSurvey.hasMember(nodeID) || s.findCell(nodeID) != nil {
			assignments = append(assignments, node.Name+" holds index replicas")
		}
		if s.isWitness(nodeID) {
			assignments = append(assignments, node.Name+" holds registers as a witness of other nodes' stores")
		}
	}
	return sortUnique(assignments)
}

// findCell returns the cell that has the node as a member, or nil.
func (s *Snapshot) findCell(nodeID uint32) *clusterpb.Cell {
	for _, cell := range s.Cells {
		if slices.Contains(cell.NodeIds, nodeID) {
			return cell
		}
	}
	return nil
}

// ListDataLossRisks requires that the hardware that is online now, without the targets, can read every
// object, form every quorum to which the targets may contribute, and serve clients. Other offline hardware does not
// count, because it may never return.
func (s *Snapshot) ListDataLossRisks(targets Targets) []string {
	var risks []string
	if groupCount := s.countGroupsLosingData(targets); groupCount > 0 {
		risks = append(risks, fmt.Sprintf("%d placement groups have objects that cannot be read without the targets", groupCount))
	}
	for _, surveyed := range s.listTiers() {
		risks = append(risks, s.listQuorumLossRisks(surveyed, targets)...)
	}
	risks = append(risks, s.withStopped(targets).listBlockedStores(targets, (*Survey).listWitnessSets)...)
	gateways := slices.DeleteFunc(s.listSortedNodes(), func(node *clusterpb.Node) bool { return !s.isServingGateway(node) })
	if len(gateways) > 0 && !slices.ContainsFunc(gateways, func(node *clusterpb.Node) bool { return !targets.containsNode(node.Id) }) {
		risks = append(risks, "the targets are the last gateways that can serve")
	}
	return sortUnique(risks)
}

func (s *Snapshot) countGroupsLosingData(targets Targets) int {
	isTarget := func(driveID uint64) bool { return targets.containsDrive(s.Map, driveID) && s.mayDriveReturn(driveID) }
	groupCount := 0
	for _, group := range s.Groups {
		layout := NewGroupLayout(s.Map, group)
		remaining := s.findProvedSlots(group).Subtract(cluster.SelectSlots(group, isTarget))
		if slices.ContainsFunc(s.summaries[group.Id].GetClasses(), func(class *clusterpb.ExtentClass) bool {
			return !findPossibleSlots(group, class, isTarget).IsEmpty() && !s.isBeyondRecovery(group, class) && layout.computeProvedMargin(class, remaining, erasure.SlotSet{}) < 0
		}) {
			groupCount++
		}
	}
	return groupCount
}

func (s *Snapshot) listQuorumLossRisks(surveyed tier, targets Targets) []string {
	var risks []string
	for _, set := range surveyed.listServingSets() {
		remainingCount := set.countVoters(func(index int) bool {
			return s.isLiveMember(set, index) && targets.Nodes[set.members[index].NodeId] == nil
		})
		if remainingCount < quorumSize && targets.containsMember(set) {
			risks = append(risks, fmt.Sprintf("%s would keep %d live voters, expected at least %d", surveyed.formatSet(set), remainingCount, quorumSize))
		}
	}
	if !targets.containsRole(surveyed.hasRole) {
		return risks
	}
	// A follower's descriptor can be outdated, so without a leader any store may be a voter.
	if len(surveyed.FindUnservedSpans()) > 0 {
		risks = append(risks, fmt.Sprintf("some %s keys have no serving leader, and their quorum may need the targets", surveyed.name))
	}
	if s.AreDeletionsSuspended() && s.Header.DeletionsSuspendedReason == s.Header.RecoveryHold {
		risks = append(risks, "the targets may hold writes that the metadata recovery has lost; check its result, and run 'tristore admin recover --release' first")
	} else if s.AreDeletionsSuspended() {
		risks = append(risks, "a leader lacks committed writes, and the targets may hold the only copy of them")
	}
	return risks
}
