package health

import (
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// A store with registers needs a write quorum of them both to acknowledge a write and to replace them, so the stop of
// too many witnesses at once blocks it until they return. See package nodewitness.

// listWitnessSets returns the sets that the store on nodeID has reported.
func (s *Survey) listWitnessSets(nodeID uint32) []*replicationpb.WitnessSet {
	return s.stores[nodeID].GetReport().GetWitnessSets()
}

func (s *Snapshot) isWitness(witnessID uint32) bool {
	isOnNode := func(register *replicationpb.WitnessRegister) bool { return register.NodeId == witnessID }
	for _, surveyed := range s.listTiers() {
		for nodeID := range surveyed.stores {
			for _, set := range surveyed.listWitnessSets(nodeID) {
				if slices.ContainsFunc(set.Registers, isOnNode) {
					return true
				}
			}
		}
	}
	return false
}

// listWitnessStopRisks checks the present registers, and those that the stores create if the targets' voters stop first.
func (s *Snapshot) listWitnessStopRisks(targets Targets) []string {
	after := s.withStopped(targets)
	hasStopped := func(node *clusterpb.Node) bool {
		isVoter := s.ControlSurvey.hasMember(node.Id) || s.IndexSurvey.hasMember(node.Id)
		return node.Down || isVoter && targets.containsNode(node.Id)
	}
	candidates := nodewitness.ListCandidates(s.Map, s.Now.UnixMilli())
	planSets := func(survey *Survey, nodeID uint32) []*replicationpb.WitnessSet {
		if !after.needsRegisters(survey, nodeID) {
			return nil
		}
		planned := nodewitness.PlanRegisters(candidates, s.Nodes[nodeID], func(nodes []*clusterpb.Node) []*clusterpb.Node { return slices.DeleteFunc(nodes, hasStopped) })
		return []*replicationpb.WitnessSet{planned}
	}
	return append(after.listBlockedStores(targets, (*Survey).listWitnessSets), after.listBlockedStores(targets, planSets)...)
}

func (s *Snapshot) needsRegisters(survey *Survey, nodeID uint32) bool {
	return slices.ContainsFunc(survey.listServingSets(), func(set replicaSet) bool {
		isInOutage := s.countLiveVoters(set) <= placement.VoterCount-nodewitness.OutageVoterCount
		return set.hasMember(nodeID) && (isInOutage || s.Settings().GetPermanentWitnesses())
	})
}

// listBlockedStores names the running stores of which a set, which may be nil, includes a target and lacks a write quorum.
func (s *Snapshot) listBlockedStores(targets Targets, listSets func(survey *Survey, nodeID uint32) []*replicationpb.WitnessSet) (reasons []string) {
	isRunning := func(nodeID uint32) bool { return s.Nodes[nodeID] != nil && cluster.IsInService(s.Nodes[nodeID]) }
	isBlocked := func(set *replicationpb.WitnessSet) bool {
		var runningCount uint32
		hasTarget := false
		for _, register := range set.GetRegisters() {
			hasTarget = hasTarget || targets.containsNode(register.NodeId)
			if isRunning(register.NodeId) {
				runningCount++
			}
		}
		return hasTarget && runningCount < set.WriteQuorum
	}
	for _, surveyed := range s.listTiers() {
		for nodeID := range surveyed.stores {
			if isRunning(nodeID) && slices.ContainsFunc(listSets(surveyed.Survey, nodeID), isBlocked) {
				reasons = append(reasons, fmt.Sprintf("the %s store of %s would lack a write quorum of its witnesses", surveyed.name, s.Nodes[nodeID].Name))
			}
		}
	}
	return reasons
}
