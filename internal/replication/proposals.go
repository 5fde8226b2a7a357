package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxEntryBytes ends an entry; a larger command has an entry of its own.
const maxEntryBytes = maxAppendBytes

// maxCommitDelayEstimate keeps a recent stall of the peers from dating an entry long after its commit.
const maxCommitDelayEstimate = 50 * time.Millisecond

// proposal is an entry that this replica appended as leader and has not applied yet.
type proposal struct {
	id        uint64
	term      uint64
	startTick uint64
	startTime time.Time
	// callbacks has one element per command.
	callbacks []func(result any, err error)
}

// fail may be called on a nil proposal.
func (p *proposal) fail(err error) {
	if p == nil {
		return
	}
	for _, callback := range p.callbacks {
		callback(nil, err)
	}
}

func (t *requestTracker) newProposal() *proposal {
	r := t.replica
	r.host.lastRequestID++
	return &proposal{id: r.host.lastRequestID, term: r.hardState.Term, startTick: r.host.tickCount, startTime: time.Now()}
}

// submitProposal registers p before propose hands it to Raft, so that it is completed even if the
// store fails there. Raft refuses a leader's proposal only if too many bytes are unapplied.
func (t *requestTracker) submitProposal(p *proposal, propose func() error) {
	r := t.replica
	t.proposals = append(t.proposals, p)
	if propose() != nil {
		t.failProposals(ErrOverloaded, func(other *proposal) bool { return other == p })
		return
	}
	r.host.metrics.entries.Inc()
	r.markDirty()
	r.wake()
}

// proposeCommands proposes a prefix of the queued requests as one entry.
func (t *requestTracker) proposeCommands() {
	r := t.replica
	requests, count, bodyLength := t.queuedRequests, 0, 0
	for count < len(requests) && requests[count].hostCommand == nil && bodyLength < maxEntryBytes {
		bodyLength += binary.MaxVarintLen32 + len(requests[count].command)
		count++
	}
	t.queuedRequests = requests[count:]
	p := t.newProposal()
	p.callbacks = make([]func(any, error), count)
	data := logstore.MakeCommandsHeader(p.id, r.host.loop.estimateCommitTimeMs(), bodyLength)
	for i, request := range requests[:count] {
		data = logstore.AppendField(data, request.command)
		p.callbacks[i] = request.onResult
	}
	r.host.metrics.commands.Add(float64(count))
	r.host.loop.catchUp.recordProposal(len(data))
	t.submitProposal(p, func() error { return r.node.Propose(data) })
}

// estimateCommitTimeMs returns zero, or the time at which an entry that is proposed now reaches a quorum. That is half
// a round trip from both the proposal and the acknowledgment, which allows for the error of the cluster time.
func (l *eventLoop) estimateCommitTimeMs() int64 {
	h := l.host
	timeMs := h.config.Observer.ReadProposalTimeMs()
	if timeMs == 0 {
		return 0
	}
	return timeMs + min(h.slowness.MedianRoundTrip()/2, maxCommitDelayEstimate).Milliseconds()
}

// proposeHostCommand proposes command; done may be nil.
func (t *requestTracker) proposeHostCommand(command *pb.HostCommand, done func(any, error)) {
	r := t.replica
	p := t.newProposal()
	if done != nil {
		p.callbacks = append(p.callbacks, done)
	}
	body, err := command.MarshalVT()
	failStoreOnError(err)
	data := append(logstore.MakeEntryHeader(logstore.EntryKindHostCommand, p.id, len(body)), body...)
	t.submitProposal(p, func() error {
		reconfiguration := command.GetReconfiguration()
		if reconfiguration == nil {
			return r.node.Propose(data)
		}
		change := makeConfChange(r.descriptor.Replicas, reconfiguration.Replicas)
		change.Context = data
		return r.node.ProposeConfChange(change)
	})
	r.drainReady()
	r.leader.urgentIndex = r.log.LastIndex()
}

// takeProposal is called for each committed entry, in order, and returns its local proposal or nil.
// Terms never decrease along a log, so a proposal of an earlier term is certain to be lost.
func (t *requestTracker) takeProposal(term, proposalID uint64) *proposal {
	r := t.replica
	if len(t.proposals) > 0 && t.proposals[0].term < term {
		t.failProposals(r.makeNotLeaderError(), func(p *proposal) bool { return p.term < term })
	}
	for i, p := range t.proposals {
		if p.id == proposalID {
			t.proposals = slices.Delete(t.proposals, i, i+1)
			r.host.loop.recordRoundLatency(time.Since(p.startTime))
			return p
		}
	}
	return nil
}

func (t *requestTracker) failProposals(err error, matches func(*proposal) bool) {
	t.proposals = slices.DeleteFunc(t.proposals, func(p *proposal) bool {
		if !matches(p) {
			return false
		}
		p.fail(err)
		return true
	})
}
