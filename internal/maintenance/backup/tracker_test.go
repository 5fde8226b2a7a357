package backup

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

func makeDescriptor(groupID, generation uint64, start, end string) *replication.Descriptor {
	return &replication.Descriptor{GroupId: groupID, Generation: generation, StartKey: []byte(start), EndKey: []byte(end)}
}

// newCheckpointedTracker returns a tracker whose replica of descriptor has a checkpoint at entry 1.
func newCheckpointedTracker(descriptor *replication.Descriptor, maxBufferedBytes int) *tracker {
	t := newTracker(maxBufferedBytes, time.Now)
	t.ObserveCreation(descriptor, 1)
	position := makePosition(descriptor, 1)
	t.mergeCoverage(&backuppb.Coverage{GroupId: descriptor.GroupId, Checkpoint: position, Complete: position})
	return t
}

// writeAsLeader does what Service.writeLog does on a store that leads descriptors.
func (t *tracker) writeAsLeader(appliedIndex uint64, descriptors ...*replication.Descriptor) (*backuppb.ChangeSet, []*backuppb.Coverage) {
	var statuses []replication.ReplicaStatus
	for _, descriptor := range descriptors {
		statuses = append(statuses, replication.ReplicaStatus{Descriptor: descriptor, AppliedIndex: appliedIndex, IsLeader: true, IsVerified: true})
	}
	t.updateReplicas(statuses)
	for _, descriptor := range descriptors {
		t.addCandidate(descriptor, replication.ChangeDigest{Index: appliedIndex, Value: 1}, 0)
		t.recordAgreement(descriptor.GroupId, makePosition(descriptor, appliedIndex))
	}
	write := t.planLogWrite()
	t.finishLogWrite(write)
	return write.set, t.mergeCoverage(write.statements...)
}

func (t *tracker) countGaps() int { return len(t.selectLedGroups((*group).hasGap)) }

func TestNewLeaderWritesWhatItsPredecessorDidNot(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	first := newCheckpointedTracker(descriptor, 1<<20)
	second := newCheckpointedTracker(descriptor, 1<<20)
	first.addBatch(descriptor, 2, makeBatch([]byte("logged"), 0))
	second.addBatch(descriptor, 2, makeBatch([]byte("logged"), 0))
	second.addBatch(descriptor, 3, makeBatch([]byte("unlogged"), 0))
	_, coverage := first.writeAsLeader(2, descriptor)
	second.mergeCoverage(coverage...)
	set, _ := second.writeAsLeader(4, descriptor)
	if len(set.Batches) != 1 || string(set.Batches[0].Changes) != "unlogged" || set.Links[0].Previous.Index != 2 || second.countGaps() > 0 {
		t.Errorf("the new leader wrote {%v} with %d gaps, expected only entry 3", set, second.countGaps())
	}
	second.groups[descriptor.GroupId].linkTime = time.Now() // No link of an idle group is due.
	if set, _ := second.writeAsLeader(5, descriptor); set.SizeVT() > 0 || second.bufferedBytes > 0 {
		t.Errorf("an idle group wrote {%v} and buffers %d bytes", set, second.bufferedBytes)
	}
}

func TestLostChangesRequireACheckpoint(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	for name, loseChanges := range map[string]func(*tracker){
		"new group":   func(t *tracker) { t.ObserveCreation(descriptor, 3) },
		"full buffer": func(t *tracker) { t.addBatch(descriptor, 3, makeBatch(make([]byte, 1000), 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			leader := newCheckpointedTracker(descriptor, 1000)
			leader.addBatch(descriptor, 2, makeBatch(make([]byte, 400), 0))
			loseChanges(leader)
			leader.writeAsLeader(3, descriptor)
			if leader.countGaps() != 1 {
				t.Fatal("the leader recorded no gap")
			}
			leader.mergeCoverage(&backuppb.Coverage{GroupId: 1, Checkpoint: makePosition(descriptor, 3)})
			if leader.countGaps() != 0 {
				t.Fatal("the checkpoint did not close the gap")
			}
		})
	}
}

func TestChildrenOfASplitShareThePendingBatchesOfTheirParent(t *testing.T) {
	parent := makeDescriptor(1, 1, "", "")
	left := makeDescriptor(1, 2, "", "g")
	children := []*replication.Descriptor{makeDescriptor(2, 2, "g", "p"), makeDescriptor(3, 2, "p", "")}
	follower := newCheckpointedTracker(parent, 1<<20)
	follower.addBatch(parent, 2, makeBatch([]byte("parent"), 0))
	// This statement follows the split, so it says nothing about the keys of the children.
	follower.mergeCoverage(&backuppb.Coverage{GroupId: 1, Generation: 2, Complete: makePosition(left, 100)})
	for _, child := range children {
		follower.ObserveSplit(1, child)
		follower.addBatch(child, 2, makeBatch([]byte("child"), 0))
	}
	if set, _ := follower.writeAsLeader(2, children...); len(set.Batches) != 3 || len(set.Links) != 2 || follower.countGaps() > 0 {
		t.Errorf("the children wrote {%v} with %d gaps, expected 3 batches and 2 links", set, follower.countGaps())
	}
}

func TestHorizonNeedsAnIntactCheckpointOfEveryKey(t *testing.T) {
	makeManifest := func(store, start, end string, startMs int64) *backuppb.Manifest {
		return &backuppb.Manifest{
			Store: store, Span: &backuppb.KeySpan{Start: []byte(start), End: []byte(end)}, StartMs: startMs,
			Position: &backuppb.Position{Generation: uint64(startMs)}, Chunks: []*backuppb.Chunk{{ExtentId: uint64(startMs)}},
		}
	}
	manifests := []*backuppb.Manifest{
		makeManifest(ControlStore, "", "", 90_000), makeManifest(IndexStore, "", "", 10_000),
		makeManifest(IndexStore, "", "m", 20_000), makeManifest(IndexStore, "m", "", 30_000),
	}
	rows := map[uint64]*clusterpb.Extent{90_000: {}, 10_000: {}, 20_000: {}, 30_000: {}}
	requireHorizon := func(checkpointMs int64) {
		t.Helper()
		if actual, expected := findHorizon(manifests, rows), checkpointMs-maxClockError.Milliseconds(); actual != expected {
			t.Errorf("the horizon is %d, expected %d", actual, expected)
		}
	}
	requireHorizon(20_000)
	rows[30_000].Unrecoverable = true
	requireHorizon(10_000)
	delete(rows, 10_000)
	requireHorizon(0)
}

func TestFollowerReleasesABatchThatEndsWithEntriesWithoutChanges(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1<<20)
	follower := newCheckpointedTracker(descriptor, 1<<20)
	leader.addBatch(descriptor, 2, makeBatch([]byte("change"), 0))
	follower.addBatch(descriptor, 3, makeBatch([]byte("change"), 0))
	leader.writeAsLeader(3, descriptor)
	leader.writeAsLeader(3, descriptor)
	follower.mergeCoverage(leader.mergeCoverage(follower.groups[1].coverage)...)
	if follower.bufferedBytes != 0 {
		t.Errorf("the follower buffers %d bytes of an archived change, expected 0", follower.bufferedBytes)
	}
}

func TestGapWithoutATimeBeginsAtTheCheckpoint(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1<<20)
	leader.mergeCoverage(&backuppb.Coverage{GroupId: 1, Checkpoint: makePosition(descriptor, 2), CheckpointMs: time.Now().Add(-time.Hour).UnixMilli()})
	if err := leader.importState(descriptor, 5, nil); err != nil { // The snapshot has no buffer.
		t.Fatal(err)
	}
	for _, step := range []string{"before", "after"} {
		if lag := leader.measureGroupLags()[1]; lag < time.Hour {
			t.Errorf("%s the link that records the gap, the lag is %v, expected the age of the checkpoint, 1h", step, lag)
		}
		leader.writeAsLeader(5, descriptor)
	}
}

// The buffer overflows again before each checkpoint is finished, so the log always has a gap.
func TestCheckpointsAdvanceTheRecoveryPointDuringAnOverflow(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1000)
	leader.addBatch(descriptor, 2, makeBatch(make([]byte, 1000), time.Now().Add(-2*time.Hour).UnixMilli()))
	leader.addBatch(descriptor, 3, makeBatch(make([]byte, 1000), time.Now().UnixMilli()))
	leader.writeAsLeader(3, descriptor)
	leader.mergeCoverage(&backuppb.Coverage{GroupId: 1, Checkpoint: makePosition(descriptor, 2), CheckpointMs: time.Now().Add(-time.Hour).UnixMilli()})
	if lag := leader.measureGroupLags()[1]; lag < time.Hour || lag >= 2*time.Hour {
		t.Errorf("the lag is %v, expected the age of the checkpoint, 1h", lag)
	}
}

func TestCheckpointWaitsForTheLinkThatShowsAGap(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1000)
	leader.writeAsLeader(1, descriptor)
	requireLogged := func(step string, expected bool) {
		t.Helper()
		if actual, err := leader.isLogged(descriptor, 2); actual != expected || err != nil {
			t.Fatalf("after %s, isLogged is %v with error %v, expected %v", step, actual, err, expected)
		}
	}
	leader.addBatch(descriptor, 2, makeBatch(make([]byte, 1000), 0))
	requireLogged("an overflow", false)
	leader.planLogWrite()
	requireLogged("a failed write", false)
	leader.writeAsLeader(2, descriptor)
	requireLogged("a write", true)
	leader.addBatch(descriptor, 3, makeBatch(make([]byte, 1000), 0))
	requireLogged("a later overflow", true)
}

// The buffer overflows while the leader waits for the agreement.
func TestLinkAfterAGapHasNoTimeBeforeTheLostChanges(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1000)
	leader.writeAsLeader(1, descriptor)
	leader.addCandidate(descriptor, replication.ChangeDigest{Index: 1, Value: 1}, 1000)
	leader.addBatch(descriptor, 2, makeBatch(make([]byte, 1000), 1500))
	leader.recordAgreement(1, makePosition(descriptor, 1))
	if link := leader.planLogWrite().set.Links[0]; link.Previous.Index != 2 || link.CompleteMs != 0 {
		t.Errorf("the link is {%v}, expected one after entry 2 without complete_ms", link)
	}
}
