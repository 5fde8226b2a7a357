package health

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
)

// CheckDrain returns the work of a drain, and the reasons that block it. The targets have the state DRAINING.
func (s *Snapshot) CheckDrain(targets Targets) adminapi.DrainResponse {
	return s.withChange(targets.BuildChange()).previewDrain(targets)
}

// buildObservation returns an input for the schedulers in which no delay has ended.
func (s *Snapshot) buildObservation() *schedule.Observation {
	observation := &schedule.Observation{Map: s.Map, Summaries: s.summaries, NowMs: s.Now.UnixMilli(), Nodes: map[uint32]schedule.NodeObservation{}}
	for nodeID, heartbeat := range s.heartbeats {
		if node := s.Nodes[nodeID]; node != nil && !node.Down {
			observation.Nodes[nodeID] = schedule.NodeObservation{Heartbeat: heartbeat}
		}
	}
	return observation
}

// previewDrain runs the schedulers' choices on a snapshot in which the targets are draining.
func (s *Snapshot) previewDrain(drained Targets) adminapi.DrainResponse {
	var response adminapi.DrainResponse
	blockedReasons := map[string]bool{}
	observation := s.buildObservation()
	outage := s.FindOutage()
	layout := schedule.BuildLayout(observation, func(uint32) bool { return false }, rand.New(rand.NewPCG(0, 0)))
	for _, groupID := range s.ListGroupIDs() {
		group := s.Groups[groupID]
		draining := cluster.SelectSlots(group, func(driveID uint64) bool { return schedule.IsDriveDraining(s.Map, driveID) })
		for slot := range outage.RemoveAbsentSlots(draining).All() {
			if drained.containsDrive(s.Map, group.DriveIds[slot]) {
				response.SlotCount++
				response.Bytes += cluster.CountSiteSlotBlocks(s.summaries[groupID], slot%cluster.SiteCount) * drive.BlockSize
			}
			if _, err := layout.ReplaceSlot(groupID, slot); err != nil {
				blockedReasons[fmt.Sprintf("site %s has too few other online drives with free space", GetSiteName(s.Map, uint32(slot%cluster.SiteCount)))] = true
			}
		}
	}
	plannedVoters, changedCells := schedule.PlanControlVoters(observation), schedule.PlanCells(observation)
	for nodeID, node := range drained.Nodes {
		if slices.Contains(s.Header.ControlNodes, nodeID) {
			response.VoterCount++
		}
		if slices.Contains(plannedVoters, nodeID) {
			blockedReasons[fmt.Sprintf("no spare node with the control role can replace %s", node.Name)] = true
		}
		if cell := s.findCell(nodeID); cell != nil {
			response.VoterCount++
			if !slices.ContainsFunc(changedCells, func(next *clusterpb.Cell) bool { return next.Id == cell.Id && !slices.Contains(next.NodeIds, nodeID) }) {
				blockedReasons[fmt.Sprintf("no spare node with the index role can replace %s", node.Name)] = true
			}
		}
	}
	if response.SlotCount > 0 && s.Settings().MaxConcurrentMoves == 0 {
		blockedReasons["max_concurrent_moves is 0"] = true
	}
	for site, isUnavailable := range s.FindUnavailableSites() {
		if isUnavailable && (!outage.ContainsSite(uint32(site)) || drained.hasTargetInSite(s.Map, uint32(site))) {
			blockedReasons[fmt.Sprintf("site %s is dark", GetSiteName(s.Map, uint32(site)))] = true
		}
	}
	if len(drained.Nodes) > 0 && len(s.IndexSurvey.FindUnservedSpans()) > 0 {
		blockedReasons["some index keys have no serving leader, so their replicas cannot move"] = true
	}
	response.BlockingReasons = slices.AppendSeq([]string{}, maps.Keys(blockedReasons))
	slices.Sort(response.BlockingReasons)
	return response
}
