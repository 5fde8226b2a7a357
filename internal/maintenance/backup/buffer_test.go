package backup

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// The store crashes after a split, before it has written a note of the child.
func TestChildOfASplitKeepsTheStoredBatchesOfItsParent(t *testing.T) {
	parent := makeDescriptor(1, 1, "", "")
	left := makeDescriptor(1, 2, "", "g")
	child := makeDescriptor(2, 2, "g", "")
	original := newCheckpointedTracker(parent, 1<<20)
	original.enableDurability()
	rows := original.takeWrites()
	record := original.addBatch(parent, 2, makeBatch([]byte("unlogged"), time.Now().Add(-time.Hour).UnixMilli()))
	rows.Records[record.ID] = encodeMessage(original.groups[1].pending[0])

	restarted := newTracker(1<<20, time.Now)
	statuses := []replication.ReplicaStatus{{Descriptor: left, AppliedIndex: 3}, {Descriptor: child, AppliedIndex: 1, IsLeader: true, IsVerified: true}}
	if err := restarted.loadRows(1, statuses, rows); err != nil {
		t.Fatal(err)
	}
	restarted.updateReplicas(statuses)
	if lag := restarted.measureGroupLags()[child.GroupId]; lag < time.Hour {
		t.Errorf("the lag is %v, expected the age of the batch, 1h", lag)
	}
	for _, descriptor := range []*replication.Descriptor{child, left} {
		if set, _ := restarted.writeAsLeader(3, descriptor); len(set.Batches) != 1 || restarted.countGaps() > 0 {
			t.Errorf("group %d wrote {%v} with %d gaps, expected the parent's batch", descriptor.GroupId, set, restarted.countGaps())
		}
		if _, isDeleted := restarted.takeWrites().Records[record.ID]; isDeleted != (descriptor == left) {
			t.Errorf("after the write of group %d, the record is deleted: %t", descriptor.GroupId, isDeleted)
		}
	}
}

func makeBatch(changes []byte, timeMs int64) *backuppb.ChangeBatch {
	return &backuppb.ChangeBatch{Changes: changes, TimeMs: timeMs}
}
