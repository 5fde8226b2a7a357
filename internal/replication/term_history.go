package replication

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maxTermHistoryPositions covers the last 64 changes of the term.
const maxTermHistoryPositions = 128

// extendTermHistory returns the term history of the entries up to lastIndex, which are committed. It
// returns l.termHistory itself, which is immutable, if the term does not change in the untruncated ones.
func (l *raftLog) extendTermHistory(lastIndex uint64) *pb.TermHistory {
	known := l.termHistory.GetPositions()
	firstIndex := l.truncated.index
	if len(known) > 0 {
		firstIndex = max(firstIndex, known[len(known)-1].Index)
	}
	lastTerm := l.findTerm(lastIndex)
	positions := slices.Clip(known)
	for index := firstIndex; index < lastIndex && l.findTerm(index) != lastTerm; index++ {
		if term, nextTerm := l.findTerm(index), l.findTerm(index+1); term != nextTerm {
			positions = append(positions, logPosition{index, term}.encode(), logPosition{index + 1, nextTerm}.encode())
		}
	}
	if len(positions) == len(known) {
		return l.termHistory
	}
	return &pb.TermHistory{Positions: positions[max(0, len(positions)-maxTermHistoryPositions):]}
}
