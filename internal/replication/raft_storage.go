package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents a replica to its RawNode.
type raftStorage struct{ replica *replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, makeConfState(s.replica.descriptor), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.Truncated.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.replica.log.LastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	l := s.replica.log
	switch {
	case index < l.Truncated.Index:
		return 0, raft.ErrCompacted
	case index > l.LastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.FindTerm(index), nil
}

// Snapshot never succeeds: the host streams snapshots outside Raft.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l := s.replica.log
	if low <= l.Truncated.Index {
		return nil, raft.ErrCompacted
	}
	startOffset := l.EndOffset(low - 1)
	end := low + 1
	for end < high && uint64(l.EndOffset(end)-startOffset) <= maxSize {
		end++
	}
	entries := make([]*raftpb.Entry, 0, end-low)
	if storedEnd := min(end, l.EvictedIndex+1); low < storedEnd {
		// Raft reads applied entries only for a follower. It then asks for a snapshot in vain, and
		// tries again at that follower's next response.
		if h, byteCount := s.replica.host, l.EndOffset(storedEnd-1)-startOffset; low <= s.replica.applied.Index {
			if !h.loop.catchUp.admitLogRead(byteCount) {
				return nil, raft.ErrCompacted
			}
			h.metrics.catchUpBytes.Add(float64(byteCount))
		}
		var err error
		entries, err = l.ReadEntries(entries, low, storedEnd)
		failStoreOnError(err)
	}
	for index := low + uint64(len(entries)); index < end; index++ {
		entries = append(entries, l.Entry(index))
	}
	return entries, nil
}
