package replication

import (
	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxRunningComparisons keeps the comparisons of all leaders of a cell within maxRunningChecksums.
const maxRunningComparisons = 2

// firstComparisonState verifies rows from before 0.3.0, which no ledger covers, and rows from a snapshot, which has
// any wrong row of its sender. Their replica asks its leader for a consistency check until they have matched a majority once.
type firstComparisonState struct {
	// needsComparison makes the replica unverified, and keeps a learner from its promotion. It is durable.
	needsComparison bool
	// isUncomparedCopy is set after a snapshot. A voter remains verified meanwhile, because the check needs a
	// commit, and that can depend on a further snapshot from this voter.
	isUncomparedCopy bool
	// nextComparisonRequestTick is when this replica repeats its request.
	nextComparisonRequestTick uint64
	// A leader ignores requests while a check is queued or running, and then until nextComparisonTick,
	// so that those which were sent before its result arrived expire.
	isComparisonPending bool
	nextComparisonTick  uint64
}

func isForLearner(offer *pb.SnapshotOffer) bool {
	return offer.GroupDescriptor.FindReplica(offer.ToReplicaId).GetRole() == pb.Role_ROLE_LEARNER
}

// isUncomparedLearner reports whether a promotion could give the wrong rows of one sender a majority.
func (r *replica) isUncomparedLearner() bool {
	return r.needsComparison && r.descriptor.FindReplica(r.id).GetRole() == pb.Role_ROLE_LEARNER
}

func (r *replica) requestComparison() {
	if r.leaderID != 0 && !r.isDiverged && !r.checksum.isRunning() && r.host.tickCount >= r.nextComparisonRequestTick {
		r.nextComparisonRequestTick = r.host.tickCount + retryTicks
		r.deliver(r.leaderID, &pb.Message{Kind: pb.MessageKind_KIND_COMPARISON_REQUEST})
	}
}

// RequestConsistencyCheck queues a consistency check of a group that this store leads, unless one is pending.
func (h *Host) RequestConsistencyCheck(groupID uint64) {
	h.inbox.postTask(func() {
		if r := h.replicaTable.byGroupID[groupID]; r != nil {
			r.handleComparisonRequest()
		}
	})
}

func (r *replica) handleComparisonRequest() {
	h := r.host
	if r.leader != nil && !r.isComparisonPending && h.tickCount >= r.nextComparisonTick {
		r.isComparisonPending = true
		h.comparisonQueue = append(h.comparisonQueue, r)
		h.startQueuedComparisons()
	}
}

func (h *Host) startQueuedComparisons() {
	for len(h.comparisonQueue) > 0 && h.runningComparisonCount < maxRunningComparisons {
		r := h.comparisonQueue[0]
		h.comparisonQueue = h.comparisonQueue[1:]
		h.runningComparisonCount++
		h.goroutines.Go(func() {
			h.runScheduledCheck(h.ctx, r.groupID, nil)
			h.inbox.postTask(func() {
				h.runningComparisonCount--
				r.isComparisonPending = false
				r.nextComparisonTick = h.tickCount + retryTicks
				h.startQueuedComparisons()
			})
		})
	}
}

// markCompared needs no sync, because a crash only causes another comparison.
func (r *replica) markCompared() {
	r.isUncomparedCopy = false
	if !r.needsComparison {
		return
	}
	batch := newBatch(r.host.store.database, nil)
	batch.Set(makeStateKey(r.groupID, suffixCompared), nil)
	failStoreOnError(r.host.store.commit(batch, pebble.NoSync))
	r.needsComparison = false
	r.publishStatus()
}
