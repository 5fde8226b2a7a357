package replication

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// drainReady takes all output from the RawNode.
func (r *replica) drainReady() {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		previous, previousLastIndex := r.hardState, r.log.LastIndex()
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			r.hardState = logstore.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
		}
		if len(ready.Entries) > 0 {
			r.log.Append(ready.Entries)
		}
		if ready.SoftState != nil {
			r.changeRole(ready.RaftState, ready.Lead)
		} else if r.hardState.Term != previous.Term {
			r.changeRole(r.role, r.leaderID)
		}
		if r.leader != nil && (len(ready.Entries) > 0 || r.hardState.Commit != previous.Commit) {
			r.wake()
		}
		r.applier.committedEntries = append(r.applier.committedEntries, ready.CommittedEntries...)
		r.requests.confirmReads(ready.ReadStates)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.voter.attachVoteNonces(message.Responses)
				r.persist(message, previous, previousLastIndex)
			case raftpb.MsgStorageApply: // answered by finishApply
			case raftpb.MsgApp, raftpb.MsgHeartbeat:
				r.sendRaftMessage(message, r.canDeferRound(message.GetTo()))
			case raftpb.MsgHeartbeatResp:
				if string(message.Context) != localHeartbeatContext {
					r.sendRaftMessage(message, r.host.logWriter.canDeferReadResponse(r.findNodeID(message.GetTo())))
				}
			default:
				r.sendRaftMessage(message, false)
			}
		}
	}
}

// persist queues the write of a MsgStorageAppend. A change of the commit index alone is not
// written: it is stored with the next entries, and the applied index is a lower bound.
func (r *replica) persist(message *raftpb.Message, previous logstore.HardState, previousLastIndex uint64) {
	switch {
	case len(message.Entries) > 0 || r.hardState.Term != previous.Term || r.hardState.Vote != previous.Vote:
		r.submitWrite(logWrite{
			hardState: r.hardState, entries: message.Entries, responses: message.Responses,
			deleteAfter: r.log.LastIndex(), deleteThrough: previousLastIndex,
		})
		if r.leader != nil {
			r.leader.awaitStoredEntries(message.Responses)
		}
		if r.committer.isSubscribed() && !r.host.loop.hasShortRounds {
			r.host.logWriter.hasUrgentWrite = true
		}
	case r.pendingWriteCount == 0:
		r.deliverResponses(message.Responses)
	case len(message.Responses) > 0:
		r.submitWrite(logWrite{responses: message.Responses})
	}
}

// deliverResponses delivers the messages that had to wait for a log write.
func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if r.node == nil {
			return
		}
		r.committer.copyResponse(response)
		switch {
		case response.GetTo() != r.id:
			r.sendRaftMessage(response, false)
		case response.GetType() == raftpb.MsgVoteResp:
			r.voter.handleVoteResponse(&pb.Message{FromReplicaId: r.id, Term: response.GetTerm(), Nonce: r.election.Nonce()})
		case response.GetType() == raftpb.MsgPreVoteResp:
			r.step(response)
			r.drainReady()
		default:
			r.step(response)
		}
	}
}

// step passes message to the RawNode. The only errors are for messages that must be ignored, such
// as a response from a removed replica.
func (r *replica) step(message *raftpb.Message) {
	_ = r.node.Step(message)
	r.markDirty()
}

func (r *replica) changeRole(role raft.StateType, leaderID uint64) {
	hadLeader, wasLeader := r.leaderID != 0, r.leader != nil
	r.role, r.leaderID, r.leaderNodeID = role, leaderID, r.findNodeID(leaderID)
	r.leader = nil
	r.campaigner.suspicionTicks = 0
	r.host.sender.hasUrgentOutput = true
	r.election.EndCandidacy()
	switch {
	case role == raft.StateLeader:
		r.leader = newLeaderState(r)
		r.host.metrics.leaderships.Inc()
	case role == raft.StateCandidate:
		r.election.StartCandidacy(r.hardState.Term)
		r.campaigner.postponeCampaign()
	case leaderID == 0 && hadLeader:
		r.campaigner.postponeCampaign()
	}
	if leaderID != 0 {
		r.successorNodeID, r.nextRetryTick = 0, 0
		r.campaigner.isCampaignUrgent = false
		r.campaigner.recordLeader()
	}
	if wasLeader {
		r.broadcastStepDown()
		r.requests.failReads(r.makeNotLeaderError())
	}
	r.wake()
	r.publishStatus()
}

func (r *replica) sendRaftMessage(message *raftpb.Message, isDeferred bool) {
	encoded := &pb.Message{
		RaftType: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), Commit: message.GetCommit(), Reject: message.GetReject(),
		RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(message.Entries) == 0 && !r.admitEmptyAppend(message.GetTo()) {
			return
		}
		if len(message.Entries) > 0 && r.leader != nil && r.leader.isRepeatedProbe(message) {
			message.Entries = nil
		}
		encoded.Entries = make([]*pb.Entry, len(message.Entries))
		for i, entry := range message.Entries {
			encoded.Entries[i] = logstore.EncodeEntry(entry)
		}
		encoded.ReplicatedIndex = r.replicatedIndex
		encoded.Nonce = r.log.FindProposalID(encoded.Index)
	case raftpb.MsgTimeoutNow:
		r.host.sender.hasUrgentOutput = true
	case raftpb.MsgVote:
		encoded.Nonce = r.election.Nonce()
	case raftpb.MsgVoteResp:
		encoded.Nonce = binary.BigEndian.Uint64(message.Context)
		encoded.Context = nil
	case raftpb.MsgHeartbeat:
		r.history.describeAcknowledgedEntry(encoded, encoded.Commit)
	case raftpb.MsgAppResp:
		encoded.Commit = r.hardState.Commit
	case raftpb.MsgHeartbeatResp:
		encoded.Commit = r.hardState.Commit
		encoded.Nonce = r.log.HistoryDigest(encoded.Commit)
	}
	if isDeferred {
		r.sendDeferred(message.GetTo(), encoded)
	} else {
		r.send(message.GetTo(), encoded)
	}
}

func decodeRaftMessage(message *pb.Message) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.RaftType), From: &message.FromReplicaId, To: &message.ToReplicaId,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
	}
	if len(message.Entries) > 0 {
		decoded.Entries = make([]*raftpb.Entry, len(message.Entries))
		for i, entry := range message.Entries {
			decoded.Entries[i] = logstore.DecodeEntry(entry)
		}
	}
	return decoded
}
