package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// earlyMessageTicks is how long a message waits for a split to create its replica.
	earlyMessageTicks    = 3
	maxEarlyMessageBytes = 8 << 20
)

// earlyMessage is a message for a group that has no local replica yet.
type earlyMessage struct {
	nodeID     uint32
	message    *pb.Message
	expiryTick uint64
}

// findNodeID returns the node of replicaID, or 0.
func (r *replica) findNodeID(replicaID uint64) uint32 {
	if member := r.descriptor.FindReplica(replicaID); member != nil {
		return member.NodeId
	}
	return r.unknownSenders[replicaID]
}

func (r *replica) rememberNode(replicaID uint64, nodeID uint32) {
	if replicaID >= r.descriptor.NextReplicaId {
		if r.unknownSenders == nil {
			r.unknownSenders = map[uint64]uint32{}
		}
		r.unknownSenders[replicaID] = nodeID
	}
}

func (r *replica) send(toReplicaID uint64, message *pb.Message) {
	if nodeID := r.findNodeID(toReplicaID); nodeID != 0 {
		r.host.queueMessage(nodeID, r.addressMessage(toReplicaID, message))
		if r.leaderID == 0 {
			r.host.hasUrgentOutput = true
		}
	}
}

// sendDeferred is send for a message that waits for the next envelope to its recipient's store.
func (r *replica) sendDeferred(toReplicaID uint64, message *pb.Message) {
	if p := r.host.peers[r.findNodeID(toReplicaID)]; p != nil {
		r.host.addToOutbox(p, r.addressMessage(toReplicaID, message))
	}
}

func (r *replica) addressMessage(toReplicaID uint64, message *pb.Message) *pb.Message {
	message.GroupId = r.groupID
	message.FromReplicaId = r.id
	message.ToReplicaId = toReplicaID
	return message
}

// broadcast sends a message without fields to all other members.
func (r *replica) broadcast(kind pb.MessageKind) {
	for _, member := range r.descriptor.Replicas {
		r.send(member.ReplicaId, &pb.Message{Kind: kind})
	}
}

func (h *Host) reply(nodeID uint32, request, response *pb.Message) {
	response.GroupId, response.FromReplicaId, response.ToReplicaId = request.GroupId, request.ToReplicaId, request.FromReplicaId
	h.queueMessage(nodeID, response)
}

// expectsReply reports whether the sender repeats message until its recipient exists or is removed.
func expectsReply(message *pb.Message) bool {
	switch message.Kind {
	case pb.MessageKind_KIND_PROBE, pb.MessageKind_KIND_HISTORY_REQUEST, pb.MessageKind_KIND_TERM_REQUEST:
		return true
	case pb.MessageKind_KIND_RAFT:
		switch raftpb.MessageType(message.RaftType) {
		case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote:
			return true
		}
	}
	return false
}

func (h *Host) routeMessage(nodeID uint32, message *pb.Message) {
	switch message.Kind {
	case pb.MessageKind_KIND_SUCCESSOR_REQUEST:
		h.handleSuccessorRequest(nodeID, message)
		return
	case pb.MessageKind_KIND_SUCCESSOR_RESPONSE:
		h.handleSuccessorResponse(nodeID, message)
		return
	}
	r := h.replicaTable.byGroupID[message.GroupId]
	isMember := r != nil && r.lifecycle != stateRetiring
	if isMember && r.id == message.ToReplicaId && !r.descriptor.HasRemoved(message.FromReplicaId) {
		if r.may(canRespond) {
			r.rememberNode(message.FromReplicaId, nodeID)
			r.handleMessage(message)
		}
		return
	}
	if !expectsReply(message) {
		return
	}
	descriptor := h.tombstones[message.GroupId]
	if isMember {
		descriptor = r.descriptor
	}
	switch {
	case descriptor != nil && (descriptor.HasRemoved(message.FromReplicaId) || descriptor.HasRemoved(message.ToReplicaId)):
		h.reply(nodeID, message, &pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: descriptor})
	case r != nil || len(h.replicaTable.ordered) == 0:
		h.reply(nodeID, message, &pb.Message{Kind: pb.MessageKind_KIND_SNAPSHOT_REQUEST})
	case h.earlyBytes < maxEarlyMessageBytes:
		h.earlyMessages = append(h.earlyMessages, earlyMessage{nodeID, message, h.tickCount + earlyMessageTicks})
		h.earlyBytes += estimateMessageSize(message)
	}
}

// takeEarlyMessages removes and returns the early messages that match.
func (h *Host) takeEarlyMessages(matches func(earlyMessage) bool) (taken []earlyMessage) {
	h.earlyMessages = slices.DeleteFunc(h.earlyMessages, func(early earlyMessage) bool {
		if !matches(early) {
			return false
		}
		taken = append(taken, early)
		h.earlyBytes -= estimateMessageSize(early.message)
		return true
	})
	return taken
}

func (h *Host) deliverEarlyMessages() {
	deliverable := h.takeEarlyMessages(func(early earlyMessage) bool { return h.replicaTable.byGroupID[early.message.GroupId] != nil })
	for _, early := range deliverable {
		h.routeMessage(early.nodeID, early.message)
	}
	// They do not prove that their sender still leads: a later step-down was not kept.
	for _, early := range deliverable {
		h.replicaTable.byGroupID[early.message.GroupId].suspectLeader()
	}
}

func (h *Host) expireEarlyMessages() {
	h.deliverEarlyMessages()
	for _, early := range h.takeEarlyMessages(func(early earlyMessage) bool { return early.expiryTick <= h.tickCount }) {
		h.reply(early.nodeID, early.message, &pb.Message{Kind: pb.MessageKind_KIND_SNAPSHOT_REQUEST})
	}
}

func (r *replica) handleMessage(message *pb.Message) {
	switch message.Kind {
	case pb.MessageKind_KIND_RAFT:
		if r.may(canVote) {
			r.handleRaftMessage(message)
		}
	case pb.MessageKind_KIND_PROBE:
		r.recordReportedPosition(message)
		r.resynchronizeFollower(message.FromReplicaId)
	case pb.MessageKind_KIND_POSITION_REQUEST:
		r.handlePositionRequest(message)
	case pb.MessageKind_KIND_POSITION_RESPONSE:
		r.recordConfirmedRun(message.FromReplicaId)
		r.handlePositionResponse(message)
	case pb.MessageKind_KIND_TERM_REQUEST:
		r.handleTermRequest(message)
	case pb.MessageKind_KIND_TERM_RESPONSE:
		r.handleTermResponse(message)
	case pb.MessageKind_KIND_CONFIRMATION_REQUEST:
		r.handleConfirmationRequest(message.FromReplicaId, message.Nonce)
	case pb.MessageKind_KIND_VOTE_CHECK_REQUEST:
		r.handleVoteCheckRequest(message)
	case pb.MessageKind_KIND_VOTE_CHECK_RESPONSE:
		r.handleVoteCheckResponse(message)
	case pb.MessageKind_KIND_LOG_REGRESSED:
		r.handleRegressedLog(message)
	case pb.MessageKind_KIND_COMMIT_MISSING:
		r.handleMissingCommit(message)
	case pb.MessageKind_KIND_SNAPSHOT_REQUEST:
		// A node's new store answers in the name of its former replica, and is no witness of that replica's history.
		if member := r.descriptor.FindReplica(message.FromReplicaId); member != nil && r.host.isMemberLive(member) {
			r.recordHistory(message.FromReplicaId, nil)
		}
		r.handleSnapshotRequest(message.FromReplicaId)
	case pb.MessageKind_KIND_DESCRIPTOR_NOTICE:
		r.learnDescriptor(message.GroupDescriptor)
	case pb.MessageKind_KIND_CHECKSUM_RESULT:
		r.handleChecksumResult(message)
	case pb.MessageKind_KIND_CHECKSUM_VERDICT:
		r.handleMajorityDigest(message)
	case pb.MessageKind_KIND_COMPARISON_REQUEST:
		r.handleComparisonRequest()
	case pb.MessageKind_KIND_HISTORY_REQUEST:
		r.handleHistoryRequest(message)
	case pb.MessageKind_KIND_HISTORY_RESPONSE:
		r.handleHistoryResponse(message)
	case pb.MessageKind_KIND_STEP_DOWN:
		if message.FromReplicaId == r.leaderID {
			r.suspectLeader()
		}
	case pb.MessageKind_KIND_CHECKSUM_REMINDER:
		r.reportChecksum(message.FromReplicaId, message.Nonce)
	}
}

func (r *replica) handleRaftMessage(message *pb.Message) {
	// In the steady state a message cannot change the role, so its output can wait for the rest of
	// the input.
	isSteady := message.Term == r.hardState.term && (r.leader != nil || message.FromReplicaId == r.leaderID)
	switch messageType := raftpb.MessageType(message.RaftType); messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.Term >= r.hardState.term {
			if !r.checkLeaderMessage(message) {
				return
			}
			r.suspicionTicks, r.replicatedIndex = 0, message.ReplicatedIndex
			if len(message.Entries) > 0 || len(message.Context) > 0 {
				r.recordLeaderActivity(r.findNodeID(message.FromReplicaId))
			}
			if messageType == raftpb.MsgHeartbeat {
				r.detectRegressedLog(message)
			}
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if isSteady && r.leader != nil {
			if !r.checkFollowerCommit(message) {
				return
			}
			r.leader.getFollower(message.FromReplicaId).commitIndex = message.Commit
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.prepareForVoteRequest(message)
		isSteady = false
	case raftpb.MsgVoteResp:
		r.handleVoteResponse(message)
		return
	case raftpb.MsgTimeoutNow:
		if !r.may(canCampaign) {
			return
		}
		isSteady = false
	case raftpb.MsgPreVoteResp:
		isSteady = false
	default:
		return
	}
	r.step(decodeRaftMessage(message))
	if !isSteady {
		r.drainReady()
	}
}
