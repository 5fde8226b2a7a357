package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// precedingTermCount covers a series of terms whose leaders may have reported nothing.
const precedingTermCount = 8

// TermStart identifies a term of one history. Restored voters can repeat its first entry, which is empty, but the
// second has a random proposal ID.
type TermStart struct {
	// Index is that of the first entry.
	GroupID, Index uint64
	// FirstDigest and SecondDigest are the history digests of the first two entries, or 0 if unknown.
	FirstDigest, SecondDigest uint64
}

// Leadership describes the entries of one term that its leader has applied. It is immutable. Two leaderships with
// one entry in common belong to different histories, even if restored voters have repeated the term.
type Leadership struct {
	// ID is random, and the same for all values of one term's leader.
	ID uint64
	// StartTime is that of the election. It precedes every later term of the same history.
	StartTime time.Time
	Term      TermStart
	// FirstGeneration is that of the descriptor at the first entry of Term.
	FirstGeneration uint64
	// PrecedingTerms are consecutive and in descending order.
	PrecedingTerms []TermStart
	// LastIndex is the last applied entry, with its descriptor.
	LastIndex  uint64
	Descriptor *Descriptor
}

// GetLeadership returns the last term in which the local replica of groupID has applied an entry as the leader, or nil.
func (h *Host) GetLeadership(groupID uint64) *Leadership {
	if r := h.replicaTable.find(groupID); r != nil {
		return r.leadership.Load()
	}
	return nil
}

// extendLeadership publishes the Leadership after entries, which the replica has just applied.
func (a *applier) extendLeadership(entries []*raftpb.Entry) {
	r := a.replica
	if r.leader == nil || r.applied.Term != r.hardState.Term {
		return
	}
	leadership := &r.leader.leadership
	if leadership.ID == 0 {
		first := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() == r.applied.Term })
		index := entries[first].GetIndex()
		leadership.ID, leadership.FirstGeneration = newRandomID(), r.descriptor.Generation
		leadership.Term = TermStart{GroupID: r.groupID, Index: index, FirstDigest: r.log.HistoryDigest(index)}
		leadership.PrecedingTerms = a.listTermStarts(index - 1)
	}
	if second := leadership.Term.Index + 1; leadership.LastIndex < second && second <= r.applied.Index {
		leadership.Term.SecondDigest = r.log.HistoryDigest(second)
	}
	leadership.LastIndex, leadership.Descriptor = r.applied.Index, r.descriptor
	r.leadership.Store(new(*leadership))
}

// listTermStarts returns up to precedingTermCount consecutive terms in descending order, from that of lastIndex,
// which is committed and in the log. It stops where the term history is incomplete.
func (a *applier) listTermStarts(lastIndex uint64) (terms []TermStart) {
	r := a.replica
	positions, term := r.log.ExtendTermHistory(lastIndex).GetPositions(), r.log.FindTerm(lastIndex)
	for offset := len(positions) - 1; offset > 0 && len(terms) < precedingTermCount; offset-- {
		previous, first := positions[offset-1], positions[offset]
		if first.Term != term || previous.Term == term || previous.Index+1 != first.Index {
			continue
		}
		start := TermStart{GroupID: r.groupID, Index: first.Index, FirstDigest: first.HistoryDigest}
		if next := positions[min(offset+1, len(positions)-1)]; next.Term == term && next.Index == first.Index+1 {
			start.SecondDigest = next.HistoryDigest
		}
		terms, term = append(terms, start), previous.Term
	}
	if term == initialTerm {
		terms = append(terms, a.parentTerms[:min(len(a.parentTerms), precedingTermCount-len(terms))]...)
	}
	return terms
}
