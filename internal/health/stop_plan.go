package health

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// stopRequestPeriod is renewed after half of it. The other half exceeds the time between the last request of
// adminapi.Client.StartMaintenance that has a pending step, and its last attempt.
const stopRequestPeriod = 2 * time.Minute

// PlanStop returns the next change toward the approval of CheckStop, or nil, and the steps that are then pending: spares
// take the targets' votes, stores replace them as witnesses, and the extents that were open before a node went down are
// sealed. It returns neither if those steps would not suffice. No change lowers a margin or a voter count, and
// CheckStop alone approves the stop.
func (s *Snapshot) PlanStop(targets Targets) (*clusterpb.MapUpdate, []string) {
	change := s.planHandoffs(targets)
	prepared := s.withChange(change).withNewOpenExtents().withStopped(targets)
	if len(prepared.listAvailabilityRisks(targets)) > 0 {
		return nil, nil
	}
	var steps []string
	for _, short := range prepared.listShortSets() {
		if !targets.containsMember(short.replicaSet) || slices.ContainsFunc(short.assignedNodeIDs, targets.containsNode) ||
			prepared.countNodesInService(short.assignedNodeIDs) <= quorumSize {
			return nil, nil
		}
		steps = append(steps, "waiting for a spare to take the vote in "+short.name)
	}
	if len(s.listWitnessStopRisks(targets)) > 0 {
		steps = append(steps, "waiting for the stores to choose other witnesses")
	}
	after := s.withStopped(targets)
	var unprovedGroups []*clusterpb.Group
	for _, groupID := range s.ListGroupIDs() {
		if after.computeProvedGroupMargin(s.Groups[groupID]) < 1 {
			unprovedGroups = append(unprovedGroups, s.Groups[groupID])
			steps = append(steps, "waiting for the seal of the extents that were open before the outage")
		}
	}
	change.Groups = s.planFences(unprovedGroups)
	if len(steps) == 0 && (change.Header != nil || len(change.Cells) > 0) { // A cell without ranges has no replica set.
		steps = append(steps, "assigning the votes to spares")
	}
	if len(steps) > 0 {
		change.Nodes = s.renewStopRequests(targets)
	}
	if change.Header == nil && len(change.Cells)+len(change.Groups)+len(change.Nodes) == 0 {
		return nil, sortUnique(steps)
	}
	if change.Header == nil {
		change.Header = s.Header.CloneVT() // It conflicts with every concurrent approval.
	}
	return change, sortUnique(steps)
}

// renewStopRequests keeps other requests from handing a vote to the targets between their last replica and their
// approval. It also makes the stores choose other witnesses.
func (s *Snapshot) renewStopRequests(targets Targets) (renewed []*clusterpb.Node) {
	for nodeID := range targets.Nodes {
		if node := s.Nodes[nodeID]; s.Supports(release.StopRequests) && !isStopRequested(node, s.Now.Add(stopRequestPeriod/2)) {
			next := node.CloneVT()
			next.StopRequestedUntilMs = s.Now.Add(stopRequestPeriod).UnixMilli()
			renewed = append(renewed, next)
		}
	}
	return renewed
}

// isStopRequested ignores a period that a step back of the cluster time has lengthened.
func isStopRequested(node *clusterpb.Node, now time.Time) bool {
	remaining := time.UnixMilli(node.StopRequestedUntilMs).Sub(now)
	return remaining > 0 && remaining <= 2*stopRequestPeriod
}

// planHandoffs replaces the targets in those voter sets of the map that need them.
func (s *Snapshot) planHandoffs(targets Targets) *clusterpb.MapUpdate {
	var drain, change clusterpb.MapUpdate
	for _, node := range targets.Nodes {
		draining := node.CloneVT()
		draining.State = clusterpb.Node_DRAINING
		drain.Nodes = append(drain.Nodes, draining)
	}
	// The target of another request is no spare, and neither is a node that still has to give up its replicas.
	observeSpares := func(survey *Survey) *schedule.Observation {
		observation := s.withChange(&drain).buildObservation()
		maps.DeleteFunc(observation.Nodes, func(nodeID uint32, _ schedule.NodeObservation) bool {
			node := s.Nodes[nodeID]
			return s.isLivenessUnproved(node) || isStopRequested(node, s.Now) || survey.hasMember(nodeID)
		})
		return observation
	}
	after := s.withStopped(targets)
	if after.needsTargets(s.Header.ControlNodes, targets) {
		change.Header = s.Header.CloneVT()
		change.Header.ControlNodes = schedule.PlanControlVoters(observeSpares(&s.ControlSurvey))
	}
	for _, cell := range schedule.PlanCells(observeSpares(&s.IndexSurvey)) {
		if after.needsTargets(s.Cells[cell.Id].GetNodeIds(), targets) {
			change.Cells = append(change.Cells, cell)
		}
	}
	return &change
}

// withNewOpenExtents returns s as if every open extent had been allocated after the down nodes went down.
func (s *Snapshot) withNewOpenExtents() *Snapshot {
	var change clusterpb.MapUpdate
	for _, node := range s.Nodes {
		if node.Down && s.Supports(release.DownEpochs) {
			down := node.CloneVT()
			down.DownEpoch = 1
			change.Nodes = append(change.Nodes, down)
		}
	}
	changed := s.withChange(&change)
	changed.openEpochs = map[uint32]*controlpb.OpenEpochs{}
	for groupID := range s.Groups {
		changed.openEpochs[groupID] = &controlpb.OpenEpochs{Oldest: math.MaxUint64}
	}
	return changed
}

// planFences begins a new generation in those of groups whose writers use an extent that is older than the DownEpoch of
// one of their nodes. Control completes the fence, and the writers seal that extent. The other groups take writes meanwhile.
func (s *Snapshot) planFences(groups []*clusterpb.Group) (fenced []*clusterpb.Group) {
	limit := schedule.CountPausableGroups(s.Map)
	for _, group := range s.Groups {
		if group.State == clusterpb.Group_FENCING {
			limit--
		}
	}
	for _, group := range groups {
		epoch := s.openEpochs[group.Id].GetOldestInUse()
		hasOldExtent := epoch != 0 && s.findSlotsDownSince(group, epoch) != s.findSlotsDownSince(group, s.Header.Epoch)
		if len(fenced) < limit && hasOldExtent && group.State == clusterpb.Group_ACTIVE && erasure.IsGroupFenced(len(group.DriveIds), s.FindOnlineSlots(group)) {
			next := group.CloneVT()
			next.State, next.Generation = clusterpb.Group_FENCING, next.Generation+1
			fenced = append(fenced, next)
		}
	}
	return fenced
}
