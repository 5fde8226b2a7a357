package integrity

import (
	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// HistoryPoll verifies a replica that was loaded from its store, without reading its rows.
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
type HistoryPoll struct {
	nonce         uint64
	nextRetryTick uint64
	// startIndex is the applied index at the start of the poll.
	startIndex uint64
	// pendingResponses and isAgreeing are indexed by replica ID.
	pendingResponses map[uint64]*pb.LogPosition
	isAgreeing       map[uint64]bool
}

// NewHistoryPoll starts a poll. nonce must differ from that of every other poll of the replica.
func NewHistoryPoll(replicaID, nonce, appliedIndex uint64) *HistoryPoll {
	return &HistoryPoll{
		nonce: nonce, startIndex: appliedIndex,
		pendingResponses: map[uint64]*pb.LogPosition{}, isAgreeing: map[uint64]bool{replicaID: true},
	}
}

// StartRound reports whether the requests are due at tick. They are then due again after intervalTicks.
func (p *HistoryPoll) StartRound(tick, intervalTicks uint64) bool {
	if tick < p.nextRetryTick {
		return false
	}
	p.nextRetryTick = tick + intervalTicks
	return true
}

// MakeRequest returns the request for replicaID, or nil if it has agreed.
func (p *HistoryPoll) MakeRequest(replicaID uint64, applied pb.Position) *pb.Message {
	if p.isAgreeing[replicaID] {
		return nil
	}
	return &pb.Message{Kind: pb.MessageKind_KIND_HISTORY_REQUEST, Nonce: p.nonce, Index: applied.Index, LogTerm: applied.Term}
}

// AnswerHistoryRequest returns the response. A replica answers even while it is unverified, so that a group can
// restart everywhere at once.
func AnswerHistoryRequest(request *pb.Message, local LocalState) *pb.Message {
	index := request.Index
	if !local.Log.Contains(pb.Position{Index: index, Term: request.LogTerm}) {
		index = min(max(index, local.TruncatedIndex), local.Applied.Index)
	}
	return &pb.Message{Kind: pb.MessageKind_KIND_HISTORY_RESPONSE, Nonce: request.Nonce, History: local.Log.EncodePosition(index)}
}

// RecordAnswer takes a history response, or the snapshot request of a voter without a replica. It keeps the lower
// of two pending responses, because a voter that stays ahead would otherwise never be compared.
func (p *HistoryPoll) RecordAnswer(answer *pb.Message, local LocalState) Result {
	if answer.Kind == pb.MessageKind_KIND_HISTORY_RESPONSE && answer.Nonce != p.nonce {
		return Undecided
	}
	if pending := p.pendingResponses[answer.FromReplicaId]; pending == nil || answer.History.GetIndex() < pending.Index {
		p.pendingResponses[answer.FromReplicaId] = answer.History
	}
	return p.Compare(local)
}

// Compare evaluates the answers whose index the replica has reached.
func (p *HistoryPoll) Compare(local LocalState) Result {
	for replicaID, response := range p.pendingResponses {
		switch position := pb.DecodePosition(response); {
		case position.Index > local.Applied.Index && !local.Log.Contains(position):
			continue
		case position.Index >= local.TruncatedIndex:
			p.isAgreeing[replicaID] = local.Log.HistoryDigest(position.Index) == response.HistoryDigest
		case position.Index < p.startIndex:
			p.isAgreeing[replicaID] = true // The voter needs a snapshot.
		}
		delete(p.pendingResponses, replicaID)
	}
	isMajority := func(expected bool) bool {
		return election.HasQuorum(local.Descriptor, func(member *pb.Replica) bool {
			isAgreeing, hasResponded := p.isAgreeing[member.ReplicaId]
			return hasResponded && isAgreeing == expected
		})
	}
	switch {
	case isMajority(true):
		return Agrees
	case isMajority(false):
		return Differs
	}
	return Undecided
}
