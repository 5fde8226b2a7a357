package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// localHeartbeatContext marks a heartbeat that no leader has sent, and whose response is therefore dropped.
const localHeartbeatContext = "local"

// applyWaiter waits until the local replica has applied an entry that another replica has applied.
type applyWaiter struct {
	position *pb.LogPosition
	applied  chan struct{}
}

// waitUntilApplied returns once the local replica has applied the committed entry at position, or a later one.
func (h *Host) waitUntilApplied(ctx context.Context, groupID uint64, position *pb.LogPosition) error {
	r := h.replicaTable.find(groupID)
	if r == nil {
		return ErrGroupNotFound
	}
	if r.appliedIndex.Load() >= position.GetIndex() {
		return nil
	}
	waiter := &applyWaiter{position: position, applied: make(chan struct{})}
	h.inbox.postTask(func() {
		r.applier.applyWaiters = append(r.applier.applyWaiters, waiter)
		r.markDirty()
	})
	select {
	case <-waiter.applied:
		return nil
	case <-h.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		h.inbox.postTask(func() {
			r.applier.applyWaiters = slices.DeleteFunc(r.applier.applyWaiters, func(other *applyWaiter) bool { return other == waiter })
		})
		return ctx.Err()
	}
}

// commitAwaitedEntries spares a follower the wait for its leader's next message. An entry that another replica has
// applied is committed. The history digest shows that the local log has the same entry, and that the position is undamaged.
func (a *applier) commitAwaitedEntries() {
	r := a.replica
	for _, waiter := range a.applyWaiters {
		position := logstore.DecodePosition(waiter.position)
		if !r.may(canVote) || r.role != raft.StateFollower || position.Index <= r.hardState.Commit || position.Term != r.hardState.Term {
			continue
		}
		if r.log.Contains(position) && r.log.HistoryDigest(position.Index) == waiter.position.HistoryDigest {
			r.history.isCommitTermUnknown = true
			r.stepLocalHeartbeat(r.leaderID, position.Index, []byte(localHeartbeatContext)...)
		}
	}
}

func (a *applier) completeApplyWaiters() {
	a.applyWaiters = slices.DeleteFunc(a.applyWaiters, func(waiter *applyWaiter) bool {
		if waiter.position.Index > a.replica.applied.Index {
			return false
		}
		close(waiter.applied)
		return true
	})
}
