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
	// maxAppendBytes keeps a follower behind a saturated link from mistaking the transfer of one message for silence.
	maxAppendBytes      = 32 << 10
	maxInflightAppends  = 1024
	maxInflightBytes    = 8 << 20
	maxUnappliedBytes   = 32 << 20
	maxApplyBatchBytes  = 4 << 20
	raftElectionTimeout = 2
)

// replica is the local member of one group. Except for the first block of fields, it belongs to
// the event loop. stateTable defines what it may do.
type replica struct {
	host     *Host
	groupID  uint64
	id       uint64
	startKey []byte
	// published is nil while the rows are being replaced or deleted.
	published     atomic.Pointer[ReplicaStatus]
	appliedIndex  atomic.Uint64
	changeDigests changeDigestHistory
	leadership    atomic.Pointer[Leadership]

	descriptor   *Descriptor
	stateMachine atomic.Pointer[StateMachine]
	log          *logstore.Log
	hardState    logstore.HardState
	applied      logstore.Position

	node     *raft.RawNode
	election *election.Machine
	// lifecycle is stateRunning or a stopped state.
	lifecycle replicaState
	// onIdle runs once a stopped replica has no write or apply task in progress.
	onIdle func()
	// retirement is set while the replica is stopped because it was removed.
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

	isDiverged bool

	pendingWriteCount int
	// The log writer has stored the first storedWriteCount of submittedWriteCount log writes, perhaps without a sync.
	submittedWriteCount uint64
	storedWriteCount    atomic.Uint64
	// replicatedIndex is an index that all replicas have reached, according to the leader.
	replicatedIndex uint64

	isDirty, isAwake bool

	applier     applier
	campaigner  campaigner
	voter       voter
	committer   followerCommitter
	comparer    comparer
	history     historyChecker
	requests    requestTracker
	quorumReads quorumReader
	snapshots   snapshotScheduler
}

// newReplica returns a polling replica without a state machine.
func (g *groupLoader) newReplica(descriptor *Descriptor, state logstore.HardState, applied *pb.LogPosition, log *logstore.Log) (*replica, error) {
	h := g.host
	for _, member := range descriptor.Replicas {
		if member.StoreId == h.store.ID() {
			state.Commit = max(state.Commit, applied.Index)
			r := &replica{
				host: h, groupID: descriptor.GroupId, id: member.ReplicaId, startKey: descriptor.StartKey,
				descriptor: descriptor, log: log, hardState: state, applied: logstore.DecodePosition(applied),
				election: election.NewMachine(member.ReplicaId, newRandomID(), descriptor),
			}
			r.changeDigests.reset(applied)
			r.applier.replica = r
			r.campaigner.replica = r
			r.voter.replica = r
			r.committer.replica = r
			r.comparer.replica = r
			r.history.replica = r
			r.requests.replica = r
			r.quorumReads.replica = r
			r.snapshots.replica = r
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
	r.host.asyncWitnesses.hasJoinedGroup.Store(true)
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
	r.nextRetryTick = 0
	r.campaigner.scheduleFirstCampaign(retryTicks)
	r.markDirty()
}

// stop puts the replica into a stopped state, and calls onIdle once nothing else reads or writes its keys.
func (r *replica) stop(state replicaState, onIdle func()) {
	failStoreOnError(r.lifecycle.changeTo(state))
	r.published.Store(nil)
	if r.election.IsConfirmed() {
		r.host.confirmedSpans.recordSpan(r.descriptor) // A snapshot or a removal can skip splits.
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

func (r *replica) resume() {
	failStoreOnError(r.lifecycle.changeTo(stateRunning))
	if r.may(canVote) {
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
	if r.leader != nil {
		r.leader.releaseStoredEntries()
	}
	r.drainReady()
	r.requests.dispatchRequests()
	r.drainReady()
	r.applier.commitAwaitedEntries()
	r.committer.commitAcknowledgedEntries()
	for r.applier.startApply() {
		r.drainReady()
	}
	r.applier.completeApplyWaiters()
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
	if r.may(canRespond) {
		r.history.tickVerification()
		r.history.tickForkPoll()
	}
	switch {
	case r.lifecycle == stateRetiring:
		if r.isRetryDue() {
			r.pollSuccessors()
		}
		return true
	case !r.may(canRespond):
		return false
	case !r.may(canVote):
		if r.isRetryDue() {
			r.voter.pollTerms()
		}
		return true
	}
	r.requests.expireRequests()
	needsRepair := !r.election.IsConfirmed() || r.isDiverged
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
	return isWaiting || needsRepair || !r.may(canServe) || r.comparer.isUncomparedCopy || r.requests.hasRequests()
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
	if r.isDiverged && r.leader == nil {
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
				r.wake()
			}
		}
	case r.may(canVote) && r.leaderNodeID == nodeID:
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
		case member.NodeId != nodeID || !r.may(canRespond):
		case !r.may(canVote):
			r.voter.pollMember(member)
		case r.leader != nil:
			r.resynchronizeFollower(member.ReplicaId, false)
		case r.leaderID == 0:
			r.campaigner.campaignTicks = min(r.campaigner.campaignTicks, r.campaigner.computeCampaignDelay(retryTicks))
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_PROBE})
		}
	}
}
