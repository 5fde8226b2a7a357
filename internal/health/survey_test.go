package health

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

func TestHealthySurveyListsNoRange(t *testing.T) {
	survey := newModel().takeSnapshot().IndexSurvey
	if !survey.IsSettled() || survey.roundCount != 1 || survey.countServingGroups() != 3 {
		t.Errorf("the survey is %+v, expected 3 ranges after 1 round", survey)
	}
}

// A range that changes its leader is absent from a round, and on a busy cluster some range always is.
func TestSurveyCombinesIncompleteRounds(t *testing.T) {
	m := newModel()
	var survey Survey
	for absentIndex := range m.ranges {
		addRound(&survey, m.indexStores, m.members, slices.Delete(slices.Clone(m.ranges), absentIndex, absentIndex+1))
	}
	if !survey.IsSettled() || survey.countServingGroups() != 3 {
		t.Errorf("%d ranges serve, and %v do not", survey.countServingGroups(), survey.FindUnservedSpans())
	}
}

func TestStoppingLeaderServesButIsNoLiveVoter(t *testing.T) {
	responses := map[uint32]*adminpb.StoreStatus{}
	for nodeID, report := range newStores() {
		responses[nodeID] = &adminpb.StoreStatus{Report: report, IsStopping: nodeID == 1}
	}
	responses[1].Report.ReplicaSets = []*replicationpb.ReplicaSetReport{
		{IsServing: true, Members: newMembers(), GroupCount: 1, BoundaryDigest: new(Span).ComputeBoundaryDigest()},
	}
	evidence := newModel().Evidence
	evidence.IndexSurvey.AddRound(responses)
	if liveCount := NewSnapshot(evidence).describeIndex().VotersUp; liveCount != 8 {
		t.Errorf("%d voters are live, expected 8", liveCount)
	}
}

func TestUnservedSpansAreExactlyTheUncoveredKeys(t *testing.T) {
	const keyCount = 8
	encodeKey := func(number int) []byte {
		if number%keyCount == 0 {
			return nil
		}
		return []byte{byte(number)}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		m := newModel()
		m.ranges = nil
		var isCovered [keyCount]bool
		for groupID := range random.Uint64N(8) {
			start := random.IntN(keyCount)
			end := start + 1 + random.IntN(keyCount-start)
			m.ranges = append(m.ranges, &Span{GroupId: groupID + 1, StartKey: encodeKey(start), EndKey: encodeKey(end)})
			for number := start; number < end; number++ {
				isCovered[number] = true
			}
		}
		unserved := m.takeSnapshot().IndexSurvey.FindUnservedSpans()
		for number := range keyCount {
			if key := (&Span{StartKey: encodeKey(number), EndKey: encodeKey(number + 1)}); key.OverlapsAny(unserved) == isCovered[number] {
				t.Fatalf("ranges %v give the unserved spans %v, which is wrong for key %d", m.ranges, unserved, number)
			}
		}
	}
}

// The voters of a site that has returned respond, but are behind, so no group becomes final. A new leader counts
// nobody until its first tick, and a range has no leader during a transfer.
func TestLeadershipTransferDuringCatchUpKeepsTheVoterCount(t *testing.T) {
	const roundCount = 5
	newMembersWithCurrent := func(currentCount int) []*replicationpb.MemberReport {
		members := newMembers()
		for _, member := range members[currentCount:] {
			member.IsCaughtUp = false
		}
		return members
	}
	withLearner := append(newMembersWithCurrent(5), &replicationpb.MemberReport{NodeId: 10, StoreId: 10, Role: replicationpb.Role_ROLE_LEARNER})
	for name, test := range map[string]struct {
		earlierMembers, lastMembers []*replicationpb.MemberReport
		lastRangeCount              int
		expectedVoterCount          int
	}{
		"new leader":               {newMembersWithCurrent(6), newMembersWithCurrent(1), 3, 6},
		"no leader":                {newMembersWithCurrent(6), newMembersWithCurrent(6), 2, 6},
		"voter that has caught up": {newMembersWithCurrent(6), newMembersWithCurrent(7), 3, 7},
		"five voters throughout":   {newMembersWithCurrent(5), newMembersWithCurrent(5), 3, 5},
		"changed members":          {newMembersWithCurrent(6), withLearner, 3, 5},
		"leader without a quorum":  {newMembersWithCurrent(4), newMembersWithCurrent(4), 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			for range roundCount - 1 {
				addRound(&m.IndexSurvey, m.indexStores, test.earlierMembers, m.ranges)
			}
			addRound(&m.IndexSurvey, m.indexStores, test.lastMembers, m.ranges[:test.lastRangeCount])
			index := NewSnapshot(m.Evidence).describeIndex()
			if index.VotersUp != test.expectedVoterCount || index.VotersUp > 0 && index.RangeCount != len(m.ranges) {
				t.Errorf("%d ranges have %d live voters, expected %d with %d", index.RangeCount, index.VotersUp, len(m.ranges), test.expectedVoterCount)
			}
		})
	}
}

func TestLeaderThatCountsNoQuorumIsStalled(t *testing.T) {
	for countedVoterCount, expectedCount := range map[int]int{quorumSize - 1: 1, quorumSize: 0} {
		set := replicaSet{isServing: true, members: newMembers(), countedMembers: 1<<countedVoterCount - 1, spans: []*Span{{GroupId: 1}}}
		survey := Survey{pendingSets: []replicaSet{set}}
		if stalled := survey.listStalledSets(); len(stalled) != expectedCount {
			t.Errorf("a leader that counts %d voters gave %d stalled sets, expected %d", countedVoterCount, len(stalled), expectedCount)
		}
	}
}

// Node 9 is behind in every round, so no report is final. The last round shows that node 2 no longer counts.
func TestRetainedReportCountsNoVoterThatHasSinceFailed(t *testing.T) {
	for name, injectFault := range map[string]func(*model){
		"no response":   func(m *model) { delete(m.indexStores, 2) },
		"emptied store": func(m *model) { m.indexStores[2].StoreId = 99 },
		"unverified":    func(m *model) { m.markUnready(replicationpb.UnreadyReplicas_UNVERIFIED, m.ranges[2].GroupId, 2) },
	} {
		for _, lastRangeCount := range []int{2, 3} { // With two, the last range has no leader.
			m := newModel()
			m.members[8].IsCaughtUp = false
			for range 4 {
				addRound(&m.IndexSurvey, m.indexStores, m.members, m.ranges)
			}
			injectFault(m)
			addRound(&m.IndexSurvey, m.indexStores, m.members, m.ranges[:lastRangeCount])
			if voterCount := NewSnapshot(m.Evidence).describeIndex().VotersUp; voterCount != 7 {
				t.Errorf("%s, %d ranges with a leader: the index has %d live voters, expected 7", name, lastRangeCount, voterCount)
			}
		}
	}
}
