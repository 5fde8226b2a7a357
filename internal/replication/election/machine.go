// Package election holds the rules that this project adds to Raft's election, as a state machine
// without I/O, clocks or randomness. The caller delivers messages, sends the results and keeps time.
//
// Raft assumes that a replica never forgets. A replica cannot know whether its disk was rolled back,
// so every run of it passes through three phases:
//
//  1. Polling. It may have voted in, or followed a leader of, a term that it has forgotten. It
//     ignores Raft until it has the terms of enough other voters to intersect every majority that it
//     was part of, adopts the highest and casts no vote in it. See termPoll.
//  2. Unconfirmed. It runs Raft, but its log may lack entries that it has acknowledged, so its vote
//     counts for less. See candidacy.
//  3. Confirmed. It has applied an entry that contains the nonce of this run. That entry was proposed
//     after the restart, so its log holds everything that was committed before.
//
// A replica is proved if it is confirmed, or if evidence outside its store shows that the store is
// current. The rules tolerate the rollback of any number of unproved replicas, and in addition that
// of one replica whose store appears proved. See hasEnoughWitnesses.
//
// Invariants, which model_test.go checks by an exhaustive search:
//  1. At most one leader is elected in a term.
//  2. A leader has every entry that is ever committed in an earlier term.
//  3. No majority acknowledges a leader after a later one has committed an entry.
package election

import (
	"math"
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// NoCandidateID is recorded as the vote of a term in which the replica must not vote.
const NoCandidateID = math.MaxUint32

// Vote is a replica's current term, and the candidate that it has voted for in that term, or 0.
type Vote struct {
	Term        uint64
	CandidateID uint64
}

// LocalState is what the rules need to know of the replica at the time of a call.
type LocalState struct {
	Descriptor    *pb.Descriptor
	Vote          Vote
	IsStoreProved bool
}

// Machine is the election state of one run of one replica. It is not safe for concurrent use.
type Machine struct {
	replicaID   uint64
	nonce       uint64
	isConfirmed bool
	// poll is nil once the replica may take part in Raft.
	poll *termPoll
	// candidacy is nil unless the replica is a candidate.
	candidacy *candidacy
}

// NewMachine returns a polling machine. nonce must differ from that of every other run of a replica.
func NewMachine(replicaID, nonce uint64, descriptor *pb.Descriptor) *Machine {
	return &Machine{replicaID: replicaID, nonce: nonce, poll: &termPoll{descriptor: descriptor, witnesses: witnessSet{}}}
}

// Nonce distinguishes this run of the replica from all earlier ones.
func (m *Machine) Nonce() uint64 { return m.nonce }

// IsPolling reports whether the replica must still ignore Raft.
func (m *Machine) IsPolling() bool { return m.poll != nil }

// IsConfirmed reports whether the replica's log holds every entry committed before this run.
func (m *Machine) IsConfirmed() bool { return m.isConfirmed }

// Confirm skips the first two phases, for a replica that is known to have forgotten nothing.
func (m *Machine) Confirm() {
	m.isConfirmed = true
	m.poll = nil
}

// ApplyConfirmation takes a committed entry, and reports whether it has confirmed the replica.
func (m *Machine) ApplyConfirmation(confirmation *pb.Confirmation) bool {
	if m.isConfirmed || !slices.Contains(confirmation.Nonces, m.nonce) {
		return false
	}
	m.isConfirmed = true
	return true
}
