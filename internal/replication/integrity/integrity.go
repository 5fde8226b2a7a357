// Package integrity holds the protocols by which a replica shows that its store was not rolled back or
// damaged. Each is a state machine without I/O, clocks or randomness, and is explained in its own file. The
// caller delivers messages, stores and sends the results, and keeps time. No type is safe for concurrent use.
//
//   - Evidence: is the store as recent as its witnesses remember it?
//   - HistoryPoll: has the replica applied the same entries as a majority?
//   - Comparison: does it have the same rows as a majority?
//   - ConflictDetector: does a leader contradict its committed entries?
package integrity

import pb "github.com/tristore/tristore/internal/replication/replicationpb"

// Log is the part of a replica's log that is in memory. Its methods are those of logstore.Log.
type Log interface {
	LastIndex() uint64
	FindTerm(index uint64) uint64
	FindProposalID(index uint64) uint64
	Contains(position pb.Position) bool
	HistoryDigest(index uint64) uint64
	EncodePosition(index uint64) *pb.LogPosition
}

// LocalState is what the protocols need to know of the replica at the time of a call.
type LocalState struct {
	Descriptor     *pb.Descriptor
	Log            Log
	TruncatedIndex uint64
	CommitIndex    uint64
	Applied        pb.Position
}

// Result is the outcome of a comparison with the majority of a group.
type Result int

// The values of Result.
const (
	Undecided Result = iota
	Agrees
	Differs
)
