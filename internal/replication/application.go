package replication

import "github.com/tristore/tristore/internal/replication/replicationpb"

// Descriptor is the replicated definition of a group. It must not be modified.
type Descriptor = replicationpb.Descriptor

// Member is a node that should hold a voter.
type Member struct {
	NodeID uint32
	Site   int
}

// Application is what a Host replicates. Its methods are called concurrently and must not block.
type Application interface {
	// NewStateMachine loads the state machine of a local replica from view, which is valid during
	// the call only. It is called when the store opens, after a snapshot is installed, and for the
	// parent and every child after a split; the group's previous state machine is never used again.
	NewStateMachine(view *View) (StateMachine, error)

	// RowSpans returns the Pebble spans, disjoint and in ascending order, that hold the rows of
	// the keys in [startKey, endKey). An empty endKey is unbounded. The spans of adjacent key spans
	// must partition the spans of their union.
	RowSpans(startKey, endKey []byte) []Span

	// DesiredVoters returns the nodes on which the group should have its voters, or nil when that
	// is unknown. Leaders poll it every second. A result that does not keep the number of voters
	// in each site is ignored.
	DesiredVoters(descriptor *Descriptor) []Member
}

// StateMachine applies the committed commands of one replica. Calls for one group never overlap;
// different groups apply in parallel.
//
// The rows present after Flush must depend only on the sequence of commands: not on the replica,
// the clock, or where the Flush calls fall, because replicas are compared byte for byte. The same holds for
// the changes that Apply makes to rows that the observer does not omit: see ChangeDigest.
type StateMachine interface {
	// Apply executes command, which is immutable and may be retained, and returns the value for its
	// proposer. A command proposed before a split can be applied after it, so Apply must check its
	// keys against batch.Descriptor(). A rejected command is a result; an error fails the store.
	Apply(batch *Batch, command []byte) (result any, err error)

	// Flush is called after one or more Apply calls, before batch is committed and results are
	// delivered, so that rows cached in memory are written once per batch.
	Flush(batch *Batch) error
}
