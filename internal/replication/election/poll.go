package election

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// termPoll collects the terms of other voters: five, of nine. A deposed leader can then get no
// acknowledgment from the replica, and no candidate gets a second vote of it in one term.
type termPoll struct {
	// descriptor is the newest one reported by any peer, because the replica's own may be old too.
	descriptor   *pb.Descriptor
	responderIDs []uint64
	highestTerm  uint64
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

// MakeTermRequest returns the request for replicaID, or nil if no response of it is needed.
func (m *Machine) MakeTermRequest(replicaID uint64) *pb.Message {
	if m.poll == nil || slices.Contains(m.poll.responderIDs, replicaID) {
		return nil
	}
	return &pb.Message{Kind: pb.MessageKind_KIND_TERM_REQUEST, Nonce: m.nonce, Index: m.poll.descriptor.Generation}
}

// HandleTermRequest returns the response of a replica with vote and descriptor. A replica answers
// even while it polls, so that a group can restart everywhere at once.
func (m *Machine) HandleTermRequest(request *pb.Message, vote Vote, descriptor *pb.Descriptor) *pb.Message {
	response := &pb.Message{Kind: pb.MessageKind_KIND_TERM_RESPONSE, Nonce: request.Nonce, Term: vote.Term}
	if descriptor.Generation > request.Index {
		response.GroupDescriptor = descriptor
	}
	return response
}

// HandleTermResponse records response, and reports whether it belongs to the current poll.
func (m *Machine) HandleTermResponse(response *pb.Message) bool {
	if m.poll == nil || response.Nonce != m.nonce {
		return false
	}
	if !slices.Contains(m.poll.responderIDs, response.FromReplicaId) {
		m.poll.responderIDs = append(m.poll.responderIDs, response.FromReplicaId)
	}
	m.poll.highestTerm = max(m.poll.highestTerm, response.Term)
	return true
}

// FinishPoll ends the poll if it has enough responses. It then returns the vote that replaces
// stored, and that must be durable before the replica acknowledges anything.
func (m *Machine) FinishPoll(stored Vote) (adopted Vote, isFinished bool) {
	if m.poll == nil || !m.hasEnoughResponses() {
		return stored, false
	}
	adopted = stored
	if m.poll.highestTerm > stored.Term || stored.CandidateID == 0 {
		adopted = Vote{Term: max(stored.Term, m.poll.highestTerm), CandidateID: NoCandidateID}
	}
	m.poll = nil
	return adopted, true
}

func (m *Machine) hasEnoughResponses() bool {
	descriptor := m.poll.descriptor
	return holdsInBothHalves(func(voters voterSet) bool {
		responderCount, voterCount := voters.count(descriptor, matchReplicaIDs(m.poll.responderIDs))
		otherCount, _ := voters.count(descriptor, func(member *pb.Replica) bool { return member.ReplicaId != m.replicaID })
		return responderCount >= min(voterCount-computeMajority(voterCount)+1, otherCount)
	})
}
