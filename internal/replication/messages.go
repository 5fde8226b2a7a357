package replication

import (
	"slices"
	"time"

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
		r.host.sender.queueMessage(nodeID, r.addressMessage(toReplicaID, message))
		if r.leaderID == 0 {
			r.host.sender.hasUrgentOutput = true
		}
	}
}

// sendDeferred is send for a message that waits for the next envelope to its recipient's store.
func (r *replica) sendDeferred(toReplicaID uint64, message *pb.Message) {
	if p := r.host.peerTable.peers[r.findNodeID(toReplicaID)]; p != nil {
		r.host.sender.addToOutbox(p, r.addressMessage(toReplicaID, message))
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

// messageRouter delivers received messages, and holds those whose replica a split is about to create.
type messageRouter struct {
	host          *Host
	earlyMessages []earlyMessage
	earlyBytes    int
}

func (m *messageRouter) routeMessage(nodeID uint32, message *pb.Message) {
	h := m.host
	switch message.Kind {
	case pb.MessageKind_KIND_SUCCESSOR_REQUEST:
		m.handleSuccessorRequest(nodeID, message)
		return
	case pb.MessageKind_KIND_SUCCESSOR_RESPONSE:
		m.handleSuccessorResponse(nodeID, message)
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
		h.sender.reply(nodeID, message, &pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: descriptor})
	case r != nil || len(h.replicaTable.ordered) == 0:
		h.sender.reply(nodeID, message, &pb.Message{Kind: pb.MessageKind_KIND_SNAPSHOT_REQUEST})
	case m.earlyBytes < maxEarlyMessageBytes:
		m.earlyMessages = append(m.earlyMessages, earlyMessage{nodeID, message, h.tickCount + earlyMessageTicks})
		m.earlyBytes += estimateMessageSize(message)
	}
}

// takeEarlyMessages removes and returns the early messages that match.
func (m *messageRouter) takeEarlyMessages(matches func(earlyMessage) bool) (taken []earlyMessage) {
	m.earlyMessages = slices.DeleteFunc(m.earlyMessages, func(early earlyMessage) bool {
		if !matches(early) {
			return false
		}
		taken = append(taken, early)
		m.earlyBytes -= estimateMessageSize(early.message)
		return true
	})
	return taken
}

func (m *messageRouter) deliverEarlyMessages() {
	h := m.host
	deliverable := m.takeEarlyMessages(func(early earlyMessage) bool { return h.replicaTable.byGroupID[early.message.GroupId] != nil })
	for _, early := range deliverable {
		m.routeMessage(early.nodeID, early.message)
	}
	// They do not prove that their sender still leads: a later step-down was not kept.
	for _, early := range deliverable {
		h.replicaTable.byGroupID[early.message.GroupId].campaigner.suspectLeader()
	}
}

func (m *messageRouter) expireEarlyMessages() {
	h := m.host
	m.deliverEarlyMessages()
	for _, early := range m.takeEarlyMessages(func(early earlyMessage) bool { return early.expiryTick <= h.tickCount }) {
		h.sender.reply(early.nodeID, early.message, &pb.Message{Kind: pb.MessageKind_KIND_SNAPSHOT_REQUEST})
	}
}

func (r *replica) handleMessage(message *pb.Message) {
	switch message.Kind {
	case pb.MessageKind_KIND_RAFT:
		if r.may(canVote) {
			r.handleRaftMessage(message)
		}
	case pb.MessageKind_KIND_PROBE:
		r.campaigner.recordReportedPosition(message)
		r.resynchronizeFollower(message.FromReplicaId, true)
	case pb.MessageKind_KIND_POSITION_REQUEST:
		r.quorumReads.handlePositionRequest(message)
	case pb.MessageKind_KIND_POSITION_RESPONSE:
		r.recordConfirmedRun(message.FromReplicaId)
		r.quorumReads.handlePositionResponse(message)
	case pb.MessageKind_KIND_ACKNOWLEDGMENT_REQUEST:
		r.committer.handleRequest(message.FromReplicaId)
	case pb.MessageKind_KIND_ACKNOWLEDGMENT:
		r.committer.handleAcknowledgment(message)
	case pb.MessageKind_KIND_TERM_REQUEST:
		r.voter.handleTermRequest(message)
	case pb.MessageKind_KIND_TERM_RESPONSE:
		r.voter.handleTermResponse(message)
	case pb.MessageKind_KIND_CONFIRMATION_REQUEST:
		r.voter.handleConfirmationRequest(message.FromReplicaId, message.Nonce)
	case pb.MessageKind_KIND_VOTE_CHECK_REQUEST:
		r.voter.handleVoteCheckRequest(message)
	case pb.MessageKind_KIND_VOTE_CHECK_RESPONSE:
		r.voter.handleVoteCheckResponse(message)
	case pb.MessageKind_KIND_LOG_REGRESSED:
		r.history.handleRegressedLog(message)
	case pb.MessageKind_KIND_COMMIT_MISSING:
		r.history.handleMissingCommit(message)
	case pb.MessageKind_KIND_SNAPSHOT_REQUEST:
		// A node's new store answers in the name of its former replica, and is no witness of that replica's history.
		if member := r.descriptor.FindReplica(message.FromReplicaId); member != nil && r.host.peerTable.isMemberLive(member) {
			r.history.recordHistory(message.FromReplicaId, nil)
		}
		r.snapshots.handleSnapshotRequest(message.FromReplicaId)
	case pb.MessageKind_KIND_DESCRIPTOR_NOTICE:
		r.learnDescriptor(message.GroupDescriptor)
	case pb.MessageKind_KIND_CHECKSUM_RESULT:
		r.comparer.handleChecksumResult(message)
	case pb.MessageKind_KIND_CHECKSUM_VERDICT:
		r.comparer.handleMajorityDigest(message)
	case pb.MessageKind_KIND_COMPARISON_REQUEST:
		r.comparer.handleComparisonRequest()
	case pb.MessageKind_KIND_HISTORY_REQUEST:
		r.history.handleHistoryRequest(message)
	case pb.MessageKind_KIND_HISTORY_RESPONSE:
		r.history.handleHistoryResponse(message)
	case pb.MessageKind_KIND_STEP_DOWN:
		if message.FromReplicaId == r.leaderID {
			r.campaigner.suspectLeader()
		}
	case pb.MessageKind_KIND_CHECKSUM_REMINDER:
		r.comparer.reportChecksum(message.FromReplicaId, message.Nonce)
	}
}

func (r *replica) handleRaftMessage(message *pb.Message) {
	// In the steady state a message cannot change the role, so its output can wait for the rest of
	// the input.
	isSteady := message.Term == r.hardState.Term && (r.leader != nil || message.FromReplicaId == r.leaderID)
	switch messageType := raftpb.MessageType(message.RaftType); messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.Term >= r.hardState.Term {
			if !r.history.checkLeaderMessage(message) {
				return
			}
			r.campaigner.suspicionTicks, r.replicatedIndex = 0, message.ReplicatedIndex
			if len(message.Entries) > 0 || len(message.Context) > 0 {
				r.campaigner.recordLeaderActivity(r.findNodeID(message.FromReplicaId))
			}
			if messageType == raftpb.MsgHeartbeat {
				r.history.detectRegressedLog(message)
			}
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if isSteady && r.leader != nil {
			if !r.history.checkFollowerCommit(message) {
				return
			}
			follower := r.leader.getFollower(message.FromReplicaId)
			follower.commitIndex, follower.hasAnswered = message.Commit, message.Commit > 0
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.campaigner.prepareForVoteRequest(message)
		isSteady = false
	case raftpb.MsgVoteResp:
		r.voter.handleVoteResponse(message)
		return
	case raftpb.MsgTimeoutNow:
		if !r.may(canCampaign) {
			return
		}
		r.campaigner.transferTerm = message.Term + 1
		isSteady = false
	case raftpb.MsgPreVoteResp:
		if r.campaigner.hasWithdrawn && !message.Reject {
			return
		}
		isSteady = false
	default:
		return
	}
	r.step(decodeRaftMessage(message))
	if !isSteady {
		r.drainReady()
	}
}

func (m *messageRouter) handleEnvelope(nodeID uint32, envelope *pb.Envelope) {
	h := m.host
	p := h.peerTable.observePeer(nodeID, envelope.Sender)
	if p == nil {
		return
	}
	if h.resumption.isFromResumedProcess(p, envelope) {
		h.resumption.refuseEnvelope(p, envelope)
		return
	}
	p.RecordDelay(time.Duration(envelope.SendTimeNanoseconds), time.Since(h.startTime), &h.slowness)
	if envelope.IsPing {
		h.sender.markUrgentOutput(p)
	}
	if heartbeat := envelope.Liveness; heartbeat != nil {
		p.declinesLeadership = heartbeat.DeclinesLeadership
		p.payload = heartbeat.Payload
		p.ReadLatencyFields(heartbeat, time.Since(h.startTime))
		h.witness.handleEvidence(p, heartbeat.Evidence)
		if heartbeat.IsSubscribed {
			p.RecordRemoteSubscription(h.tickCount)
		}
	}
	h.witness.observeSyncCount(p, envelope.SyncCount)
	if slices.ContainsFunc(envelope.Messages, func(message *pb.Message) bool { return len(message.Entries) > 0 }) {
		p.awaitsAcknowledgment = true
	}
	ignoresRaft := h.pins.ignoresRaftMessages(nodeID)
	for _, message := range envelope.Messages {
		if !ignoresRaft || message.Kind != pb.MessageKind_KIND_RAFT {
			m.routeMessage(nodeID, message)
		}
	}
	if envelope.Sequence != p.lastSequence+1 {
		// A leader repeats what a member needs, but nobody repeats the news that a quiescent replica
		// was removed or that its leader has stepped down.
		for _, r := range h.replicaTable.ordered {
			if r.leaderNodeID == nodeID {
				r.campaigner.suspectLeader()
			}
		}
	}
	p.lastSequence = envelope.Sequence
}
