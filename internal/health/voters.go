package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

const quorumSize = placement.VoterCount/2 + 1

// tier is control or the index.
type tier struct {
	*Survey
	name    string
	hasRole func(*clusterpb.Roles) bool
}

func (s *Snapshot) listTiers() []tier {
	return []tier{
		{&s.ControlSurvey, "control", (*clusterpb.Roles).GetControl},
		{&s.IndexSurvey, "index", (*clusterpb.Roles).GetIndex},
	}
}

// formatSet returns the name under which findings and refusals aggregate set.
func (t tier) formatSet(set replicaSet) string {
	if t.name == "index" {
		return formatCell(set.cellID)
	}
	return t.name
}

func formatCell(cellID uint32) string { return fmt.Sprint("index cell ", cellID) }

// countVoters returns the number of voters whose index satisfies isSelected. A joint configuration
// needs a quorum in both of its halves, so the lower count applies.
func (r replicaSet) countVoters(isSelected func(memberIndex int) bool) int {
	counts := map[replicationpb.Role]int{}
	for index, member := range r.members {
		if isSelected(index) {
			counts[member.Role]++
		}
	}
	return counts[replicationpb.Role_ROLE_VOTER] + min(counts[replicationpb.Role_ROLE_INCOMING_VOTER], counts[replicationpb.Role_ROLE_OUTGOING_VOTER])
}

// isLiveMember reports whether the survey counts the member, and the map has its node in service.
func (s *Snapshot) isLiveMember(set replicaSet, memberIndex int) bool {
	node := s.Nodes[set.members[memberIndex].NodeId]
	isDown := s.Status != nil && node.GetDown() // the flag of a cached map is no evidence
	return set.isCounted(memberIndex) && !isDown && node.GetState() != clusterpb.Node_REMOVED
}

func (s *Snapshot) countLiveVoters(set replicaSet) int {
	return set.countVoters(func(index int) bool { return s.isLiveMember(set, index) })
}

// countFewestLiveVoters returns the lowest number of live voters of any key. It is zero for a key that
// no leader serves, because only a leader knows which voters are current.
func (s *Snapshot) countFewestLiveVoters(survey *Survey) int {
	if len(survey.FindUnservedSpans()) > 0 {
		return 0
	}
	fewest := placement.VoterCount
	for _, set := range survey.listServingSets() {
		fewest = min(fewest, s.countLiveVoters(set))
	}
	return fewest
}

// addQuorumFindings adds at most one line per cell. SITE_DARK stands for the voters of its site.
func (s *Snapshot) addQuorumFindings(findings *findingList, surveyed tier) {
	unavailableSites := s.findKnownUnavailableSites()
	liveCounts := map[string][]int{}
	absentNames := map[string][]string{}
	for _, set := range surveyed.listServingSets() {
		name := surveyed.formatSet(set)
		liveCounts[name] = append(liveCounts[name], s.countLiveVoters(set))
		for index, member := range set.members {
			node := s.Nodes[member.NodeId]
			isExplained := node.GetDown() && unavailableSites[node.Site]
			if member.Role != replicationpb.Role_ROLE_LEARNER && !s.isLiveMember(set, index) && !isExplained {
				absentNames[name] = append(absentNames[name], node.GetName())
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(liveCounts)) {
		liveCount := slices.Min(liveCounts[name])
		absent := strings.Join(sortUnique(absentNames[name]), ", ")
		findings.addIf(liveCount <= quorumSize, quorumAtRisk, "%s: %d voters", name, liveCount)
		findings.addIf(liveCount > quorumSize && absent != "", voterDown, "%s: %d voters (without %s)", name, liveCount, absent)
	}

	var waitingNames []string
	for _, set := range surveyed.listStalledSets() {
		respondingCount := set.countVoters(func(index int) bool { return surveyed.hasResponded(set.members[index]) })
		if respondingCount >= quorumSize && slices.ContainsFunc(set.members, surveyed.lacksProof) {
			waitingNames = append(waitingNames, surveyed.formatSet(set))
		}
	}
	for _, name := range sortUnique(waitingNames) {
		findings.add(s.describeMissingEvidence(), "%s", name)
	}
}

// lacksProof reports whether member's store has a replica that is unconfirmed or unverified.
func (t tier) lacksProof(member *replicationpb.MemberReport) bool {
	return slices.ContainsFunc(t.stores[member.NodeId].GetReport().GetUnready(), func(replicas *replicationpb.UnreadyReplicas) bool {
		return isAwaitingProof(replicas.Reason)
	})
}

func isAwaitingProof(reason replicationpb.UnreadyReplicas_Reason) bool {
	return reason == replicationpb.UnreadyReplicas_UNCONFIRMED || reason == replicationpb.UnreadyReplicas_UNVERIFIED
}

func (s *Snapshot) addReplicaFindings(findings *findingList, surveyed tier) {
	for _, node := range s.listSortedNodes() {
		findings.addIf(surveyed.stores[node.Id].GetReport().GetIsSpaceLow(), indexFull, "%s: %s store", node.Name, surveyed.name)
		for _, replicas := range surveyed.stores[node.Id].GetReport().GetUnready() {
			affected := fmt.Sprintf("%s: %d %s %s replicas", node.Name, len(replicas.GroupIds), strings.ToLower(replicas.Reason.String()), surveyed.name)
			findings.addIf(replicas.Reason == replicationpb.UnreadyReplicas_CONTRADICTED, replicaContradicted, "%s", affected)
			findings.addIf(replicas.Reason == replicationpb.UnreadyReplicas_DIVERGED, replicaDiverged, "%s", affected)
			findings.addIf(isAwaitingProof(replicas.Reason), replicaUnverified, "%s", affected)
		}
	}
}

func sortUnique(texts []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(texts)))
}
