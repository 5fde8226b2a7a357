package replication

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxRunningComparisons keeps the comparisons of all leaders of a cell within maxRunningChecksums.
const maxRunningComparisons = 2

func isForLearner(offer *pb.SnapshotOffer) bool {
	return offer.GroupDescriptor.FindReplica(offer.ToReplicaId).GetRole() == pb.Role_ROLE_LEARNER
}

// findOrigin returns comparer.originNodeID for the recipient of session.
func (s *snapshotReceiver) findOrigin(session *snapshotSession) uint32 {
	isRecorded := s.host.config.RecordsCopyOrigins
	if isRecorded == nil || !isRecorded() || session.offer.Applied.GetTerm() < firstLeaderTerm {
		return 0
	}
	return cmp.Or(session.offer.Origin.GetNodeId(), session.nodeID)
}

// comparer is a replica's part in consistency checks.
//
// It also verifies rows from before 0.3.0, which no ledger covers, and rows from a snapshot, which has any wrong row of its
// sender. Their replica asks its leader for a consistency check until they have matched a majority once.
type comparer struct {
	replica *replica
	// needsComparison makes the replica unverified, and keeps a learner from its promotion. It is durable.
	needsComparison bool
	// isUncomparedCopy is set after a snapshot. A voter remains verified meanwhile, because the check needs a
	// commit, and that can depend on a further snapshot from this voter.
	isUncomparedCopy bool
	// originNodeID is the node from whose rows an uncompared copy descends, or zero. It is durable on a voter.
	// Replicas of one origin do not confirm each other's results.
	originNodeID uint32
	// nextComparisonRequestTick is when this replica repeats its request.
	nextComparisonRequestTick uint64
	// A leader ignores requests while a check is queued or running, and then until nextComparisonTick,
	// so that those which were sent before its result arrived expire.
	isComparisonPending bool
	nextComparisonTick  uint64
	checksumResults     map[uint64]chan<- checksumResult
	checksum            *localChecksum
}

// isUncomparedLearner reports whether a promotion could give the wrong rows of one sender a majority.
func (m *comparer) isUncomparedLearner() bool {
	r := m.replica
	return m.needsComparison && r.descriptor.FindReplica(r.id).GetRole() == pb.Role_ROLE_LEARNER
}

func (m *comparer) requestComparison() {
	r := m.replica
	if r.leaderID != 0 && !r.isDiverged && !m.checksum.isRunning() && r.host.tickCount >= m.nextComparisonRequestTick {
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
	m.isUncomparedCopy = false
	if !m.needsComparison && m.originNodeID == 0 {
		return
	}
	batch := r.host.store.NewBatch(nil)
	batch.Set(logstore.MakeStateKey(r.groupID, logstore.SuffixCompared), nil)
	failStoreOnError(r.host.store.Commit(batch, pebble.NoSync))
	m.needsComparison, m.originNodeID = false, 0
	r.publishStatus()
}
