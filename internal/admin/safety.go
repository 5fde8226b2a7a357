package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// checkStop answers whether, with the targets stopped, the cluster still serves reads and writes
// and every object and voter set survives one more failure.
func (s *Service) checkStop(ctx context.Context, request adminapi.TargetRequest) (adminapi.Verdict, error) {
	current, stopped, err := s.resolveOnSnapshot(ctx, request.Targets)
	if err != nil {
		return adminapi.Verdict{}, err
	}
	for _, node := range current.listUnreportedNodes() {
		stopped.nodes[node.Id] = node.CloneVT()
	}
	for _, node := range stopped.nodes {
		node.Down = true
	}
	for _, drive := range stopped.drives {
		drive.State = clusterpb.Drive_FAILED
	}
	after, err := current.withChange(stopped.buildChange())
	if err != nil {
		return adminapi.Verdict{}, err
	}
	var reasons []string
	redundancy := after.describeRedundancy()
	if redundancy.MinimumMargin < 1 {
		reasons = append(reasons, fmt.Sprintf("the weakest object would have a margin of %d drives, expected at least 1", redundancy.MinimumMargin))
	}
	if redundancy.WritableGroups == 0 {
		reasons = append(reasons, "no placement group would accept writes")
	}
	if liveCount := after.countLiveControlVoters(); liveCount <= quorumSize {
		reasons = append(reasons, fmt.Sprintf("the control group would have %d live voters, expected at least %d", liveCount, quorumSize+1))
	}
	if liveCount := after.describeIndex().VotersUp; liveCount <= quorumSize {
		reasons = append(reasons, fmt.Sprintf("an index range would have %d live voters, expected at least %d", liveCount, quorumSize+1))
	}
	if !slices.ContainsFunc(after.listSortedNodes(), func(node *clusterpb.Node) bool { return node.Roles.GetGateway() && !node.Down }) {
		reasons = append(reasons, "no gateway would run")
	}
	return buildVerdict(reasons), nil
}

// checkRemove answers whether the targets hold nothing.
func (s *Service) checkRemove(ctx context.Context, request adminapi.TargetRequest) (adminapi.Verdict, error) {
	current, removed, err := s.resolveOnSnapshot(ctx, request.Targets)
	if err != nil {
		return adminapi.Verdict{}, err
	}
	return buildVerdict(current.listRemainingDuties(removed)), nil
}

func (s *Service) resolveOnSnapshot(ctx context.Context, names []string) (*snapshot, targets, error) {
	current, err := s.takeCompleteSnapshot(ctx)
	if err != nil {
		return nil, targets{}, err
	}
	resolved, err := resolveTargets(current.Map, names)
	return current, resolved, err
}

func buildVerdict(reasons []string) adminapi.Verdict {
	return adminapi.Verdict{Safe: len(reasons) == 0, Reasons: ensureList(reasons)}
}

// listRemainingDuties describes the slots and the replicas that the targets hold.
func (s *snapshot) listRemainingDuties(held targets) []string {
	var duties []string
	for driveID, slotCount := range schedule.CountSlots(s.Map) {
		if held.containsDrive(s.Map, driveID) {
			duties = append(duties, fmt.Sprintf("%s holds %d slots", formatDrive(s.Map, s.Drives[driveID]), slotCount))
		}
	}
	for nodeID, node := range held.nodes {
		if slices.Contains(s.listControlVoters(), nodeID) || slices.Contains(s.Header.ControlNodes, nodeID) {
			duties = append(duties, node.Name+" is a control voter")
		}
		if s.findCell(nodeID) != nil || slices.ContainsFunc(s.ranges, func(status *indexpb.RangeStatus) bool {
			return slices.Contains(status.Route.GetNodeIds(), nodeID)
		}) {
			duties = append(duties, node.Name+" holds index replicas")
		}
	}
	slices.Sort(duties)
	return duties
}

// findCell returns the cell that has the node as a member, or nil.
func (s *snapshot) findCell(nodeID uint32) *clusterpb.Cell {
	for _, cell := range s.Cells {
		if slices.Contains(cell.NodeIds, nodeID) {
			return cell
		}
	}
	return nil
}

// countGroupsLosingData returns the number of groups with an extent that the drives that are not
// removed can decode, but the usable drives outside the targets cannot.
func (s *snapshot) countGroupsLosingData(removed targets) int {
	groupCount := 0
	for _, group := range s.Groups {
		before := cluster.SelectSlots(group, func(driveID uint64) bool { return s.Drives[driveID].State != clusterpb.Drive_REMOVED })
		after := cluster.SelectSlots(group, s.IsDriveUsable) &^ cluster.SelectSlots(group, func(driveID uint64) bool { return removed.containsDrive(s.Map, driveID) })
		if slices.ContainsFunc(s.summaries[group.Id].GetClasses(), func(class *clusterpb.ExtentClass) bool {
			geometry, stored := cluster.DescribeStoredSlots(group, class)
			return geometry.Margin(stored&before) >= 0 && geometry.Margin(stored&after) < 0
		}) {
			groupCount++
		}
	}
	return groupCount
}
