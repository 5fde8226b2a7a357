package integrity

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// witnessTimeoutTicks without an advance of its witnessed counter make a live peer absent: it does not hear this store.
const witnessTimeoutTicks = 50

// Store is what Evidence reads of its store's replicas and peers.
type Store interface {
	TickCount() uint64
	// HasReplica calls matches for the local replicas until it returns true.
	HasReplica(matches func(Replica) bool) bool
	// FindPeer returns the zero Peer for an unknown node.
	FindPeer(nodeID uint32) Peer
	ListPeerNodeIDs() iter.Seq[uint32]
	// ReportRollback is called when the store first learns of its rollback.
	ReportRollback(cause error)
}

// Replica describes a local replica.
type Replica struct {
	ID                                                    uint64
	Descriptor                                            *pb.Descriptor
	IsConfirmed, CanVote, IsContradicted, HasProtectedLog bool
}

// Peer describes the store of another node.
type Peer struct {
	NodeID           uint32
	StoreID, RunID   uint64
	IsLive, IsSilent bool
	*PeerReport
}

func (p Peer) isLiveStoreOf(member *pb.Replica) bool { return p.IsLive && p.StoreID == member.StoreId }

// ErrRolledBack is the failure of a store that is older than a witness remembers it. It wraps
// ErrCorrupt, so the store is moved aside, and the next Open starts an empty one.
var ErrRolledBack = fmt.Errorf("%w: it was rolled back", logstore.ErrCorrupt)

// Evidence is the state of the protocol by which a restarted store proves that it was not rolled back.
// See journal/rollback-evidence.md.
//
// Every log sync increments the store's sync counter in the same batch, and an idle store syncs once a
// second. Witnesses, which are the store's peers and the node's data drives, remember the last value
// that was durable. Each run counts in a row of its own, so a restored store cannot reach a witnessed
// counter by running again, and a witness keeps a counter of an earlier run until the store releases it.
//
// A restarted store compares the witnessed counters with its rows, with one of three results:
//
//   - Rolled back: it lacks a witnessed counter. It is moved aside if its groups can elect leaders
//     without it. Otherwise it stays, unproved, so that no set of restored copies can empty a group.
//   - Proved: enough witnesses agree; see isProvedByVoters. A peer that the store had recorded as
//     absent is no witness, because it would agree with any copy that was taken during its absence.
//   - Unproved: neither. Elections then assume that the store has forgotten entries.
//
// A store that is not proved becomes current once all its replicas are confirmed. Until then it only
// adds to its durable record of absent peers and of a rollback, so a restart cannot prove it.
type Evidence struct {
	runNumber      uint64
	storeID, runID uint64
	isProved       atomic.Bool

	state *pb.EvidenceState
	// earlierRuns holds the last counter of each earlier run, by run number.
	earlierRuns map[uint64]*pb.SyncCounter
	// comparisons holds the result for each peer that has reported in this run, by store ID.
	comparisons map[uint64]counterComparison
	// isFullyConfirmed is set once the store has had replicas that were all confirmed.
	isFullyConfirmed bool
	// pendingFailure is the reason to move the store aside as soon as that is safe.
	pendingFailure error

	// peerCounters and unwrittenCounters are what the store remembers as a witness, by store ID. Their values are immutable.
	peerCounters, unwrittenCounters map[uint64]*pb.SyncCounter
	needsSync                       bool
}

type counterComparison int

const (
	counterUnknown counterComparison = iota
	counterAgrees
	counterContradicts
	// counterContradictsAfterService means that the store has served without knowing of the rollback.
	counterContradictsAfterService
)

// PeerReport is what a live peer has last reported.
type PeerReport struct {
	isCurrent              bool
	isIntact               bool
	HasServedAfterRollback bool
	witnessedSyncCount     uint64
	// WitnessedTick is when witnessedSyncCount changed, or when the peer became live.
	WitnessedTick uint64
}

// NewEvidence starts the run runID of a store, from its stored rows. Only a store that has never run, and has
// no replica state, is proved from the start.
func NewEvidence(storeID, runID uint64, state *pb.EvidenceState, earlierRuns, peerCounters map[uint64]*pb.SyncCounter, hasReplicaState bool) *Evidence {
	isNewStore := len(earlierRuns) == 0 && !hasReplicaState
	e := &Evidence{
		storeID: storeID, runID: runID, state: state, earlierRuns: earlierRuns, peerCounters: peerCounters,
		comparisons: map[uint64]counterComparison{}, unwrittenCounters: map[uint64]*pb.SyncCounter{},
	}
	e.runNumber = uint64(len(earlierRuns)) + 1
	e.isProved.Store(isNewStore)
	return e
}

// MakeCounter returns the counter of this run with syncCount. It may be called from any goroutine.
func (e *Evidence) MakeCounter(syncCount uint64) *pb.SyncCounter {
	return &pb.SyncCounter{StoreId: e.storeID, RunNumber: e.runNumber, RunId: e.runID, SyncCount: syncCount}
}

// IsProved reports whether the store was not rolled back before this run. It may be called from any goroutine.
func (e *Evidence) IsProved() bool { return e.isProved.Load() }

// IsRolledBack reports whether a witness has contradicted the store, and it has not caught up since.
func (e *Evidence) IsRolledBack() bool { return e.state.IsRolledBack }

func (e *Evidence) isCurrent() bool { return e.isProved.Load() || e.isFullyConfirmed }

// compareCounter checks the counter that witnessName remembers, which may be nil, and records a rollback.
func (e *Evidence) compareCounter(witnessed *pb.SyncCounter, witnessName string, store Store) counterComparison {
	if witnessed.GetStoreId() != e.storeID || witnessed.RunId == e.runID {
		return counterAgrees
	}
	own := e.earlierRuns[witnessed.RunNumber]
	isKnownRun := own.GetRunId() == witnessed.RunId
	if isKnownRun && witnessed.SyncCount <= own.GetSyncCount() {
		return counterAgrees
	}
	cause := fmt.Errorf("%w: %s remembers sync %d of run %d, which store %x lacks", ErrRolledBack, witnessName, witnessed.SyncCount, witnessed.RunNumber, e.storeID)
	// This run, at the latest, started from the restored copy.
	restoredRunNumber := min(witnessed.RunNumber, e.runNumber)
	if isKnownRun {
		restoredRunNumber++
	}
	return e.recordRollback(restoredRunNumber, cause, store)
}

func (e *Evidence) recordRollback(restoredRunNumber uint64, cause error, store Store) counterComparison {
	e.RecordConfirmations(store)
	hasServed := e.state.LastServingRunNumber >= restoredRunNumber
	if hasServed && e.state.MaskedRollbackRunNumber >= restoredRunNumber {
		return counterContradicts // a late witness of a known rollback
	}
	if !e.state.IsRolledBack {
		store.ReportRollback(cause)
	}
	e.isProved.Store(false)
	e.isFullyConfirmed = false
	e.state.IsRolledBack = true
	e.needsSync = true
	if hasServed {
		return counterContradictsAfterService
	}
	e.state.MaskedRollbackRunNumber = e.runNumber
	e.pendingFailure = cause
	return counterContradicts
}

// CompareDriveCounter takes the counter that a data drive remembers.
func (e *Evidence) CompareDriveCounter(counter *pb.SyncCounter, store Store) {
	e.compareCounter(counter, "a data drive", store)
}

// Evaluate proves the store, or returns the ErrRolledBack with which it must fail, if the evidence suffices.
// It proves nothing while awaitsDrives is set.
func (e *Evidence) Evaluate(store Store, awaitsDrives bool) error {
	switch {
	case e.pendingFailure != nil:
		e.RecordConfirmations(store)
		if e.state.LastServingRunNumber == e.runNumber {
			e.pendingFailure = nil // a leader has refilled a replica, which may now hold new commits
		} else if !store.HasReplica(func(r Replica) bool { return e.isRequiredByGroup(r, store) }) {
			return e.pendingFailure
		}
	case !e.isProved.Load() && !e.state.IsRolledBack && !awaitsDrives:
		e.isProved.Store(store.HasReplica(func(r Replica) bool { return e.isProvedByVoters(r, store) }))
	}
	return nil
}

// isProvedByVoters reports whether the voters of r prove the store. The counter covers all groups, so
// the voters of any one suffice. Only those that were not recorded as absent count, the store included.
//
// Stores that were restored together agree with each other, so one that agrees must be independent of
// this store: in another site, or intact, which means that it is current and has no recorded rollback.
// In addition, one of these must hold:
//
//   - A majority agrees.
//   - A majority of a quorum agrees, and one of them is intact.
//   - All agree, except those whose nodes now have other stores. A wrong proof then takes the loss or the
//     rollback of a whole quorum, which is more than a site and a drive.
func (e *Evidence) isProvedByVoters(r Replica, store Store) bool {
	ownSite := r.Descriptor.FindReplica(r.ID).GetSite()
	ownNodeID := r.Descriptor.FindReplica(r.ID).GetNodeId()
	var voterCount, presentCount, agreeingCount, replacedCount int
	var hasRemoteWitness, hasIntactWitness bool
	for _, member := range r.Descriptor.Replicas {
		if !election.IsIncomingVoter(member) {
			continue
		}
		voterCount++
		if slices.Contains(e.state.AbsentNodeIds, member.NodeId) {
			continue
		}
		presentCount++
		switch p := store.FindPeer(member.NodeId); {
		case member.ReplicaId == r.ID:
			agreeingCount++
		case e.comparisons[member.StoreId] == counterAgrees:
			agreeingCount++
			hasRemoteWitness = hasRemoteWitness || member.Site != ownSite
			hasIntactWitness = hasIntactWitness || (p.isLiveStoreOf(member) && p.isIntact)
		case member.NodeId == ownNodeID || (p.IsLive && p.StoreID != member.StoreId):
			replacedCount++
		}
	}
	quorumSize := voterCount/2 + 1
	presentCount = max(presentCount, quorumSize)
	hasEnoughWitnesses := agreeingCount > presentCount/2 ||
		(hasIntactWitness && agreeingCount > quorumSize/2) ||
		agreeingCount+replacedCount == presentCount
	return agreeingCount == voterCount || (hasEnoughWitnesses && (hasRemoteWitness || hasIntactWitness))
}

// isRequiredByGroup reports whether r must be kept: it is contradicted, or the other voters that are
// live and current are too few to elect a leader without an attestation.
func (e *Evidence) isRequiredByGroup(r Replica, store Store) bool {
	for _, isVoter := range []func(*pb.Replica) bool{election.IsIncomingVoter, election.IsOutgoingVoter} {
		var voterCount, currentCount int
		for _, member := range r.Descriptor.Replicas {
			if !isVoter(member) {
				continue
			}
			voterCount++
			if p := store.FindPeer(member.NodeId); p.isLiveStoreOf(member) && p.isCurrent {
				currentCount++
			}
		}
		if currentCount <= voterCount/2+1 {
			return true
		}
	}
	return r.IsContradicted
}

// RecordConfirmations notes that the store serves in this run, and that it has caught up.
func (e *Evidence) RecordConfirmations(store Store) {
	if e.isFullyConfirmed {
		return
	}
	if !store.HasReplica(func(r Replica) bool { return r.IsConfirmed }) {
		return
	}
	e.isFullyConfirmed = !store.HasReplica(func(r Replica) bool { return !r.IsConfirmed })
	isRolledBack := e.state.IsRolledBack && !e.isFullyConfirmed
	if e.state.LastServingRunNumber != e.runNumber || e.state.IsRolledBack != isRolledBack {
		e.state.LastServingRunNumber = e.runNumber
		e.state.IsRolledBack = isRolledBack
		e.needsSync = true
	}
}

// Attest proves the store on an operator's word, unless a witness has contradicted it.
func (e *Evidence) Attest() error {
	if e.state.IsRolledBack {
		return fmt.Errorf("%w, and may lack acknowledged writes", ErrRolledBack)
	}
	e.isProved.Store(true)
	return nil
}

// ForgetRollback records an operator's decision to continue with this store's history.
func (e *Evidence) ForgetRollback() {
	e.state.IsRolledBack = false
	e.state.MaskedRollbackRunNumber = 0
	e.pendingFailure = nil
	e.needsSync = true
}

// MakeMessage returns the evidence for a liveness heartbeat to p. syncCount is durable.
func (e *Evidence) MakeMessage(p Peer, syncCount uint64) *pb.Evidence {
	comparison := e.comparisons[p.StoreID]
	return &pb.Evidence{
		Counter: e.MakeCounter(syncCount), WitnessedCounter: e.peerCounters[p.StoreID], RecipientRunId: p.RunID,
		ReleasesCounter:        comparison != counterUnknown && !e.state.IsRolledBack,
		HasServedAfterRollback: comparison == counterContradictsAfterService,
		IsCurrent:              e.isCurrent(),
		IsIntact:               e.isCurrent() && e.state.MaskedRollbackRunNumber == 0,
	}
}

// RecordWitness takes what message says of this store. After the first report of p, the caller calls Evaluate and answers.
func (e *Evidence) RecordWitness(p Peer, message *pb.Evidence, store Store) (isFirstReport bool) {
	p.isCurrent = message.GetIsCurrent()
	if message.GetRecipientRunId() != e.runID {
		return false // the peer may have yet to receive the last counter of this store's previous run
	}
	p.isIntact = message.IsIntact
	witnessed := message.WitnessedCounter
	if p.witnessedSyncCount != witnessed.GetSyncCount() {
		p.witnessedSyncCount = witnessed.GetSyncCount()
		p.WitnessedTick = store.TickCount()
	}
	switch comparison := e.comparisons[p.StoreID]; {
	case comparison == counterUnknown:
		e.comparisons[p.StoreID] = e.compareCounter(witnessed, fmt.Sprintf("node %d", p.NodeID), store)
		return true
	case comparison == counterContradictsAfterService && witnessed.GetRunId() == e.runID:
		e.comparisons[p.StoreID] = counterContradicts // the peer has checked its logs
	}

	return false
}

// RecordSender takes what message says of p. It calls protectLogs when p first reports that it has served after a rollback.
func (e *Evidence) RecordSender(p Peer, message *pb.Evidence, store Store, protectLogs func()) {
	if message.GetRecipientRunId() != e.runID {
		return
	}
	isNewRollback := message.HasServedAfterRollback && !p.HasServedAfterRollback
	p.HasServedAfterRollback = message.HasServedAfterRollback
	if isNewRollback {
		protectLogs()
	}
	// While a log is protected the counter stays, so that a restart of this store protects the log again.
	isRetained := p.HasServedAfterRollback && store.HasReplica(func(r Replica) bool { return r.HasProtectedLog })
	if message.ReleasesCounter && !isRetained && e.peerCounters[p.StoreID].GetRunId() != p.RunID {
		e.rememberCounter(message.Counter)
		e.needsSync = true
	}
}

// ObserveSyncCount follows the count that each envelope carries, within the run that the store remembers.
func (e *Evidence) ObserveSyncCount(p Peer, syncCount uint64) {
	if known := e.peerCounters[p.StoreID]; known.GetRunId() == p.RunID && syncCount > known.GetSyncCount() {
		e.rememberCounter(&pb.SyncCounter{StoreId: p.StoreID, RunNumber: known.GetRunNumber(), RunId: p.RunID, SyncCount: syncCount})
	}
}

func (e *Evidence) rememberCounter(counter *pb.SyncCounter) {
	e.peerCounters[counter.GetStoreId()] = counter
	e.unwrittenCounters[counter.GetStoreId()] = counter
}

func (p Peer) isWitnessing(store Store) bool {
	return p.IsLive && store.TickCount()-p.WitnessedTick <= witnessTimeoutTicks
}

// RecordAbsentPeers updates the absent peers while the store can acknowledge entries. Without a quorum
// the record stays as it is, so a power loss during a recovery does not cost the store its witnesses.
func (e *Evidence) RecordAbsentPeers(store Store) {
	var lostNodeIDs, returnedNodeIDs []uint32
	for nodeID := range store.ListPeerNodeIDs() {
		isRecorded := slices.Contains(e.state.AbsentNodeIds, nodeID)
		switch isWitnessing := store.FindPeer(nodeID).isWitnessing(store); {
		case !isWitnessing && !isRecorded && store.TickCount() > liveness.TimeoutTicks:
			lostNodeIDs = append(lostNodeIDs, nodeID)
		case isWitnessing && isRecorded && e.isCurrent():
			returnedNodeIDs = append(returnedNodeIDs, nodeID)
		}
	}
	if len(lostNodeIDs)+len(returnedNodeIDs) == 0 || !store.HasReplica(func(r Replica) bool { return e.hasWitnessedQuorum(r, store) }) {
		return
	}
	e.state.AbsentNodeIds = slices.DeleteFunc(e.state.AbsentNodeIds, func(nodeID uint32) bool { return slices.Contains(returnedNodeIDs, nodeID) })
	e.state.AbsentNodeIds = append(e.state.AbsentNodeIds, lostNodeIDs...)
	e.needsSync = true
}

// hasWitnessedQuorum ignores peers that are about to time out, because peers that fail together do not
// time out in the same tick.
func (e *Evidence) hasWitnessedQuorum(r Replica, store Store) bool {
	return r.CanVote && election.HasQuorum(r.Descriptor, func(member *pb.Replica) bool {
		p := store.FindPeer(member.NodeId)
		return member.ReplicaId == r.ID || (p.isLiveStoreOf(member) && !p.IsSilent && p.isWitnessing(store))
	})
}

// NeedsSync reports whether TakeState and TakeCounters have changes that must be synced.
func (e *Evidence) NeedsSync() bool { return e.needsSync }

// TakeState returns a copy of the state to store.
func (e *Evidence) TakeState() *pb.EvidenceState {
	e.needsSync = false
	return e.state.CloneVT()
}

// HasUnwrittenCounters reports whether TakeCounters would return any.
func (e *Evidence) HasUnwrittenCounters() bool { return len(e.unwrittenCounters) > 0 }

// TakeCounters returns the peers' counters that have changed since the last call, by store ID.
func (e *Evidence) TakeCounters() map[uint64]*pb.SyncCounter {
	counters := e.unwrittenCounters
	e.unwrittenCounters = map[uint64]*pb.SyncCounter{}
	return counters
}
