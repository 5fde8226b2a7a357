package replication

import (
	"encoding/binary"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/liveness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// tickFollower advances the timers of a replica that does not lead, and reports whether one runs.
func (r *replica) tickFollower() bool {
	if r.leaderID != 0 {
		if r.suspicionTicks == 0 {
			return false
		}
		r.suspicionTicks--
		if r.suspicionTicks == 0 {
			r.forgetLeader()
		}
		return true
	}
	if r.isCampaignUrgent {
		return true
	}
	r.campaignTicks--
	if r.campaignTicks <= 0 && !r.deferCampaign() {
		r.campaign()
	}
	return true
}

// suspectLeader gives the leader a deadline to show that it still leads. Store liveness cannot
// show that, so every hint to the contrary ends here.
func (r *replica) suspectLeader() {
	if r.leaderID != 0 && r.leader == nil && r.suspicionTicks == 0 {
		r.suspicionTicks = liveness.TimeoutTicks
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_PROBE})
		r.wake()
		r.pingLeader()
	}
}

func (r *replica) forgetLeader() {
	failStoreOnError(r.node.ForgetLeader())
	r.drainReady()
	r.scheduleFirstCampaign(0)
}

func (r *replica) scheduleFirstCampaign(delayTicks int) {
	r.campaignTicks = r.computeCampaignDelay(delayTicks)
	r.isCampaignUrgent = false
	r.wake()
}

// computeCampaignDelay staggers the live voters, so that votes are not split. Longer logs come first.
// Otherwise the order depends on the group, so that the groups of a failed leader spread over the survivors.
func (r *replica) computeCampaignDelay(delayTicks int) int {
	members := r.descriptor.Replicas
	if r.host.declinesLeadership() {
		return delayTicks + len(members)*campaignStaggerTicks/2
	}
	first := int(r.groupID % uint64(len(members)))
	hasPassedSelf := false
	for i := range members {
		member := members[(first+i)%len(members)]
		if member.ReplicaId == r.id {
			hasPassedSelf = true
			continue
		}
		if order := r.compareReportedPosition(member.ReplicaId); order < 0 || order == 0 && hasPassedSelf {
			continue
		}
		if election.IsIncomingVoter(member) && r.host.isMemberLive(member) && !r.host.isPeerSilent(member.NodeId) && !r.host.peers[member.NodeId].declinesLeadership {
			delayTicks += campaignStaggerTicks
		}
	}
	return delayTicks
}

// postponeCampaign leaves time for an election that is in progress.
func (r *replica) postponeCampaign() {
	r.campaignTicks = retryTicks + 1 + rand.IntN(liveness.TimeoutTicks)
	r.wake()
}

func (r *replica) campaign() {
	r.successorNodeID = 0
	if !r.may(canCampaign) || r.descriptor.FindReplica(r.id).Role == pb.Role_ROLE_LEARNER {
		r.probeMembers()
	} else {
		failStoreOnError(r.node.Campaign())
		r.drainReady()
	}
	r.postponeCampaign()
	if r.isCampaignUrgent && r.role == raft.StatePreCandidate {
		r.campaignTicks = campaignStaggerTicks // voters ignore a request until they suspect the leader too
	}
	if !r.canReachQuorum() {
		r.campaignTicks += requestTimeoutTicks // handlePeerReturn shortens it
	}
}

// probeMembers asks whichever member leads to announce itself.
func (r *replica) probeMembers() { r.broadcast(pb.MessageKind_KIND_PROBE) }

// broadcastStepDown reaches the followers that the next leader cannot: they would trust this
// replica for as long as its store is live, and never learn that the group has removed them.
func (r *replica) broadcastStepDown() { r.broadcast(pb.MessageKind_KIND_STEP_DOWN) }

// prepareForVoteRequest decides, before Raft sees a vote request, whether to abandon the leader.
func (r *replica) prepareForVoteRequest(request *pb.Message) {
	r.voteRequestNonce = request.Nonce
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
		r.expediteCampaign()
	default:
		r.suspectLeader()
		return
	}
	willRefuse := r.log.lastPosition().isAheadOf(logPosition{request.Index, request.LogTerm})
	hasWonPreVote := raftpb.MessageType(request.RaftType) == raftpb.MsgVote
	switch {
	case r.isCampaignUrgent && (hasWonPreVote || !willRefuse):
		r.postponeCampaign()
	case willRefuse && r.role == raft.StateFollower:
		// The candidate may lose, so the next one must not wait long. Two ticks show whether it has.
		r.campaignTicks = min(r.campaignTicks, 2+r.computeCampaignDelay(0)/campaignStaggerTicks)
	case !willRefuse && r.campaignTicks <= retryTicks:
		r.postponeCampaign()
	}
}

func (r *replica) getVote() election.Vote {
	return election.Vote{Term: r.hardState.term, CandidateID: r.hardState.vote}
}

func (r *replica) getLocalState() election.LocalState {
	return election.LocalState{Descriptor: r.descriptor, Vote: r.getVote(), IsStoreProved: r.isProved()}
}

// handleVoteResponse passes a rejection to Raft, and a granted vote to the election machine.
func (r *replica) handleVoteResponse(response *pb.Message) {
	if response.Reject {
		r.step(decodeRaftMessage(response))
		r.drainReady()
		return
	}
	r.applyTally(r.election.RecordVote(response, r.getLocalState()))
}

// attachVoteNonces makes Raft's responses to a vote request repeat its nonce, which their contexts
// hold until they are sent. Raft's output is drained after every vote request, so that a response
// among responses belongs to the last one.
func (r *replica) attachVoteNonces(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgVoteResp {
			response.Context = binary.BigEndian.AppendUint64(nil, r.voteRequestNonce)
		}
	}
}

func (r *replica) handleVoteCheckRequest(request *pb.Message) {
	if response := r.election.HandleVoteCheckRequest(request, r.getLocalState()); response != nil {
		r.send(request.FromReplicaId, response)
	}
}

func (r *replica) handleVoteCheckResponse(response *pb.Message) {
	r.applyTally(r.election.HandleVoteCheckResponse(response, r.getLocalState()))
}

func (r *replica) applyTally(tally election.Tally) {
	switch {
	case tally.IsElected:
		for _, voterID := range tally.VoterIDs {
			r.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &voterID, Term: new(r.hardState.term)})
		}
		r.drainReady()
	case tally.CheckRequest != nil:
		for _, voterID := range tally.VoterIDs {
			r.send(voterID, tally.CheckRequest.CloneVT())
		}
	}
}
