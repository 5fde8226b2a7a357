package replication

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A new group starts as if its log had been truncated after entry initialIndex of initialTerm, and
// as if all replicas had then voted for its first leader in firstLeaderTerm.
const (
	initialIndex    = 1
	initialTerm     = 1
	firstLeaderTerm = 2
)

// IsInitialPosition reports whether a bootstrapped or recovered group begins at that generation and log index.
func IsInitialPosition(generation, index uint64) bool {
	return index == initialIndex && generation == max(1, GetIncarnation(generation)<<incarnationGenerationShift)
}

// SplitChild is a group that a split creates. It owns the keys from StartKey to the next child's.
type SplitChild struct {
	// GroupID is random, so that it is unique.
	GroupID  uint64
	StartKey []byte
	// LeaderNodeID is the voter that leads the child from its creation. This node leads instead if
	// it is 0, or names a node that is not live or is far behind.
	LeaderNodeID uint32
}

// Split divides the group, which keeps the keys below the first child. The children's start keys
// ascend strictly inside the span. It fails with ErrDescriptorChanged unless the group is still at
// the generation of descriptor, or with the errors of Propose.
func (h *Host) Split(ctx context.Context, descriptor *Descriptor, children []SplitChild) error {
	split, err := callOnLoop(h, func() (*pb.Split, error) { return h.groups.planSplit(descriptor, children) })
	if err != nil {
		return err
	}
	return h.executeHostCommand(ctx, descriptor.GroupId,
		&pb.HostCommand{ExpectedGeneration: descriptor.Generation, Operation: &pb.HostCommand_Split{Split: split}})
}

func (g *groupLoader) planSplit(descriptor *Descriptor, children []SplitChild) (*pb.Split, error) {
	h := g.host
	r := h.replicaTable.byGroupID[descriptor.GroupId]
	switch {
	case r == nil:
		return nil, ErrGroupNotFound
	case r.leader == nil:
		return nil, r.makeNotLeaderError()
	case r.descriptor.Generation != descriptor.Generation:
		return nil, ErrDescriptorChanged
	case len(children) == 0:
		return nil, fmt.Errorf("split of group %d has no children", r.groupID)
	}
	split, previousKey := &pb.Split{DropsForeignRows: h.config.mayDropForeignRows()}, r.descriptor.StartKey
	for i, child := range children {
		if bytes.Compare(child.StartKey, previousKey) <= 0 || !r.descriptor.ContainsKey(child.StartKey) {
			return nil, fmt.Errorf("split key %q of group %d is not in (%q, %q)", child.StartKey, r.groupID, previousKey, r.descriptor.EndKey)
		}
		if child.GroupID == 0 || h.replicaTable.byGroupID[child.GroupID] != nil || h.tombstones[child.GroupID] != nil ||
			slices.ContainsFunc(children[:i], func(other SplitChild) bool { return other.GroupID == child.GroupID }) {
			return nil, fmt.Errorf("child group ID %d of group %d is zero or in use", child.GroupID, r.groupID)
		}
		leaderID := r.id
		if member := r.leader.findSuccessorOnNode(child.LeaderNodeID); member != nil {
			leaderID = member.ReplicaId
		}
		split.Children = append(split.Children, &pb.Split_Child{GroupId: child.GroupID, StartKey: child.StartKey, LeaderReplicaId: leaderID})
		previousKey = child.StartKey
	}
	return split, nil
}

// applySplit creates the children in one batch with the parent's new descriptor. No child can exist
// yet, or can have voted: it would have overlapped the parent.
func (a *applier) applySplit(entry *raftpb.Entry, split *pb.Split) {
	r := a.replica
	h := r.host
	h.config.FaultHook.Reach(PointSplitBeforeApply)
	batch := a.newHostCommandBatch()
	parent := a.makeNextDescriptor(entry)
	children := make([]*replica, len(split.Children))
	for i, child := range slices.Backward(split.Children) {
		descriptor := parent.CloneVT()
		descriptor.GroupId, descriptor.StartKey = child.GroupId, child.StartKey
		parent.EndKey = child.StartKey
		children[i] = h.groups.writeNewGroup(batch, descriptor, child.LeaderReplicaId, a.encodeHostCommandPosition(entry))
		children[i].inheritVerification(r, batch)
		children[i].applier.parentTerms = a.listTermStarts(entry.GetIndex())
		h.config.Observer.ObserveSplit(r.groupID, descriptor)
		h.copyLocalRows(batch, r.groupID, descriptor, split.DropsForeignRows)
	}
	batch.SetDescriptor(parent)
	if split.DropsForeignRows {
		h.dropForeignRows(batch)
	}
	a.commitHostCommand(entry, batch)
	if slices.ContainsFunc(split.Children, func(child *pb.Split_Child) bool { return child.LeaderReplicaId == r.id }) {
		// The batch holds this replica's vote for itself, which must be durable before it leads.
		failStoreOnError(h.store.Sync())
	}
	h.config.FaultHook.Reach(PointSplitAfterApply)

	// The children become visible first, so that Lookup finds an owner for every key at all times.
	// They apply nothing before the parent has given up their rows, below.
	failStoreOnError(r.loadStateMachine())
	for i, child := range slices.Backward(children) {
		// If the parent is unconfirmed, an earlier run may have applied this split, and used the child.
		child.startNewGroup(split.Children[i].LeaderReplicaId, r.election.IsConfirmed())
	}
	r.publishStatus()
	h.router.deliverEarlyMessages()
}

// writeNewGroup adds the initial state of a group to batch, and returns its local replica. The group continues the
// digests of origin.
func (g *groupLoader) writeNewGroup(batch *Batch, descriptor *Descriptor, leaderID uint64, origin *pb.LogPosition) *replica {
	descriptor.EntryIndex, descriptor.EntryTerm = initialIndex, initialTerm
	state := logstore.HardState{Term: firstLeaderTerm, Vote: leaderID, Commit: initialIndex}
	position := &pb.LogPosition{Index: initialIndex, Term: initialTerm, HistoryDigest: origin.HistoryDigest, ChangeDigest: origin.ChangeDigest}
	writeReplicaState(batch.SetMessage, descriptor, state, position, new(pb.CopyOrigin))
	r, err := g.newReplica(descriptor, state, position, logstore.NewLog(g.host.store, descriptor.GroupId, position))
	failStoreOnError(err)
	return r
}

// startNewGroup starts the replica that writeNewGroup returned. If isFirstRun, it leads or follows
// at once: the votes of the first term are part of the initial state, so no election is needed.
func (r *replica) startNewGroup(leaderID uint64, isFirstRun bool) {
	failStoreOnError(r.loadStateMachine())
	if isFirstRun {
		r.election.Confirm()
	}
	r.storeStatus()
	r.host.replicaTable.add(r)
	r.subscribeToMembers()
	switch {
	case !isFirstRun:
		r.resume()
	case leaderID == r.id:
		r.leadFirstTerm()
	default:
		r.startNode()
		r.stepLocalHeartbeat(leaderID, initialIndex)
		r.campaigner.suspicionTicks = liveness.TimeoutTicks
	}
}

func (r *replica) leadFirstTerm() {
	r.hardState.Term, r.hardState.Vote = initialTerm, 0
	r.startNode()
	r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}) // skips the pre-vote
	for _, member := range r.descriptor.Replicas {
		r.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(member.ReplicaId), Term: new(uint64(firstLeaderTerm))})
	}
	r.drainReady()
}

// stepLocalHeartbeat makes the replica follow leaderID in its current term, and commit up to
// commitIndex, whose entry it has. The response repeats heartbeatContext.
func (r *replica) stepLocalHeartbeat(leaderID, commitIndex uint64, heartbeatContext ...byte) {
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, Term: new(r.hardState.Term), Commit: &commitIndex, Context: heartbeatContext})
	r.drainReady()
}
