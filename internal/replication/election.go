package replication

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// campaigner decides when a replica abandons its leader and campaigns.
type campaigner struct {
	replica *replica
	// activeEndTick is when the group counts as idle, unless its leader sends more entries or reads.
	activeEndTick uint64
	// isCampaignUrgent makes campaignTicks count round trips, until there is a leader or the group is idle.
	isCampaignUrgent bool
	// hasWithdrawn makes a pre-candidate ignore the pre-votes of its current campaign. See resolveRivalry.
	hasWithdrawn bool
	// lastLeaderTerm is the last term whose leader the replica knew, and lastLeaderNodeID is that leader.
	lastLeaderTerm   uint64
	lastLeaderNodeID uint32
	// transferTerm is the last term that a leadership transfer has started.
	transferTerm uint64
	// reportedPositions holds, by replica ID, the log positions of followers that suspect the leader.
	// They are valid until reportEndTick.
	reportedPositions map[uint64]logstore.Position
	reportEndTick     uint64
	// campaignTicks counts down to the next campaign while there is no leader.
	campaignTicks int
	holdDown      holdDown
	longerLog     longerLog
	// suspicionTicks, if positive, counts down the time that the leader has to answer a probe.
	suspicionTicks int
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
	r := c.replica
	failStoreOnError(r.node.ForgetLeader())
	r.drainReady()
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
	r.successorNodeID, c.hasWithdrawn = 0, false
	if !r.may(canCampaign) || r.descriptor.FindReplica(r.id).Role == pb.Role_ROLE_LEARNER {
		r.probeMembers()
	} else {
		failStoreOnError(r.node.Campaign())
		r.drainReady()
	}
	c.postponeCampaign()
	if c.isCampaignUrgent && r.role == raft.StatePreCandidate {
		c.campaignTicks = campaignStaggerTicks // voters ignore a request until they suspect the leader too
	}
	if !r.canReachQuorum() {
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
	if string(request.Context) == transferVoteContext {
		c.transferTerm = request.Term
	}
	switch {
	case r.leader != nil:
		r.resynchronizeFollower(request.FromReplicaId, false)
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
	willRefuse := r.log.LastPosition().IsAheadOf(logstore.Position{Index: request.Index, Term: request.LogTerm})
	hasWonPreVote := raftpb.MessageType(request.RaftType) == raftpb.MsgVote
	if !hasWonPreVote && c.resolveRivalry(request) {
		return
	}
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

// resolveRivalry decides between two urgent campaigns for one term whose pre-vote requests have crossed, and reports whether the
// local one prevails. Raft lets both pass the pre-vote and split the votes. The longer log prevails, and then the lower replica ID.
func (c *campaigner) resolveRivalry(preVote *pb.Message) (prevails bool) {
	r := c.replica
	if !c.isCampaignUrgent || r.role != raft.StatePreCandidate || preVote.Term != r.hardState.Term+1 || c.hasWithdrawn {
		return false
	}
	order := r.log.LastPosition().Compare(logstore.Position{Index: preVote.Index, Term: preVote.LogTerm})
	c.hasWithdrawn = order < 0 || order == 0 && r.id > preVote.FromReplicaId
	return !c.hasWithdrawn
}
