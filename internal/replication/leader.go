package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/liveness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// leaderState is what the host keeps for the duration of one term's leadership.
type leaderState struct {
	replica    *replica
	leadership Leadership
	followers  map[uint64]*followerState
	window     proposalWindow
	// liveMatchIndex is an index that all live replicas have reached.
	liveMatchIndex uint64
	// isSendingStoredEntries is set while a live follower catches up from the log on disk.
	isSendingStoredEntries bool
	// urgentIndex is the last host command. Followers learn of its commit without delay.
	urgentIndex uint64
	// transferTicks, if positive, counts down a leadership transfer, which holds proposals back.
	transferTicks     int
	needsNewTerm      bool
	isReconfiguring   bool
	unconfirmedNonces map[uint64]uint64
	unstoredAppends   []unstoredAppend
	activity          requestActivity
}

type followerState struct {
	// matchIndex is Raft's Match at the last tick.
	matchIndex uint64
	// commitIndex is the follower's last report, or 0 if it must be contacted.
	commitIndex uint64
	// hasAnswered is set if the follower has reported a commit index since its store last returned, and since it last campaigned.
	hasAnswered bool
	isCaughtUp  bool
	// needsCatchUp is set if the next entry for a live follower is no longer in memory.
	needsCatchUp      bool
	isRegressed       bool
	mayGetEmptyAppend bool
	hasFailedTransfer bool
	// confirmedRunID is the run of the follower's store in which it last answered a position request.
	confirmedRunID uint64
	// isSecondary is set if a quorum of other followers answers sooner.
	isSecondary bool
	// lastAppendIndex is the index that precedes the entries of the last append.
	lastAppendIndex uint64
	// readingEndTick is when the follower no longer counts as serving quorum reads.
	readingEndTick uint64
}

func newLeaderState(r *replica) *leaderState {
	return &leaderState{replica: r, leadership: Leadership{StartTime: time.Now()}, followers: map[uint64]*followerState{}, unconfirmedNonces: map[uint64]uint64{}}
}

func (l *leaderState) getFollower(replicaID uint64) *followerState {
	follower := l.followers[replicaID]
	if follower == nil {
		follower = &followerState{}
		l.followers[replicaID] = follower
	}
	return follower
}

// tickLeader reports whether the leader must stay awake. It becomes quiescent once every live
// follower has the whole log and knows that it is committed.
func (l *leaderState) tickLeader() bool {
	r := l.replica
	if !r.canReachQuorum() {
		l.stepDown()
		return true
	}
	l.updateFollowerProgress()
	if !l.hasQuorumWithoutCatchUp() {
		r.host.loop.catchUp.recordLackOfQuorum()
	}
	isWaiting := l.contactLaggingFollowers()
	l.selectSecondaryFollowers()
	if l.transferTicks > 0 {
		if l.transferTicks--; l.transferTicks == 0 {
			r.node.TransferLeader(r.id) // aborts the transfer
			r.successorNodeID = 0
		}
		return true
	}
	l.proposeConfirmation()
	if mustTransfer := l.needsNewTerm || !r.may(canLead) || r.host.isDraining || r.host.asyncWitnesses.isOutdated.Load(); mustTransfer || l.shouldHandOff() {
		if mustTransfer || !r.campaigner.isHeldDown() {
			l.transferToSuccessor()
		}
		isWaiting = true
	}
	if r.descriptor.IsChangingMembership() {
		l.reconcileMembership()
	}
	return isWaiting
}

// updateFollowerProgress copies Raft's progress, and schedules the snapshots that it requires.
func (l *leaderState) updateFollowerProgress() {
	r := l.replica
	lastIndex := r.log.LastIndex()
	r.replicatedIndex, l.liveMatchIndex = lastIndex, lastIndex
	l.isSendingStoredEntries = false
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replicaID == r.id {
			return
		}
		follower, member := l.getFollower(replicaID), r.descriptor.FindReplica(replicaID)
		follower.matchIndex = progress.Match
		follower.isCaughtUp = progress.State == tracker.StateReplicate && l.isNearLogEnd(progress.Match)
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if !r.host.peerTable.isMemberLive(member) {
			follower.isCaughtUp = false
			return
		}
		follower.needsCatchUp = progress.Next <= max(r.log.EvictedIndex, r.log.Truncated.Index)
		l.liveMatchIndex = min(l.liveMatchIndex, progress.Match)
		if progress.Next <= r.log.Truncated.Index {
			r.snapshots.scheduleSnapshot(member)
		} else if follower.needsCatchUp {
			l.isSendingStoredEntries = true
		}
	})
}

func (l *leaderState) hasQuorumWithoutCatchUp() bool {
	r := l.replica
	peers := &r.host.peerTable
	return election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
		return member.ReplicaId == r.id || peers.isMemberLive(member) && !peers.isPeerSilent(member.NodeId) && !l.getFollower(member.ReplicaId).needsCatchUp
	})
}

func (l *leaderState) contactLaggingFollowers() (hasLaggingFollower bool) {
	r := l.replica
	lastIndex, commitIndex := r.log.LastIndex(), r.hardState.Commit
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaId == r.id || !r.host.peerTable.isMemberLive(member) {
			continue
		}
		if follower := l.getFollower(member.ReplicaId); follower.matchIndex < lastIndex || follower.commitIndex < commitIndex {
			hasLaggingFollower = true
			if !r.snapshots.isSnapshotPending(member.ReplicaId) {
				l.sendHeartbeat(member.ReplicaId)
			}
		}
	}
	return hasLaggingFollower
}

// isNearLogEnd reports whether one round trip can bring a follower from index to the end of the
// log. Under continuous load, a follower in a distant site never comes closer.
func (l *leaderState) isNearLogEnd(index uint64) bool {
	return index >= l.replica.log.FindSuffixStart(maxInflightBytes)
}

// sendHeartbeat contacts one follower. Raft resumes replication when the response arrives.
func (l *leaderState) sendHeartbeat(replicaID uint64) {
	r := l.replica
	follower := l.getFollower(replicaID)
	follower.mayGetEmptyAppend = true
	heartbeat := &pb.Message{
		RaftType: int32(raftpb.MsgHeartbeat), Term: r.hardState.Term, Commit: min(follower.matchIndex, r.hardState.Commit),
	}
	r.history.describeAcknowledgedEntry(heartbeat, follower.matchIndex)
	r.send(replicaID, heartbeat)
}

// resynchronizeFollower contacts a replica that may have lost track of the leader, if this one leads. A probe is no
// evidence against the follower: any campaign of another member causes one.
func (r *replica) resynchronizeFollower(replicaID uint64, isProbe bool) {
	if r.leader != nil && r.descriptor.FindReplica(replicaID) != nil {
		follower := r.leader.getFollower(replicaID)
		follower.commitIndex, follower.hasAnswered = 0, follower.hasAnswered && isProbe
		r.leader.sendHeartbeat(replicaID)
		r.wake()
	}
}

// admitEmptyAppend reports whether to send an append without entries. Raft emits one to every
// follower at every commit, which doubles the traffic; but a follower's reads fetch the commit
// index, so it can wait for the next entries or tick. One per heartbeat passes, to detect lost appends.
func (r *replica) admitEmptyAppend(replicaID uint64) bool {
	if r.leader == nil {
		return false
	}
	follower := r.leader.getFollower(replicaID)
	isAdmitted := follower.mayGetEmptyAppend || follower.commitIndex < r.leader.urgentIndex
	follower.mayGetEmptyAppend = false
	return isAdmitted
}

// stepDown ends the leadership of a replica that cannot hear a quorum. It then campaigns, which
// tells the followers that can still hear it to elect another.
func (l *leaderState) stepDown() {
	r := l.replica
	// The first quorum check clears the followers' activity, and the second finds none.
	for range 2 * raftElectionTimeout {
		if r.node.BasicStatus().RaftState == raft.StateLeader {
			r.node.Tick()
		}
	}
	r.drainReady()
	r.requests.abandonRequests(r.makeNotLeaderError())
	r.campaigner.campaign()
}

// isEligibleSuccessor reports whether member, another replica, is fit to become the leader.
func (l *leaderState) isEligibleSuccessor(member *pb.Replica) bool {
	r := l.replica
	return member.ReplicaId != r.id && election.IsIncomingVoter(member) && r.host.peerTable.isMemberLive(member) &&
		!r.host.peerTable.peers[member.NodeId].declinesLeadership && !l.getFollower(member.ReplicaId).isRegressed
}

// chooseSuccessor returns a replica that can lead and is caught up, or nil. The choice depends on
// the group, to spread a store's leaderships, and avoids replicas that failed to take over.
func (l *leaderState) chooseSuccessor() (successor *pb.Replica) {
	r := l.replica
	members := slices.DeleteFunc(slices.Clone(r.descriptor.Replicas), func(member *pb.Replica) bool { return !l.isEligibleSuccessor(member) })
	if len(members) == 0 {
		return nil
	}
	first := r.groupID % uint64(len(members))
	members = slices.Concat(members[first:], members[:first])
	l.orderSuccessorsOfSlowStore(members)
	for _, member := range members {
		follower := l.getFollower(member.ReplicaId)
		if follower.isCaughtUp && !follower.hasFailedTransfer {
			return member
		}
		if follower.isCaughtUp {
			successor = member
		}
	}
	return successor
}

func (l *leaderState) transferToSuccessor() {
	if successor := l.chooseSuccessor(); successor != nil {
		l.startTransfer(successor)
	}
}

func (l *leaderState) startTransfer(successor *pb.Replica) {
	r := l.replica
	if l.transferTicks > 0 {
		return
	}
	l.transferTicks, r.successorNodeID = liveness.TimeoutTicks, successor.NodeId
	l.getFollower(successor.ReplicaId).hasFailedTransfer = true // success discards the state
	r.node.TransferLeader(successor.ReplicaId)
	r.host.sender.markUrgentOutput(r.host.peerTable.peers[successor.NodeId]) // the transfer waits for its deferred entries
	r.markDirty()
	r.wake()
}

// TransferLeadership asks the voter on nodeID to lead the group. It is best-effort, returns at
// once, and does nothing unless this node leads and nodeID is live and caught up: proposals wait
// for the transfer.
func (h *Host) TransferLeadership(groupID uint64, nodeID uint32) {
	h.inbox.postTask(func() {
		r := h.replicaTable.byGroupID[groupID]
		if r == nil || r.leader == nil {
			return
		}
		r.leader.updateFollowerProgress()
		if member := r.leader.findSuccessorOnNode(nodeID); member != nil && r.leader.getFollower(member.ReplicaId).isCaughtUp {
			r.leader.startTransfer(member)
		}
	})
}

// findSuccessorOnNode returns the replica on nodeID if it can take over without a long catch-up.
func (l *leaderState) findSuccessorOnNode(nodeID uint32) *pb.Replica {
	r := l.replica
	for _, member := range r.descriptor.Replicas {
		if member.NodeId == nodeID && l.isEligibleSuccessor(member) && !r.snapshots.isSnapshotPending(member.ReplicaId) &&
			l.isNearLogEnd(max(l.getFollower(member.ReplicaId).matchIndex, r.log.Truncated.Index)) {
			return member
		}
	}
	return nil
}

// HandOffLeadership transfers every leadership away and declines new ones. It returns when no
// group that this node leads has a possible successor, or when ctx ends. Call it before Close for a
// graceful shutdown.
func (h *Host) HandOffLeadership(ctx context.Context) error {
	for {
		remainingCount, err := callOnLoop(h, func() (int, error) {
			if !h.isDraining {
				h.isDraining = true
				h.sender.sendLivenessHeartbeats()
			}
			return h.drainLeaderships(), nil
		})
		if remainingCount == 0 {
			return err
		}
		select {
		case <-time.After(tickInterval / 4):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// drainLeaderships starts transfers, and returns the number of led groups with a possible successor.
func (h *Host) drainLeaderships() (remainingCount int) {
	for _, r := range h.replicaTable.ordered {
		if r.leader == nil {
			continue
		}
		r.wake()
		r.leader.transferToSuccessor()
		for _, member := range r.descriptor.Replicas {
			if r.leader.isEligibleSuccessor(member) {
				remainingCount++
				break
			}
		}
	}
	return remainingCount
}

// isRepeatedProbe reports whether message repeats the entries of the previous append to a follower whose log Raft is probing. Raft
// does that at every heartbeat response, however long the first copy takes. An append without entries finds the end of the log too.
func (l *leaderState) isRepeatedProbe(message *raftpb.Message) (isRepeated bool) {
	follower := l.getFollower(message.GetTo())
	if follower.lastAppendIndex == message.GetIndex() {
		l.replica.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			isRepeated = isRepeated || replicaID == message.GetTo() && progress.State == tracker.StateProbe
		})
	}
	follower.lastAppendIndex = message.GetIndex()
	return isRepeated
}
