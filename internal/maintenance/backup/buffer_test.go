package backup

import (
	"bytes"
	"testing"
	"testing/synctest"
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

func TestBacklogDelaysDeletionsWhileTheLogReplacesIt(t *testing.T) {
	for _, isOwnLogStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			busy, other := makeDescriptor(1, 1, "", "g"), makeDescriptor(2, 1, "g", "")
			tracker := newCheckpointedTracker(busy, 1<<20)
			for index := uint64(2); index < 30; index++ {
				for _, descriptor := range []*replication.Descriptor{busy, other} {
					if descriptor == other || !isOwnLogStalled || index < 5 {
						tracker.addBatch(descriptor, index, makeBatch(make([]byte, 100<<10/descriptor.GroupId/descriptor.GroupId), 0))
					}
					if index >= 5 && (descriptor == other || !isOwnLogStalled) {
						tracker.mergeCoverage(&backuppb.Coverage{GroupId: descriptor.GroupId, Generation: 1, Complete: makePosition(descriptor, index-3)})
					}
				}
				tracker.hasRecentBacklog()
				time.Sleep(time.Second)
			}
			if isDelaying := tracker.hasRecentBacklog(); isDelaying == isOwnLogStalled {
				t.Errorf("with isOwnLogStalled = %t, hasRecentBacklog is %t", isOwnLogStalled, isDelaying)
			}
		})
	}
}

func TestOneBatchAboveTheLimitIsKept(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	tracker := newCheckpointedTracker(descriptor, 1<<20)
	tracker.addBatch(descriptor, 2, makeBatch(make([]byte, 2<<20), 0))
	tracker.addBatch(descriptor, 3, makeBatch([]byte("small"), 0))
	if count := len(tracker.groups[1].pending); count != 2 {
		t.Errorf("the buffer has %d batches, expected 2", count)
	}
	tracker.addBatch(descriptor, 4, makeBatch(make([]byte, 2<<20), 0))
	if tracker.bufferedBytes != 0 || tracker.exemptBatch != nil {
		t.Errorf("after a second large batch, the buffer has %d bytes, expected 0", tracker.bufferedBytes)
	}
}

// A follower can learn that the log has entries which it has yet to receive. In a copy of its store, others replace them.
func TestRestoredReplicaLogsEntriesAtPositionsThatTheLogAlreadyHas(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	follower := newCheckpointedTracker(descriptor, 1<<20)
	logged := makePosition(descriptor, 9)
	follower.mergeCoverage(&backuppb.Coverage{GroupId: 1, Checkpoint: logged, Complete: logged, LastLink: logged})
	restored := newTracker(1<<20, time.Now)
	if err := restored.loadRows(1, []replication.ReplicaStatus{{Descriptor: descriptor, AppliedIndex: 1}}, follower.takeWrites()); err != nil {
		t.Fatal(err)
	}
	restored.addBatch(descriptor, 2, makeBatch([]byte("other"), 0))
	if set, _ := restored.writeAsLeader(2, descriptor); len(set.Batches) != 1 || set.Links[0].Previous.GetIndex() != 1 {
		t.Errorf("the change set is {%v}, expected the batch in a link after entry 1", set)
	}
}

func TestImportOfASnapshotDoesNotCopyTheNotesOfOtherGroups(t *testing.T) {
	const groupCount, maxAllocationCount = 1000, 100
	tracker := newTracker(1<<20, time.Now)
	for groupID := range uint64(groupCount) {
		tracker.ObserveCreation(makeDescriptor(groupID+1, 1, "", ""), 1)
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		if err := tracker.importState(makeDescriptor(1, 1, "", ""), 2, nil); err != nil {
			t.Fatal(err)
		}
		tracker.takeWrites()
	})
	if allocationCount > maxAllocationCount {
		t.Errorf("an import among %d groups made %.0f allocations, expected at most %d", groupCount, allocationCount, maxAllocationCount)
	}
}

func TestEachChangeOfANoteIsWritten(t *testing.T) {
	first, split := makeDescriptor(1, 1, "", ""), makeDescriptor(1, 2, "", "g")
	tracker := newTracker(1<<20, time.Now)
	for _, step := range []struct {
		name    string
		groupID uint64
		change  func()
	}{
		{"creation", 1, func() { tracker.ObserveCreation(first, 1) }},
		{"merge", 1, func() { tracker.mergeCoverage(&backuppb.Coverage{GroupId: 1, Complete: makePosition(first, 1)}) }},
		{"split", 2, func() { tracker.ObserveSplit(1, makeDescriptor(2, 2, "g", "")) }},
		{"new generation", 1, func() { tracker.addBatch(split, 3, makeBatch(make([]byte, 600<<10), 1)) }},
		{"eviction", 1, func() { tracker.addBatch(split, 4, makeBatch(make([]byte, 600<<10), 2)) }},
	} {
		step.change()
		expected := encodeMessage(tracker.makeNoteLocked(tracker.groups[step.groupID]))
		if note := tracker.takeWrites().Notes[step.groupID]; !bytes.Equal(note, expected) {
			t.Errorf("after step %q, the written note of group %d is %x, expected %x", step.name, step.groupID, note, expected)
		}
	}
}
