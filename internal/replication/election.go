package replication

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// tickFollower advances the timers of a replica that does not lead, and reports whether one runs.
func (r *replica) tickFollower() bool {
	if r.leaderID != 0 {
		if r.suspicionTicks == 0 {
			return false
		}
		if r.suspicionTicks--; r.suspicionTicks == 0 {
			r.forgetLeader()
		}
		return true
	}
	if r.campaignTicks--; r.campaignTicks <= 0 {
		r.campaign()
	}
	return true
}

// suspectLeader gives the leader a deadline to show that it still leads. Store liveness cannot
// show that, so every hint to the contrary ends here.
func (r *replica) suspectLeader() {
	if r.leaderID != 0 && r.leader == nil && r.suspicionTicks == 0 {
		r.suspicionTicks = livenessTimeoutTicks
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_PROBE})
		r.wake()
	}
}

func (r *replica) forgetLeader() {
	failStoreOnError(r.node.ForgetLeader())
	r.drainReady()
	r.scheduleFirstCampaign(0)
}

func (r *replica) scheduleFirstCampaign(delayTicks int) {
	r.campaignTicks = r.computeCampaignDelay(delayTicks)
	r.wake()
}

// computeCampaignDelay staggers the live voters, so that votes are not split. The order depends on
// the group, so that the groups of a failed leader spread over the survivors.
func (r *replica) computeCampaignDelay(delayTicks int) int {
	members := r.descriptor.Replicas
	if r.host.declinesLeadership() {
		return delayTicks + len(members)*campaignStaggerTicks/2
	}
	first := int(r.groupID % uint64(len(members)))
	for i := range members {
		member := members[(first+i)%len(members)]
		if member.ReplicaId == r.id {
			break
		}
		if isIncomingVoter(member) && r.host.isMemberLive(member) && !r.host.isPeerSilent(member.NodeId) && !r.host.peers[member.NodeId].declinesLeadership {
			delayTicks += campaignStaggerTicks
		}
	}
	return delayTicks
}

// postponeCampaign leaves time for an election that is in progress.
func (r *replica) postponeCampaign() {
	r.campaignTicks = retryTicks + 1 + rand.IntN(livenessTimeoutTicks)
	r.wake()
}

func (r *replica) campaign() {
	r.successorNodeID = 0
	if r.isDiverged || r.descriptor.FindReplica(r.id).Role == pb.Role_ROLE_LEARNER {
		r.probeMembers()
	} else {
		failStoreOnError(r.node.Campaign())
		r.drainReady()
	}
	r.postponeCampaign()
	if !hasQuorum(r.descriptor, r.host.isMemberLive) {
		r.campaignTicks += requestTimeoutTicks // handlePeerReturn shortens it
	}
}

// probeMembers asks whichever member leads to announce itself.
func (r *replica) probeMembers() { r.broadcast(pb.MessageKind_KIND_PROBE) }

// announceResignation reaches the followers that the next leader cannot: they would trust this
// replica for as long as its store is live, and never learn that the group has removed them.
func (r *replica) announceResignation() { r.broadcast(pb.MessageKind_KIND_RESIGNATION) }

// prepareForVoteRequest decides, before Raft sees a vote request, whether to abandon the leader.
func (r *replica) prepareForVoteRequest(request *pb.Message) {
	switch {
	case r.leader != nil:
		r.resynchronizeFollower(request.FromReplicaId)
		return
	case request.Term <= r.hardState.term:
		return
	case r.leaderID == 0:
	case request.FromReplicaId == r.leaderID:
		// It has stepped down because it hears no quorum, so its campaign is not worth waiting for.
		r.forgetLeader()
		return
	case r.host.isPeerSilent(r.leaderNodeID):
		r.forgetLeader()
	default:
		r.suspectLeader()
		return
	}
	lastIndex := r.log.lastIndex()
	if lastTerm := r.log.findTerm(lastIndex); lastTerm > request.LogTerm || (lastTerm == request.LogTerm && lastIndex > request.Index) {
		// This replica will refuse, so the candidate may lose: the next one must not wait long.
		if r.role == raft.StateFollower {
			r.campaignTicks = min(r.campaignTicks, 2+rand.IntN(retryTicks))
		}
	} else if r.campaignTicks <= retryTicks {
		r.postponeCampaign()
	}
}

// candidacy withholds granted votes from Raft until they are safe to count although one voter may
// have been rolled back. That is the case with
//   - one vote more than a majority, or
//   - a majority of voters that, when asked again after all of them had voted, are confirmed and
//     still hold their vote.
//
// The second round is necessary: a voter can grant its vote while confirmed, lose it in a rollback,
// poll only peers that have not seen the term yet, and help the old leader to commit. A voter that
// restarts after the second round finds the term in its poll. See journal/restart-protocol.md.
type candidacy struct {
	grantedIDs []uint64
	checkNonce uint64
	checkedIDs []uint64
}

func (r *replica) recordVote(response *raftpb.Message) {
	c := r.candidacy
	switch {
	case response.GetReject():
		r.step(response)
		r.drainReady()
		return
	case c == nil || response.GetTerm() != r.hardState.term || slices.Contains(c.grantedIDs, response.GetFrom()):
		return
	}
	c.grantedIDs = append(c.grantedIDs, response.GetFrom())
	c.checkNonce, c.checkedIDs = newRandomID(), nil
	if r.isConfirmed && slices.Contains(c.grantedIDs, r.id) {
		c.checkedIDs = append(c.checkedIDs, r.id)
	}
	if !r.releaseVotesIfSafe() && hasQuorum(r.descriptor, matchReplicaIDs(c.grantedIDs)) {
		for _, voterID := range c.grantedIDs {
			r.send(voterID, &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_REQUEST, Term: r.hardState.term, Nonce: c.checkNonce})
		}
	}
}

func (r *replica) handleVoteCheckRequest(request *pb.Message) {
	if r.isConfirmed && r.hardState.term == request.Term && r.hardState.vote == request.FromReplicaId {
		r.send(request.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_RESPONSE, Term: request.Term, Nonce: request.Nonce})
	}
}

func (r *replica) handleVoteCheckResponse(response *pb.Message) {
	if c := r.candidacy; c != nil && response.Nonce == c.checkNonce {
		c.checkedIDs = append(c.checkedIDs, response.FromReplicaId)
		r.releaseVotesIfSafe()
	}
}

func (r *replica) releaseVotesIfSafe() bool {
	c := r.candidacy
	// A leader whose own vote is not durable could be elected again in the same term after a crash.
	isSafe := slices.Contains(c.grantedIDs, r.id) && holdsInBothHalves(func(voters voterSet) bool {
		grantedCount, voterCount := voters.count(r.descriptor, matchReplicaIDs(c.grantedIDs))
		checkedCount, _ := voters.count(r.descriptor, matchReplicaIDs(c.checkedIDs))
		majority := computeMajority(voterCount)
		return grantedCount >= min(majority+1, voterCount) || checkedCount >= majority
	})
	if isSafe {
		r.grantVotes(c.grantedIDs)
	}
	return isSafe
}

// grantVotes tells Raft that voterIDs have voted for this replica in its current term.
func (r *replica) grantVotes(voterIDs []uint64) {
	for _, voterID := range voterIDs {
		r.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &voterID, Term: new(r.hardState.term)})
	}
	r.drainReady()
}

func matchReplicaIDs(replicaIDs []uint64) func(*pb.Replica) bool {
	return func(member *pb.Replica) bool { return slices.Contains(replicaIDs, member.ReplicaId) }
}
