package logstore

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxTermHistoryPositions covers the last 64 changes of the term.
const maxTermHistoryPositions = 128

// ExtendTermHistory returns the term history of the entries up to lastIndex, which are committed. It
// returns l.TermHistory itself, which is immutable, if the term does not change in the untruncated ones.
func (l *Log) ExtendTermHistory(lastIndex uint64) *pb.TermHistory {
	known := l.TermHistory.GetPositions()
	firstIndex := l.Truncated.Index
	if len(known) > 0 {
		firstIndex = max(firstIndex, known[len(known)-1].Index)
	}
	lastTerm := l.FindTerm(lastIndex)
	positions := slices.Clip(known)
	for index := firstIndex; index < lastIndex && l.FindTerm(index) != lastTerm; index++ {
		if term, nextTerm := l.FindTerm(index), l.FindTerm(index+1); term != nextTerm {
			positions = append(positions, pb.Position{Index: index, Term: term}.Encode(), pb.Position{Index: index + 1, Term: nextTerm}.Encode())
		}
	}
	if len(positions) == len(known) {
		return l.TermHistory
	}
	return &pb.TermHistory{Positions: positions[max(0, len(positions)-maxTermHistoryPositions):]}
}
