package health

import (
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// ListWaitingNodes returns the nodes whose attestation restores the groups that wait for one. It needs no cluster map.
// Each of tiers holds, by node ID, the responses of the control or the index stores to a request that includes followers.
func ListWaitingNodes(tiers ...map[uint32]*adminpb.StoreStatus) []uint32 {
	var surveys []*Survey
	for _, responses := range tiers {
		survey := &Survey{stores: responses}
		for _, store := range responses {
			for _, reported := range store.Report.ReplicaSets {
				survey.pendingSets = append(survey.pendingSets, survey.newReplicaSet(reported))
			}
		}
		surveys = append(surveys, survey)
	}
	return listWaitingNodes(surveys, func(survey *Survey) []replicaSet { return survey.pendingSets })
}

// listWaitingNodes returns the nodes with unconfirmed replicas, of those sets that have a quorum of attestable voters.
// An attestation covers all stores of a node, and fails if one of them is rolled back.
func listWaitingNodes(surveys []*Survey, listSets func(*Survey) []replicaSet) (nodeIDs []uint32) {
	isRolledBack := func(nodeID uint32) bool {
		return slices.ContainsFunc(surveys, func(survey *Survey) bool { return survey.stores[nodeID].GetReport().GetIsRolledBack() })
	}
	for _, survey := range surveys {
		isAttestable := func(member *replicationpb.MemberReport) bool {
			return survey.hasResponded(member) && !isRolledBack(member.NodeId) && !survey.hasUnready(member, replicationpb.UnreadyReplicas_CONTRADICTED)
		}
		for _, set := range listSets(survey) {
			if set.countVoters(func(index int) bool { return isAttestable(set.members[index]) }) < quorumSize {
				continue
			}
			for _, member := range set.members {
				if isAttestable(member) && survey.hasUnready(member, replicationpb.UnreadyReplicas_UNCONFIRMED) {
					nodeIDs = append(nodeIDs, member.NodeId)
				}
			}
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// hasUnready reports whether member's store has a replica that is unready for reason.
func (s *Survey) hasUnready(member *replicationpb.MemberReport, reason replicationpb.UnreadyReplicas_Reason) bool {
	return slices.ContainsFunc(s.stores[member.NodeId].GetReport().GetUnready(), func(replicas *replicationpb.UnreadyReplicas) bool {
		return replicas.Reason == reason
	})
}

// describeMissingEvidence returns EVIDENCE_MISSING, with the command that ends the wait if there is one.
func (s *Snapshot) describeMissingEvidence() findingKind {
	var names []string
	for _, nodeID := range listWaitingNodes([]*Survey{&s.ControlSurvey, &s.IndexSurvey}, (*Survey).listStalledSets) {
		names = append(names, s.Nodes[nodeID].GetName())
	}
	var rolledBackNames []string
	for _, node := range s.Nodes {
		if s.ControlSurvey.stores[node.Id].GetReport().GetIsRolledBack() || s.IndexSurvey.stores[node.Id].GetReport().GetIsRolledBack() {
			rolledBackNames = append(rolledBackNames, node.Name)
		}
	}
	kind := evidenceMissing
	if len(names) > 0 {
		kind.Remedy = adminapi.FormatAttestationRemedy(names)
	} else if len(rolledBackNames) > 0 {
		kind.Remedy = adminapi.FormatRollbackRemedy(rolledBackNames) + "."
	}
	return kind
}
