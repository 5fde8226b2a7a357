package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// SetCell commits a new cell ID, with the errors of Split. The leader then moves the replicas to
// Application.DesiredVoters.
func (h *Host) SetCell(ctx context.Context, descriptor *Descriptor, cellID uint32) error {
	return h.executeHostCommand(ctx, descriptor.GroupId,
		&pb.HostCommand{ExpectedGeneration: descriptor.Generation, Operation: &pb.HostCommand_SetCellId{SetCellId: cellID}})
}

func (a *applier) applyCellChange(entry *raftpb.Entry, cellID uint32) {
	r := a.replica
	batch := a.newHostCommandBatch()
	next := a.makeNextDescriptor(entry)
	next.CellId = cellID
	batch.SetDescriptor(next)
	a.commitHostCommand(entry, batch)
	r.publishStatus()
	if r.leader != nil {
		r.leader.reconcileMembership()
	}
}

// reconcileMembership proposes the next step towards the desired voters: add learners, swap them
// with voters of their sites in a joint configuration, leave it. It keeps no state between steps,
// so any leader can continue.
func (l *leaderState) reconcileMembership() {
	r := l.replica
	// Raft refuses a configuration change until the entries of earlier terms are applied.
	if l.isReconfiguring || l.transferTicks > 0 || r.applied.Term != r.hardState.Term || !r.may(canServe) {
		return
	}
	var next *pb.Reconfiguration
	switch {
	case !isJoint(r.descriptor):
		next = planReconfiguration(r.descriptor, l.findDesiredVoters(), r.host.peerTable.findLiveStoreID,
			func(learner *pb.Replica) bool {
				return l.getFollower(learner.ReplicaId).isCaughtUp && l.isKnownConfirmed(learner)
			})
		l.pollUnconfirmedLearners()
	case election.IsIncomingVoter(r.descriptor.FindReplica(r.id)):
		next = planJointExit(r.descriptor)
	default:
		r.wake()
		l.transferToSuccessor()
	}
	if next != nil {
		l.isReconfiguring = true
		command := &pb.HostCommand{ExpectedGeneration: r.descriptor.Generation, Operation: &pb.HostCommand_Reconfiguration{Reconfiguration: next}}
		r.requests.proposeHostCommand(command, func(any, error) { l.isReconfiguring = false })
	}
}

// isKnownConfirmed reports whether the live member has shown the leader that its present run is confirmed. With a
// site and one more voter down, an election needs five confirmed voters, and only a leader can confirm one.
func (l *leaderState) isKnownConfirmed(member *pb.Replica) bool {
	return l.getFollower(member.ReplicaId).confirmedRunID == l.replica.host.peerTable.peers[member.NodeId].runID
}

// pollUnconfirmedLearners sends the request of a quorum read, which a learner answers only once it is confirmed and compared.
func (l *leaderState) pollUnconfirmedLearners() {
	r := l.replica
	for _, member := range r.descriptor.Replicas {
		if member.Role == pb.Role_ROLE_LEARNER && r.host.peerTable.isMemberLive(member) && !l.isKnownConfirmed(member) {
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_POSITION_REQUEST})
			r.wake()
		}
	}
}

// recordConfirmedRun takes the sender of a position response.
func (r *replica) recordConfirmedRun(replicaID uint64) {
	if r.leader == nil {
		return
	}
	if p := r.host.peerTable.peers[r.findNodeID(replicaID)]; p != nil {
		r.leader.getFollower(replicaID).confirmedRunID = p.runID
	}
}

// findDesiredVoters returns the application's choice if it is valid, and otherwise the nodes of the
// present voters, whose stores may still need to be replaced.
func (l *leaderState) findDesiredVoters() []Member {
	r := l.replica
	desired := r.host.config.Application.DesiredVoters(r.descriptor)
	present := make([]Member, 0, len(r.descriptor.Replicas))
	for _, member := range r.descriptor.Replicas {
		if member.Role == pb.Role_ROLE_VOTER {
			present = append(present, Member{NodeID: member.NodeId, Site: int(member.Site)})
		}
	}
	if slices.Equal(desired, present) || !hasDistinctNodes(desired) || !hasSameSiteCounts(desired, present) {
		return present
	}
	for _, member := range desired {
		r.host.peerTable.subscribeToPeer(member.NodeID)
	}
	return desired
}

func hasDistinctNodes(members []Member) bool {
	for i, member := range members {
		if member.NodeID == 0 || slices.ContainsFunc(members[:i], func(other Member) bool { return other.NodeID == member.NodeID }) {
			return false
		}
	}
	return true
}

func hasSameSiteCounts(first, second []Member) bool {
	differences := map[int]int{}
	for _, member := range first {
		differences[member.Site]++
	}
	for _, member := range second {
		if differences[member.Site]--; differences[member.Site] < 0 {
			return false
		}
	}
	return len(first) == len(second)
}

// planReconfiguration returns the next configuration of a group that is not joint, or nil.
// findLiveStoreID returns 0 for a node that is not live.
func planReconfiguration(
	descriptor *Descriptor, desired []Member, findLiveStoreID func(nodeID uint32) uint64, canPromote func(learner *pb.Replica) bool,
) *pb.Reconfiguration {
	isDesired := func(member *pb.Replica) bool {
		storeID := findLiveStoreID(member.NodeId)
		return slices.Contains(desired, Member{NodeID: member.NodeId, Site: int(member.Site)}) && (storeID == 0 || storeID == member.StoreId)
	}
	replicas := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member *pb.Replica) bool {
		return member.Role == pb.Role_ROLE_LEARNER && !isDesired(member)
	})
	next := &pb.Reconfiguration{Replicas: replicas, NextReplicaId: descriptor.NextReplicaId}
	for _, member := range desired {
		storeID := findLiveStoreID(member.NodeID)
		if storeID != 0 && !slices.ContainsFunc(descriptor.Replicas, func(other *pb.Replica) bool { return other.StoreId == storeID }) {
			next.Replicas = append(next.Replicas, &pb.Replica{
				ReplicaId: next.NextReplicaId, NodeId: member.NodeID, StoreId: storeID, Site: uint32(member.Site), Role: pb.Role_ROLE_LEARNER,
			})
			next.NextReplicaId++
		}
	}
	if !slices.Equal(next.Replicas, descriptor.Replicas) {
		return next
	}
	if !descriptor.IsChangingMembership() {
		return nil
	}

	// All live learners are swapped together, so that a group that moves is never split over cells.
	// Only the replacement of a dead voter does not wait, because another learner may never catch up.
	next = next.CloneVT()
	isLive := func(member *pb.Replica) bool { return findLiveStoreID(member.NodeId) == member.StoreId }
	var learners []*pb.Replica
	isWaiting := false
	for _, member := range next.Replicas {
		if member.Role == pb.Role_ROLE_LEARNER && isLive(member) {
			if !canPromote(member) {
				isWaiting = true
				continue
			}
			learners = append(learners, member)
		}
	}
	// In order of preference: the voter on the learner's own node, which keeps the nodes distinct;
	// a dead voter; any voter that is not desired.
	swapCount := 0
	for _, isReplaceable := range []func(learner, voter *pb.Replica) bool{
		func(learner, voter *pb.Replica) bool { return voter.NodeId == learner.NodeId },
		func(_, voter *pb.Replica) bool { return !isDesired(voter) && !isLive(voter) },
		func(_, voter *pb.Replica) bool { return !isDesired(voter) && !isWaiting },
	} {
		for _, learner := range learners {
			for _, voter := range next.Replicas {
				if learner.Role == pb.Role_ROLE_LEARNER && voter.Role == pb.Role_ROLE_VOTER && voter.Site == learner.Site && isReplaceable(learner, voter) {
					learner.Role, voter.Role = pb.Role_ROLE_INCOMING_VOTER, pb.Role_ROLE_OUTGOING_VOTER
					swapCount++
				}
			}
		}
	}
	if swapCount == 0 {
		return nil
	}
	return next
}

func planJointExit(descriptor *Descriptor) *pb.Reconfiguration {
	next := &pb.Reconfiguration{NextReplicaId: descriptor.NextReplicaId}
	for _, member := range descriptor.Replicas {
		if member.Role == pb.Role_ROLE_OUTGOING_VOTER {
			continue
		}
		if member = member.CloneVT(); member.Role == pb.Role_ROLE_INCOMING_VOTER {
			member.Role = pb.Role_ROLE_VOTER
		}
		next.Replicas = append(next.Replicas, member)
	}
	return next
}

// makeConfChange expresses one step of reconcileMembership in Raft's terms. Leaving a joint
// configuration is the empty change.
func makeConfChange(before, after []*pb.Replica) *raftpb.ConfChangeV2 {
	change, previous, next := &raftpb.ConfChangeV2{}, &Descriptor{Replicas: before}, &Descriptor{Replicas: after}
	if isJoint(previous) {
		return change
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	add := func(changeType raftpb.ConfChangeType, member *pb.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(member.ReplicaId)})
	}
	for _, member := range after {
		switch {
		case member.Role == pb.Role_ROLE_INCOMING_VOTER:
			add(raftpb.ConfChangeAddNode, member)
		case member.Role == pb.Role_ROLE_OUTGOING_VOTER:
			add(raftpb.ConfChangeRemoveNode, member)
		case previous.FindReplica(member.ReplicaId) == nil:
			add(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range before {
		if next.FindReplica(member.ReplicaId) == nil {
			add(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return change
}

func (a *applier) applyReconfiguration(entry *raftpb.Entry, reconfiguration *pb.Reconfiguration) {
	r := a.replica
	previous, next := r.descriptor, a.makeNextDescriptor(entry)
	next.Replicas, next.NextReplicaId = reconfiguration.Replicas, reconfiguration.NextReplicaId
	if r.leader != nil {
		r.leader.announceRemovals(next)
	}
	if next.HasRemoved(r.id) {
		r.retire(next)
		return
	}
	batch := a.newHostCommandBatch()
	batch.SetDescriptor(next)
	a.commitHostCommand(entry, batch)
	if change := makeConfChange(previous.Replicas, next.Replicas); isJoint(previous) || isJoint(next) {
		r.node.ApplyConfChange(change)
	} else {
		// Raft would enter a joint configuration for several changes, even of learners only.
		for _, single := range change.Changes {
			r.node.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{single}})
		}
	}
	r.unknownSenders = nil
	r.rememberNode(r.leaderID, r.leaderNodeID)
	r.subscribeToMembers()
	r.drainReady()
	if next.HasRemoved(r.leaderID) {
		r.campaigner.forgetLeader()
	}
	if r.leader != nil {
		r.getLogger().Debug("membership changed", "generation", next.Generation, "voter_node_ids", next.VoterNodeIDs())
		r.wake()
	}
	r.publishStatus()
}
