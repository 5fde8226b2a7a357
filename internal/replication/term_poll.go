package replication

import (
	"maps"
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// pollTerms asks every member that has not responded yet for its term. See package election.
func (r *replica) pollTerms() {
	for _, member := range r.election.PolledMembers() {
		r.host.subscribeToPeer(member.NodeId)
		r.rememberNode(member.ReplicaId, member.NodeId)
		r.pollMember(member)
	}
	r.finishPollIfSafe()
}

// pollMember also asks a node that now has another store. That store may know that r was removed.
func (r *replica) pollMember(member *pb.Replica) {
	if request := r.election.MakeTermRequest(member.ReplicaId, r.getLocalState()); request != nil && r.host.findLiveStoreID(member.NodeId) != 0 {
		r.send(member.ReplicaId, request)
	}
}

func (r *replica) handleTermRequest(request *pb.Message) {
	response := r.election.HandleTermRequest(request, r.getLocalState())
	last := r.log.lastPosition()
	response.Index = last.index
	response.LogTerm = last.term
	r.send(request.FromReplicaId, response)
	member := r.descriptor.FindReplica(request.FromReplicaId)
	if member != nil && r.election.NeedsTermResponse(member.ReplicaId, request.ProofLevel) {
		r.pollMember(member)
	}
}

func (r *replica) handleTermResponse(response *pb.Message) {
	r.recordLongerLog(response)
	isCurrent := r.election.HandleTermResponse(response)
	if isCurrent {
		r.learnDescriptor(response.GroupDescriptor)
		r.finishPollIfSafe()
	}
}

func (r *replica) finishPollIfSafe() {
	if !r.may(canRespond) {
		return
	}
	vote, isFinished := r.election.FinishPoll(r.getLocalState())
	if !isFinished {
		return
	}
	if vote != r.getVote() {
		r.hardState.term = vote.Term
		r.hardState.vote = vote.CandidateID
		r.submitWrite(logWrite{hardState: r.hardState})
	}
	r.startNode()
	r.probeMembers()
}

func (r *replica) requestConfirmation() {
	if r.leader != nil {
		r.handleConfirmationRequest(r.id, r.election.Nonce())
	} else {
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_CONFIRMATION_REQUEST, Nonce: r.election.Nonce()})
	}
}

// handleConfirmationRequest collects nonces for one entry at the next tick.
func (r *replica) handleConfirmationRequest(replicaID, nonce uint64) {
	if r.leader != nil {
		r.leader.unconfirmedNonces[replicaID] = nonce
		r.wake()
	}
}

func (r *replica) proposeConfirmation() {
	if nonces := slices.Collect(maps.Values(r.leader.unconfirmedNonces)); len(nonces) > 0 {
		clear(r.leader.unconfirmedNonces)
		// The requesters repeat their requests if the entry is lost.
		r.proposeHostCommand(&pb.HostCommand{Operation: &pb.HostCommand_Confirmation{Confirmation: &pb.Confirmation{Nonces: nonces}}}, nil)
	}
}

func (r *replica) applyConfirmation(confirmation *pb.Confirmation) {
	isNewlyConfirmed := r.election.ApplyConfirmation(confirmation)
	if isNewlyConfirmed {
		r.storeStatus()
	}
}

// describeAcknowledgedEntry puts into a heartbeat an entry that its recipient has acknowledged.
func (r *replica) describeAcknowledgedEntry(heartbeat *pb.Message, index uint64) {
	heartbeat.ReplicatedIndex = r.replicatedIndex
	if heartbeat.LogTerm = r.log.findTerm(index); heartbeat.LogTerm == 0 {
		heartbeat.Commit = 0 // the recipient cannot verify it, and needs a snapshot anyway
	} else {
		heartbeat.Index = index
		heartbeat.Nonce = r.log.findProposalID(index)
	}
}

// detectRegressedLog keeps Raft from trusting a heartbeat's commit index if the log has lost what
// it acknowledged. Raft would panic on a short log, and would commit the wrong entries on a log that
// was rolled back to a suffix of an older term.
func (r *replica) detectRegressedLog(heartbeat *pb.Message) {
	if heartbeat.Index > r.hardState.commit && !r.log.contains(logPosition{heartbeat.Index, heartbeat.LogTerm}) {
		heartbeat.Commit = 0
		r.send(heartbeat.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_LOG_REGRESSED, Term: heartbeat.Term})
	}
}

// handleRegressedLog ends the term. Raft never resends an entry that a follower has acknowledged,
// but the next leader starts without that knowledge and refills the log.
func (r *replica) handleRegressedLog(message *pb.Message) {
	if r.leader == nil || message.Term != r.hardState.term {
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
		if err := h.attestEvidence(); err != nil {
			return 0, err
		}
		for _, r := range h.replicaTable.ordered {
			if r.election.IsConfirmed() || !r.may(canRespond) {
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
