package replication

import (
	"maps"
	"math"
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// noCandidateID is recorded as the vote of a term in which the replica must not vote.
const noCandidateID = math.MaxUint32

// recovery is the first phase of the restart protocol. A replica cannot know whether its disk was
// rolled back, so it may have voted in, or followed a leader of, a term that it has forgotten.
// It ignores Raft until it has the terms of enough other voters to intersect every majority that it
// was part of (five, of nine), adopts the highest and casts no vote in it. A deposed leader can then
// get no acknowledgment from it.
//
// In the second phase it runs normally but is unconfirmed, because its log may lack entries that it
// acknowledged; see candidacy. Applying an entry that was proposed after the restart confirms it.
type recovery struct {
	// descriptor is the newest one reported by any peer, because the replica's own may be old too.
	descriptor   *Descriptor
	responderIDs []uint64
	highestTerm  uint64
}

func newRecovery(descriptor *Descriptor) *recovery { return &recovery{descriptor: descriptor} }

func (r *replica) pollTerms() {
	for _, member := range r.recovery.descriptor.Replicas {
		r.host.subscribeToPeer(member.NodeId)
		r.rememberNode(member.ReplicaId, member.NodeId)
		r.pollMember(member)
	}
	r.finishRecoveryIfSafe()
}

func (r *replica) pollMember(member *pb.Replica) {
	if r.host.isMemberLive(member) && !slices.Contains(r.recovery.responderIDs, member.ReplicaId) {
		r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_TERM_REQUEST, Nonce: r.nonce, Index: r.recovery.descriptor.Generation})
	}
}

// handleTermRequest answers even while recovering, so that a group can restart everywhere at once.
func (r *replica) handleTermRequest(request *pb.Message) {
	response := &pb.Message{Kind: pb.MessageKind_KIND_TERM_RESPONSE, Nonce: request.Nonce, Term: r.hardState.term}
	if r.descriptor.Generation > request.Index {
		response.GroupDescriptor = r.descriptor
	}
	r.send(request.FromReplicaId, response)
	if member := r.descriptor.FindReplica(request.FromReplicaId); member != nil && r.recovery != nil {
		r.pollMember(member)
	}
}

func (r *replica) handleTermResponse(response *pb.Message) {
	if r.recovery == nil || response.Nonce != r.nonce {
		return
	}
	if !slices.Contains(r.recovery.responderIDs, response.FromReplicaId) {
		r.recovery.responderIDs = append(r.recovery.responderIDs, response.FromReplicaId)
	}
	r.recovery.highestTerm = max(r.recovery.highestTerm, response.Term)
	r.learnDescriptor(response.GroupDescriptor)
	r.finishRecoveryIfSafe()
}

func (r *replica) finishRecoveryIfSafe() {
	if r.recovery == nil || r.isFrozen {
		return
	}
	descriptor := r.recovery.descriptor
	isSafe := holdsInBothHalves(func(voters voterSet) bool {
		responderCount, voterCount := voters.count(descriptor, matchReplicaIDs(r.recovery.responderIDs))
		otherCount, _ := voters.count(descriptor, func(member *pb.Replica) bool { return member.ReplicaId != r.id })
		return responderCount >= min(voterCount-computeMajority(voterCount)+1, otherCount)
	})
	if !isSafe {
		return
	}
	if r.recovery.highestTerm > r.hardState.term || r.hardState.vote == 0 {
		r.hardState.term, r.hardState.vote = max(r.hardState.term, r.recovery.highestTerm), noCandidateID
		r.submitWrite(logWrite{hardState: r.hardState})
	}
	r.startNode()
	r.probeMembers()
}

func (r *replica) requestConfirmation() {
	if r.leader != nil {
		r.handleConfirmationRequest(r.id, r.nonce)
	} else {
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_CONFIRMATION_REQUEST, Nonce: r.nonce})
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
	if !r.isConfirmed && slices.Contains(confirmation.Nonces, r.nonce) {
		r.isConfirmed = true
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
// lose committed writes.
func (h *Host) AttestStore() (int, error) {
	return callOnLoop(h, func() (attestedCount int, err error) {
		for _, r := range h.directory.ordered {
			if r.isConfirmed || r.isFrozen {
				continue
			}
			attestedCount++
			r.isConfirmed = true
			if r.recovery != nil {
				r.startNode()
				r.probeMembers()
			}
			r.storeStatus()
		}
		h.config.Logger.Warn("store attested by an operator", "replica_count", attestedCount)
		return attestedCount, nil
	})
}
