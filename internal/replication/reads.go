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
	index uint64
	// lastIndex, unless it is 0, ends the entries that a follower may have committed before the round.
	lastIndex uint64
	reads     []request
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

func (t *requestTracker) startReadRound(reads []request) {
	r := t.replica
	if len(reads) == 0 {
		return
	}
	if t.pendingReadCount >= maxQueuedRequests {
		failRequests(reads, ErrOverloaded)
		return
	}
	round := &readRound{id: t.requestReadIndex(), startTick: r.host.tickCount, reads: reads}
	if r.host.config.AllowsFollowerCommits {
		round.lastIndex = r.log.LastIndex()
	}
	t.readRounds = append(t.readRounds, round)
	t.pendingReadCount += len(reads)
}

func (t *requestTracker) requestReadIndex() (roundID uint64) {
	r := t.replica
	r.host.lastRequestID++
	r.host.metrics.readRounds.Inc()
	r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.host.lastRequestID))
	return r.host.lastRequestID
}

func (t *requestTracker) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		roundID := binary.BigEndian.Uint64(state.RequestCtx)
		if i := slices.IndexFunc(t.readRounds, func(round *readRound) bool { return round.id == roundID }); i >= 0 {
			t.readRounds[i].index = state.Index
		}
	}
}

// finishReadRounds completes the rounds that match.
func (t *requestTracker) finishReadRounds(err error, matches func(*readRound) bool) {
	t.readRounds = slices.DeleteFunc(t.readRounds, func(round *readRound) bool {
		if !matches(round) {
			return false
		}
		t.finishReads(round, err, func(request) bool { return true })
		return true
	})
}

func (t *requestTracker) finishReads(round *readRound, err error, matches func(request) bool) {
	round.reads = slices.DeleteFunc(round.reads, func(read request) bool {
		if !matches(read) {
			return false
		}
		t.pendingReadCount--
		read.onRead(err)
		return true
	})
}

func (t *requestTracker) completeReads() {
	appliedIndex := t.replica.applied.Index
	t.finishReadRounds(nil, func(round *readRound) bool {
		if round.index != 0 && round.index <= appliedIndex && appliedIndex < round.lastIndex {
			t.finishUnaffectedReads(round)
			round.index = round.lastIndex
		}
		return len(round.reads) == 0 || round.index != 0 && round.index <= appliedIndex
	})
}

// finishUnaffectedReads completes the reads of a confirmed round that no unapplied entry up to its lastIndex affects. The others
// wait for those entries, which a follower may have applied already. That is rare, because the entries were sent before the round.
func (t *requestTracker) finishUnaffectedReads(round *readRound) {
	q := &t.replica.quorumReads
	if q.canScanUnappliedEntries() {
		commands := q.listAffectingCommands(round.reads, round.lastIndex)
		t.finishReads(round, nil, func(read request) bool { return findLastAffectingCommand(commands, read) == nil })
	}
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
