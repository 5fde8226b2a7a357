package replication

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// voter passes term polls, votes and confirmations between Raft, the peers and the election machine.
type voter struct {
	replica *replica
	// voteRequestNonce is the nonce of the last vote request that Raft was given.
	voteRequestNonce uint64
}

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

// pollMember also asks a node that now has another store. That store may know that r was removed.
func (v *voter) pollMember(member *pb.Replica) {
	r := v.replica
	if request := r.election.MakeTermRequest(member.ReplicaId, v.getLocalState()); request != nil && r.host.peerTable.findLiveStoreID(member.NodeId) != 0 {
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
	if !r.may(canRespond) {
		return
	}
	vote, isFinished := r.election.FinishPoll(v.getLocalState())
	if !isFinished {
		return
	}
	v.joinGroup(vote)
}

// joinGroup starts Raft with vote. Its first responses wait for the write.
func (v *voter) joinGroup(vote election.Vote) {
	r := v.replica
	if vote != v.getVote() || r.host.nodeWitnesses.NeedsFirstSync() {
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
	r := v.replica
	isNewlyConfirmed := r.election.ApplyConfirmation(confirmation)
	if isNewlyConfirmed {
		r.storeStatus()
	}
}

// AttestStore records an operator's assurance that this store has not been rolled back, and
// returns the number of replicas that it confirms without the restart protocol. It restores service
// when only a bare majority of a group survives and this store has restarted. A false assurance can
// lose committed writes, so it is refused for a store that a witness has contradicted.
func (h *Host) AttestStore() (int, error) {
	h.asyncWitnesses.WaitForFirstRound(h.ctx)
	return callOnLoop(h, func() (attestedCount int, err error) {
		if err := h.witness.attestEvidence(); err != nil {
			return 0, err
		}
		attestedCount = h.confirmReplicas()
		h.config.Logger.Warn("store attested by an operator", "replica_count", attestedCount)
		if nodeIDs := h.nodeWitnesses.ListBlockingNodes(); len(nodeIDs) > 0 {
			return attestedCount, fmt.Errorf("the %s store waits for its witnesses on the nodes with the IDs %v; start them, or see --without-witnesses", h.config.Name, nodeIDs)
		}
		return attestedCount, nil
	})
}

// confirmReplicas is for a store that has forgotten nothing. It returns the number of replicas that were unconfirmed.
func (h *Host) confirmReplicas() (confirmedCount int) {
	for _, r := range h.replicaTable.ordered {
		if r.election.IsConfirmed() || !r.may(canRespond) {
			continue
		}
		confirmedCount++
		wasPolling := r.election.IsPolling()
		r.election.Confirm()
		if wasPolling {
			r.voter.joinGroup(r.voter.getVote())
		}
		r.storeStatus()
	}
	return confirmedCount
}

func (v *voter) getVote() election.Vote {
	r := v.replica
	return election.Vote{Term: r.hardState.Term, CandidateID: r.hardState.Vote}
}

func (v *voter) getLocalState() election.LocalState {
	r := v.replica
	return election.LocalState{Descriptor: r.descriptor, Vote: v.getVote(), IsStoreProved: r.isProved()}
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
	r := v.replica
	if response := r.election.HandleVoteCheckRequest(request, v.getLocalState()); response != nil {
		r.send(request.FromReplicaId, response)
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
