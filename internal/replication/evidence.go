package replication

import (
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tristore/tristore/internal/replication/integrity"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// ErrRolledBack is the failure of a store that is older than a witness remembers it. It wraps ErrCorrupt.
var ErrRolledBack = integrity.ErrRolledBack

// witness stores, sends and receives the counters of integrity.Evidence, and is its integrity.Store.
type witness struct {
	host     *Host
	evidence *integrity.Evidence
	// syncCount is the last count of this run that is durable. Only the log syncer changes it.
	syncCount atomic.Uint64
	// hasCheckedDrives is set once the counters of Config.DriveWitness were compared.
	hasCheckedDrives bool
	isWritingDrive   bool
}

// startRun loads the evidence and makes the first counter of this run durable. The replicas are loaded.
func (w *witness) startRun() error {
	state := &pb.EvidenceState{}
	err := w.host.store.ReadMessage([]byte{logstore.PrefixStore, logstore.KindEvidenceState}, state)
	if err != nil && !errors.Is(err, logstore.ErrNotFound) {
		return err
	}
	earlierRuns := map[uint64]*pb.SyncCounter{}
	peerCounters := map[uint64]*pb.SyncCounter{}
	if err := errors.Join(w.loadCounters(logstore.KindOwnCounter, earlierRuns), w.loadCounters(logstore.KindPeerCounter, peerCounters)); err != nil {
		return err
	}
	w.evidence = integrity.NewEvidence(w.host.store.ID(), w.host.identity.RunId, state, earlierRuns, peerCounters, w.host.hasAnyReplicaState())
	w.hasCheckedDrives = w.host.config.DriveWitness == nil
	return w.syncWithCounter()
}

func (w *witness) TickCount() uint64 { return w.host.tickCount }

func (w *witness) HasReplica(matches func(integrity.Replica) bool) bool {
	return slices.ContainsFunc(w.host.replicaTable.ordered, func(r *replica) bool {
		return matches(integrity.Replica{
			ID: r.id, Descriptor: r.descriptor, IsConfirmed: r.election.IsConfirmed(), CanVote: r.state.has(canVote),
			IsContradicted: r.state == stateContradicted, HasProtectedLog: r.history.conflicts.HasProtectedLog(r.hardState.Commit),
		})
	})
}

func (w *witness) FindPeer(nodeID uint32) integrity.Peer {
	p := w.host.peerTable.peers[nodeID]
	if p == nil {
		return integrity.Peer{}
	}
	return integrity.Peer{NodeID: nodeID, StoreID: p.storeID, RunID: p.runID, IsLive: p.IsLive(), IsSilent: p.IsSilent(w.host.tickCount), PeerReport: &p.report}
}

func (w *witness) ListPeerNodeIDs() iter.Seq[uint32] { return maps.Keys(w.host.peerTable.peers) }

func (w *witness) ReportRollback(cause error) {
	w.host.config.Logger.Error("store is older than a witness remembers it", "error", cause)
}

func (w *witness) evaluateEvidence() {
	failStoreOnError(w.evidence.Evaluate(w, !w.hasCheckedDrives && w.host.tickCount <= driveTimeoutTicks))
}

func (w *witness) handleEvidence(p *peer, message *pb.Evidence) {
	sender := w.FindPeer(p.nodeID)
	isFirstReport := w.evidence.RecordWitness(sender, message, w)
	if isFirstReport {
		w.evaluateEvidence()
		w.host.sender.queueLivenessHeartbeat(p)
	}
	w.evidence.RecordSender(sender, message, w, w.protectLogs)
}

func (w *witness) tickEvidence() {
	w.evaluateEvidence()
	w.evidence.RecordConfirmations(w)
	w.evidence.RecordAbsentPeers(w)
	w.syncEvidence()
}

// IsStoreProved reports whether evidence from outside the store's directory, or an operator, has shown
// that the store was not rolled back before this run.
func (h *Host) IsStoreProved() bool { return h.witness.evidence.IsProved() }

func (h *Host) hasAnyReplicaState() bool {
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

// syncWithCounter makes all earlier commits durable, together with the next sync counter.
func (w *witness) syncWithCounter() error {
	batch := w.host.store.NewBatch(nil)
	counter := w.evidence.MakeCounter(w.syncCount.Load() + 1)
	batch.SetMessage(logstore.MakeStoreRowKey(logstore.KindOwnCounter, counter.RunNumber), counter)
	if err := w.host.store.Commit(batch, logstore.Sync); err != nil {
		return err
	}
	w.syncCount.Store(counter.SyncCount)
	return nil
}
