package replication

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tristore/tristore/internal/replication/liveness"
)

// readRound is one ReadIndex exchange, shared by all reads that arrived before it started.
type readRound struct {
	id        uint64
	startTick uint64
	// index is 0 until a quorum has confirmed the leadership.
	index     uint64
	callbacks []func(error)
}

// Read returns a view that includes every command committed before the call. The caller checks its
// keys against the view's descriptor, and closes it. Errors: *NotLeaderError, ErrGroupNotFound,
// ErrOverloaded, ErrClosed, ctx.Err().
func (h *Host) Read(ctx context.Context, groupID uint64) (*View, error) {
	finished := make(chan error, 1)
	h.ReadIndexAsync(groupID, func(err error) { finished <- err })
	select {
	case err := <-finished:
		if err != nil {
			return nil, err
		}
		return h.ReadLocal(groupID)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ReadIndexAsync calls done, under the rules of ProposeAsync, once the local replica has applied
// every command committed before the call. After done(nil), ReadLocal is linearizable.
func (h *Host) ReadIndexAsync(groupID uint64, done func(err error)) {
	h.submit(request{groupID: groupID, onRead: done})
}

// ReadLocal returns a view of the local replica, leader or not, which may be stale. It fails with
// *NotLeaderError while the replica is unverified.
func (h *Host) ReadLocal(groupID uint64) (*View, error) {
	r := h.replicaTable.find(groupID)
	if r == nil {
		return nil, ErrGroupNotFound
	}
	// The event loop replaces the published status before any row can change its owner, so a view
	// that was opened between two equal loads matches the descriptor.
	for status := r.published.Load(); status != nil && status.IsVerified; status = r.published.Load() {
		view, err := h.store.OpenView(status.Descriptor)
		if err != nil {
			return nil, err
		}
		if r.published.Load() == status {
			return view, nil
		}
		view.Close()
	}
	return nil, &NotLeaderError{GroupID: groupID}
}

func (t *requestTracker) startReadRound(callbacks []func(error)) {
	if len(callbacks) == 0 {
		return
	}
	round := &readRound{startTick: t.replica.host.tickCount, callbacks: callbacks}
	if t.pendingReadCount >= maxQueuedRequests {
		round.finish(ErrOverloaded)
		return
	}
	round.id = t.requestReadIndex()
	t.readRounds = append(t.readRounds, round)
	t.pendingReadCount += len(callbacks)
}

func (t *requestTracker) requestReadIndex() (roundID uint64) {
	r := t.replica
	r.host.lastRequestID++
	r.host.metrics.readRounds.Inc()
	r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.host.lastRequestID))
	return r.host.lastRequestID
}

func (round *readRound) finish(err error) {
	for _, callback := range round.callbacks {
		callback(err)
	}
}

func (t *requestTracker) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		roundID := binary.BigEndian.Uint64(state.RequestCtx)
		if i := slices.IndexFunc(t.readRounds, func(round *readRound) bool { return round.id == roundID }); i >= 0 {
			t.readRounds[i].index = state.Index
		}
	}
}

// finishReadRounds completes the oldest rounds for as long as they match.
func (t *requestTracker) finishReadRounds(err error, matches func(*readRound) bool) {
	count := 0
	for ; count < len(t.readRounds) && matches(t.readRounds[count]); count++ {
		t.pendingReadCount -= len(t.readRounds[count].callbacks)
		t.readRounds[count].finish(err)
	}
	t.readRounds = slices.Delete(t.readRounds, 0, count)
}

func (t *requestTracker) completeReads() {
	t.finishReadRounds(nil, func(round *readRound) bool { return round.index != 0 && round.index <= t.replica.applied.Index })
}

func (t *requestTracker) failReads(err error) {
	t.finishReadRounds(err, func(*readRound) bool { return true })
}

// retryReads expires old rounds and makes up for lost heartbeats: Raft confirms all earlier rounds
// together with a later one.
func (t *requestTracker) retryReads() {
	r := t.replica
	now := r.host.tickCount
	t.finishReadRounds(&NotLeaderError{GroupID: r.groupID}, func(round *readRound) bool { return now >= round.startTick+requestTimeoutTicks })
	if count := len(t.readRounds); count > 0 && t.readRounds[count-1].index == 0 && now >= t.readRounds[count-1].startTick+liveness.HeartbeatIntervalTicks {
		t.requestReadIndex()
	}
}
