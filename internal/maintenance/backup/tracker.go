package backup

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// batchOverheadBytes makes small batches count against the limit of the buffer.
const batchOverheadBytes = 256

// pendingBatch is a batch that is not known to be in the log.
type pendingBatch struct {
	*backuppb.ChangeBatch
	// previous is the group's lastChange before the batch.
	previous *backuppb.Position
	// chargedBytes is zero in a child of a split, which shares the batch with its parent.
	chargedBytes int
	observedTime time.Time
}

// group is what the tracker knows about one local replica.
type group struct {
	// coverage is replaced and never modified. Its generation is the replica's.
	coverage *backuppb.Coverage
	// storedCoverage is the last one that was written to the store's notes.
	storedCoverage *backuppb.Coverage
	// lastChange is at or after the last entry that changed rows.
	lastChange *backuppb.Position
	pending    []pendingBatch
	// changedBytes counts the changes since the checkpoint, as far as this process has observed them.
	changedBytes int
	// ledDescriptor is nil unless the replica was a verified leader at the last call of updateReplicas.
	ledDescriptor *replication.Descriptor
	// gapTime is when this leader first needed a checkpoint to close a gap, or zero.
	gapTime time.Time
	// wasAbsent reports that the last call of updateReplicas did not list the replica.
	wasAbsent bool
}

// tracker buffers the changes of every local replica until they are known to be in the log. It performs no I/O.
//
// Only leaders write, and they tell the other voters what they have written. A new leader therefore still has
// the changes that its predecessor did not write. If it has lost some, because it restarted, installed a snapshot or
// ran out of memory, it records a gap, and a checkpoint closes that. A lost message causes at worst a repeated
// batch or an unnecessary checkpoint, so none of this needs consensus, and an idle group stays idle.
type tracker struct {
	maxBufferedBytes int
	readClusterTime  func() time.Time

	mutex         sync.Mutex
	groups        map[uint64]*group
	bufferedBytes int
}

func newTracker(maxBufferedBytes int, readClusterTime func() time.Time) *tracker {
	return &tracker{maxBufferedBytes: maxBufferedBytes, readClusterTime: readClusterTime, groups: map[uint64]*group{}}
}

func makePosition(descriptor *replication.Descriptor, index uint64) *backuppb.Position {
	return &backuppb.Position{Generation: descriptor.Generation, Index: index}
}

// findGroupLocked returns the group of descriptor. An unknown one may have changed at index.
func (t *tracker) findGroupLocked(descriptor *replication.Descriptor, index uint64) *group {
	g := t.groups[descriptor.GroupId]
	if g == nil {
		g = &group{coverage: &backuppb.Coverage{GroupId: descriptor.GroupId}, lastChange: makePosition(descriptor, index)}
		t.groups[descriptor.GroupId] = g
	}
	if descriptor.Generation > g.coverage.Generation {
		g.coverage = g.coverage.CloneVT()
		g.coverage.Generation = descriptor.Generation
	}
	g.wasAbsent = false
	return g
}

func (t *tracker) dropBatchesLocked(g *group, count int) {
	for _, batch := range g.pending[:count] {
		t.bufferedBytes -= batch.chargedBytes
	}
	g.pending = slices.Clone(g.pending[count:])
}

// ObserveReset implements replication.ChangeObserver.
func (t *tracker) ObserveReset(descriptor *replication.Descriptor, appliedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.groups[descriptor.GroupId]
	delete(t.groups, descriptor.GroupId)
	g := t.findGroupLocked(descriptor, appliedIndex)
	if previous != nil {
		t.dropBatchesLocked(previous, len(previous.pending))
		t.mergeLocked(g, previous.coverage)
	}
}

// ObserveSplit implements replication.ChangeObserver. What holds for the parent's keys holds for the child's.
func (t *tracker) ObserveSplit(parentID uint64, child *replication.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parent := t.groups[parentID]
	if parent == nil {
		return
	}
	coverage := parent.coverage.CloneVT()
	coverage.GroupId = child.GroupId
	coverage.Generation = child.Generation
	g := &group{coverage: coverage, lastChange: parent.lastChange, changedBytes: parent.changedBytes}
	for _, batch := range parent.pending {
		batch.chargedBytes = 0
		g.pending = append(g.pending, batch)
	}
	t.groups[child.GroupId] = g
}

// addBatch buffers the encoded changes of the entries up to index. A full buffer loses the group's earlier batches.
func (t *tracker) addBatch(descriptor *replication.Descriptor, index uint64, changes []byte, timeMs int64) {
	batch := pendingBatch{
		ChangeBatch:  &backuppb.ChangeBatch{Span: GetKeySpan(descriptor), Position: makePosition(descriptor, index), TimeMs: timeMs, Changes: changes},
		chargedBytes: len(changes) + batchOverheadBytes,
		observedTime: time.Now(),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.findGroupLocked(descriptor, index)
	batch.previous = g.lastChange
	g.lastChange = batch.Position
	g.changedBytes += len(changes)
	if !batch.Position.IsAfter(g.coverage.Complete) {
		return
	}
	if t.bufferedBytes+batch.chargedBytes > t.maxBufferedBytes {
		t.evictBatchesLocked()
	}
	g.pending = append(g.pending, batch)
	t.bufferedBytes += batch.chargedBytes
}

// evictBatchesLocked frees half of the buffer. It begins with the followers, whose batches are only a reserve.
func (t *tracker) evictBatchesLocked() {
	for _, evictsLeaders := range []bool{false, true} {
		for _, g := range t.groups {
			if t.bufferedBytes > t.maxBufferedBytes/2 && (evictsLeaders || g.ledDescriptor == nil) {
				t.dropBatchesLocked(g, len(g.pending))
			}
		}
	}
}

// mergeLocked adds a true statement to the coverage of g. One about a later generation may omit keys that the
// replica has yet to split off, and is ignored.
func (t *tracker) mergeLocked(g *group, other *backuppb.Coverage) {
	if other.Generation > g.coverage.Generation {
		return
	}
	merged := g.coverage.CloneVT()
	merged.Gap = backuppb.SelectLater(merged.Gap, other.Gap)
	merged.Complete = backuppb.SelectLater(merged.Complete, other.Complete)
	merged.LastLink = backuppb.SelectLater(merged.LastLink, other.LastLink)
	// A time in the future would hide every later checkpoint at the same position.
	nowMs := t.readClusterTime().UnixMilli()
	timeOrder := cmp.Compare(cluster.DiscardFutureTime(other.CheckpointMs, nowMs), cluster.DiscardFutureTime(merged.CheckpointMs, nowMs))
	if cmp.Or(other.Checkpoint.Compare(merged.Checkpoint), timeOrder) > 0 {
		merged.Checkpoint = other.Checkpoint
		merged.CheckpointMs = other.CheckpointMs
		g.changedBytes = 0
	}
	if merged.EqualVT(g.coverage) {
		return
	}
	g.coverage = merged
	t.dropBatchesLocked(g, sort.Search(len(g.pending), func(index int) bool { return g.pending[index].Position.IsAfter(merged.Complete) }))
}

// mergeCoverage adds statements about groups, and returns the resulting coverage of those that are known.
func (t *tracker) mergeCoverage(statements ...*backuppb.Coverage) (results []*backuppb.Coverage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, statement := range statements {
		if g := t.groups[statement.GroupId]; g != nil {
			t.mergeLocked(g, statement)
			results = append(results, g.coverage)
		}
	}
	return results
}

// updateReplicas records which replicas exist and lead. It returns the notes that the store should change.
func (t *tracker) updateReplicas(statuses []replication.ReplicaStatus) (notes map[uint64][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	notes = map[uint64][]byte{}
	for groupID, g := range t.groups {
		// One absence proves nothing: the child of a split is observed before it is listed.
		if g.wasAbsent {
			t.dropBatchesLocked(g, len(g.pending))
			delete(t.groups, groupID)
			notes[groupID] = nil
		}
		g.wasAbsent = true
		g.ledDescriptor = nil
	}
	for _, status := range statuses {
		g := t.findGroupLocked(status.Descriptor, status.AppliedIndex)
		if status.IsLeader && status.IsVerified {
			g.ledDescriptor = status.Descriptor
		}
		// Entries without changes extend the coverage, so that a restart or a snapshot is no gap.
		applied := makePosition(status.Descriptor, status.AppliedIndex)
		if !g.lastChange.IsAfter(g.coverage.Complete) && applied.IsAfter(g.coverage.Complete) {
			t.mergeLocked(g, &backuppb.Coverage{Complete: applied})
		}
		switch {
		case g.ledDescriptor == nil || !g.hasGap() && !g.lacksChanges():
			g.gapTime = time.Time{}
		case g.gapTime.IsZero():
			g.gapTime = time.Now()
		}
		if g.coverage != g.storedCoverage {
			g.storedCoverage = g.coverage
			notes[g.coverage.GroupId], _ = g.coverage.MarshalVT() // It has no field that can fail.
		}
	}
	return notes
}

// hasGap reports whether the log lacks changes that follow the checkpoint.
func (g *group) hasGap() bool { return g.coverage.Gap.IsAfter(g.coverage.Checkpoint) }

// getBufferStart returns the position after which pending has all changes.
func (g *group) getBufferStart() *backuppb.Position {
	if len(g.pending) == 0 {
		return g.lastChange
	}
	return g.pending[0].previous
}

// lacksChanges reports whether a change may be neither in the log nor in pending.
func (g *group) lacksChanges() bool { return g.getBufferStart().IsAfter(g.coverage.Complete) }

// selectLedGroups returns the IDs of the led groups that match. The oldest checkpoint, which retains the most extents, is first.
func (t *tracker) selectLedGroups(matches func(*group) bool) (groupIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for groupID, g := range t.groups {
		if g.ledDescriptor != nil && matches(g) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	slices.SortFunc(groupIDs, func(a, b uint64) int {
		return cmp.Compare(t.groups[a].coverage.CheckpointMs, t.groups[b].coverage.CheckpointMs)
	})
	return groupIDs
}

// listCoverageByVoter returns, by node ID, the coverage of those of groupIDs that this store leads.
func (t *tracker) listCoverageByVoter(groupIDs []uint64) map[uint32][]*backuppb.Coverage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lists := map[uint32][]*backuppb.Coverage{}
	for _, groupID := range groupIDs {
		if g := t.groups[groupID]; g != nil {
			for _, member := range g.ledDescriptor.GetReplicas() {
				lists[member.NodeId] = append(lists[member.NodeId], g.coverage)
			}
		}
	}
	return lists
}

// planChangeSet records the gaps of the led groups. It returns their pending batches, and the statements that are
// true once those are in the log.
func (t *tracker) planChangeSet() (set *backuppb.ChangeSet, statements []*backuppb.Coverage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	set = &backuppb.ChangeSet{}
	isIncluded := map[*backuppb.ChangeBatch]bool{}
	for groupID, g := range t.groups {
		if g.ledDescriptor == nil {
			continue
		}
		if start := g.getBufferStart(); g.lacksChanges() {
			t.mergeLocked(g, &backuppb.Coverage{Gap: start, Complete: start, LastLink: start})
		}
		if len(g.pending) == 0 {
			continue
		}
		for _, batch := range g.pending {
			if !isIncluded[batch.ChangeBatch] {
				isIncluded[batch.ChangeBatch] = true
				set.Batches = append(set.Batches, batch.ChangeBatch)
			}
		}
		last := g.pending[len(g.pending)-1].Position
		set.Links = append(set.Links, &backuppb.Link{Span: GetKeySpan(g.ledDescriptor), Previous: g.coverage.LastLink, Last: last})
		statements = append(statements, &backuppb.Coverage{GroupId: groupID, Generation: g.coverage.Generation, Gap: g.coverage.Gap, Complete: last, LastLink: last})
	}
	return set, statements
}

// MeasureLag returns the longest time for which a change of a led group has been outside a verified recovery point.
func (t *tracker) MeasureLag() (lag time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, g := range t.groups {
		if g.ledDescriptor == nil {
			continue
		}
		if len(g.pending) > 0 {
			lag = max(lag, time.Since(g.pending[0].observedTime))
		}
		if !g.gapTime.IsZero() {
			lag = max(lag, time.Since(g.gapTime))
		}
	}
	return lag
}
