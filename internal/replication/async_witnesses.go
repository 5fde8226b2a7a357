package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// surveyDelayTicks after its start, a store that is not current begins the survey although no group needs its proof.
// Most stores are confirmed earlier, and connect to no further node.
const surveyDelayTicks = 100

// asyncWitnesses connects the store to the nodes that keep its counters off the commit path. See package nodewitness.
type asyncWitnesses struct {
	*nodewitness.AsyncClient
	host     *Host
	counters counterSetBuilder
	// birthTime is that of the store's files in this run, or 0.
	birthTime int64
	// hasJoinedGroup is set once a replica takes part in Raft. Until then the run has acknowledged nothing.
	hasJoinedGroup atomic.Bool
	// isOutdated is set once a witness has contradicted this run too late for its proof. The store then serves no client.
	isOutdated atomic.Bool
}

func (a *asyncWitnesses) startRun() {
	h := a.host
	config := nodewitness.AsyncConfig{Transport: h.config.Transport, Store: a, Nodes: h.config.AsyncWitnesses, Logger: h.config.Logger}
	a.birthTime = h.store.ReadBirthTime()
	recorded := h.witness.evidence.state.LockBirthTimeNs
	config.IsCopy = a.birthTime != recorded && a.birthTime != 0 && recorded != 0
	a.AsyncClient = nodewitness.NewAsyncClient(config, h.store.ID(), h.witness.evidence.state.AsyncWitnesses)
}

// GetSyncCounters returns the counters for a response to a client, which passes them to its nodewitness.CounterTable.
// They include those of a quorum for every entry that this store has committed, and must not be modified.
//
// The result is nil before release.AsyncWitnesses, and until the store has joined a group: the run of a copy that was
// refused must not contradict the original.
func (h *Host) GetSyncCounters() *pb.SyncCounterSet {
	if !h.asyncWitnesses.hasJoinedGroup.Load() || !h.asyncWitnesses.IsEnabled() {
		return nil
	}
	return h.asyncWitnesses.GetCounters()
}

// CheckCaller must precede every request of a client that needs current rows. ctx is that of its RPC handler.
//
// A process that has resumed from a snapshot of its memory does not restart, but its clients greet it again. The store
// then compares the counters in the greeting, and those of one witness that is no voter. The result is ErrOutdated from
// the first contradiction on.
func (h *Host) CheckCaller(ctx context.Context) error {
	a := &h.asyncWitnesses
	rpc.CheckGreeting(ctx, h.identity.RunId, func(content []byte) {
		if list := (&pb.SyncCounterList{}); len(content) > 0 && list.UnmarshalVT(content) == nil {
			_ = a.CompareCounters(list.Counters, rpc.PeerFromContext(ctx)) // A store that has stopped serves nothing.
		}
		peers := h.ListPeers()
		a.WaitForIndependentWitness(h.ctx, func(nodeID uint32) bool {
			return nodeID == h.nodeID || slices.ContainsFunc(peers, func(p PeerStatus) bool { return p.NodeID == nodeID })
		})
	})
	if a.isOutdated.Load() {
		return ErrOutdated
	}
	return nil
}

// GetCounters implements nodewitness.AsyncStore.
func (a *asyncWitnesses) GetCounters() *pb.SyncCounterSet {
	return a.counters.buildSet(&a.host.witness)
}

// SyncState implements nodewitness.AsyncStore.
func (a *asyncWitnesses) SyncState(ctx context.Context) error {
	return a.host.nodeWitnesses.SyncState(ctx)
}

// CompareCounters implements nodewitness.AsyncStore.
func (a *asyncWitnesses) CompareCounters(counters []*pb.SyncCounter, nodeID uint32) error {
	_, err := callOnLoop(a.host, func() (struct{}, error) {
		for _, counter := range counters {
			a.compareCounter(counter, nodeID)
		}
		return struct{}{}, nil
	})
	return err
}

// compareCounter takes each lost run once, because no store makes these witnesses forget a counter.
func (a *asyncWitnesses) compareCounter(counter *pb.SyncCounter, nodeID uint32) {
	h := a.host
	w, e := &h.witness, &h.witness.evidence
	if w.isLossAccepted(counter) || slices.Contains(e.state.ReportedRunIds, counter.RunId) {
		return
	}
	var isLate bool
	if counter.RunId == h.identity.RunId {
		if !h.resumption.isForeignSyncCount(counter.SyncCount) {
			return
		}
		h.config.Logger.Error("store is older than a witness remembers it", "error", makeResumptionError(nodeID, counter))
		isLate = true
	} else {
		wasProvable := w.canBeProved()
		comparison := w.compareCounter(counter, fmt.Sprintf("node %d", nodeID))
		if comparison == counterAgrees {
			return
		}
		isLate = comparison == counterContradictsAfterService || wasProvable && e.state.IsRolledBack
	}
	e.state.ReportedRunIds = append(e.state.ReportedRunIds, counter.RunId)
	e.state.HasLateRollback = e.state.HasLateRollback || isLate
	e.needsSync = true
	if isLate {
		a.isOutdated.Store(true)
		h.sender.sendLivenessHeartbeats()
	}
}

func (a *asyncWitnesses) handleTick() {
	h := a.host
	e := &h.witness.evidence
	needsProof := func(r *replica) bool { return r.isRequiredByGroup() && r.hasAgreeingQuorum() }
	switch {
	case e.isCurrent():
		if e.state.LockBirthTimeNs != a.birthTime && a.IsEnabled() {
			e.state.LockBirthTimeNs, e.needsSync = a.birthTime, true
		}
		if h.tickCount%evidenceIntervalTicks == 0 {
			a.PublishCounters()
		}
	case a.HasStartedSurvey() || len(h.replicaTable.ordered) == 0:
	case e.state.IsRolledBack || h.tickCount >= surveyDelayTicks || slices.ContainsFunc(h.replicaTable.ordered, needsProof):
		a.StartSurvey()
	}
	if e.state.HasLateRollback {
		a.stopRestoredMajorities()
	}
	if a.isOutdated.Load() {
		for _, r := range h.replicaTable.ordered {
			if r.leader != nil {
				r.wake() // No request reaches a quiescent leader any more.
			}
		}
	}
}

// stopRestoredMajorities stops the groups that may have elected a leader before a witness reported their restore. If fewer
// voters were restored, an intact one has each lost entry, and is contradicted itself.
func (a *asyncWitnesses) stopRestoredMajorities() {
	h := a.host
	hasLateRollback := func(member *pb.Replica) bool {
		return h.peerTable.isMemberLive(member) && (member.NodeId == h.nodeID || h.peerTable.peers[member.NodeId].hasLateRollback)
	}
	for _, r := range h.replicaTable.ordered {
		if r.lifecycle == stateRunning && election.HasQuorum(r.descriptor, hasLateRollback) {
			r.history.markContradicted("other nodes remember syncs that a majority of the voters lacks")
		}
	}
}

// counterSetBuilder encodes the counters once per change, and only if a response needs them. It is safe for concurrent use.
type counterSetBuilder struct {
	mutex sync.Mutex
	// peerCounters are indexed by node ID. Their values are immutable.
	peerCounters map[uint32]*pb.SyncCounter
	// set is nil if a peer's counter has changed. It has ownSyncCount.
	set                    *pb.SyncCounterSet
	ownSyncCount, sequence uint64
}

func (b *counterSetBuilder) setPeerCounter(nodeID uint32, counter *pb.SyncCounter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.peerCounters == nil {
		b.peerCounters = map[uint32]*pb.SyncCounter{}
	}
	b.peerCounters[nodeID], b.set = counter, nil
}

func (b *counterSetBuilder) deletePeerCounter(nodeID uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.peerCounters, nodeID)
}

func (b *counterSetBuilder) buildSet(w *witness) *pb.SyncCounterSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.set != nil && b.ownSyncCount == w.evidence.syncCount.Load() {
		return b.set
	}
	own := w.makeSyncCounter()
	list := pb.SyncCounterList{
		Counters: append(make([]*pb.SyncCounter, 0, 1+len(b.peerCounters)), own), NodeIds: append(make([]uint32, 0, 1+len(b.peerCounters)), w.host.nodeID),
	}
	for nodeID, counter := range b.peerCounters {
		list.Counters, list.NodeIds = append(list.Counters, counter), append(list.NodeIds, nodeID)
	}
	encoded, _ := list.MarshalVT() // It fails for no value of these types.
	b.sequence++
	b.set, b.ownSyncCount = &pb.SyncCounterSet{RunId: own.RunId, Sequence: b.sequence, Counters: encoded}, own.SyncCount
	return b.set
}
