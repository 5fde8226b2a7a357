package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// precedingDigestCount covers the entries of a few short terms, whose leaders may have reported nothing.
const precedingDigestCount = 16

// Leadership describes the entries of one term that its leader has applied. It is immutable. Two leaderships with
// one entry in common belong to different histories, even if restored voters have repeated the term.
type Leadership struct {
	// ID is random, and the same for all values of one term's leader.
	ID uint64
	// StartTime is that of the election. It precedes every later term of the same history.
	StartTime time.Time
	// FirstIndex is the first entry of the term, and FirstGeneration that of the descriptor at that entry.
	FirstGeneration, FirstIndex uint64
	// PrecedingDigests are the history digests of the entries before FirstIndex, in descending order.
	PrecedingDigests []uint64
	// LastIndex is the last applied entry, with its descriptor and its history digest.
	LastIndex, LastDigest uint64
	Descriptor            *Descriptor
}

// GetLeadership returns the last term in which the local replica of groupID has applied an entry as the leader, or nil.
func (h *Host) GetLeadership(groupID uint64) *Leadership {
	if r := h.replicaTable.find(groupID); r != nil {
		return r.leadership.Load()
	}
	return nil
}

// extendLeadership publishes the Leadership after entries, which the replica has just applied.
func (r *replica) extendLeadership(entries []*raftpb.Entry) {
	if r.leader == nil || r.applied.term != r.hardState.term {
		return
	}
	leadership := &r.leader.leadership
	if leadership.ID == 0 {
		first := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() == r.applied.term })
		leadership.ID, leadership.FirstGeneration, leadership.FirstIndex = newRandomID(), r.descriptor.Generation, entries[first].GetIndex()
		for index := leadership.FirstIndex; index > r.log.truncated.index && len(leadership.PrecedingDigests) < precedingDigestCount; index-- {
			leadership.PrecedingDigests = append(leadership.PrecedingDigests, r.log.getHistoryDigest(index-1))
		}
	}
	leadership.LastIndex, leadership.LastDigest, leadership.Descriptor = r.applied.index, r.log.getHistoryDigest(r.applied.index), r.descriptor
	r.leadership.Store(new(*leadership))
}
