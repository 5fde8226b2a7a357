package replication

import (
	"github.com/tristore/tristore/internal/replication/integrity"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxRunningComparisons keeps the comparisons of all leaders of a cell within maxRunningChecksums.
const maxRunningComparisons = 2

// comparer runs a replica's part of the consistency checks.
//
// It also verifies rows from before 0.3.0, which no ledger covers. Their replica is
// unverified, and asks its leader for a consistency check, until they have matched a majority once.
type comparer struct {
	replica         *replica
	checksumResults map[uint64]chan<- checksumResult
	checksum        *integrity.Comparison
	needsComparison bool
	// nextComparisonRequestTick is when this replica repeats its request.
	nextComparisonRequestTick uint64
	// A leader ignores requests while a check is queued or running, and then until nextComparisonTick,
	// so that those which were sent before its verdict arrived expire.
	isComparisonPending bool
	nextComparisonTick  uint64
}

func (m *comparer) requestComparison() {
	r := m.replica
	if r.leaderID != 0 && r.state.has(canApply) && !m.checksum.IsRunning() && r.host.tickCount >= m.nextComparisonRequestTick {
		m.nextComparisonRequestTick = r.host.tickCount + retryTicks
		r.deliver(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_COMPARISON_REQUEST})
	}
}

// RequestConsistencyCheck queues a consistency check of a group that this store leads, unless one is pending.
func (h *Host) RequestConsistencyCheck(groupID uint64) {
	h.inbox.postTask(func() {
		if r := h.replicaTable.byGroupID[groupID]; r != nil {
			r.comparer.handleComparisonRequest()
		}
	})
}

func (m *comparer) handleComparisonRequest() {
	r := m.replica
	h := r.host
	if r.leader != nil && !m.isComparisonPending && h.tickCount >= m.nextComparisonTick {
		m.isComparisonPending = true
		h.checks.comparisonQueue = append(h.checks.comparisonQueue, r)
		h.checks.startQueuedComparisons()
	}
}

func (s *checkScheduler) startQueuedComparisons() {
	h := s.host
	for len(s.comparisonQueue) > 0 && s.runningComparisonCount < maxRunningComparisons {
		r := s.comparisonQueue[0]
		s.comparisonQueue = s.comparisonQueue[1:]
		s.runningComparisonCount++
		h.goroutines.Go(func() {
			s.runScheduledCheck(h.ctx, r.groupID, nil)
			h.inbox.postTask(func() {
				s.runningComparisonCount--
				r.comparer.isComparisonPending = false
				r.comparer.nextComparisonTick = h.tickCount + retryTicks
				s.startQueuedComparisons()
			})
		})
	}
}

// markCompared needs no sync, because a crash only causes another comparison.
func (m *comparer) markCompared() {
	r := m.replica
	if !m.needsComparison {
		return
	}
	batch := r.host.store.NewBatch(nil)
	batch.Set(logstore.MakeStateKey(r.groupID, logstore.SuffixCompared), nil)
	failStoreOnError(r.host.store.Commit(batch, logstore.NoSync))
	m.needsComparison = false
	r.publishStatus()
}
