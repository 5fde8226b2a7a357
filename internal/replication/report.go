package replication

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// replicaEvidence is the state of one replica that a report needs. The event loop only copies it;
// the caller's goroutine hashes and aggregates.
type replicaEvidence struct {
	descriptor    *Descriptor
	unreadyReason pb.UnreadyReplicas_Reason
	isServing     bool
	commitIndex   uint64
	// caughtUpMembers has bit i set if descriptor.Replicas[i] is caught up. It is zero unless isServing.
	caughtUpMembers uint64
}

// Report describes what the store holds, aggregated by replica set. It wakes no replica.
func (h *Host) Report(request *pb.ReportRequest) (*pb.StoreReport, error) {
	var isRolledBack bool
	replicas, err := callOnLoop(h, func() ([]replicaEvidence, error) {
		isRolledBack = h.witness.evidence.state.IsRolledBack
		replicas := make([]replicaEvidence, len(h.replicaTable.ordered))
		for index, r := range h.replicaTable.ordered {
			replicas[index] = r.collectEvidence()
		}
		return replicas, nil
	})
	if err != nil {
		return nil, err
	}
	return &pb.StoreReport{
		StoreId: h.StoreID(), IsSpaceLow: h.IsSpaceLow(), IsRolledBack: isRolledBack,
		ReplicaSets: aggregateReplicaSets(replicas, request), Unready: listUnreadyReplicas(replicas), WitnessSets: h.nodeWitnesses.ListSets(),
	}, nil
}

func (r *replica) collectEvidence() replicaEvidence {
	evidence := replicaEvidence{descriptor: r.descriptor, unreadyReason: r.findUnreadyReason()}
	evidence.isServing = r.leader != nil && evidence.unreadyReason == pb.UnreadyReplicas_NONE
	if !evidence.isServing {
		return evidence
	}
	// Before its first commit, a new leader may not know of all commits of its predecessor.
	if r.log.FindTerm(r.hardState.Commit) == r.hardState.Term {
		evidence.commitIndex = r.hardState.Commit
	}
	for index, member := range r.descriptor.Replicas {
		if member.ReplicaId == r.id || r.leader.isFollowerCurrent(member) {
			evidence.caughtUpMembers |= 1 << index
		}
	}
	return evidence
}

func (r *replica) findUnreadyReason() pb.UnreadyReplicas_Reason {
	status, isPublished := r.getStatus()
	switch {
	case status.IsContradicted:
		return pb.UnreadyReplicas_CONTRADICTED
	case r.isDiverged:
		return pb.UnreadyReplicas_DIVERGED
	case !isPublished:
		return pb.UnreadyReplicas_REFILLING
	case !r.election.IsConfirmed() || r.host.pins.isSuspended() || len(r.host.nodeWitnesses.ListBlockingNodes()) > 0:
		return pb.UnreadyReplicas_UNCONFIRMED
	case !status.IsVerified:
		return pb.UnreadyReplicas_UNVERIFIED
	case r.leaderID == 0:
		return pb.UnreadyReplicas_LEADERLESS
	}
	return pb.UnreadyReplicas_NONE
}

// isFollowerCurrent reports whether the current run of member's store has answered this leader and
// has acknowledged nearly all of its log.
func (l *leaderState) isFollowerCurrent(member *pb.Replica) bool {
	r := l.replica
	follower := l.getFollower(member.ReplicaId)
	if !r.host.peerTable.isMemberLive(member) || follower.isRegressed || r.snapshots.isSnapshotPending(member.ReplicaId) {
		return false
	}
	return follower.hasAnswered && follower.matchIndex > 0 && l.isNearLogEnd(follower.matchIndex)
}

func aggregateReplicaSets(replicas []replicaEvidence, request *pb.ReportRequest) []*pb.ReplicaSetReport {
	var sets []*pb.ReplicaSetReport
	setsByKey := map[string]*pb.ReplicaSetReport{}
	var key []byte
	for _, evidence := range replicas {
		if !evidence.isServing && !request.IncludeFollowers {
			continue
		}
		descriptor := evidence.descriptor
		span := &pb.GroupSpan{GroupId: descriptor.GroupId, StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, CommitIndex: evidence.commitIndex}
		if len(request.Spans) > 0 && !span.OverlapsAny(request.Spans) {
			continue
		}
		key = evidence.appendSetKey(key[:0])
		set := setsByKey[string(key)]
		if set == nil {
			set = evidence.newReplicaSet()
			setsByKey[string(key)] = set
			sets = append(sets, set)
		}
		set.GroupCount++
		set.BoundaryDigest += span.ComputeBoundaryDigest()
		if len(request.Spans) > 0 {
			set.Groups = append(set.Groups, span)
		}
	}
	return sets
}

// appendSetKey appends an encoding of everything that newReplicaSet reads.
func (e replicaEvidence) appendSetKey(key []byte) []byte {
	key = strconv.AppendBool(key, e.isServing)
	key = binary.BigEndian.AppendUint32(key, e.descriptor.CellId)
	key = binary.BigEndian.AppendUint64(key, e.caughtUpMembers)
	for _, member := range e.descriptor.Replicas {
		key = binary.BigEndian.AppendUint64(key, member.StoreId)
		key = append(key, byte(member.Role))
	}
	return key
}

func (e replicaEvidence) newReplicaSet() *pb.ReplicaSetReport {
	set := &pb.ReplicaSetReport{IsServing: e.isServing, CellId: e.descriptor.CellId}
	for index, member := range e.descriptor.Replicas {
		set.Members = append(set.Members, &pb.MemberReport{
			NodeId: member.NodeId, StoreId: member.StoreId, Role: member.Role, IsCaughtUp: e.caughtUpMembers>>index&1 != 0,
		})
	}
	return set
}

func listUnreadyReplicas(replicas []replicaEvidence) []*pb.UnreadyReplicas {
	var lists []*pb.UnreadyReplicas
	for _, evidence := range replicas {
		if evidence.unreadyReason == pb.UnreadyReplicas_NONE {
			continue
		}
		index, found := slices.BinarySearchFunc(lists, evidence.unreadyReason, func(list *pb.UnreadyReplicas, reason pb.UnreadyReplicas_Reason) int {
			return cmp.Compare(list.Reason, reason)
		})
		if !found {
			lists = slices.Insert(lists, index, &pb.UnreadyReplicas{Reason: evidence.unreadyReason})
		}
		lists[index].GroupIds = append(lists[index].GroupIds, evidence.descriptor.GroupId)
	}
	return lists
}
