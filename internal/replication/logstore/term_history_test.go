package logstore

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// makeSingleTermLog returns a log with the entries 2 to 9 of term 2.
func makeSingleTermLog() *Log {
	log := NewLog(nil, 1, &pb.LogPosition{Index: 1, Term: 1, HistoryDigest: 1})
	for index := uint64(2); index <= 9; index++ {
		log.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(2))}})
	}
	return log
}

// Such a snapshot would replace the log by one that ends before the commit index.
func TestPositionWithAnotherDigestInsideATermConflicts(t *testing.T) {
	log := makeSingleTermLog()
	position := log.EncodePosition(6)
	if err := log.CompareTermHistory([]*pb.LogPosition{position}, 8); err != nil {
		t.Fatal(err)
	}
	position.HistoryDigest++
	if log.CompareTermHistory([]*pb.LogPosition{position}, 8) == nil {
		t.Error("a committed entry with another history digest does not conflict")
	}
	if err := log.CompareTermHistory([]*pb.LogPosition{position}, 5); err != nil {
		t.Errorf("an uncommitted entry conflicts: %v", err)
	}
}

func TestFullTermHistoryThatBeginsAfterTheLogConflicts(t *testing.T) {
	log := makeSingleTermLog()
	var positions []*pb.LogPosition
	for number := range uint64(maxTermHistoryPositions) {
		positions = append(positions, &pb.LogPosition{Index: 100 + number, Term: 100 + number})
	}
	if log.CompareTermHistory(positions, 9) == nil {
		t.Error("a history that has discarded the local terms does not conflict")
	}
	if err := log.CompareTermHistory(positions[1:], 9); err != nil {
		t.Errorf("a shorter history, such as that of release 0.3.0, conflicts: %v", err)
	}
}
