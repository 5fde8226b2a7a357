package replication

import (
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxEntryBytes ends an entry; a larger command has an entry of its own.
const maxEntryBytes = 256 << 10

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

func (r *replica) newProposal() *proposal {
	r.host.lastRequestID++
	return &proposal{id: r.host.lastRequestID, term: r.hardState.term, startTick: r.host.tickCount, startTime: time.Now()}
}

// submitProposal registers p before propose hands it to Raft, so that it is completed even if the
// store fails there. Raft refuses a leader's proposal only if too many bytes are unapplied.
func (r *replica) submitProposal(p *proposal, propose func() error) {
	r.proposals = append(r.proposals, p)
	if propose() != nil {
		r.failProposals(ErrOverloaded, func(other *proposal) bool { return other == p })
		return
	}
	r.host.metrics.entries.Inc()
	r.markDirty()
	r.wake()
}

// proposeCommands proposes a prefix of the queued requests as one entry.
func (r *replica) proposeCommands() {
	requests, count, bodyLength := r.queuedRequests, 0, 0
	for count < len(requests) && requests[count].hostCommand == nil && bodyLength < maxEntryBytes {
		bodyLength += binary.MaxVarintLen32 + len(requests[count].command)
		count++
	}
	r.queuedRequests = requests[count:]
	p := r.newProposal()
	p.callbacks = make([]func(any, error), count)
	data := makeCommandsHeader(p.id, r.host.estimateCommitTimeMs(), bodyLength)
	for i, request := range requests[:count] {
		data = appendField(data, request.command)
		p.callbacks[i] = request.onResult
	}
	r.host.metrics.commands.Add(float64(count))
	r.submitProposal(p, func() error { return r.node.Propose(data) })
}

// estimateCommitTimeMs returns zero, or the time at which an entry that is proposed now reaches a quorum. That is half
// a round trip from both the proposal and the acknowledgment, which allows for the error of the cluster time.
func (h *Host) estimateCommitTimeMs() int64 {
	timeMs := h.config.Observer.ReadProposalTimeMs()
	if timeMs == 0 {
		return 0
	}
	return timeMs + min(h.slowness.MedianRoundTrip()/2, maxCommitDelayEstimate).Milliseconds()
}

// proposeHostCommand proposes command; done may be nil.
func (r *replica) proposeHostCommand(command *pb.HostCommand, done func(any, error)) {
	p := r.newProposal()
	if done != nil {
		p.callbacks = append(p.callbacks, done)
	}
	body, err := command.MarshalVT()
	failStoreOnError(err)
	data := append(makeEntryHeader(entryKindHostCommand, p.id, len(body)), body...)
	r.submitProposal(p, func() error {
		reconfiguration := command.GetReconfiguration()
		if reconfiguration == nil {
			return r.node.Propose(data)
		}
		change := makeConfChange(r.descriptor.Replicas, reconfiguration.Replicas)
		change.Context = data
		return r.node.ProposeConfChange(change)
	})
	r.drainReady()
	r.leader.urgentIndex = r.log.lastIndex()
}

// takeProposal is called for each committed entry, in order, and returns its local proposal or nil.
// Terms never decrease along a log, so a proposal of an earlier term is certain to be lost.
func (r *replica) takeProposal(term, proposalID uint64) *proposal {
	if len(r.proposals) > 0 && r.proposals[0].term < term {
		r.failProposals(r.makeNotLeaderError(), func(p *proposal) bool { return p.term < term })
	}
	for i, p := range r.proposals {
		if p.id == proposalID {
			r.proposals = slices.Delete(r.proposals, i, i+1)
			r.host.recordRoundLatency(time.Since(p.startTime))
			return p
		}
	}
	return nil
}

func (r *replica) failProposals(err error, matches func(*proposal) bool) {
	r.proposals = slices.DeleteFunc(r.proposals, func(p *proposal) bool {
		if !matches(p) {
			return false
		}
		p.fail(err)
		return true
	})
}
