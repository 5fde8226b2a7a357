package replication

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// A log is truncated in steps of at least this size.
	truncationStepBytes = 32 << 10
	// maxCachedLogBytes bounds the applied entries that a leader keeps in memory for its followers.
	maxCachedLogBytes = 4 << 20
	// catchUpLogFactor multiplies Config.MaxLogBytes while a snapshot or stored entries are being sent, so that their
	// recipient can continue from the log.
	catchUpLogFactor = 8
)

// logWrite is one change to the durable Raft state of a replica, or to the store's evidence.
type logWrite struct {
	// If evidence or written is set, no other field is.
	evidence *evidenceWrite
	// written is closed once the store has all earlier writes.
	written chan<- struct{}
	replica *replica
	// hardState is written, and synced, unless its term is 0.
	hardState logstore.HardState
	entries   []*raftpb.Entry
	// The entries in (deleteAfter, deleteThrough] are deleted.
	deleteAfter, deleteThrough uint64
	// truncated is written unless it is nil.
	truncated *pb.LogPosition
	// termHistory is written unless it is nil.
	termHistory *pb.TermHistory
	// responses are delivered once this write and all earlier ones are durable.
	responses []*raftpb.Message
}

func (w logWrite) needsSync() bool { return w.hardState.Term != 0 }

func (w logWrite) hasEvidenceState() bool { return w.evidence != nil && w.evidence.state != nil }

func (r *replica) submitWrite(write logWrite) {
	write.replica = r
	r.pendingWriteCount++
	r.submittedWriteCount++
	r.host.logWriter.logWrites = append(r.host.logWriter.logWrites, write)
}

// logWriter makes the log writes of all groups durable, and measures the store's syncs.
//
// A write is first stored, which orders it in Pebble's WAL before all later commits, and then synced by another
// goroutine. Its responses wait for the sync. A leader may apply a stored entry that a quorum of other voters has
// synced: a crash loses only a suffix of the WAL, so it cannot keep the applied rows and lose the entry. A store
// that has lost any other part fails the check of its ledger. See journal/leader-sync.md.
type logWriter struct {
	// hasUrgentWrite is set if the queued writes must not wait for the next round.
	hasUrgentWrite       bool
	host                 *Host
	logQueue, syncQueue  *workQueue[logWrite]
	logWrites            []logWrite
	pendingLogWriteCount int
	logStallTicks        int
	lastSyncDuration     time.Duration
	lastSyncTick         uint64
}

// runLogWriter stores the queued writes of all groups in one batch, and passes them to runLogSyncer.
func (w *logWriter) runLogWriter() {
	defer w.syncQueue.close()
	for writes := w.logQueue.takeAll(); len(writes) > 0; writes = w.logQueue.takeAll() {
		if w.host.ctx.Err() != nil || w.storeLogWrites(writes) != nil {
			continue
		}
		for i := range writes {
			if r := writes[i].replica; r != nil {
				r.storedWriteCount.Add(1)
			}
		}
		w.syncQueue.push(writes...)
	}
}

// runLogSyncer completes all stored writes with one sync. While it waits for the disk, the next ones accumulate.
func (w *logWriter) runLogSyncer() {
	h := w.host
	for writes := w.syncQueue.takeAll(); len(writes) > 0; writes = w.syncQueue.takeAll() {
		startTime := time.Now()
		if h.ctx.Err() == nil && w.syncLogWrites(writes) == nil {
			duration := time.Since(startTime)
			h.inbox.postTask(func() { w.completeLogWrites(writes, duration) })
		}
	}
}

func (w *logWriter) storeLogWrites(writes []logWrite) error {
	h := w.host
	batch := h.store.NewBatch(nil)
	for i := range writes {
		if evidence := writes[i].evidence; evidence != nil {
			evidence.addRows(batch)
		}
		if writes[i].replica == nil {
			continue
		}
		write, groupID := &writes[i], writes[i].replica.groupID
		for _, entry := range write.entries {
			batch.SetMessage(logstore.MakeLogKey(groupID, entry.GetIndex()), logstore.EncodeEntry(entry))
		}
		for index := write.deleteAfter + 1; index <= write.deleteThrough; index++ {
			batch.Delete(logstore.MakeLogKey(groupID, index))
		}
		if write.truncated != nil {
			batch.SetMessage(logstore.MakeStateKey(groupID, logstore.SuffixTruncated), write.truncated)
		}
		if write.termHistory != nil {
			batch.SetMessage(logstore.MakeStateKey(groupID, logstore.SuffixTermHistory), write.termHistory)
		}
		if write.needsSync() {
			batch.SetMessage(logstore.MakeStateKey(groupID, logstore.SuffixHardState), write.hardState.Encode())
		}
	}
	h.config.FaultHook.Reach(PointLogBeforeStore)
	return h.store.Commit(batch, pebble.NoSync)
}

func (w *logWriter) syncLogWrites(writes []logWrite) error {
	h := w.host
	if !slices.ContainsFunc(writes, logWrite.needsSync) {
		if slices.ContainsFunc(writes, logWrite.hasEvidenceState) {
			return h.witness.syncWithCounter()
		}
		return nil
	}
	h.config.FaultHook.Reach(PointLogBeforeSync)
	startTime := time.Now()
	err := h.witness.syncWithCounter()
	h.metrics.logSyncSeconds.Observe(time.Since(startTime).Seconds())
	h.config.FaultHook.Reach(PointLogAfterSync)
	if err != nil {
		return err
	}
	return h.nodeWitnesses.RecordSync(h.ctx)
}

func (w *logWriter) completeLogWrites(writes []logWrite, duration time.Duration) {
	h := w.host
	w.pendingLogWriteCount -= len(writes)
	w.logStallTicks = 0
	if slices.ContainsFunc(writes, logWrite.needsSync) {
		w.lastSyncDuration, w.lastSyncTick = duration, h.tickCount
	}
	for i := range writes {
		if written := writes[i].written; written != nil {
			close(written)
		}
		if evidence := writes[i].evidence; evidence != nil {
			h.pins.recordDurableReplacement(evidence.replacedPins)
		}
		r := writes[i].replica
		if r == nil {
			continue
		}
		r.pendingWriteCount--
		r.deliverResponses(writes[i].responses)
		r.markDirty()
	}
}

// trimLog evicts and truncates the applied entries that no replica needs. Truncation is local and
// unsynced: it follows the applied state in the same WAL, so a crash cannot keep it and lose that.
func (r *replica) trimLog() {
	evictionIndex := r.applied.Index
	if r.leader != nil {
		evictionIndex = min(evictionIndex, max(r.leader.liveMatchIndex, r.log.FindSuffixStart(maxCachedLogBytes)))
	}
	r.log.Evict(evictionIndex)

	maxLogBytes := r.host.config.MaxLogBytes
	if r.snapshots.runningSnapshotCount > 0 || r.leader != nil && r.leader.isSendingStoredEntries {
		maxLogBytes *= catchUpLogFactor
	}
	index := r.log.FindSuffixStart(maxLogBytes)
	if r.history.historyPoll == nil { // A poll needs the digests of replicated entries too.
		index = max(index, r.replicatedIndex)
	}
	index = min(index, r.applied.Index)
	if r.log.EndOffset(index)-r.log.EndOffset(r.log.Truncated.Index) >= min(truncationStepBytes, maxLogBytes) {
		r.truncateLog(index)
	}
}

// truncateLog discards the entries up to index, which are applied.
func (r *replica) truncateLog(index uint64) {
	previousIndex := r.log.Truncated.Index
	previousHistory := r.log.TermHistory
	r.log.Truncate(index)
	failStoreOnError(r.log.ArchiveTermHistory())
	write := logWrite{deleteAfter: previousIndex, deleteThrough: index, truncated: r.log.EncodePosition(index)}
	if r.log.TermHistory != previousHistory {
		write.termHistory = r.log.TermHistory
	}
	r.submitWrite(write)
}

// unstoredAppend holds the response that lets Raft apply the entries of a replica's log write number writeCount.
type unstoredAppend struct {
	writeCount uint64
	response   *raftpb.Message
}

// awaitStoredEntries takes the responses of the last submitted write. It leaves out the leader's own
// acknowledgment, which counts towards the quorum and therefore waits for the sync.
func (l *leaderState) awaitStoredEntries(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			l.unstoredAppends = append(l.unstoredAppends, unstoredAppend{l.replica.submittedWriteCount, response})
		}
	}
}

// releaseStoredEntries lets a leader apply its stored entries once they are committed, without waiting for
// its own sync. Raft ignores the same responses when that sync delivers them again.
func (l *leaderState) releaseStoredEntries() {
	r := l.replica
	for len(l.unstoredAppends) > 0 && l.unstoredAppends[0].writeCount <= r.storedWriteCount.Load() {
		_ = r.node.Step(l.unstoredAppends[0].response) // A local message has no error.
		l.unstoredAppends = slices.Delete(l.unstoredAppends, 0, 1)
	}
}
