package election

import pb "github.com/tristore/tristore/internal/replication/replicationpb"

// termPoll collects the terms of other voters. Once it has enough witnesses, its highest term is at
// least that of every leader elected with this replica's help. A deposed leader can then get no
// acknowledgment from the replica, and no second leader of that term can get its vote.
type termPoll struct {
	// descriptor is the newest one reported by any peer, because the replica's own may be old too.
	descriptor  *pb.Descriptor
	witnesses   witnessSet
	highestTerm uint64
}

// PolledMembers returns the replicas that a polling machine asks.
func (m *Machine) PolledMembers() []*pb.Replica { return m.poll.descriptor.Replicas }

// LearnDescriptor takes a committed descriptor, and reports whether the poll now uses it.
func (m *Machine) LearnDescriptor(descriptor *pb.Descriptor) bool {
	if m.poll == nil || descriptor.GetGeneration() <= m.poll.descriptor.Generation {
		return false
	}
	m.poll.descriptor = descriptor
	return true
}

// NeedsTermResponse reports whether a response of replicaID with level would advance the poll.
func (m *Machine) NeedsTermResponse(replicaID uint64, level pb.ProofLevel) bool {
	return m.poll != nil && level > m.poll.witnesses[replicaID]
}

// MakeTermRequest returns the request for replicaID, or nil if no response of it is needed. A
// replica that has responded is asked again for as long as its proof level can rise.
func (m *Machine) MakeTermRequest(replicaID uint64, local LocalState) *pb.Message {
	if !m.NeedsTermResponse(replicaID, pb.ProofLevel_PROOF_LEVEL_CONFIRMED) {
		return nil
	}
	return &pb.Message{
		Kind: pb.MessageKind_KIND_TERM_REQUEST, Nonce: m.nonce,
		Index: m.poll.descriptor.Generation, ProofLevel: m.getProofLevel(local),
	}
}

// HandleTermRequest returns the response to request. A replica responds even while it polls, so
// that a group can restart everywhere at once.
func (m *Machine) HandleTermRequest(request *pb.Message, local LocalState) *pb.Message {
	response := &pb.Message{
		Kind: pb.MessageKind_KIND_TERM_RESPONSE, Nonce: request.Nonce,
		Term: local.Vote.Term, ProofLevel: m.getProofLevel(local),
	}
	if local.Descriptor.Generation > request.Index {
		response.GroupDescriptor = local.Descriptor
	}
	return response
}

// HandleTermResponse records response, and reports whether it belongs to the current poll.
func (m *Machine) HandleTermResponse(response *pb.Message) bool {
	if m.poll == nil || response.Nonce != m.nonce {
		return false
	}
	m.poll.witnesses.addResponse(response)
	m.poll.highestTerm = max(m.poll.highestTerm, response.Term)
	return true
}

// FinishPoll ends the poll if it has enough witnesses. It then returns the vote that replaces
// local.Vote, and that must be durable before the replica acknowledges anything. Even a stored vote
// of the highest term is withdrawn: a run on another copy of the disk may have cast a different one.
func (m *Machine) FinishPoll(local LocalState) (adopted Vote, isFinished bool) {
	if m.poll == nil || !m.hasEnoughWitnesses(m.poll.witnesses, m.poll.descriptor, local) {
		return Vote{}, false
	}
	adopted = Vote{Term: max(local.Vote.Term, m.poll.highestTerm), CandidateID: NoCandidateID}
	m.poll = nil
	return adopted, true
}
