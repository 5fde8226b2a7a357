package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A term history has up to three positions for each change of the term.
const (
	// recentTermHistoryPositions stay in memory. The earlier ones are only in the store's term archive.
	recentTermHistoryPositions = 3 * 64
	archiveStepPositions       = 3 * 16
	// maxTermHistoryPositions bounds the archive and a message to about 1 MiB.
	maxTermHistoryPositions = 3 << 14
)

// ExtendTermHistory returns the term history of the entries up to LastIndex, which are committed. It
// returns l.TermHistory itself, which is immutable, if the untruncated ones add no position.
//
// Besides the entries on both sides of a change, it lists the second entry of each term. Restored voters can start
// the same term at the same index, and its first entry is empty. The second has a random proposal ID, so its
// history digest identifies the term's leader.
func (l *Log) ExtendTermHistory(lastIndex uint64) *pb.TermHistory {
	known := l.TermHistory.GetPositions()
	firstIndex := l.Truncated.Index
	if len(known) > 0 {
		firstIndex = max(firstIndex, known[len(known)-1].Index)
	}
	lastTerm := l.FindTerm(lastIndex)
	positions := slices.Clip(known)
	for index := firstIndex; index < lastIndex; index++ {
		term := l.FindTerm(index)
		if term != l.FindTerm(index+1) {
			positions = append(positions, l.EncodePosition(index), l.EncodePosition(index+1))
		} else if endsWithStartOfTerm(positions, index) {
			positions = append(positions, l.EncodePosition(index+1))
		}
		if term == lastTerm {
			break
		}
	}
	if len(positions) == len(known) {
		return l.TermHistory
	}
	return &pb.TermHistory{Positions: positions}
}

// PrependTermArchive returns the archived positions that precede history, and then history, up to the maximum.
func (l *Log) PrependTermArchive(history *pb.TermHistory) (*pb.TermHistory, error) {
	archive := &pb.TermHistory{}
	err := l.store.ReadMessage(MakeStateKey(l.groupID, SuffixTermArchive), archive)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	}
	recent := history.GetPositions()
	positions := slices.DeleteFunc(archive.Positions, func(position *pb.LogPosition) bool {
		return len(recent) > 0 && position.Index > recent[0].Index
	})
	positions = append(positions, recent...)
	return &pb.TermHistory{Positions: positions[max(0, len(positions)-maxTermHistoryPositions):]}, nil
}

// ArchiveTermHistory moves the earliest positions of l.TermHistory from memory to the store, if it has too many.
// The commit bypasses the log writer, so that PrependTermArchive finds them at once.
func (l *Log) ArchiveTermHistory() error {
	positions := l.TermHistory.GetPositions()
	excessCount := len(positions) - recentTermHistoryPositions
	if excessCount < archiveStepPositions {
		return nil
	}
	archive, err := l.PrependTermArchive(&pb.TermHistory{Positions: positions[:excessCount]})
	if err != nil {
		return err
	}
	l.TermHistory = &pb.TermHistory{Positions: slices.Clone(positions[excessCount:])}
	batch := l.store.NewBatch(nil)
	batch.SetMessage(MakeStateKey(l.groupID, SuffixTermHistory), l.TermHistory)
	batch.SetMessage(MakeStateKey(l.groupID, SuffixTermArchive), archive)
	return l.store.Commit(batch, pebble.NoSync)
}

// endsWithStartOfTerm reports whether the last of positions is at index, and is the first entry of its term.
func endsWithStartOfTerm(positions []*pb.LogPosition, index uint64) bool {
	count := len(positions)
	return count > 1 && positions[count-1].Index == index && positions[count-1].Term != positions[count-2].Term
}

// CompareTermHistory returns an error if a log with positions cannot hold the local entries up to keptIndex.
// It also covers the truncated ones. A history digest of 0 is unknown.
func (l *Log) CompareTermHistory(positions []*pb.LogPosition, keptIndex uint64) error {
	if len(positions) >= maxTermHistoryPositions && positions[0].Index > keptIndex {
		return fmt.Errorf("its term history begins at entry %d, so it cannot be compared with the local log up to entry %d", positions[0].Index, keptIndex)
	}
	for _, other := range positions {
		if other.Index <= keptIndex && l.HasOtherHistory(other.Index, other.HistoryDigest) && l.HistoryDigest(other.Index) != 0 {
			return fmt.Errorf("its entry %d of term %d has another history digest than the local one", other.Index, other.Term)
		}
	}
	for _, own := range l.ExtendTermHistory(keptIndex).GetPositions() {
		if own.Index > keptIndex { // The history that came with a snapshot can be ahead of the log.
			break
		}
		for _, other := range positions {
			hasOtherDigest := own.Index == other.Index && own.HistoryDigest != 0 && other.HistoryDigest != 0 && own.HistoryDigest != other.HistoryDigest
			if hasOtherDigest || other.Term != 0 && DecodePosition(own).ConflictsWith(DecodePosition(other)) {
				return fmt.Errorf("its entry %d of term %d and the local entry %d of term %d belong to different histories", other.Index, other.Term, own.Index, own.Term)
			}
		}
	}
	return nil
}
