package election

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// candidacy withholds granted votes from Raft until they are safe to count although one voter may
// have been rolled back. That is the case with
//   - one vote more than a majority, or
//   - a majority of voters that, when asked again after all of them had voted, are confirmed and
//     still hold their vote.
//
// The second round is necessary: a voter can grant its vote while confirmed, lose it in a rollback,
// poll only peers that have not seen the term yet, and help the old leader to commit. A voter that
// restarts after the second round finds the term in its poll. See journal/restart-protocol.md.
type candidacy struct {
	term       uint64
	grantedIDs []uint64
	checkNonce uint64
	checkedIDs []uint64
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
func (m *Machine) StartCandidacy(term uint64) { m.candidacy = &candidacy{term: term} }

// EndCandidacy discards the votes, if any.
func (m *Machine) EndCandidacy() { m.candidacy = nil }

// RecordVote takes the durable vote of voterID, which may be the candidate itself, in term.
// checkNonce must differ from that of every earlier call.
func (m *Machine) RecordVote(voterID, term, checkNonce uint64, descriptor *pb.Descriptor) Tally {
	c := m.candidacy
	if c == nil || term != c.term || slices.Contains(c.grantedIDs, voterID) {
		return Tally{}
	}
	c.grantedIDs = append(c.grantedIDs, voterID)
	c.checkNonce = checkNonce
	c.checkedIDs = nil
	if m.isConfirmed && slices.Contains(c.grantedIDs, m.replicaID) {
		c.checkedIDs = append(c.checkedIDs, m.replicaID)
	}
	tally := m.countVotes(descriptor)
	if !tally.IsElected && HasQuorum(descriptor, matchReplicaIDs(c.grantedIDs)) {
		tally.CheckRequest = &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_REQUEST, Term: c.term, Nonce: c.checkNonce}
	}
	return tally
}

// HandleVoteCheckRequest returns the response of a replica with vote, or nil if it has none to give.
func (m *Machine) HandleVoteCheckRequest(request *pb.Message, vote Vote) *pb.Message {
	if !m.isConfirmed || vote != (Vote{Term: request.Term, CandidateID: request.FromReplicaId}) {
		return nil
	}
	return &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_RESPONSE, Term: request.Term, Nonce: request.Nonce}
}

// HandleVoteCheckResponse records response.
func (m *Machine) HandleVoteCheckResponse(response *pb.Message, descriptor *pb.Descriptor) Tally {
	c := m.candidacy
	if c == nil || response.Nonce != c.checkNonce {
		return Tally{}
	}
	c.checkedIDs = append(c.checkedIDs, response.FromReplicaId)
	return m.countVotes(descriptor)
}

func (m *Machine) countVotes(descriptor *pb.Descriptor) Tally {
	c := m.candidacy
	// A leader whose own vote is not durable could be elected again in the same term after a crash.
	isElected := slices.Contains(c.grantedIDs, m.replicaID) && holdsInBothHalves(func(voters voterSet) bool {
		grantedCount, voterCount := voters.count(descriptor, matchReplicaIDs(c.grantedIDs))
		checkedCount, _ := voters.count(descriptor, matchReplicaIDs(c.checkedIDs))
		majority := computeMajority(voterCount)
		return grantedCount >= min(majority+1, voterCount) || checkedCount >= majority
	})
	return Tally{VoterIDs: c.grantedIDs, IsElected: isElected}
}
