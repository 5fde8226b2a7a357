package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// logPosition identifies a log entry.
type logPosition struct{ index, term uint64 }

func decodePosition(p *pb.LogPosition) logPosition { return logPosition{p.GetIndex(), p.GetTerm()} }

type hardState struct{ term, vote, commit uint64 }

func (s hardState) encode() *pb.HardState {
	return &pb.HardState{Term: s.term, Vote: s.vote, Commit: s.commit}
}

func encodeEntry(entry *raftpb.Entry) *pb.Entry {
	return &pb.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
}

func decodeEntry(entry *pb.Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
}

// entryOverheadBytes makes small entries count against the limits on a log's size.
const entryOverheadBytes = 64

type logRecord struct {
	term       uint64
	proposalID uint64
	// endOffset is the total size of all entries up to this one.
	endOffset int
	// historyDigest covers all entries of the group up to this one.
	historyDigest uint64
	// entry is nil once evicted from memory.
	entry *raftpb.Entry
}

// raftLog is the event loop's image of one group's log, including writes that are still queued.
// Terms are always in memory. Entries are read from the store only for a replica that lags.
type raftLog struct {
	store   *store
	groupID uint64
	// truncated is the last entry that was discarded.
	truncated       logPosition
	truncatedOffset int
	truncatedDigest uint64
	records         []logRecord
	// evictedIndex is the last entry that is not in memory.
	evictedIndex uint64
	// termHistory covers the truncated entries, so that the recipient of a snapshot can check its log. It may be nil.
	termHistory *pb.TermHistory
}

func newRaftLog(s *store, groupID uint64, truncated *pb.LogPosition) *raftLog {
	return &raftLog{store: s, groupID: groupID, truncated: decodePosition(truncated), truncatedDigest: truncated.HistoryDigest, evictedIndex: truncated.Index}
}

func loadRaftLog(s *store, groupID uint64, truncated *pb.LogPosition) (*raftLog, error) {
	l := newRaftLog(s, groupID, truncated)
	span := Span{Start: makeLogKey(groupID, truncated.Index+1), End: makeGroupSpan(prefixLog, groupID).End}
	err := l.scanEntries(span, truncated.Index+1, func(entry *raftpb.Entry) {
		l.append([]*raftpb.Entry{entry})
		l.evict(entry.GetIndex())
	})
	return l, err
}

func (l *raftLog) scanEntries(span Span, expectedIndex uint64, visit func(*raftpb.Entry)) error {
	return scanSpan(l.store.newIterator, span, func(_, value []byte) error {
		entry := &pb.Entry{}
		if err := entry.UnmarshalVT(value); err != nil || entry.Index != expectedIndex {
			return fmt.Errorf("%w: group %d has no valid log entry %d", ErrCorrupt, l.groupID, expectedIndex)
		}
		expectedIndex++
		visit(decodeEntry(entry))
		return nil
	})
}

func (l *raftLog) lastIndex() uint64 { return l.truncated.index + uint64(len(l.records)) }

func (l *raftLog) getRecord(index uint64) *logRecord { return &l.records[index-l.truncated.index-1] }

// findTerm returns the term of the entry at index, or 0 if it is outside the log.
func (l *raftLog) findTerm(index uint64) uint64 {
	switch {
	case index == l.truncated.index:
		return l.truncated.term
	case index < l.truncated.index || index > l.lastIndex():
		return 0
	}
	return l.getRecord(index).term
}

// findProposalID returns the result of identifyEntry for the entry at index, or 0 if it is outside the log.
func (l *raftLog) findProposalID(index uint64) uint64 {
	if index <= l.truncated.index || index > l.lastIndex() {
		return 0
	}
	return l.getRecord(index).proposalID
}

func (l *raftLog) contains(position logPosition) bool {
	return position.term != 0 && l.findTerm(position.index) == position.term
}

// getHistoryDigest requires an index from the truncated entry to the last one.
func (l *raftLog) getHistoryDigest(index uint64) uint64 {
	if index == l.truncated.index {
		return l.truncatedDigest
	}
	return l.getRecord(index).historyDigest
}

// hasOtherHistory reports whether index is in the log and has another history digest. A historyDigest of 0 is unknown.
func (l *raftLog) hasOtherHistory(index, historyDigest uint64) bool {
	return historyDigest != 0 && l.findTerm(index) != 0 && l.getHistoryDigest(index) != historyDigest
}

// encodePosition returns the position of index with its history digest.
func (l *raftLog) encodePosition(index uint64) *pb.LogPosition {
	return &pb.LogPosition{Index: index, Term: l.findTerm(index), HistoryDigest: l.getHistoryDigest(index)}
}

func (l *raftLog) getEndOffset(index uint64) int {
	if index <= l.truncated.index {
		return l.truncatedOffset
	}
	return l.getRecord(index).endOffset
}

// findSuffixStart returns the lowest index after which the log holds at most byteCount bytes.
func (l *raftLog) findSuffixStart(byteCount int) uint64 {
	offset := l.getEndOffset(l.lastIndex()) - byteCount
	if offset <= l.truncatedOffset {
		return l.truncated.index
	}
	position, _ := slices.BinarySearchFunc(l.records, offset, func(record logRecord, offset int) int { return record.endOffset - offset })
	return l.truncated.index + uint64(position) + 1
}

// append adds entries, and discards those that they overwrite or follow.
func (l *raftLog) append(entries []*raftpb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	l.records = slices.Delete(l.records, int(previousIndex-l.truncated.index), len(l.records))
	l.evictedIndex = min(l.evictedIndex, previousIndex)
	offset := l.getEndOffset(previousIndex)
	digest := l.getHistoryDigest(previousIndex)
	for _, entry := range entries {
		offset += len(entry.Data) + entryOverheadBytes
		digest = extendHistoryDigest(digest, entry)
		l.records = append(l.records, logRecord{term: entry.GetTerm(), proposalID: identifyEntry(entry.Data), endOffset: offset, historyDigest: digest, entry: entry})
	}
}

// evict drops the entries up to index, which are in the store, from memory.
func (l *raftLog) evict(index uint64) {
	for ; l.evictedIndex < index; l.evictedIndex++ {
		l.getRecord(l.evictedIndex + 1).entry = nil
	}
}

// truncate discards the entries up to index.
func (l *raftLog) truncate(index uint64) {
	l.evict(index)
	l.termHistory = l.extendTermHistory(index)
	last := *l.getRecord(index)
	l.records = l.records[index-l.truncated.index:]
	l.truncated, l.truncatedOffset = logPosition{index, last.term}, last.endOffset
	l.truncatedDigest = last.historyDigest
}

// raftStorage presents a replica to its RawNode.
type raftStorage struct{ replica *replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.hardState
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}, makeConfState(s.replica.descriptor), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.truncated.index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.replica.log.lastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	l := s.replica.log
	switch {
	case index < l.truncated.index:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.findTerm(index), nil
}

// Snapshot never succeeds: the host streams snapshots outside Raft.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l := s.replica.log
	if low <= l.truncated.index {
		return nil, raft.ErrCompacted
	}
	startOffset := l.getEndOffset(low - 1)
	end := low + 1
	for end < high && uint64(l.getEndOffset(end)-startOffset) <= maxSize {
		end++
	}
	entries := make([]*raftpb.Entry, 0, end-low)
	if storedEnd := min(end, l.evictedIndex+1); low < storedEnd {
		// Raft reads applied entries only for a follower. It then asks for a snapshot in vain, and
		// tries again at that follower's next response.
		if low <= s.replica.applied.index && !s.replica.host.loop.admitCatchUp(l.getEndOffset(storedEnd-1)-startOffset) {
			return nil, raft.ErrCompacted
		}
		span := Span{Start: makeLogKey(l.groupID, low), End: makeLogKey(l.groupID, storedEnd)}
		failStoreOnError(l.scanEntries(span, low, func(entry *raftpb.Entry) { entries = append(entries, entry) }))
		if uint64(len(entries)) != storedEnd-low {
			failStoreOnError(fmt.Errorf("%w: group %d lacks log entries in [%d, %d)", ErrCorrupt, l.groupID, low, storedEnd))
		}
	}
	for index := low + uint64(len(entries)); index < end; index++ {
		entries = append(entries, l.getRecord(index).entry)
	}
	return entries, nil
}
