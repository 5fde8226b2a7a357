package logstore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// HardState is the durable Raft state of a replica.
type HardState struct{ Term, Vote, Commit uint64 }

// Encode returns the stored and transmitted form.
func (s HardState) Encode() *pb.HardState {
	return &pb.HardState{Term: s.Term, Vote: s.Vote, Commit: s.Commit}
}

// EncodeEntry returns the stored and transmitted form of entry.
func EncodeEntry(entry *raftpb.Entry) *pb.Entry {
	return &pb.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
}

// DecodeEntry is the inverse of EncodeEntry.
func DecodeEntry(entry *pb.Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
}

// EntryOverheadBytes makes small entries count against the limits on a log's size.
const EntryOverheadBytes = 64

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

// Log is the event loop's image of one group's log, including writes that are still queued.
// Terms are always in memory. Entries are read from the store only for a replica that lags.
type Log struct {
	store   *Store
	groupID uint64
	// Truncated is the last entry that was discarded.
	Truncated       pb.Position
	truncatedOffset int
	truncatedDigest uint64
	records         []logRecord
	// EvictedIndex is the last entry that is not in memory.
	EvictedIndex uint64
	// TermHistory covers the truncated entries, so that the recipient of a snapshot can check its log. It may be nil.
	TermHistory *pb.TermHistory
}

// NewLog returns an empty log that starts after truncated.
func NewLog(s *Store, groupID uint64, truncated *pb.LogPosition) *Log {
	return &Log{store: s, groupID: groupID, Truncated: pb.DecodePosition(truncated), truncatedDigest: truncated.HistoryDigest, EvictedIndex: truncated.Index}
}

// LoadLog reads the terms and digests of the stored entries after truncated.
func LoadLog(s *Store, groupID uint64, truncated *pb.LogPosition) (*Log, error) {
	l := NewLog(s, groupID, truncated)
	span := Span{Start: MakeLogKey(groupID, truncated.Index+1), End: MakeGroupSpan(PrefixLog, groupID).End}
	err := l.scanEntries(span, truncated.Index+1, func(entry *raftpb.Entry) {
		l.Append([]*raftpb.Entry{entry})
		l.Evict(entry.GetIndex())
	})
	return l, err
}

func (l *Log) scanEntries(span Span, expectedIndex uint64, visit func(*raftpb.Entry)) error {
	return scanSpan(l.store.newIterator, span, func(_, value []byte) error {
		entry := &pb.Entry{}
		if err := entry.UnmarshalVT(value); err != nil || entry.Index != expectedIndex {
			return fmt.Errorf("%w: group %d has no valid log entry %d", ErrCorrupt, l.groupID, expectedIndex)
		}
		expectedIndex++
		visit(DecodeEntry(entry))
		return nil
	})
}

// LastIndex returns the index of the last entry, which may be the truncated one.
func (l *Log) LastIndex() uint64 { return l.Truncated.Index + uint64(len(l.records)) }

func (l *Log) getRecord(index uint64) *logRecord { return &l.records[index-l.Truncated.Index-1] }

// FindTerm returns the term of the entry at index, or 0 if it is outside the log.
func (l *Log) FindTerm(index uint64) uint64 {
	switch {
	case index == l.Truncated.Index:
		return l.Truncated.Term
	case index < l.Truncated.Index || index > l.LastIndex():
		return 0
	}
	return l.getRecord(index).term
}

// FindProposalID returns the proposal ID of the entry at index, or 0 if it has none or is outside the log.
func (l *Log) FindProposalID(index uint64) uint64 {
	if index <= l.Truncated.Index || index > l.LastIndex() {
		return 0
	}
	return l.getRecord(index).proposalID
}

// Contains reports whether the log has the entry at position, or was truncated there.
func (l *Log) Contains(position pb.Position) bool {
	return position.Term != 0 && l.FindTerm(position.Index) == position.Term
}

// HistoryDigest requires an index from the truncated entry to the last one.
func (l *Log) HistoryDigest(index uint64) uint64 {
	if index == l.Truncated.Index {
		return l.truncatedDigest
	}
	return l.getRecord(index).historyDigest
}

// HasOtherHistory reports whether index is in the log and has another history digest. A historyDigest of 0 is unknown.
func (l *Log) HasOtherHistory(index, historyDigest uint64) bool {
	return historyDigest != 0 && l.FindTerm(index) != 0 && l.HistoryDigest(index) != historyDigest
}

// EncodePosition returns the position of index with its history digest.
func (l *Log) EncodePosition(index uint64) *pb.LogPosition {
	return &pb.LogPosition{Index: index, Term: l.FindTerm(index), HistoryDigest: l.HistoryDigest(index)}
}

// EndOffset returns the total size of the entries up to index.
func (l *Log) EndOffset(index uint64) int {
	if index <= l.Truncated.Index {
		return l.truncatedOffset
	}
	return l.getRecord(index).endOffset
}

// FindSuffixStart returns the lowest index after which the log holds at most byteCount bytes.
func (l *Log) FindSuffixStart(byteCount int) uint64 {
	offset := l.EndOffset(l.LastIndex()) - byteCount
	if offset <= l.truncatedOffset {
		return l.Truncated.Index
	}
	position, _ := slices.BinarySearchFunc(l.records, offset, func(record logRecord, offset int) int { return record.endOffset - offset })
	return l.Truncated.Index + uint64(position) + 1
}

// Append adds entries, and discards those that they overwrite or follow.
func (l *Log) Append(entries []*raftpb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	l.records = slices.Delete(l.records, int(previousIndex-l.Truncated.Index), len(l.records))
	l.EvictedIndex = min(l.EvictedIndex, previousIndex)
	offset := l.EndOffset(previousIndex)
	digest := l.HistoryDigest(previousIndex)
	for _, entry := range entries {
		offset += len(entry.Data) + EntryOverheadBytes
		digest = extendHistoryDigest(digest, entry)
		l.records = append(l.records, logRecord{term: entry.GetTerm(), proposalID: DecodeProposalID(entry.Data), endOffset: offset, historyDigest: digest, entry: entry})
	}
}

// Evict drops the entries up to index, which are in the store, from memory.
func (l *Log) Evict(index uint64) {
	for ; l.EvictedIndex < index; l.EvictedIndex++ {
		l.getRecord(l.EvictedIndex + 1).entry = nil
	}
}

// Truncate discards the entries up to index.
func (l *Log) Truncate(index uint64) {
	l.Evict(index)
	l.TermHistory = l.ExtendTermHistory(index)
	last := *l.getRecord(index)
	l.records = l.records[index-l.Truncated.Index:]
	l.Truncated, l.truncatedOffset = pb.Position{Index: index, Term: last.term}, last.endOffset
	l.truncatedDigest = last.historyDigest
}

// ReadEntries appends the evicted entries in [low, high) to entries.
func (l *Log) ReadEntries(entries []*raftpb.Entry, low, high uint64) ([]*raftpb.Entry, error) {
	expectedCount := len(entries) + int(high-low)
	span := Span{Start: MakeLogKey(l.groupID, low), End: MakeLogKey(l.groupID, high)}
	err := l.scanEntries(span, low, func(entry *raftpb.Entry) { entries = append(entries, entry) })
	if err == nil && len(entries) != expectedCount {
		err = fmt.Errorf("%w: group %d lacks log entries in [%d, %d)", ErrCorrupt, l.groupID, low, high)
	}
	return entries, err
}

// Entry returns the entry at index, which must not be evicted.
func (l *Log) Entry(index uint64) *raftpb.Entry { return l.getRecord(index).entry }

// LastPosition returns the position of LastIndex.
func (l *Log) LastPosition() pb.Position {
	return pb.Position{Index: l.LastIndex(), Term: l.FindTerm(l.LastIndex())}
}

// extendHistoryDigest returns the digest of the history that ends with entry. In a group from before
// 0.3.0 it is 0 up to an entry that no such release has written, so all replicas start it at one index.
func extendHistoryDigest(previous uint64, entry *raftpb.Entry) uint64 {
	if previous == 0 {
		if HasApplicationCommands(entry) {
			return 0
		}
		command, _, _ := DecodeHostCommand(entry) // applyHostCommand reports the error.
		if !command.GetChecksumRequest().GetStartsHistoryDigest() {
			return 0
		}
	}
	var link [24]byte
	binary.BigEndian.PutUint64(link[0:], previous)
	binary.BigEndian.PutUint64(link[8:], entry.GetTerm())
	binary.BigEndian.PutUint64(link[16:], xxhash.Sum64(entry.Data))
	return max(xxhash.Sum64(link[:]), 1)
}

// WriteReplicaState writes, in key order, the state of a replica whose log starts after applied.
func WriteReplicaState(set func(key []byte, message SizedMessage), descriptor *pb.Descriptor, state HardState, applied *pb.LogPosition) {
	groupID := descriptor.GroupId
	set(MakeStateKey(groupID, SuffixApplied), applied)
	set(MakeStateKey(groupID, SuffixCompared), &rpc.Empty{})
	set(MakeStateKey(groupID, SuffixDescriptor), descriptor)
	set(MakeStateKey(groupID, SuffixHardState), state.Encode())
	set(MakeStateKey(groupID, SuffixTruncated), applied)
}
