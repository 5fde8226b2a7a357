package replication

import (
	"fmt"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// initialHistoryDigest starts the history of a bootstrapped group. A child continues its parent's.
const initialHistoryDigest = 1

// historyPoll verifies a replica that was loaded from its store, without reading its rows.
//
// The store's ledger has shown that no commit is missing, so the rows are the result of the log up to the
// applied index. The replica asks the other voters for their history digests at that index, and is
// verified once a majority, itself included, agrees. Until then it votes, appends and applies, but returns
// no result, sends no snapshot and hands off any leadership. A child of its splits starts a poll of its
// own, and a snapshot ends the poll, because its sender is verified.
//
// The poll needs no leader and no commit, because both can depend on a snapshot from this replica. So a
// voter answers for the nearest index that it knows. If it is ahead, the comparison waits until this replica
// reaches that index. If it is behind, the two compare the history that they share. A voter that needs a
// snapshot shares none, and cannot disagree.
//
// If a majority disagrees, the replica has applied committed entries that the others have lost. It is then
// contradicted, and keeps its rows. See journal/replica-verification.md.
type historyPoll struct {
	nonce         uint64
	nextRetryTick uint64
	// startIndex is the applied index at the start of the poll.
	startIndex uint64
	// pendingResponses and isAgreeing are indexed by replica ID.
	pendingResponses map[uint64]*pb.LogPosition
	isAgreeing       map[uint64]bool
}

func (c *historyChecker) startHistoryPoll() {
	r := c.replica
	c.historyPoll = &historyPoll{
		nonce: newRandomID(), startIndex: r.applied.Index,
		pendingResponses: map[uint64]*pb.LogPosition{}, isAgreeing: map[uint64]bool{r.id: true},
	}
}

// inheritVerification gives a new child the state of verification of the rows that it takes from parent.
func (r *replica) inheritVerification(parent *replica, batch *Batch) {
	if parent.history.historyPoll != nil {
		r.history.startHistoryPoll()
	}
	r.comparer.isUncomparedCopy, r.comparer.originNodeID = parent.comparer.isUncomparedCopy, parent.comparer.originNodeID
	if r.comparer.originNodeID != 0 {
		batch.SetMessage(logstore.MakeStateKey(r.groupID, logstore.SuffixCompared), &pb.CopyOrigin{NodeId: r.comparer.originNodeID})
	}
	if parent.comparer.needsComparison {
		r.comparer.needsComparison = true
		batch.Delete(logstore.MakeStateKey(r.groupID, logstore.SuffixCompared))
	}
}

// tickVerification repeats the requests of an unverified replica.
func (c *historyChecker) tickVerification() {
	r := c.replica
	if poll := c.historyPoll; poll != nil && r.host.tickCount >= poll.nextRetryTick {
		poll.nextRetryTick = r.host.tickCount + retryTicks
		for _, member := range r.descriptor.Replicas {
			c.requestHistory(member)
		}
		c.compareHistories()
	}
	if r.comparer.needsComparison || r.comparer.isUncomparedCopy {
		r.comparer.requestComparison()
	}
}

func (c *historyChecker) requestHistory(member *pb.Replica) {
	r := c.replica
	if poll := c.historyPoll; poll != nil && r.may(canRespond) && !poll.isAgreeing[member.ReplicaId] && r.host.peerTable.isMemberLive(member) {
		r.send(member.ReplicaId, &pb.Message{
			Kind: pb.MessageKind_KIND_HISTORY_REQUEST, Nonce: poll.nonce, Index: r.applied.Index, LogTerm: r.applied.Term,
		})
	}
}

// handleHistoryRequest answers even while unverified, so that a group can restart everywhere at once.
func (c *historyChecker) handleHistoryRequest(request *pb.Message) {
	r := c.replica
	index := request.Index
	if !r.log.Contains(logstore.Position{Index: index, Term: request.LogTerm}) {
		index = min(max(index, r.log.Truncated.Index), r.applied.Index)
	}
	r.send(request.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_HISTORY_RESPONSE, Nonce: request.Nonce, History: r.log.EncodePosition(index)})
}

func (c *historyChecker) handleHistoryResponse(response *pb.Message) {
	if c.historyPoll != nil && response.Nonce == c.historyPoll.nonce {
		c.recordHistory(response.FromReplicaId, response.History)
	}
}

// recordHistory takes the answer of a voter, which is nil if that has no replica. It keeps the lower of
// two pending responses, because a voter that stays ahead would otherwise never be compared.
func (c *historyChecker) recordHistory(replicaID uint64, response *pb.LogPosition) {
	poll := c.historyPoll
	if poll == nil {
		return
	}
	if pending := poll.pendingResponses[replicaID]; pending == nil || response.GetIndex() < pending.Index {
		poll.pendingResponses[replicaID] = response
	}
	c.compareHistories()
}

// compareHistories compares the answers whose index this replica has reached, and may end the poll.
func (c *historyChecker) compareHistories() {
	r := c.replica
	poll := c.historyPoll
	for replicaID, response := range poll.pendingResponses {
		switch position := logstore.DecodePosition(response); {
		case position.Index > r.applied.Index && !r.log.Contains(position):
			continue
		case position.Index >= r.log.Truncated.Index:
			poll.isAgreeing[replicaID] = r.log.HistoryDigest(position.Index) == response.HistoryDigest
		case position.Index < poll.startIndex:
			poll.isAgreeing[replicaID] = true // The voter needs a snapshot.
		}
		delete(poll.pendingResponses, replicaID)
	}
	isMajority := func(expected bool) bool {
		return election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
			isAgreeing, hasResponded := poll.isAgreeing[member.ReplicaId]
			return hasResponded && isAgreeing == expected
		})
	}
	switch {
	case isMajority(true):
		c.historyPoll = nil
		r.publishStatus()
	case isMajority(false):
		c.startHistoryPoll() // It resumes if an operator keeps this history.
		c.markContradicted(fmt.Sprintf("a majority of the voters has another history than the local log up to entry %d", r.applied.Index))
	}
}
