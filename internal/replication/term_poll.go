package replication

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// pollTerms asks every member that has not responded yet for its term. See package election.
func (v *voter) pollTerms() {
	r := v.replica
	for _, member := range r.election.PolledMembers() {
		r.host.peerTable.subscribeToPeer(member.NodeId)
		r.rememberNode(member.ReplicaId, member.NodeId)
		v.pollMember(member)
	}
	v.finishPollIfSafe()
}

func (v *voter) pollMember(member *pb.Replica) {
	r := v.replica
	if request := r.election.MakeTermRequest(member.ReplicaId, v.getLocalState()); request != nil && r.host.peerTable.isMemberLive(member) {
		r.send(member.ReplicaId, request)
	}
}

func (v *voter) handleTermRequest(request *pb.Message) {
	r := v.replica
	response := r.election.HandleTermRequest(request, v.getLocalState())
	last := r.log.LastPosition()
	response.Index = last.Index
	response.LogTerm = last.Term
	r.send(request.FromReplicaId, response)
	member := r.descriptor.FindReplica(request.FromReplicaId)
	if member != nil && r.election.NeedsTermResponse(member.ReplicaId, request.ProofLevel) {
		v.pollMember(member)
	}
}

func (v *voter) handleTermResponse(response *pb.Message) {
	r := v.replica
	r.campaigner.recordLongerLog(response)
	isCurrent := r.election.HandleTermResponse(response)
	if isCurrent {
		r.learnDescriptor(response.GroupDescriptor)
		v.finishPollIfSafe()
	}
}

func (v *voter) finishPollIfSafe() {
	r := v.replica
	if !r.state.has(canRespond) {
		return
	}
	vote, isFinished := r.election.FinishPoll(v.getLocalState())
	if !isFinished {
		return
	}
	if vote != v.getVote() {
		r.hardState.Term = vote.Term
		r.hardState.Vote = vote.CandidateID
		r.submitWrite(logWrite{hardState: r.hardState})
	}
	r.startNode()
	r.probeMembers()
}

func (v *voter) requestConfirmation() {
	r := v.replica
	if r.leader != nil {
		v.handleConfirmationRequest(r.id, r.election.Nonce())
	} else {
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_CONFIRMATION_REQUEST, Nonce: r.election.Nonce()})
	}
}

// handleConfirmationRequest collects nonces for one entry at the next tick.
func (v *voter) handleConfirmationRequest(replicaID, nonce uint64) {
	r := v.replica
	if r.leader != nil {
		r.leader.unconfirmedNonces[replicaID] = nonce
		r.wake()
	}
}

func (l *leaderState) proposeConfirmation() {
	if nonces := slices.Collect(maps.Values(l.unconfirmedNonces)); len(nonces) > 0 {
		clear(l.unconfirmedNonces)
		// The requesters repeat their requests if the entry is lost.
		l.replica.requests.proposeHostCommand(&pb.HostCommand{Operation: &pb.HostCommand_Confirmation{Confirmation: &pb.Confirmation{Nonces: nonces}}}, nil)
	}
}

func (v *voter) applyConfirmation(confirmation *pb.Confirmation) {
	isNewlyConfirmed := v.replica.election.ApplyConfirmation(confirmation)
	if isNewlyConfirmed {
		v.replica.storeStatus()
	}
}

// describeAcknowledgedEntry puts into a heartbeat an entry that its recipient has acknowledged.
func (r *replica) describeAcknowledgedEntry(heartbeat *pb.Message, index uint64) {
	heartbeat.ReplicatedIndex = r.replicatedIndex
	if heartbeat.LogTerm = r.log.FindTerm(index); heartbeat.LogTerm == 0 {
		heartbeat.Commit = 0 // the recipient cannot verify it, and needs a snapshot anyway
	} else {
		heartbeat.Index = index
		heartbeat.Nonce = r.log.FindProposalID(index)
	}
}

// detectRegressedLog keeps Raft from trusting a heartbeat's commit index if the log has lost what
// it acknowledged. Raft would panic on a short log, and would commit the wrong entries on a log that
// was rolled back to a suffix of an older term.
func (r *replica) detectRegressedLog(heartbeat *pb.Message) {
	if heartbeat.Index > r.hardState.Commit && !r.log.Contains(pb.Position{Index: heartbeat.Index, Term: heartbeat.LogTerm}) {
		heartbeat.Commit = 0
		r.send(heartbeat.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_LOG_REGRESSED, Term: heartbeat.Term})
	}
}

// handleRegressedLog ends the term. Raft never resends an entry that a follower has acknowledged,
// but the next leader starts without that knowledge and refills the log.
func (r *replica) handleRegressedLog(message *pb.Message) {
	if r.leader == nil || message.Term != r.hardState.Term {
		return
	}
	if follower := r.leader.getFollower(message.FromReplicaId); !follower.isRegressed {
		follower.isRegressed, r.leader.needsNewTerm = true, true
		r.host.metrics.regressedLogs.Inc()
		r.getLogger().Warn("follower has lost acknowledged log entries", "peer_node_id", r.findNodeID(message.FromReplicaId))
		r.wake()
	}
}

// AttestStore records an operator's assurance that this store has not been rolled back, and
// returns the number of replicas that it confirms without the restart protocol. It restores service
// when only a bare majority of a group survives and this store has restarted. A false assurance can
// lose committed writes, so it is refused for a store that a witness has contradicted.
func (h *Host) AttestStore() (int, error) {
	return callOnLoop(h, func() (attestedCount int, err error) {
		if err := h.witness.evidence.Attest(); err != nil {
			return 0, fmt.Errorf("%s %w", h.config.Name, err)
		}
		for _, r := range h.replicaTable.ordered {
			if r.election.IsConfirmed() || !r.state.has(canRespond) {
				continue
			}
			attestedCount++
			wasPolling := r.election.IsPolling()
			r.election.Confirm()
			if wasPolling {
				r.startNode()
				r.probeMembers()
			}
			r.storeStatus()
		}
		h.config.Logger.Warn("store attested by an operator", "replica_count", attestedCount)
		return attestedCount, nil
	})
}
