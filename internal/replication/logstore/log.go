package logstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/pebblestore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// Position identifies a log entry.
type Position struct{ Index, Term uint64 }

func DecodePosition(p *pb.LogPosition) Position {
	return Position{Index: p.GetIndex(), Term: p.GetTerm()}
}

type HardState struct{ Term, Vote, Commit uint64 }

func (s HardState) Encode() *pb.HardState {
	return &pb.HardState{Term: s.Term, Vote: s.Vote, Commit: s.Commit}
}

func EncodeEntry(entry *raftpb.Entry) *pb.Entry {
	return &pb.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
}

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
	Truncated       Position
	truncatedOffset int
	truncatedDigest uint64
	records         []logRecord
	// EvictedIndex is the last entry that is not in memory.
	EvictedIndex uint64
	// TermHistory covers the truncated entries, so that the recipient of a snapshot can check its log. It may be nil.
	TermHistory *pb.TermHistory
}

func NewLog(s *Store, groupID uint64, truncated *pb.LogPosition) *Log {
	return &Log{store: s, groupID: groupID, Truncated: DecodePosition(truncated), truncatedDigest: truncated.HistoryDigest, EvictedIndex: truncated.Index}
}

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
	return l.store.Scan(span, func(_, value []byte) error {
		entry := &pb.Entry{}
		if err := entry.UnmarshalVT(value); err != nil || entry.Index != expectedIndex {
			return fmt.Errorf("%w: group %d has no valid log entry %d", pebblestore.ErrCorrupt, l.groupID, expectedIndex)
		}
		expectedIndex++
		visit(DecodeEntry(entry))
		return nil
	})
}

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

// FindProposalID returns the result of IdentifyEntry for the entry at index, or 0 if it is outside the log.
func (l *Log) FindProposalID(index uint64) uint64 {
	if index <= l.Truncated.Index || index > l.LastIndex() {
		return 0
	}
	return l.getRecord(index).proposalID
}

func (l *Log) Contains(position Position) bool {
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
		l.records = append(l.records, logRecord{term: entry.GetTerm(), proposalID: IdentifyEntry(entry.Data), endOffset: offset, historyDigest: digest, entry: entry})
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
	l.Truncated, l.truncatedOffset = Position{Index: index, Term: last.term}, last.endOffset
	l.truncatedDigest = last.historyDigest
}

func (l *Log) LastPosition() Position {
	return Position{Index: l.LastIndex(), Term: l.FindTerm(l.LastIndex())}
}

func (p Position) IsAheadOf(other Position) bool { return p.Compare(other) > 0 }

func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ConflictsWith reports whether no log can hold both positions, because terms never decrease in a log.
func (p Position) ConflictsWith(other Position) bool {
	return (p.Index <= other.Index && p.Term > other.Term) || (p.Index >= other.Index && p.Term < other.Term)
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

// ReadEntries appends the entries in [low, high), which are evicted, to entries.
func (l *Log) ReadEntries(entries []*raftpb.Entry, low, high uint64) ([]*raftpb.Entry, error) {
	expectedCount := len(entries) + int(high-low)
	span := Span{Start: MakeLogKey(l.groupID, low), End: MakeLogKey(l.groupID, high)}
	err := l.scanEntries(span, low, func(entry *raftpb.Entry) { entries = append(entries, entry) })
	if err == nil && len(entries) != expectedCount {
		err = fmt.Errorf("%w: group %d lacks log entries in [%d, %d)", pebblestore.ErrCorrupt, l.groupID, low, high)
	}
	return entries, err
}

// Entry requires an index after EvictedIndex.
func (l *Log) Entry(index uint64) *raftpb.Entry { return l.getRecord(index).entry }
