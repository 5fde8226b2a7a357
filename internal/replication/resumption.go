package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/replication/proof"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A virtual machine that resumes from a snapshot of its memory continues an old run, in which its store is proved and
// its replicas are confirmed. A witness that has heard the original since the snapshot refuses its messages, and reports
// the later counter with its next heartbeat. The store is then moved aside at once, even if its groups need it: a
// resumed leader may have written other entries with the indexes and the term of the lost ones.
//
// Voters that resume together agree with each other. The asynchronous witnesses find those; see Host.CheckCaller.

// resumptionDetector detects that this process or a peer has resumed from a snapshot of its memory.
type resumptionDetector struct {
	host *Host
	// disclosures are indexed by node ID. They outlive the state of a silent peer.
	disclosures map[uint32]proof.Disclosure

	historyMutex sync.Mutex
	history      proof.SyncHistory
}

// issueSyncCount is safe for concurrent use. The time is part of the nonce, because a snapshot includes the state of the
// random generator.
func (d *resumptionDetector) issueSyncCount() uint64 {
	d.historyMutex.Lock()
	defer d.historyMutex.Unlock()
	return d.history.IssueCount(uint16(rand.Int64() ^ time.Now().UnixNano()))
}

// isForeignSyncCount reports whether only another copy of this process can have issued syncCount.
func (d *resumptionDetector) isForeignSyncCount(syncCount uint64) bool {
	d.historyMutex.Lock()
	defer d.historyMutex.Unlock()
	return d.history.IsContradictedBy(syncCount)
}

// discloseSyncCount returns the sync count for a message to p. See proof.Disclosure.
func (d *resumptionDetector) discloseSyncCount(p *peer) uint64 {
	disclosure := d.disclosures[p.nodeID]
	syncCount := disclosure.Disclose(d.host.witness.evidence.syncCount.Load(), p.IsLive() && p.isChecked)
	d.disclosures[p.nodeID] = disclosure
	return syncCount
}

// checkResumption returns ErrRolledBack if witnessed, which p remembers and which may be nil, is from the future of this process.
func (d *resumptionDetector) checkResumption(p *peer, witnessed *pb.SyncCounter) error {
	disclosure := d.disclosures[p.nodeID]
	isLaterSync := witnessed.GetRunId() == d.host.identity.RunId && disclosure.IsContradictedBy(witnessed.SyncCount)
	if !isLaterSync && !d.isLaterRun(p, witnessed) {
		return nil
	}
	return makeResumptionError(p.nodeID, witnessed)
}

func makeResumptionError(nodeID uint32, witnessed *pb.SyncCounter) error {
	return fmt.Errorf("%w: node %d remembers sync %d of run %d, so this process has resumed from a snapshot of its memory",
		ErrRolledBack, nodeID, witnessed.SyncCount, witnessed.RunNumber)
}

// isLaterRun reports whether p, which has agreed with this run, now remembers a later one.
func (d *resumptionDetector) isLaterRun(p *peer, witnessed *pb.SyncCounter) bool {
	e := &d.host.witness.evidence
	// After a known rollback, a witness that was restored itself can remember one of the lost runs again.
	hasLostRuns := e.state.IsRolledBack || e.state.MaskedRollbackRunNumber != 0 || slices.Contains(e.state.AbandonedRunIds, witnessed.GetRunId())
	return witnessed.GetRunNumber() > e.runNumber && e.comparisons[p.storeID] == counterAgrees && !hasLostRuns
}

// checkWitnessHistory reports whether the counter in message can be compared yet.
//
// A restarted witness has a second reason to remember a later run: both stores were restored from copies unnoticed, and
// the witness has now returned with its original disk. Every other store of its groups is then in the same state, so
// none must be moved aside. That witness lacks the counter that this store remembers of it, and reports so once it has
// compared the two. This store then repeats its own comparison, as if the witness had not agreed before.
func (d *resumptionDetector) checkWitnessHistory(p *peer, message *pb.Evidence) bool {
	h := d.host
	hasRestarted := h.witness.evidence.peerCounters[p.storeID].GetRunId() != p.runID
	if !hasRestarted || !d.isLaterRun(p, message.WitnessedCounter) {
		return true
	}
	if message.HasServedAfterRollback || message.IsCurrent && !message.IsIntact {
		delete(h.witness.evidence.comparisons, p.storeID)
		return true
	}
	return message.ReleasesCounter
}

// isFromResumedProcess reports whether the counter of envelope is lower than one that its run has sent before. So is
// that of an envelope that a broken connection has delayed, which may be lost like any other.
func (d *resumptionDetector) isFromResumedProcess(p *peer, envelope *pb.Envelope) bool {
	known := d.host.witness.evidence.peerCounters[p.storeID]
	return known.GetRunId() == p.runID && envelope.SyncCount < known.GetSyncCount()
}

// refuseEnvelope answers a heartbeat with the counter that this store remembers.
func (d *resumptionDetector) refuseEnvelope(p *peer, envelope *pb.Envelope) {
	if envelope.Liveness != nil {
		d.host.sender.queueLivenessHeartbeat(p)
	}
}
