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

// voter passes term polls, votes and confirmations between Raft, the peers and the election machine.
type voter struct {
	replica *replica
	// voteRequestNonce is the nonce of the last vote request that Raft was given.
	voteRequestNonce uint64
}

// tickFollower advances the timers of a replica that does not lead, and reports whether one runs.
func (c *campaigner) tickFollower() bool {
	if c.replica.leaderID != 0 {
		if c.suspicionTicks == 0 {
			return false
		}
		c.suspicionTicks--
		if c.suspicionTicks == 0 {
			c.forgetLeader()
		}
		return true
	}
	if c.isCampaignUrgent {
		return true
	}
	c.campaignTicks--
	if c.campaignTicks <= 0 && !c.deferCampaign() {
		c.campaign()
	}
	return true
}

// suspectLeader gives the leader a deadline to show that it still leads. Store liveness cannot
// show that, so every hint to the contrary ends here.
func (c *campaigner) suspectLeader() {
	r := c.replica
	if r.leaderID != 0 && r.leader == nil && c.suspicionTicks == 0 {
		c.suspicionTicks = liveness.TimeoutTicks
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_PROBE})
		r.wake()
		c.pingLeader()
	}
}

func (c *campaigner) forgetLeader() {
	failStoreOnError(c.replica.node.ForgetLeader())
	c.replica.drainReady()
	c.scheduleFirstCampaign(0)
}

func (c *campaigner) scheduleFirstCampaign(delayTicks int) {
	c.campaignTicks = c.computeCampaignDelay(delayTicks)
	c.isCampaignUrgent = false
	c.replica.wake()
}

// computeCampaignDelay staggers the live voters, so that votes are not split. Longer logs come first.
// Otherwise the order depends on the group, so that the groups of a failed leader spread over the survivors.
func (c *campaigner) computeCampaignDelay(delayTicks int) int {
	r := c.replica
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
		if order := c.compareReportedPosition(member.ReplicaId); order < 0 || order == 0 && hasPassedSelf {
			continue
		}
		if election.IsIncomingVoter(member) && r.host.peerTable.isMemberLive(member) && !r.host.peerTable.isPeerSilent(member.NodeId) && !r.host.peerTable.peers[member.NodeId].declinesLeadership {
			delayTicks += campaignStaggerTicks
		}
	}
	return delayTicks
}

// postponeCampaign leaves time for an election that is in progress.
func (c *campaigner) postponeCampaign() {
	c.campaignTicks = retryTicks + 1 + rand.IntN(liveness.TimeoutTicks)
	c.replica.wake()
}

func (c *campaigner) campaign() {
	r := c.replica
	r.successorNodeID = 0
	if !r.state.has(canApply) || r.descriptor.FindReplica(r.id).Role == pb.Role_ROLE_LEARNER {
		r.probeMembers()
	} else {
		failStoreOnError(r.node.Campaign())
		r.drainReady()
	}
	c.postponeCampaign()
	if c.isCampaignUrgent && r.role == raft.StatePreCandidate {
		c.campaignTicks = campaignStaggerTicks // voters ignore a request until they suspect the leader too
	}
	if !election.HasQuorum(r.descriptor, r.host.peerTable.isMemberLive) {
		c.campaignTicks += requestTimeoutTicks // handlePeerReturn shortens it
	}
}

// probeMembers asks whichever member leads to announce itself.
func (r *replica) probeMembers() { r.broadcast(pb.MessageKind_KIND_PROBE) }

// broadcastStepDown reaches the followers that the next leader cannot: they would trust this
// replica for as long as its store is live, and never learn that the group has removed them.
func (r *replica) broadcastStepDown() { r.broadcast(pb.MessageKind_KIND_STEP_DOWN) }

// prepareForVoteRequest decides, before Raft sees a vote request, whether to abandon the leader.
func (c *campaigner) prepareForVoteRequest(request *pb.Message) {
	r := c.replica
	r.voter.voteRequestNonce = request.Nonce
	switch {
	case r.leader != nil:
		r.resynchronizeFollower(request.FromReplicaId)
		return
	case request.Term <= r.hardState.Term:
		return
	case r.leaderID == 0:
	case request.FromReplicaId == r.leaderID:
		// It has stepped down because it hears no quorum, so its campaign is not worth waiting for.
		c.forgetLeader()
		return
	case r.host.peerTable.isPeerSilent(r.leaderNodeID):
		c.forgetLeader()
		c.expediteCampaign()
	default:
		c.suspectLeader()
		return
	}
	willRefuse := r.log.LastPosition().IsAheadOf(pb.Position{Index: request.Index, Term: request.LogTerm})
	hasWonPreVote := raftpb.MessageType(request.RaftType) == raftpb.MsgVote
	switch {
	case c.isCampaignUrgent && (hasWonPreVote || !willRefuse):
		c.postponeCampaign()
	case willRefuse && r.role == raft.StateFollower:
		// The candidate may lose, so the next one must not wait long. Two ticks show whether it has.
		c.campaignTicks = min(c.campaignTicks, 2+c.computeCampaignDelay(0)/campaignStaggerTicks)
	case !willRefuse && c.campaignTicks <= retryTicks:
		c.postponeCampaign()
	}
}

func (v *voter) getVote() election.Vote {
	return election.Vote{Term: v.replica.hardState.Term, CandidateID: v.replica.hardState.Vote}
}

func (v *voter) getLocalState() election.LocalState {
	return election.LocalState{Descriptor: v.replica.descriptor, Vote: v.getVote(), IsStoreProved: v.replica.host.IsStoreProved()}
}

// handleVoteResponse passes a rejection to Raft, and a granted vote to the election machine.
func (v *voter) handleVoteResponse(response *pb.Message) {
	r := v.replica
	if response.Reject {
		r.step(decodeRaftMessage(response))
		r.drainReady()
		return
	}
	v.applyTally(r.election.RecordVote(response, v.getLocalState()))
}

// attachVoteNonces makes Raft's responses to a vote request repeat its nonce, which their contexts
// hold until they are sent. Raft's output is drained after every vote request, so that a response
// among responses belongs to the last one.
func (v *voter) attachVoteNonces(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgVoteResp {
			response.Context = binary.BigEndian.AppendUint64(nil, v.voteRequestNonce)
		}
	}
}

func (v *voter) handleVoteCheckRequest(request *pb.Message) {
	if response := v.replica.election.HandleVoteCheckRequest(request, v.getLocalState()); response != nil {
		v.replica.send(request.FromReplicaId, response)
	}
}

func (v *voter) handleVoteCheckResponse(response *pb.Message) {
	v.applyTally(v.replica.election.HandleVoteCheckResponse(response, v.getLocalState()))
}

func (v *voter) applyTally(tally election.Tally) {
	r := v.replica
	switch {
	case tally.IsElected:
		for _, voterID := range tally.VoterIDs {
			r.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &voterID, Term: new(r.hardState.Term)})
		}
		r.drainReady()
	case tally.CheckRequest != nil:
		for _, voterID := range tally.VoterIDs {
			r.send(voterID, tally.CheckRequest.CloneVT())
		}
	}
}
