package health

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Survey accumulates the reports of all index stores, or of all control stores.
//
// The caller sends NextRequest to the stores and passes their responses to AddRound, until IsSettled
// or until its time is up. The first round asks only for totals by replica set. It settles the survey if
// the serving groups cover the key space and every replica is ready, so the size of a healthy cluster's
// reports does not depend on the number of ranges.
//
// The reports of one round are not simultaneous, so a group that splits or changes its leader can be
// missing from them. Later rounds therefore list single groups. A group is final once it serves and all
// of its reachable voters count; each round asks only for the keys outside the final groups, and its
// result replaces that of the previous round for those keys, except as in retainEarlierReports.
//
// The zero value has no evidence: no key is served.
type Survey struct {
	roundCount int
	isSettled  bool
	// firstResponses holds the first round, which has the usage, by node ID.
	firstResponses map[uint32]*adminpb.StoreStatus
	// stores holds the reports of the last round, by node ID.
	stores      map[uint32]*adminpb.StoreStatus
	finalSets   []replicaSet
	pendingSets []replicaSet
}

// replicaSet is groups with the same members, of which the same ones count.
type replicaSet struct {
	isServing bool
	cellID    uint32
	members   []*replicationpb.MemberReport
	// countedMembers has bit i set if the leader reports members[i] as caught up, and that very store
	// reports its replica as ready.
	countedMembers uint64
	groupCount     int
	// spans is empty if the first round settled the survey.
	spans []*Span
}

// replicaID identifies the replica of a group on a store.
type replicaID struct{ storeID, groupID uint64 }

// IsSettled reports whether every key is served, and another round would count no further voter.
func (s *Survey) IsSettled() bool { return s.isSettled }

// NextRequest returns the request of the next round.
func (s *Survey) NextRequest() *replicationpb.ReportRequest {
	if s.roundCount == 0 {
		return &replicationpb.ReportRequest{}
	}
	return &replicationpb.ReportRequest{Spans: findUncoveredSpans(s.finalSets), IncludeFollowers: s.roundCount > 1}
}

// AddRound takes the responses to NextRequest, by node ID.
func (s *Survey) AddRound(responses map[uint32]*adminpb.StoreStatus) {
	s.roundCount++
	s.stores = responses
	if s.roundCount == 1 {
		s.firstResponses = responses
		s.addTotals()
		return
	}
	unready := s.findUnreadyReplicas()
	earlierSets := s.pendingSets
	s.pendingSets = nil
	for _, store := range s.stores {
		for _, reported := range store.Report.ReplicaSets {
			for _, set := range s.divideByReadiness(reported, unready) {
				if s.isFinal(set) {
					s.finalSets = append(s.finalSets, set)
				} else {
					s.pendingSets = append(s.pendingSets, set)
				}
			}
		}
	}
	s.retainEarlierReports(earlierSets, unready)
	gaps := findUncoveredSpans(s.finalSets)
	s.isSettled = len(gaps) == 0
	s.pendingSets = slices.DeleteFunc(s.pendingSets, func(set replicaSet) bool { return !set.overlapsAny(gaps) })
}

// retainEarlierReports keeps a group's report with a quorum from earlierSets, if this round has no leader of that
// group, or one that counts fewer of the same members. No group is final while a returned voter catches up, so a
// leadership transfer in the last round would otherwise appear as a lost quorum. A retained report describes one
// instant of the survey, without the members whose stores have since failed to respond or are unready.
// See journal/bug-health-was-critical-after-a-site-returned.md.
func (s *Survey) retainEarlierReports(earlierSets []replicaSet, unready map[replicaID]bool) {
	retained := map[uint64]replicaSet{}
	for _, set := range earlierSets {
		for _, span := range set.spans {
			group := set.withSpans([]*Span{span})
			for index, member := range group.members {
				if !s.hasResponded(member) || unready[replicaID{member.StoreId, span.GroupId}] {
					group.countedMembers &^= 1 << index
				}
			}
			if group.isServing && group.countVoters(group.isCounted) >= quorumSize {
				retained[span.GroupId] = group
			}
		}
	}
	for index, set := range s.pendingSets {
		if !set.isServing {
			continue
		}
		s.pendingSets[index] = set.withSpans(slices.DeleteFunc(set.spans, func(span *Span) bool {
			earlier, exists := retained[span.GroupId]
			if exists && earlier.hasSameMembers(set) && earlier.countVoters(earlier.isCounted) > set.countVoters(set.isCounted) {
				return true
			}
			delete(retained, span.GroupId)
			return false
		}))
	}
	s.pendingSets = slices.AppendSeq(s.pendingSets, maps.Values(retained))
}

// addTotals settles the survey with the first round, or discards that round.
func (s *Survey) addTotals() {
	var sets []replicaSet
	var boundaryDigest uint64
	for _, store := range s.stores {
		if len(store.Report.Unready) > 0 {
			return
		}
		for _, reported := range store.Report.ReplicaSets {
			set := s.newReplicaSet(reported)
			if !s.isFinal(set) {
				return
			}
			set.groupCount = int(reported.GroupCount)
			sets = append(sets, set)
			boundaryDigest += reported.BoundaryDigest
		}
	}
	if boundaryDigest == new(Span).ComputeBoundaryDigest() {
		s.finalSets = sets
		s.isSettled = true
	}
}

func (s *Survey) findUnreadyReplicas() map[replicaID]bool {
	unready := map[replicaID]bool{}
	for _, store := range s.stores {
		for _, replicas := range store.Report.Unready {
			for _, groupID := range replicas.GroupIds {
				unready[replicaID{store.Report.StoreId, groupID}] = true
			}
		}
	}
	return unready
}

// hasResponded reports whether member's store, and not another one on its node, is in the last round
// and is not shutting down.
func (s *Survey) hasResponded(member *replicationpb.MemberReport) bool {
	store := s.stores[member.NodeId]
	return !store.GetIsStopping() && store.GetReport().GetStoreId() == member.StoreId
}

// newReplicaSet returns a set without groups, on the assumption that every replica is ready.
func (s *Survey) newReplicaSet(reported *replicationpb.ReplicaSetReport) replicaSet {
	set := replicaSet{isServing: reported.IsServing, cellID: reported.CellId, members: reported.Members}
	for index, member := range reported.Members {
		if member.IsCaughtUp && s.hasResponded(member) {
			set.countedMembers |= 1 << index
		}
	}
	return set
}

// divideByReadiness returns the groups of reported, by their countedMembers.
func (s *Survey) divideByReadiness(reported *replicationpb.ReplicaSetReport, unready map[replicaID]bool) map[uint64]replicaSet {
	sets := map[uint64]replicaSet{}
	allReady := s.newReplicaSet(reported)
	for _, span := range reported.Groups {
		set := allReady
		for index, member := range reported.Members {
			if unready[replicaID{member.StoreId, span.GroupId}] {
				set.countedMembers &^= 1 << index
			}
		}
		sets[set.countedMembers] = set.withSpans(append(sets[set.countedMembers].spans, span))
	}
	return sets
}

func (s *Survey) isFinal(set replicaSet) bool {
	for index, member := range set.members {
		if member.Role != replicationpb.Role_ROLE_LEARNER && s.hasResponded(member) && !set.isCounted(index) {
			return false
		}
	}
	return set.isServing
}

func (s *Survey) listServingSets() []replicaSet {
	return slices.DeleteFunc(slices.Concat(s.finalSets, s.pendingSets), func(set replicaSet) bool { return !set.isServing })
}

// listStalledSets returns the followers' reports on the keys that no group serves, and those of leaders that count no
// quorum. A leader outlasts a quick restart of its voters, although they ignore it until their term polls end.
func (s *Survey) listStalledSets() []replicaSet {
	unserved := s.FindUnservedSpans()
	return slices.DeleteFunc(slices.Clone(s.pendingSets), func(set replicaSet) bool {
		lacksQuorum := set.isServing && set.countVoters(set.isCounted) < quorumSize
		return !lacksQuorum && !set.overlapsAny(unserved)
	})
}

// FindUnservedSpans returns the keys for which no store reported a serving leader.
func (s *Survey) FindUnservedSpans() []*Span {
	if s.isSettled {
		return nil
	}
	return findUncoveredSpans(s.listServingSets())
}

// FindLostSpans returns the keys of which no responding store has any replica. It returns nil
// until a round has included followers.
func (s *Survey) FindLostSpans() []*Span {
	if s.isSettled || s.roundCount <= 2 {
		return nil
	}
	return findUncoveredSpans(slices.Concat(s.finalSets, s.pendingSets))
}

// countServingGroups counts a group once, even if two leaders reported it.
func (s *Survey) countServingGroups() int {
	unlistedCount := 0
	groupIDs := map[uint64]bool{}
	for _, set := range s.listServingSets() {
		unlistedCount += set.groupCount - len(set.spans)
		for _, span := range set.spans {
			groupIDs[span.GroupId] = true
		}
	}
	return unlistedCount + len(groupIDs)
}

// hasMember reports whether any reported group has a voter or a learner on nodeID.
func (s *Survey) hasMember(nodeID uint32) bool {
	hasMember := func(set replicaSet) bool { return set.hasMember(nodeID) }
	return slices.ContainsFunc(s.finalSets, hasMember) || slices.ContainsFunc(s.pendingSets, hasMember)
}

func findUncoveredSpans(sets []replicaSet) []*Span {
	var spans []*Span
	for _, set := range sets {
		spans = append(spans, set.spans...)
	}
	return findGaps(spans)
}

func (r replicaSet) isCounted(memberIndex int) bool { return r.countedMembers>>memberIndex&1 != 0 }

func (r replicaSet) withSpans(spans []*Span) replicaSet {
	r.spans, r.groupCount = spans, len(spans)
	return r
}

func (r replicaSet) hasSameMembers(other replicaSet) bool {
	return slices.EqualFunc(r.members, other.members, func(a, b *replicationpb.MemberReport) bool { return a.StoreId == b.StoreId && a.Role == b.Role })
}

func (r replicaSet) hasMember(nodeID uint32) bool {
	return slices.ContainsFunc(r.members, func(member *replicationpb.MemberReport) bool { return member.NodeId == nodeID })
}

func (r replicaSet) overlapsAny(spans []*Span) bool {
	return slices.ContainsFunc(r.spans, func(span *Span) bool { return span.OverlapsAny(spans) })
}
