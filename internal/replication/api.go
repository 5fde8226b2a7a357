package replication

import "context"

// Host runs all local replicas of one store. Its methods are safe for concurrent use.
type Host struct{}

// Open opens or creates the store, loads its replicas and starts serving peers.
func Open(config Config) (*Host, error) { panic("unimplemented") }

// Close stops the host, fails all pending requests and closes the store.
func (h *Host) Close() error { panic("unimplemented") }

// Failed is closed when the store fails. The host then serves nothing; Close it and Open it again.
func (h *Host) Failed() <-chan struct{} { panic("unimplemented") }

// Err returns the cause of the store's failure, or nil.
func (h *Host) Err() error { panic("unimplemented") }

// BootstrapSpec defines the first group of an application.
type BootstrapSpec struct {
	// GroupID is a nonzero constant. The group owns the whole key space.
	GroupID uint64
	CellID  uint32
	// Members lists the initial voters, in the same order on every node.
	Members []Member
	// WriteInitialRows may be nil. It runs on one node only and need not be deterministic.
	WriteInitialRows func(batch *Batch) error
}

// Bootstrap creates the group unless it has ever existed. Call it on every start, on any node: it
// returns at once except on Members[0], where it blocks until it has created the group, which needs
// all members reachable and empty, or has learned that the group was created before.
func (h *Host) Bootstrap(ctx context.Context, spec BootstrapSpec) error { panic("unimplemented") }

// Propose replicates command, which must not be modified afterwards, and returns the state
// machine's result. Errors: ErrOutcomeUnknown (also when ctx ends), *NotLeaderError,
// ErrGroupNotFound, ErrOverloaded, ErrClosed.
func (h *Host) Propose(ctx context.Context, groupID uint64, command []byte) (any, error) {
	panic("unimplemented")
}

// ProposeAsync is Propose with a callback, which is called exactly once, possibly before
// ProposeAsync returns, and must not block. It is called within seconds of losing the quorum.
func (h *Host) ProposeAsync(groupID uint64, command []byte, done func(result any, err error)) {
	panic("unimplemented")
}

// Read returns a view that includes every command committed before the call. The caller checks its
// keys against the view's descriptor, and closes it. Errors: *NotLeaderError, ErrGroupNotFound,
// ErrOverloaded, ErrClosed, ctx.Err().
func (h *Host) Read(ctx context.Context, groupID uint64) (*View, error) { panic("unimplemented") }

// ReadIndexAsync calls done, under the rules of ProposeAsync, once the local replica has applied
// every command committed before the call. After done(nil), ReadLocal is linearizable.
func (h *Host) ReadIndexAsync(groupID uint64, done func(err error)) { panic("unimplemented") }

// ReadLocal returns a view of the local replica, leader or not, which may be stale.
func (h *Host) ReadLocal(groupID uint64) (*View, error) { panic("unimplemented") }

// SplitChild is a group that a split creates. It owns the keys from StartKey to the next child's.
type SplitChild struct {
	GroupID  uint64
	StartKey []byte
	// LeaderNodeID is the voter that leads the child from its creation; 0 selects this node.
	LeaderNodeID uint32
}

// Split divides the group, which keeps the keys below the first child. The children's start keys
// ascend strictly inside the span. It fails with ErrDescriptorChanged unless the group is still at
// the generation of descriptor, or with the errors of Propose.
func (h *Host) Split(ctx context.Context, descriptor *Descriptor, children []SplitChild) error {
	panic("unimplemented")
}

// SetCell commits a new cell ID, with the errors of Split. The leader then moves the replicas to
// Application.DesiredVoters.
func (h *Host) SetCell(ctx context.Context, descriptor *Descriptor, cellID uint32) error {
	panic("unimplemented")
}

// TransferLeadership asks the voter on nodeID to lead the group. It is best-effort, returns at
// once, and does nothing unless this node leads and nodeID is live.
func (h *Host) TransferLeadership(groupID uint64, nodeID uint32) { panic("unimplemented") }

// ReplicaStatus is the state of a local replica.
type ReplicaStatus struct {
	Descriptor   *Descriptor
	StateMachine StateMachine
	// IsLeader can be stale, and a new leader may still be applying old commands; Read confirms it.
	IsLeader bool
	// LeaderNodeID is 0 when no leader is known.
	LeaderNodeID uint32
	Term         uint64
	AppliedIndex uint64
}

// Status returns the state of the local replica of groupID.
func (h *Host) Status(groupID uint64) (status ReplicaStatus, found bool) { panic("unimplemented") }

// Lookup returns the state of the local replica that owns key.
func (h *Host) Lookup(key []byte) (status ReplicaStatus, found bool) { panic("unimplemented") }

// ListReplicas returns the state of all local replicas in key order.
func (h *Host) ListReplicas() []ReplicaStatus { panic("unimplemented") }

// EstimateDiskUsage returns the approximate size of the flushed rows of descriptor.
func (h *Host) EstimateDiskUsage(descriptor *Descriptor) (uint64, error) { panic("unimplemented") }

// IsSpaceLow reports that only the reserve of the store's drive is free. The application must then
// refuse writes that add data, and continue to accept deletes and fences.
func (h *Host) IsSpaceLow() bool { panic("unimplemented") }

// PeerStatus is the state of a store that shares a group with this one.
type PeerStatus struct {
	NodeID uint32
	IsLive bool
	// Payload is the peer's latest SetLivenessPayload value.
	Payload []byte
}

// ListPeers returns the peers' states, which are at most 200 ms old.
func (h *Host) ListPeers() []PeerStatus { panic("unimplemented") }

// SetLivenessPayload sets the small value that liveness heartbeats carry, five times a second.
func (h *Host) SetLivenessPayload(payload []byte) { panic("unimplemented") }

// HandOffLeadership transfers every leadership away, declines new ones, and returns when this node
// leads nothing or ctx ends. Call it before Close for a graceful shutdown.
func (h *Host) HandOffLeadership(ctx context.Context) error { panic("unimplemented") }
