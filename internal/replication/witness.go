package replication

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// evidenceIntervalTicks separate the writes to the data drives, and the syncs of an idle store.
	evidenceIntervalTicks = 10
	// witnessTimeoutTicks without an advance of its witnessed counter make a live peer absent: it does
	// not hear this store.
	witnessTimeoutTicks = 5 * evidenceIntervalTicks
	// driveTimeoutTicks after the start, a data drive that has not answered is no witness, like a failed one.
	driveTimeoutTicks = 50
)

// DriveWitness keeps a small record for each store on the node's other drives.
type DriveWitness = nodewitness.DriveRecords

// witnessState is what a store remembers for its peers, and what it has yet to write. See evidence.
type witnessState struct {
	// peerCounters and unwrittenCounters are indexed by store ID. Their values are immutable.
	peerCounters      map[uint64]*pb.SyncCounter
	unwrittenCounters map[uint64]*pb.SyncCounter
	// needsSync requests a synced write of the evidence at the next tick.
	needsSync      bool
	isWritingDrive bool
}

func newWitnessState() witnessState {
	return witnessState{
		peerCounters: map[uint64]*pb.SyncCounter{}, unwrittenCounters: map[uint64]*pb.SyncCounter{},
	}
}

// peerEvidence is what a live peer has last reported.
type peerEvidence struct {
	isCurrent              bool
	isIntact               bool
	hasServedAfterRollback bool
	hasLateRollback        bool
	// isChecked is set once the peer has reported which counter of this store it remembers. That is of witnessedRunID.
	isChecked          bool
	witnessedRunID     uint64
	witnessedSyncCount uint64
	// witnessedTick is when witnessedSyncCount changed, or when the peer became live.
	witnessedTick uint64
}

// evidenceWrite is the part of a logWrite that holds evidence.
type evidenceWrite struct {
	// state is written, and synced, unless it is nil.
	state        *pb.EvidenceState
	peerCounters map[uint64]*pb.SyncCounter
	// replacedPins are those that state no longer holds. Only the event loop uses them.
	replacedPins []*pinSet
}

func (w *evidenceWrite) addRows(batch *Batch) {
	if w.state != nil {
		batch.SetMessage([]byte{logstore.PrefixStore, logstore.KindEvidenceState}, w.state)
	}
	for storeID, counter := range w.peerCounters {
		batch.SetMessage(logstore.MakeStoreRowKey(logstore.KindPeerCounter, storeID), counter)
	}
}

// witness stores, sends, receives and evaluates the sync counters of evidence.
type witness struct {
	host     *Host
	evidence evidence
}

func (w *witness) makeEvidenceMessage(p *peer) *pb.Evidence {
	e := &w.evidence
	comparison := e.comparisons[p.storeID]
	counter := w.makeSyncCounter()
	counter.SyncCount = w.host.resumption.discloseSyncCount(p)
	return &pb.Evidence{
		Counter: counter, WitnessedCounter: e.peerCounters[p.storeID], RecipientRunId: p.runID,
		ReleasesCounter:        p.isChecked && !e.state.IsRolledBack,
		ReleasedRunId:          p.witnessedRunID,
		HasServedAfterRollback: comparison == counterContradictsAfterService,
		HasLateRollback:        e.state.HasLateRollback,
		IsCurrent:              e.isCurrent() && !w.isStoreAbandoned(), // A peer counts on a current store for an election.
		IsIntact:               e.isCurrent() && e.state.MaskedRollbackRunNumber == 0,
	}
}

func (w *witness) handleEvidence(p *peer, message *pb.Evidence) {
	h := w.host
	e := &w.evidence
	p.isCurrent = message.GetIsCurrent()
	if message.GetHasLateRollback() && !p.hasLateRollback {
		h.asyncWitnesses.RepeatSurvey() // The peer's witness can be the only one that contradicts this store too.
	}
	p.hasLateRollback = message.GetHasLateRollback()
	if message.GetRecipientRunId() != h.identity.RunId {
		return // the peer may have yet to receive the last counter of this store's previous run
	}
	if !h.resumption.checkWitnessHistory(p, message) {
		return
	}
	p.isIntact = message.IsIntact
	witnessed := message.WitnessedCounter
	failStoreOnError(h.resumption.checkResumption(p, witnessed))
	p.isChecked = true
	p.witnessedRunID = witnessed.GetRunId()
	if p.witnessedSyncCount != witnessed.GetSyncCount() {
		p.witnessedSyncCount = witnessed.GetSyncCount()
		p.witnessedTick = h.tickCount
	}
	switch comparison := e.comparisons[p.storeID]; {
	case comparison == counterUnknown:
		e.comparisons[p.storeID] = w.compareCounter(witnessed, fmt.Sprintf("node %d", p.nodeID))
		w.evaluateEvidence()
		h.sender.queueLivenessHeartbeat(p)
	case comparison == counterContradictsAfterService && witnessed.GetRunId() == h.identity.RunId:
		e.comparisons[p.storeID] = counterContradicts // the peer has checked its logs
	}

	isNewRollback := message.HasServedAfterRollback && !p.hasServedAfterRollback
	p.hasServedAfterRollback = message.HasServedAfterRollback
	if isNewRollback {
		w.protectLogs()
	}
	// While a log is protected the counter stays, so that a restart of this store protects the log again.
	isRetained := p.hasServedAfterRollback && slices.ContainsFunc(h.replicaTable.ordered, (*replica).hasProtectedLog)
	knownRunID := e.peerCounters[p.storeID].GetRunId()
	isReleased := message.ReleasesCounter && (message.ReleasedRunId == knownRunID || message.ReleasedRunId == 0)
	if isReleased && !isRetained && knownRunID != p.runID {
		w.rememberCounter(p, message.Counter)
		e.needsSync = true
	} else if known := e.peerCounters[p.storeID]; knownRunID == p.runID && message.Counter.GetIncarnation() > known.GetIncarnation() {
		counter := known.CloneVT()
		counter.Incarnation = message.Counter.Incarnation
		w.rememberCounter(p, counter)
	}
}

// observeSyncCount follows the count that each envelope carries, within the run that the store remembers.
func (w *witness) observeSyncCount(p *peer, syncCount uint64) {
	if known := w.evidence.peerCounters[p.storeID]; known.GetRunId() == p.runID && syncCount > known.GetSyncCount() {
		counter := known.CloneVT()
		counter.SyncCount = syncCount
		w.rememberCounter(p, counter)
	}
}

func (w *witness) rememberCounter(p *peer, counter *pb.SyncCounter) {
	w.host.asyncWitnesses.counters.setPeerCounter(p.nodeID, counter)
	w.evidence.peerCounters[counter.GetStoreId()] = counter
	w.evidence.unwrittenCounters[counter.GetStoreId()] = counter
}

func (w *witness) isPeerWitnessing(p *peer) bool {
	return p.IsLive() && w.host.tickCount-p.witnessedTick <= witnessTimeoutTicks
}

// recordAbsentPeers updates the absent peers while the store can acknowledge entries. Without a quorum
// the record stays as it is, so a power loss during a recovery does not cost the store its witnesses.
func (w *witness) recordAbsentPeers() {
	h := w.host
	e := &w.evidence
	var lostNodeIDs, returnedNodeIDs []uint32
	for nodeID, p := range h.peerTable.peers {
		isRecorded := slices.Contains(e.state.AbsentNodeIds, nodeID)
		switch isWitnessing := w.isPeerWitnessing(p); {
		case !isWitnessing && !isRecorded && h.tickCount > liveness.TimeoutTicks:
			lostNodeIDs = append(lostNodeIDs, nodeID)
		case isWitnessing && isRecorded && e.isCurrent():
			returnedNodeIDs = append(returnedNodeIDs, nodeID)
		}
	}
	if len(lostNodeIDs)+len(returnedNodeIDs) == 0 || !slices.ContainsFunc(h.replicaTable.ordered, (*replica).hasWitnessedQuorum) {
		return
	}
	e.state.AbsentNodeIds = slices.DeleteFunc(e.state.AbsentNodeIds, func(nodeID uint32) bool { return slices.Contains(returnedNodeIDs, nodeID) })
	e.state.AbsentNodeIds = append(e.state.AbsentNodeIds, lostNodeIDs...)
	e.needsSync = true
}

// hasWitnessedQuorum ignores peers that are about to time out, because peers that fail together do not
// time out in the same tick.
func (r *replica) hasWitnessedQuorum() bool {
	h := r.host
	return r.may(canVote) && election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
		return r.isMemberWitnessing(member) && !h.peerTable.isPeerSilent(member.NodeId)
	})
}

func (r *replica) isMemberWitnessing(member *pb.Replica) bool {
	h := r.host
	if member.NodeId == h.nodeID {
		return member.ReplicaId == r.id
	}
	return h.peerTable.isMemberLive(member) && h.witness.isPeerWitnessing(h.peerTable.peers[member.NodeId])
}

func (w *witness) cloneState() *pb.EvidenceState {
	state := w.evidence.state.CloneVT()
	w.host.nodeWitnesses.FillState(state)
	state.AsyncWitnesses = w.host.asyncWitnesses.ListWitnesses()
	state.Incarnation = max(state.Incarnation, w.makeSyncCounter().Incarnation)
	return state
}

// commitState makes the state durable without the log writer.
func (w *witness) commitState() error {
	batch := w.host.store.NewBatch(nil)
	(&evidenceWrite{state: w.cloneState()}).addRows(batch)
	return w.host.store.Commit(batch, pebble.Sync)
}

// syncEvidence makes a changed state durable, and advances the counter of an idle store.
func (w *witness) syncEvidence() {
	h := w.host
	isDue := h.tickCount%evidenceIntervalTicks == 0
	isIdle := h.tickCount-h.logWriter.lastSyncTick >= evidenceIntervalTicks && h.logWriter.pendingLogWriteCount == 0
	if w.evidence.needsSync || (isDue && isIdle) {
		w.evidence.needsSync = false
		w.submitEvidence(w.cloneState())
	}
	if isDue {
		w.startDriveWrite()
	}
}

// attachEvidence adds the witnessed counters to a queued log sync.
func (w *witness) attachEvidence() {
	if len(w.evidence.unwrittenCounters) > 0 && slices.ContainsFunc(w.host.logWriter.logWrites, logWrite.needsSync) {
		w.submitEvidence(nil)
	}
}

func (w *witness) submitEvidence(state *pb.EvidenceState) {
	h := w.host
	write := &evidenceWrite{state: state, peerCounters: w.evidence.unwrittenCounters}
	if state != nil {
		write.replacedPins = h.pins.pinSets.listReplaced()
	}
	h.logWriter.logWrites = append(h.logWriter.logWrites, logWrite{evidence: write})
	w.evidence.unwrittenCounters = map[uint64]*pb.SyncCounter{}
}

// checkDriveCounters runs on its own goroutine, because a drive may hang.
func (w *witness) checkDriveCounters() {
	h := w.host
	if h.config.DriveWitness == nil {
		return
	}
	h.config.DriveWitness.ReadRecords(h.store.ID(), func(record []byte, _ bool) {
		counter := &pb.SyncCounter{}
		if record != nil && counter.UnmarshalVT(record) == nil {
			h.inbox.postTask(func() { w.compareCounter(counter, "a data drive") })
		}
	})
	h.inbox.postTask(func() {
		w.evidence.hasCheckedDrives = true
		w.evaluateEvidence()
	})
}

func (w *witness) startDriveWrite() {
	h := w.host
	e := &w.evidence
	if h.config.DriveWitness == nil || !e.hasCheckedDrives || e.state.IsRolledBack || e.isWritingDrive {
		return
	}
	record, err := w.makeSyncCounter().MarshalVT()
	failStoreOnError(err)
	e.isWritingDrive = true
	h.goroutines.Go(func() {
		h.config.DriveWitness.WriteRecord(h.store.ID(), record)
		h.inbox.postTask(func() { e.isWritingDrive = false })
	})
}
