package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = 16 << 20

// request is a read, an application command or a host command on its way to a leader.
type request struct {
	groupID     uint64
	command     []byte
	hostCommand *pb.HostCommand
	// readSet is set for a read that needs no leader.
	readSet ReadSet
	// queueTime is when the event loop took the request.
	queueTime time.Time
	// Exactly one callback is set.
	onResult func(result any, err error)
	onRead   func(err error)
}

func (q request) getReadSet() ReadSet {
	if q.readSet == nil {
		return allRows{}
	}
	return q.readSet
}

func (q request) fail(err error) {
	if q.onRead != nil {
		q.onRead(err)
	} else if q.onResult != nil {
		q.onResult(nil, err)
	}
}

func failRequests(requests []request, err error) {
	for _, request := range requests {
		request.fail(err)
	}
}

func (h *Host) submit(request request) {
	if err := h.inbox.postRequest(request); err != nil {
		request.fail(err)
	}
}

// Propose replicates command, which must not be modified afterwards, and returns the state
// machine's result. Errors: ErrOutcomeUnknown (also when ctx ends), *NotLeaderError,
// ErrGroupNotFound, ErrOverloaded, ErrClosed.
func (h *Host) Propose(ctx context.Context, groupID uint64, command []byte) (any, error) {
	return awaitProposal(ctx, func(done func(any, error)) { h.ProposeAsync(groupID, command, done) })
}

// ProposeAsync is Propose with a callback, which is called exactly once, possibly before
// ProposeAsync returns, and must not block. It is called within seconds of losing the quorum.
func (h *Host) ProposeAsync(groupID uint64, command []byte, done func(result any, err error)) {
	if len(command) > MaxCommandBytes {
		done(nil, fmt.Errorf("command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes))
		return
	}
	h.submit(request{groupID: groupID, command: command, onResult: done})
}

func (h *Host) executeHostCommand(ctx context.Context, groupID uint64, command *pb.HostCommand) error {
	_, err := awaitProposal(ctx, func(done func(any, error)) {
		h.submit(request{groupID: groupID, hostCommand: command, onResult: done})
	})
	return err
}

func awaitProposal(ctx context.Context, propose func(done func(any, error))) (any, error) {
	var result any
	finished := make(chan error, 1)
	propose(func(value any, err error) {
		result = value
		finished <- err
	})
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}

// admitRequests moves the requests of the inbox to their replicas, and reports whether there were any.
func (l *eventLoop) admitRequests() bool {
	h := l.host
	l.requestBatch = h.inbox.takeRequests(l.requestBatch)
	requests := l.requestBatch
	l.requestBatch = requests[:0]
	now := time.Now()
	for _, request := range requests {
		request.queueTime = now
		switch r := h.replicaTable.byGroupID[request.groupID]; {
		case r == nil:
			request.fail(ErrGroupNotFound)
		case len(r.requests.queuedRequests) >= maxQueuedRequests:
			request.fail(ErrOverloaded)
		default:
			r.requests.queuedRequests = append(r.requests.queuedRequests, request)
			r.markDirty()
		}
	}
	if len(requests) == 0 {
		return false
	}
	l.recordRound(now, len(requests))
	clear(requests)
	return true
}

// requestTracker holds the unfinished requests of a replica.
type requestTracker struct {
	replica *replica
	// queuedRequests wait for the next dispatch, for the end of an election or a transfer, or for the proposalWindow.
	queuedRequests   []request
	proposals        []*proposal
	readRounds       []*readRound
	pendingReadCount int
	isBusy           bool
	// isApplyingProposals reports that an apply worker holds proposals of this replica.
	isApplyingProposals bool
}

// dispatchRequests turns the queued requests into one read round and as few entries as possible.
func (t *requestTracker) dispatchRequests() {
	r := t.replica
	if r.leader == nil {
		r.quorumReads.startQuorumReads()
	}
	if len(t.queuedRequests) == 0 {
		return
	}
	r.wake()
	if r.role == raft.StateCandidate || (r.leader != nil && r.leader.transferTicks > 0) {
		return // a leader will be known within a round trip or two
	}
	requests := t.queuedRequests
	t.queuedRequests = nil
	if r.leader == nil || !r.may(canCampaign) {
		r.campaigner.suspectLeader()
		failRequests(requests, r.makeNotLeaderError())
		return
	}
	r.leader.activity.recordRequests(r.host.tickCount)
	if !r.may(canServe) {
		requests = t.rejectAllButChecks(requests)
	}
	var reads []request
	for _, request := range requests {
		if request.onRead != nil {
			reads = append(reads, request)
		}
	}
	t.startReadRound(reads)
	t.queuedRequests = slices.DeleteFunc(requests, func(q request) bool { return q.onRead != nil })
	t.proposeQueuedRequests()
}

// rejectAllButChecks returns the requests for a consistency check, which can verify a leader.
func (t *requestTracker) rejectAllButChecks(requests []request) (checks []request) {
	for _, request := range requests {
		if request.hostCommand.GetChecksumRequest() != nil {
			checks = append(checks, request)
		} else {
			request.fail(t.replica.makeNotLeaderError())
		}
	}
	return checks
}

// getLeaderHint returns the node to which a client should turn, or 0.
func (r *replica) getLeaderHint() uint32 {
	switch {
	case r.leaderID != 0:
		return r.leaderNodeID
	case r.campaigner.isCampaignUrgent && r.hardState.Term > r.campaigner.lastLeaderTerm && r.role != raft.StatePreCandidate:
		// A candidate has won a pre-vote, and holds its requests, so clients turn to it during its last two round trips.
		return r.findNodeID(r.hardState.Vote)
	default:
		return r.successorNodeID
	}
}

func (r *replica) makeNotLeaderError() error {
	err := &NotLeaderError{GroupID: r.groupID}
	if hint := r.getLeaderHint(); hint != r.host.nodeID {
		err.LeaderNodeID = hint
	}
	return err
}

func (t *requestTracker) hasRequests() bool {
	return len(t.queuedRequests) > 0 || len(t.proposals) > 0 || len(t.readRounds) > 0 || t.replica.quorumReads.quorumReadCount > 0
}

func (t *requestTracker) updateBusyCount() {
	r := t.replica
	isBusy := len(t.proposals) > 0 || len(t.readRounds) > 0 || len(r.quorumReads.positionPolls) > 0 || t.isApplyingProposals
	if isBusy && !t.isBusy {
		r.host.loop.busyReplicaCount++
	} else if t.isBusy && !isBusy {
		r.host.loop.busyReplicaCount--
	}
	t.isBusy = isBusy
}

func (t *requestTracker) expireRequests() {
	r := t.replica
	t.failProposals(ErrOutcomeUnknown, func(p *proposal) bool { return r.host.tickCount >= p.startTick+requestTimeoutTicks })
	t.retryReads()
	if r.quorumReads.quorumReadCount > 0 {
		r.quorumReads.failQuorumReads(r.makeNotLeaderError(), quorumReadTimeoutTicks)
	}
}

// abandonRequests fails all requests: with ErrOutcomeUnknown if they are in the log, else with cause.
func (t *requestTracker) abandonRequests(cause error) {
	requests := t.queuedRequests
	t.queuedRequests = nil
	failRequests(requests, cause)
	t.failReads(cause)
	t.replica.quorumReads.failQuorumReads(cause, 0)
	t.failProposals(ErrOutcomeUnknown, func(*proposal) bool { return true })
}
