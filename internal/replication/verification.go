package replication

import (
	"fmt"

	"github.com/tristore/tristore/internal/replication/integrity"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// initialHistoryDigest starts the history of a bootstrapped group. A child continues its parent's.
const initialHistoryDigest = 1

// historyChecker compares a replica's log with those of its peers, and stops the replica if they conflict.
type historyChecker struct {
	replica   *replica
	conflicts integrity.ConflictDetector
	// historyPoll is nil once the history is verified.
	historyPoll *integrity.HistoryPoll
}

// inheritVerification gives a new child the state of verification of the rows that it takes from parent.
func (r *replica) inheritVerification(parent *replica, batch *Batch) {
	if parent.history.historyPoll != nil {
		r.history.startHistoryPoll()
	}
	if parent.comparer.needsComparison {
		r.comparer.needsComparison = true
		batch.Delete(logstore.MakeStateKey(r.groupID, logstore.SuffixCompared))
	}
}

// tickVerification repeats the requests of an unverified replica.
func (c *historyChecker) tickVerification() {
	r := c.replica
	if poll := c.historyPoll; poll != nil && poll.StartRound(r.host.tickCount, retryTicks) {
		for _, member := range r.descriptor.Replicas {
			c.requestHistory(member)
		}
		c.applyHistoryResult(poll.Compare(c.getIntegrityState()))
	}
	if r.comparer.needsComparison {
		r.comparer.requestComparison()
	}
}

func (c *historyChecker) getIntegrityState() integrity.LocalState {
	r := c.replica
	return integrity.LocalState{Descriptor: r.descriptor, Log: r.log, TruncatedIndex: r.log.Truncated.Index, CommitIndex: r.hardState.Commit, Applied: r.applied}
}

func (c *historyChecker) startHistoryPoll() {
	c.historyPoll = integrity.NewHistoryPoll(c.replica.id, newRandomID(), c.replica.applied.Index)
}

func (c *historyChecker) requestHistory(member *pb.Replica) {
	r := c.replica
	if c.historyPoll != nil && r.state.has(canRespond) && r.host.peerTable.isMemberLive(member) {
		if request := c.historyPoll.MakeRequest(member.ReplicaId, r.applied); request != nil {
			r.send(member.ReplicaId, request)
		}
	}
}

func (c *historyChecker) recordHistory(answer *pb.Message) {
	if c.historyPoll != nil {
		c.applyHistoryResult(c.historyPoll.RecordAnswer(answer, c.getIntegrityState()))
	}
}

func (c *historyChecker) applyHistoryResult(result integrity.Result) {
	switch result {
	case integrity.Agrees:
		c.historyPoll = nil
		c.replica.publishStatus()
	case integrity.Differs:
		c.startHistoryPoll() // It resumes if an operator keeps this history.
		c.markContradicted(fmt.Sprintf("a majority of the voters has another history than the local log up to entry %d", c.replica.applied.Index))
	}
}
