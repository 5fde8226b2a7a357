package replication

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 1024
	maxInflightBytes    = 8 << 20
	maxUnappliedBytes   = 32 << 20
	maxApplyBatchBytes  = 4 << 20
	raftElectionTimeout = 2
)

// replica is the local member of one group. Except for the first block of fields, it belongs to
// the event loop.
type replica struct {
	host     *Host
	groupID  uint64
	id       uint64
	startKey []byte
	// published is nil while the rows are being replaced or deleted.
	published     atomic.Pointer[ReplicaStatus]
	appliedIndex  atomic.Uint64
	changeDigests changeDigestHistory

	descriptor   *Descriptor
	stateMachine StateMachine
	log          *logstore.Log
	hardState    logstore.HardState
	applied      pb.Position

	node     *raft.RawNode
	election *election.Machine
	state    replicaState
	// onIdle runs once a frozen replica has no write or apply task in progress.
	onIdle func()
	// isAbandoned is set if AbandonReplicas has stopped the replica.
	isAbandoned bool
	// retirement is set while the replica is frozen because it was removed.
	retirement *retirement

	// role, leaderID and hardState mirror the RawNode. They are exact between two events.
	role         raft.StateType
	leaderID     uint64
	leaderNodeID uint32
	// successorNodeID is the target of this replica's last leadership transfer.
	successorNodeID uint32
	leader          *leaderState
	// unknownSenders holds the nodes of senders that are newer than the descriptor, by replica ID.
	unknownSenders map[uint64]uint32

	// nextRetryTick is when to repeat a term, confirmation or snapshot request.
	nextRetryTick uint64

	// isDiverged mirrors the stored mark.
	isDiverged bool

	pendingWriteCount int
	// The log writer has stored the first storedWriteCount of submittedWriteCount log writes, perhaps without a sync.
	submittedWriteCount uint64
	storedWriteCount    atomic.Uint64
	// replicatedIndex is an index that all replicas have reached, according to the leader.
	replicatedIndex uint64

	// snapshotRetryTicks holds, by recipient, the tick before which no snapshot is started.
	snapshotRetryTicks   map[uint64]uint64
	runningSnapshotCount int

	quorumReads      quorumReader
	requests         requestTracker
	campaigner       campaigner
	voter            voter
	comparer         comparer
	history          historyChecker
	applier          applier
	isDirty, isAwake bool
}

// newReplica returns a new replica without a state machine.
func (h *Host) newReplica(descriptor *Descriptor, state logstore.HardState, applied *pb.LogPosition, log *logstore.Log) (*replica, error) {
	for _, member := range descriptor.Replicas {
		if member.StoreId == h.store.ID() {
			state.Commit = max(state.Commit, applied.Index)
			r := &replica{
				host: h, groupID: descriptor.GroupId, id: member.ReplicaId, startKey: descriptor.StartKey,
				descriptor: descriptor, log: log, hardState: state, applied: pb.DecodePosition(applied),
				election: election.NewMachine(member.ReplicaId, newRandomID(), descriptor),
			}
			r.changeDigests.reset(ChangeDigest{Index: applied.Index, Value: applied.ChangeDigest})
			r.quorumReads.replica = r
			r.requests.replica = r
			r.campaigner.replica = r
			r.voter.replica = r
			r.comparer.replica = r
			r.history.replica = r
			r.applier.replica = r
			return r, nil
		}
	}
	return nil, fmt.Errorf("group %d has no replica on store %x", descriptor.GroupId, h.store.ID())
}

func (r *replica) getLogger() *slog.Logger {
	return r.host.config.Logger.With("group_id", r.groupID, "replica_id", r.id)
}

// startNode makes the replica a running follower without a leader.
func (r *replica) startNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:      r.id,
		Storage: raftStorage{r},
		Applied: r.applied.Index,
		Logger:  raftLogger{},
		// A follower is never ticked, so with CheckQuorum it refuses to vote until ForgetLeader.
		// A leader is ticked only to make it step down.
		ElectionTick:              raftElectionTimeout,
		HeartbeatTick:             1,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes,
		MaxCommittedSizePerReady:  maxApplyBatchBytes,
	})
	failStoreOnError(err)
	r.node = node
	r.updateState()
	r.nextRetryTick = 0
	r.campaigner.scheduleFirstCampaign(retryTicks)
	r.markDirty()
}

// freeze stops the replica, and calls onIdle once nothing else reads or writes its keys.
func (r *replica) freeze(state replicaState, onIdle func()) {
	failStoreOnError(r.state.changeTo(state))
	r.published.Store(nil)
	if r.election.IsConfirmed() {
		r.host.confirmedSpans.record(r.descriptor) // A snapshot or a removal can skip splits.
	}
	if r.leader != nil {
		r.broadcastStepDown()
	}
	r.onIdle = onIdle
	r.node = nil
	r.leader = nil
	r.applier.committedEntries = nil
	r.election.EndCandidacy()
	r.requests.abandonRequests(r.makeNotLeaderError())
	r.role, r.leaderID, r.leaderNodeID, r.campaigner.suspicionTicks = raft.StateFollower, 0, 0, 0
	r.markDirty()
}

func (r *replica) unfreeze() {
	failStoreOnError(r.state.changeTo(r.listOpenChecks().selectRunningState()))
	if r.state.has(canVote) {
		r.startNode()
		r.probeMembers()
	} else {
		r.voter.pollTerms()
	}
	r.wake()
	r.publishStatus()
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.loop.dirtyReplicas = append(r.host.loop.dirtyReplicas, r)
	}
}

// wake makes the replica receive ticks until one of them finds nothing to wait for.
func (r *replica) wake() {
	if !r.isAwake {
		r.isAwake = true
		r.host.loop.awakeReplicas = append(r.host.loop.awakeReplicas, r)
	}
}

// processInput does all the work that the replica's recent input has made possible.
func (r *replica) processInput() {
	r.releaseStoredEntries()
	r.drainReady()
	r.requests.dispatchRequests()
	r.drainReady()
	for r.applier.startApply() {
		r.drainReady()
	}
	r.requests.completeReads()
	r.quorumReads.completeQuorumReads()
	r.requests.updateBusyCount()
	if onIdle := r.onIdle; onIdle != nil && r.pendingWriteCount == 0 && !r.applier.isApplying {
		r.onIdle = nil
		onIdle()
	}
}

// tick advances the replica's timers and reports whether it must stay awake.
func (r *replica) tick() bool {
	if r.state.has(canRespond) {
		r.history.tickVerification()
	}
	switch {
	case r.state == stateRetiring:
		if r.isRetryDue() {
			r.pollSuccessors()
		}
		return true
	case !r.state.has(canRespond):
		return false
	case !r.state.has(canVote):
		if r.isRetryDue() {
			r.voter.pollTerms()
		}
		return true
	}
	r.requests.expireRequests()
	needsRepair := !r.election.IsConfirmed() || r.state == stateDiverged
	if needsRepair && r.leaderID != 0 && r.isRetryDue() {
		r.requestRepair()
	}
	var isWaiting bool
	if r.leader != nil {
		isWaiting = r.leader.tickLeader()
	} else {
		isWaiting = r.campaigner.tickFollower()
	}
	r.trimLog()
	return isWaiting || needsRepair || !r.state.has(canServe) || r.requests.hasRequests()
}

func (r *replica) isRetryDue() bool {
	if r.host.tickCount < r.nextRetryTick {
		return false
	}
	r.nextRetryTick = r.host.tickCount + retryTicks
	return true
}

// requestRepair asks the leader for what an unconfirmed or diverged replica needs.
func (r *replica) requestRepair() {
	if !r.election.IsConfirmed() {
		r.voter.requestConfirmation()
	}
	if r.state == stateDiverged && r.leader == nil {
		r.send(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_SNAPSHOT_REQUEST})
	}
}

// handlePeerLoss reacts to a store that has become silent or has restarted.
func (r *replica) handlePeerLoss(nodeID uint32) {
	switch {
	case r.leader != nil:
		for _, member := range r.descriptor.Replicas {
			if member.NodeId == nodeID {
				r.node.ReportUnreachable(member.ReplicaId)
				r.leader.getFollower(member.ReplicaId).isConfirmed = false
				r.wake()
			}
		}
	case r.state.has(canVote) && r.leaderNodeID == nodeID:
		r.campaigner.forgetLeader()
	}
}

// handlePeerReturn reacts to a store that has become live.
func (r *replica) handlePeerReturn(nodeID uint32) {
	for _, member := range r.descriptor.Replicas {
		if member.NodeId == nodeID {
			r.history.requestHistory(member)
		}
		switch {
		case member.NodeId != nodeID || !r.state.has(canRespond):
		case !r.state.has(canVote):
			r.voter.pollMember(member)
		case r.leader != nil:
			r.resynchronizeFollower(member.ReplicaId)
		case r.leaderID == 0:
			r.campaigner.campaignTicks = min(r.campaigner.campaignTicks, r.campaigner.computeCampaignDelay(retryTicks))
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_PROBE})
		}
	}
}
