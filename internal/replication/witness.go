package replication

import (
	"slices"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// evidenceIntervalTicks separate the writes to the data drives, and the syncs of an idle store.
	evidenceIntervalTicks = 10
	// driveTimeoutTicks after the start, a data drive that has not answered is no witness, like a failed one.
	driveTimeoutTicks = 50
)

// DriveWitness keeps a small record for each store on the node's other drives. Its methods may block.
type DriveWitness interface {
	// ReadRecords calls visit, concurrently, with each drive's intact record of storeID.
	ReadRecords(storeID uint64, visit func(record []byte))
	// WriteRecord replaces the record of storeID on at least one working drive, if there is one.
	WriteRecord(storeID uint64, record []byte)
}

// evidenceWrite is the part of a logWrite that holds evidence.
type evidenceWrite struct {
	// state is written, and synced, unless it is nil.
	state        *pb.EvidenceState
	peerCounters map[uint64]*pb.SyncCounter
}

func (w *evidenceWrite) addRows(batch *Batch) {
	if w.state != nil {
		batch.SetMessage([]byte{logstore.PrefixStore, logstore.KindEvidenceState}, w.state)
	}
	for storeID, counter := range w.peerCounters {
		batch.SetMessage(logstore.MakeStoreRowKey(logstore.KindPeerCounter, storeID), counter)
	}
}

// syncEvidence makes a changed state durable, and advances the counter of an idle store.
func (w *witness) syncEvidence() {
	isDue := w.host.tickCount%evidenceIntervalTicks == 0
	isIdle := w.host.tickCount-w.host.lastSyncTick >= evidenceIntervalTicks && w.host.logWriter.pendingLogWriteCount == 0
	if w.evidence.NeedsSync() || (isDue && isIdle) {
		w.submitEvidence(w.evidence.TakeState())
	}
	if isDue {
		w.startDriveWrite()
	}
}

// attachEvidence adds the witnessed counters to a queued log sync.
func (w *witness) attachEvidence() {
	if w.evidence.HasUnwrittenCounters() && slices.ContainsFunc(w.host.logWriter.logWrites, logWrite.needsSync) {
		w.submitEvidence(nil)
	}
}

func (w *witness) submitEvidence(state *pb.EvidenceState) {
	w.host.logWriter.logWrites = append(w.host.logWriter.logWrites, logWrite{evidence: &evidenceWrite{state: state, peerCounters: w.evidence.TakeCounters()}})
}

// checkDriveCounters runs on its own goroutine, because a drive may hang.
func (w *witness) checkDriveCounters() {
	if w.host.config.DriveWitness == nil {
		return
	}
	w.host.config.DriveWitness.ReadRecords(w.host.store.ID(), func(record []byte) {
		counter := &pb.SyncCounter{}
		if err := counter.UnmarshalVT(record); err == nil {
			w.host.inbox.postTask(func() { w.evidence.CompareDriveCounter(counter, w) })
		}
	})
	w.host.inbox.postTask(func() {
		w.hasCheckedDrives = true
		w.evaluateEvidence()
	})
}

func (w *witness) startDriveWrite() {
	if w.host.config.DriveWitness == nil || !w.hasCheckedDrives || w.evidence.IsRolledBack() || w.isWritingDrive {
		return
	}
	record, err := w.evidence.MakeCounter(w.syncCount.Load()).MarshalVT()
	failStoreOnError(err)
	w.isWritingDrive = true
	w.host.goroutines.Go(func() {
		w.host.config.DriveWitness.WriteRecord(w.host.store.ID(), record)
		w.host.inbox.postTask(func() { w.isWritingDrive = false })
	})
}

func (w *witness) protectLogs() {
	for _, r := range w.host.replicaTable.ordered {
		rolledBackCount := 0
		for _, member := range r.descriptor.Replicas {
			if p := w.host.peerTable.peers[member.NodeId]; p != nil && p.storeID == member.StoreId && p.report.HasServedAfterRollback {
				rolledBackCount++
			}
		}
		r.history.conflicts.RecordRollbacks(rolledBackCount, r.history.getIntegrityState())
	}
}
