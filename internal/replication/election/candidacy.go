package election

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// candidacy withholds granted votes from Raft until they are safe to count. Once a majority has
// voted, the candidate asks each voter whether it still holds its vote, and wins when those that do
// are enough witnesses.
//
// No number of votes can replace that second round. Voters can grant their votes one after another,
// lose them in rollbacks, poll only peers that have not seen the term yet, and help the old leader
// to commit. A voter that restarts after its check finds the term in its poll, because a majority
// had reached the term before. See journal/restart-protocol.md.
type candidacy struct {
	term       uint64
	grantedIDs []uint64
	// askedCount is the length of the prefix of grantedIDs that was sent a check request.
	askedCount int
	witnesses  witnessSet
}

// Tally is what a candidate must do after a vote or a check response. The zero value means nothing.
type Tally struct {
	// VoterIDs have granted their votes.
	VoterIDs []uint64
	// IsElected tells the candidate to pass the votes of VoterIDs to Raft.
	IsElected bool
	// CheckRequest, if not nil, is to be sent to the other replicas of VoterIDs.
	CheckRequest *pb.Message
}

// StartCandidacy records that the replica has become a candidate in term.
func (m *Machine) StartCandidacy(term uint64) {
	m.candidacy = &candidacy{term: term, witnesses: witnessSet{}}
}

// EndCandidacy discards the votes, if any.
func (m *Machine) EndCandidacy() { m.candidacy = nil }

// belongsToCandidacy reports whether response is to a request of the current candidacy. The term
// alone does not show that: an earlier run may have campaigned in the same term with a longer log.
func (m *Machine) belongsToCandidacy(response *pb.Message) bool {
	return m.candidacy != nil && response.Term == m.candidacy.term && response.Nonce == m.nonce
}

// RecordVote takes a granted, durable vote, which may be the candidate's own. A vote request carries
// the candidate's Nonce, and the vote repeats it.
func (m *Machine) RecordVote(vote *pb.Message, local LocalState) Tally {
	c := m.candidacy
	if !m.belongsToCandidacy(vote) || slices.Contains(c.grantedIDs, vote.FromReplicaId) {
		return Tally{}
	}
	c.grantedIDs = append(c.grantedIDs, vote.FromReplicaId)
	// A leader whose own vote is not durable could be elected again in the same term after a crash.
	if !slices.Contains(c.grantedIDs, m.replicaID) {
		return Tally{}
	}
	if !HasQuorum(local.Descriptor, matchReplicaIDs(c.grantedIDs)) {
		return Tally{}
	}
	if tally := m.countVotes(local); tally.IsElected {
		return tally // the candidate is the only voter
	}
	recipientIDs := c.grantedIDs[c.askedCount:]
	c.askedCount = len(c.grantedIDs)
	request := &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_REQUEST, Term: c.term, Nonce: m.nonce}
	return Tally{VoterIDs: recipientIDs, CheckRequest: request}
}

// HandleVoteCheckRequest returns the response to request, or nil if the replica does not hold the vote.
func (m *Machine) HandleVoteCheckRequest(request *pb.Message, local LocalState) *pb.Message {
	if local.Vote != (Vote{Term: request.Term, CandidateID: request.FromReplicaId}) {
		return nil
	}
	return &pb.Message{
		Kind: pb.MessageKind_KIND_VOTE_CHECK_RESPONSE, Nonce: request.Nonce,
		Term: request.Term, ProofLevel: m.getProofLevel(local),
	}
}

// HandleVoteCheckResponse records response.
func (m *Machine) HandleVoteCheckResponse(response *pb.Message, local LocalState) Tally {
	if !m.belongsToCandidacy(response) {
		return Tally{}
	}
	m.candidacy.witnesses.addResponse(response)
	return m.countVotes(local)
}

func (m *Machine) countVotes(local LocalState) Tally {
	if !m.hasEnoughWitnesses(m.candidacy.witnesses, local.Descriptor, local) {
		return Tally{}
	}
	return Tally{VoterIDs: m.candidacy.grantedIDs, IsElected: true}
}
