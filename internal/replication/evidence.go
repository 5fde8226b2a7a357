package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	"github.com/tristore/tristore/internal/replication/proof"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// ErrRolledBack is the failure of a store that is older than a witness remembers it. It wraps
// ErrCorrupt, so the store is moved aside, and the next Open starts an empty one.
var ErrRolledBack = fmt.Errorf("%w: it was rolled back", ErrCorrupt)

// evidence is the state of the protocol by which a restarted store proves that it was not rolled back.
// Except for its atomic and constant fields, it belongs to the event loop. See journal/rollback-evidence.md.
//
// Every log sync increments the store's sync counter with the same write, and an idle store syncs once a
// second. Witnesses, which are the store's peers, the node's data drives and other nodes, remember the last value
// that was durable. Each run counts in a row of its own, so a restored store cannot reach a witnessed
// counter by running again, and a witness keeps a counter of an earlier run until the store releases it.
//
// A restarted store compares the witnessed counters with its rows, with one of three results:
//
//   - Rolled back: it lacks a witnessed counter. It is moved aside if its groups can elect leaders
//     without it. Otherwise it stays, unproved, so that no set of restored copies can empty a group.
//   - Proved: enough witnesses agree, by one of the rules of package proof. They are voters in all
//     three sites, or pinned witnesses that have kept running; see witnessPins. Other nodes can also
//     show that it has lost no acknowledged sync, which confirms its replicas; see package nodewitness.
//   - Unproved: neither. Elections then assume that the store has forgotten entries.
//
// A process that resumes from a snapshot of its memory does not restart; see checkResumption.
//
// A store that is not proved becomes current once all its replicas are confirmed. Until then it only
// adds to its durable record of absent peers and of a rollback, so a restart cannot prove it.
type evidence struct {
	runNumber uint64
	// initialAbandonmentRunID is state.AbandonmentRunId at the start of this run.
	initialAbandonmentRunID uint64
	// syncCount is the last count of this run that is durable. Only the log syncer changes it.
	syncCount atomic.Uint64
	isProved  atomic.Bool

	state *pb.EvidenceState
	// earlierRuns holds the last counter of each earlier run, by run number.
	earlierRuns map[uint64]*pb.SyncCounter
	// comparisons holds the result for each peer that has reported in this run, by store ID.
	comparisons map[uint64]counterComparison
	// hasCheckedDrives is set once the counters of Config.DriveWitness were compared.
	hasCheckedDrives bool
	// isFullyConfirmed is set once the store has had replicas that were all confirmed.
	isFullyConfirmed bool
	// pendingFailure is the reason to move the store aside as soon as that is safe.
	pendingFailure error
	// lostRunIDs are the runs of the witnessed counters that the store lacks.
	lostRunIDs []uint64

	witnessState
}

type counterComparison int

const (
	counterUnknown counterComparison = iota
	counterAgrees
	counterContradicts
	// counterContradictsAfterService means that the store has served without knowing of the rollback.
	counterContradictsAfterService
)

// IsStoreProved reports whether evidence from outside the store's directory, or an operator, has shown
// that the store was not rolled back before this run.
func (h *Host) IsStoreProved() bool { return h.witness.evidence.isProved.Load() }

// IsRolledBack reports whether a witness has contradicted the store, which has not caught up since.
func (h *Host) IsRolledBack() bool {
	isRolledBack, _ := callOnLoop(h, func() (bool, error) { return h.witness.evidence.state.IsRolledBack, nil })
	return isRolledBack
}

func (e *evidence) isCurrent() bool { return e.isProved.Load() || e.isFullyConfirmed }

// startRun loads the evidence and makes the first counter of this run durable. The replicas are loaded.
func (w *witness) startRun() error {
	h := w.host
	e := &w.evidence
	e.state = &pb.EvidenceState{}
	e.earlierRuns = map[uint64]*pb.SyncCounter{}
	e.comparisons = map[uint64]counterComparison{}
	e.witnessState = newWitnessState()
	err := h.store.ReadMessage([]byte{logstore.PrefixStore, logstore.KindEvidenceState}, e.state)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if err := errors.Join(w.loadCounters(logstore.KindOwnCounter, e.earlierRuns), w.loadCounters(logstore.KindPeerCounter, e.peerCounters)); err != nil {
		return err
	}
	e.runNumber = uint64(len(e.earlierRuns)) + 1
	e.initialAbandonmentRunID = e.state.AbandonmentRunId
	h.replicaTable.maxIncarnation.Store(max(h.replicaTable.maxIncarnation.Load(), e.state.Incarnation))
	e.hasCheckedDrives = h.config.DriveWitness == nil
	isNewStore := e.runNumber == 1 && !h.groups.hasAnyReplicaState()
	e.isProved.Store(isNewStore)
	h.pins.pinSets = newWitnessPins(e.state.PinnedWitnesses)
	h.nodeWitnesses.startRun()
	h.asyncWitnesses.startRun()
	return w.syncWithCounter()
}

func (g *groupLoader) hasAnyReplicaState() bool {
	h := g.host
	return len(h.replicaTable.ordered) > 0 || len(h.tombstones) > 0
}

func (w *witness) loadCounters(kind byte, counters map[uint64]*pb.SyncCounter) error {
	prefix := []byte{logstore.PrefixStore, kind}
	return w.host.store.Scan(logstore.MakePrefixSpan(prefix), func(key, value []byte) error {
		counter := &pb.SyncCounter{}
		counters[binary.BigEndian.Uint64(key[len(prefix):])] = counter
		return counter.UnmarshalVT(value)
	})
}

// makeSyncCounter returns the store's durable counter. It may be called from any goroutine.
func (w *witness) makeSyncCounter() *pb.SyncCounter {
	h := w.host
	counter := &pb.SyncCounter{
		StoreId: h.store.ID(), RunNumber: w.evidence.runNumber, RunId: h.identity.RunId, SyncCount: w.evidence.syncCount.Load(),
		AbandonmentRunId: w.evidence.initialAbandonmentRunID,
	}
	if incarnation := h.replicaTable.maxIncarnation.Load(); incarnation != 0 && h.asyncWitnesses.IsEnabled() {
		counter.Incarnation = incarnation
	}
	return counter
}

// syncWithCounter makes all earlier commits durable together with the next sync counter.
func (w *witness) syncWithCounter() error {
	batch := w.host.store.NewBatch(nil)
	counter := w.makeSyncCounter()
	counter.SyncCount = w.host.resumption.issueSyncCount()
	batch.SetMessage(logstore.MakeStoreRowKey(logstore.KindOwnCounter, counter.RunNumber), counter)
	if err := w.host.store.Commit(batch, pebble.Sync); err != nil {
		return err
	}
	w.evidence.syncCount.Store(counter.SyncCount)
	return nil
}

// compareCounter checks the counter that witnessName remembers, which may be nil, and records a rollback.
func (w *witness) compareCounter(witnessed *pb.SyncCounter, witnessName string) counterComparison {
	h := w.host
	e := &w.evidence
	if witnessed.GetStoreId() != h.store.ID() || witnessed.RunId == h.identity.RunId || slices.Contains(e.state.AbandonedRunIds, witnessed.RunId) {
		return counterAgrees
	}
	own := e.earlierRuns[witnessed.RunNumber]
	isKnownRun := own.GetRunId() == witnessed.RunId
	if isKnownRun && witnessed.SyncCount <= own.GetSyncCount() {
		return counterAgrees
	}
	if !slices.Contains(e.lostRunIDs, witnessed.RunId) {
		e.lostRunIDs = append(e.lostRunIDs, witnessed.RunId)
	}
	if e.state.AbandonmentRunId != 0 && !w.isLossAccepted(witnessed) {
		e.state.IsRolledBackAfterAbandonment = true
		e.needsSync = true
	}
	cause := fmt.Errorf("%w: %s remembers sync %d of run %d, which store %x lacks", ErrRolledBack, witnessName, witnessed.SyncCount, witnessed.RunNumber, h.store.ID())
	// This run, at the latest, started from the restored copy.
	restoredRunNumber := min(witnessed.RunNumber, e.runNumber)
	if isKnownRun {
		restoredRunNumber++
	}
	return w.recordRollback(restoredRunNumber, cause)
}

func (w *witness) recordRollback(restoredRunNumber uint64, cause error) counterComparison {
	h := w.host
	e := &w.evidence
	w.recordConfirmations()
	hasServed := e.state.LastServingRunNumber >= restoredRunNumber
	if hasServed && e.state.MaskedRollbackRunNumber >= restoredRunNumber {
		return counterContradicts // a late witness of a known rollback
	}
	if !e.state.IsRolledBack {
		h.config.Logger.Error("store is older than a witness remembers it", "error", cause)
	}
	e.isProved.Store(false)
	e.isFullyConfirmed = false
	e.state.IsRolledBack = true
	h.pins.discardPins()
	e.needsSync = true
	if hasServed {
		return counterContradictsAfterService
	}
	e.state.MaskedRollbackRunNumber = e.runNumber
	e.pendingFailure = cause
	return counterContradicts
}

// evaluateEvidence proves the store, or fails it with ErrRolledBack, if the evidence suffices.
func (w *witness) evaluateEvidence() {
	h := w.host
	e := &w.evidence
	switch {
	case e.state.IsRolledBack && !e.state.IsRolledBackAfterAbandonment && w.isStoreAbandoned():
		e.forgetRollback() // A late witness has reported the accepted rollback again.
	case e.pendingFailure != nil:
		w.recordConfirmations()
		if e.state.LastServingRunNumber == e.runNumber {
			e.pendingFailure = nil // a leader has refilled a replica, which may now hold new commits
		} else if !slices.ContainsFunc(h.replicaTable.ordered, (*replica).isRequiredByGroup) {
			failStoreOnError(e.pendingFailure)
		}
	case !e.isProved.Load() && w.canBeProved():
		e.isProved.Store(h.pins.isProvedByPinnedWitnesses() || w.isProvedInEveryGroup())
	}
}

// canBeProved reports whether the data drives have answered or timed out, the survey of the other nodes is complete, and
// no witness has contradicted the store. The voters may all have been restored, and an operator may have released the registers.
func (w *witness) canBeProved() bool {
	e := &w.evidence
	return !e.state.IsRolledBack && (e.hasCheckedDrives || w.host.tickCount > driveTimeoutTicks) && w.host.asyncWitnesses.IsSurveyComplete()
}

func (w *witness) isProvedInEveryGroup() bool {
	replicas := w.host.replicaTable.ordered
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(r *replica) bool { return !r.isProvedByAllSites() })
}

// isProved reports whether the store has lost no commit of r's group, although it may be unproved for others.
func (r *replica) isProved() bool {
	return r.host.IsStoreProved() || r.host.witness.canBeProved() && r.isProvedByAllSites()
}

// isProvedByAllSites reports whether the other voters of r prove the store for r's group. They do not prove it
// for a group with other voters, which can have committed entries while all of these were down.
func (r *replica) isProvedByAllSites() bool {
	h := r.host
	var witnesses []proof.Witness
	for _, member := range r.descriptor.Replicas {
		if !election.IsIncomingVoter(member) || member.ReplicaId == r.id {
			continue
		}
		witness := proof.Witness{Site: member.Site, WasAbsent: slices.Contains(h.witness.evidence.state.AbsentNodeIds, member.NodeId)}
		switch liveStoreID := h.peerTable.findLiveStoreID(member.NodeId); {
		case h.witness.evidence.comparisons[member.StoreId] == counterAgrees:
			witness.Answer = proof.Agrees
			witness.IsIntact = liveStoreID == member.StoreId && h.peerTable.peers[member.NodeId].isIntact
		case liveStoreID != 0 && liveStoreID != member.StoreId:
			witness.Answer = proof.Replaced
		}
		witnesses = append(witnesses, witness)
	}
	return proof.IsProvedByAllSites(r.descriptor.FindReplica(r.id).GetSite(), witnesses, h.nodeWitnesses.IsStopFinal())
}

// isRequiredByGroup reports whether r must be kept: it is contradicted, or the other voters that are
// live and current are too few to elect a leader without an attestation.
func (r *replica) isRequiredByGroup() bool {
	h := r.host
	for _, isVoter := range []func(*pb.Replica) bool{election.IsIncomingVoter, election.IsOutgoingVoter} {
		var voterCount, currentCount int
		for _, member := range r.descriptor.Replicas {
			if !isVoter(member) {
				continue
			}
			voterCount++
			if member.NodeId != h.nodeID && h.peerTable.isMemberLive(member) && h.peerTable.peers[member.NodeId].isCurrent {
				currentCount++
			}
		}
		if currentCount <= voterCount/2+1 {
			return true
		}
	}
	return r.isContradicted()
}

// recordConfirmations notes that the store serves in this run, and that it has caught up.
func (w *witness) recordConfirmations() {
	h := w.host
	e := &w.evidence
	if e.isFullyConfirmed {
		return
	}
	confirmedCount := 0
	for _, r := range h.replicaTable.ordered {
		if r.election.IsConfirmed() {
			confirmedCount++
		}
	}
	if confirmedCount == 0 {
		return
	}
	e.isFullyConfirmed = confirmedCount == len(h.replicaTable.ordered)
	isRolledBack := e.state.IsRolledBack && !e.isFullyConfirmed
	if e.state.LastServingRunNumber != e.runNumber || e.state.IsRolledBack != isRolledBack {
		e.state.LastServingRunNumber = e.runNumber
		e.state.IsRolledBack = isRolledBack
		e.needsSync = true
	}
}

// attestEvidence proves the store on an operator's word, unless a witness has contradicted it.
func (w *witness) attestEvidence() error {
	h := w.host
	if w.evidence.state.IsRolledBack {
		return fmt.Errorf("%s %w, and may lack acknowledged writes", h.config.Name, ErrRolledBack)
	}
	w.evidence.isProved.Store(true)
	h.pins.discardPins()
	return nil
}

// forgetRollback requires that no replica from before the rollback can take part in a group again.
func (e *evidence) forgetRollback() {
	e.state.AbandonedRunIds, e.lostRunIDs = append(e.state.AbandonedRunIds, e.lostRunIDs...), nil
	e.state.IsRolledBack = false
	e.state.MaskedRollbackRunNumber = 0
	e.pendingFailure = nil
	e.needsSync = true
}

func (w *witness) tickEvidence() {
	w.evaluateEvidence()
	w.host.nodeWitnesses.confirmIfIntact()
	w.recordConfirmations()
	w.recordAbsentPeers()
	w.host.pins.updatePins()
	w.host.nodeWitnesses.updateDemand()
	w.host.asyncWitnesses.handleTick()
	w.syncEvidence()
}
