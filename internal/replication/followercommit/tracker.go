// Package followercommit lets a follower find the commit index from the acknowledgments of the other voters, half a
// round trip before its leader could report it. It needs no I/O.
//
// An acknowledgment is a copy of an append response, which its sender has synced. A follower therefore commits only what
// a leader would commit on the same responses:
//
//  1. Only acknowledgments of the current term count, and only for entries of that term.
//  2. The acknowledged entry is in the local log, with the same history.
//  3. The acknowledging voters are a majority of both halves of the applied configuration.
//  4. No entry from the applied one to the committed one is a host command. The applied configuration is then the latest,
//     and only a leader decides a split or a change of voters.
//
// A leader's commit index can thus lag behind a write that a client has seen acknowledged. Its reads must also wait for
// the entries in its log that affect them. See journal/follower-commit.md.
package followercommit

import (
	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxUnappliedEntries bounds the work of FindCommitIndex. A replica that lags further gains nothing from an earlier commit.
const maxUnappliedEntries = 1024

// Log is the follower's log.
type Log interface {
	// FindTerm returns 0 for an index outside the log.
	FindTerm(index uint64) uint64
	HistoryDigest(index uint64) uint64
	// MayBeHostCommand is called only for unapplied entries.
	MayBeHostCommand(index uint64) bool
}

// Acknowledgment reports that a voter has synced the log of the leader of Term up to Index.
type Acknowledgment struct {
	Term, Index, HistoryDigest uint64
}

// Tracker holds the latest acknowledgment of each replica. The zero value is ready to use.
type Tracker struct {
	byReplicaID map[uint64]Acknowledgment
}

// Record ignores an acknowledgment that is older than the replica's latest.
func (t *Tracker) Record(replicaID uint64, acknowledgment Acknowledgment) {
	if t.byReplicaID == nil {
		t.byReplicaID = map[uint64]Acknowledgment{}
	}
	if latest := t.byReplicaID[replicaID]; acknowledgment.Term > latest.Term || acknowledgment.Term == latest.Term && acknowledgment.Index > latest.Index {
		t.byReplicaID[replicaID] = acknowledgment
	}
}

// Follower is the state of the replica that commits.
type Follower struct {
	// Descriptor is that of the entry at AppliedIndex.
	Descriptor                      *pb.Descriptor
	Log                             Log
	Term, AppliedIndex, CommitIndex uint64
}

// FindCommitIndex returns the highest index that the acknowledgments prove committed, and at least f.CommitIndex.
func (t *Tracker) FindCommitIndex(f Follower) uint64 {
	commitIndex := f.CommitIndex
	for _, candidate := range t.byReplicaID {
		if candidate.Index <= commitIndex || candidate.Index > f.AppliedIndex+maxUnappliedEntries || f.Log.FindTerm(candidate.Index) != f.Term {
			continue
		}
		hasEntry := func(member *pb.Replica) bool {
			acknowledgment := t.byReplicaID[member.ReplicaId]
			return acknowledgment.Index >= candidate.Index && acknowledgment.Term == f.Term && f.hasSameHistory(acknowledgment)
		}
		if election.HasQuorum(f.Descriptor, hasEntry) && !f.hasHostCommandUpTo(candidate.Index) {
			commitIndex = candidate.Index
		}
	}
	return commitIndex
}

// hasSameHistory also rejects the entries of a second leader of the term, which stores can elect after a restore without a witness.
func (f Follower) hasSameHistory(acknowledgment Acknowledgment) bool {
	return f.Log.FindTerm(acknowledgment.Index) != 0 && f.Log.HistoryDigest(acknowledgment.Index) == acknowledgment.HistoryDigest
}

func (f Follower) hasHostCommandUpTo(lastIndex uint64) bool {
	for index := f.AppliedIndex + 1; index <= lastIndex; index++ {
		if f.Log.MayBeHostCommand(index) {
			return true
		}
	}
	return false
}
