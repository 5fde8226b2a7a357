package backup

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// IdleLinkInterval separates the links of a group without changes. They let a recovery tell an idle group from one
// whose log has stalled. Each costs a stripe on an idle store.
const IdleLinkInterval = time.Minute

// group is what the tracker knows about one local replica.
type group struct {
	// coverage is replaced and never modified. Its generation is the replica's.
	coverage *backuppb.Coverage
	span     *backuppb.KeySpan
	// pending has, in log order, every change after bufferStart that the replica has applied.
	pending     []*pendingBatch
	bufferStart *backuppb.Position
	// evictedMs is Buffer.evicted_ms.
	evictedMs int64
	// lastEvictedMs is the time of the last batch that this process has discarded.
	lastEvictedMs int64
	// storedNote is the last note that was written to the store.
	storedNote *backuppb.Coverage
	// changedBytes counts the changes since the checkpoint, as far as this process has observed them.
	changedBytes int
	// descriptor and isLeader are from the last call of updateReplicas. Only a verified replica counts as a leader.
	descriptor *replication.Descriptor
	isLeader   bool
	// wasLeader is isLeader before that call.
	wasLeader bool
	// applied is the replica's position at that call.
	applied *backuppb.Position
	changeAgreement
	// isSurvivor makes a replica of a group without a quorum write the log, because a recovery continues from its rows.
	isSurvivor bool
	// gapTime is when this leader first needed a checkpoint to close a gap, or zero. Each checkpoint resets it.
	gapTime time.Time
	// linkTime is when this store last wrote a link with a complete_ms, or zero.
	linkTime time.Time
	// linked is the position up to which the log had every change, or a gap for it, after this store's last link.
	linked *backuppb.Position
}

// tracker buffers the changes of every local replica until they are known to be in the log. It performs no I/O.
//
// Only leaders write, and they tell the other voters what they have written. The buffer is stored with the rows and
// travels with snapshots, so a new leader has the changes that its predecessor did not write. If its buffer has
// overflowed, it records a gap, and a checkpoint closes that. A lost message causes at worst a repeated batch or
// an unnecessary checkpoint, so none of this needs consensus.
type tracker struct {
	maxBufferedBytes int
	readClusterTime  func() time.Time

	mutex sync.Mutex
	trackerState
}

// trackerState belongs to one run of one store.
type trackerState struct {
	storeID       uint64
	groups        map[uint64]*group
	bufferedBytes int
	lastRecordID  uint64
	// backlogStartTime is zero once the log has taken the backlog. An eviction does not reset it.
	backlogStartTime time.Time
	// hasArchivedBatches is set when the log takes a batch.
	hasArchivedBatches bool
	// exemptBatch is nil, or one large pending batch. It does not count against maxBufferedBytes,
	// because no admission can divide the changes of one mutation.
	exemptBatch *pendingBatch
	// writes has what the store lacks, apart from the notes of the groups.
	writes replication.ObserverRows
	// dirtyGroupIDs has the groups whose notes may differ from their storedNote.
	dirtyGroupIDs map[uint64]bool
}

func newTracker(maxBufferedBytes int, readClusterTime func() time.Time) *tracker {
	return &tracker{maxBufferedBytes: maxBufferedBytes, readClusterTime: readClusterTime, trackerState: newTrackerState(0)}
}

func newTrackerState(storeID uint64) trackerState {
	return trackerState{storeID: storeID, groups: map[uint64]*group{}, writes: replication.NewObserverRows(), dirtyGroupIDs: map[uint64]bool{}}
}

func makePosition(descriptor *replication.Descriptor, index uint64) *backuppb.Position {
	return &backuppb.Position{Generation: descriptor.Generation, Index: index}
}

func isSameIncarnation(generation, otherGeneration uint64) bool {
	return replication.GetIncarnation(generation) == replication.GetIncarnation(otherGeneration)
}

// findGroupLocked returns the group of descriptor. An unknown one may have changed at index.
func (t *tracker) findGroupLocked(descriptor *replication.Descriptor, index uint64) *group {
	g := t.groups[descriptor.GroupId]
	switch {
	case g != nil && descriptor.Generation <= g.coverage.Generation:
	case g != nil && isSameIncarnation(descriptor.Generation, g.coverage.Generation):
		g.coverage = g.coverage.CloneVT()
		g.coverage.Generation = descriptor.Generation
		g.span = GetKeySpan(descriptor)
		t.markDirtyLocked(g)
	default:
		g = t.resetGroupLocked(descriptor, index)
	}
	return g
}

// resetGroupLocked replaces the group of descriptor by one that lacks the changes up to index.
func (t *tracker) resetGroupLocked(descriptor *replication.Descriptor, index uint64) *group {
	t.removeGroupLocked(descriptor.GroupId)
	g := &group{
		coverage:    &backuppb.Coverage{GroupId: descriptor.GroupId, Generation: descriptor.Generation},
		span:        GetKeySpan(descriptor),
		bufferStart: makePosition(descriptor, index),
	}
	t.groups[descriptor.GroupId] = g
	t.markDirtyLocked(g)
	return g
}

func (t *tracker) removeGroupLocked(groupID uint64) {
	if g := t.groups[groupID]; g != nil {
		t.dropBatchesLocked(g, len(g.pending))
		delete(t.groups, groupID)
		t.writes.Notes[groupID] = nil
	}
}

// ObserveCreation implements replication.ChangeObserver.
func (t *tracker) ObserveCreation(descriptor *replication.Descriptor, appliedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resetGroupLocked(descriptor, appliedIndex)
}

// ObserveDeletion implements replication.ChangeObserver.
func (t *tracker) ObserveDeletion(groupID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeGroupLocked(groupID)
}

// ObserveSplit implements replication.ChangeObserver. What holds for the parent's keys holds for the child's.
func (t *tracker) ObserveSplit(parentID uint64, child *replication.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parent := t.groups[parentID]
	if parent == nil || !isSameIncarnation(parent.coverage.Generation, child.Generation) {
		return
	}
	g := t.resetGroupLocked(child, 0)
	t.applyNoteLocked(g, t.makeNoteLocked(parent))
	g.bufferStart = parent.bufferStart
	g.changedBytes = parent.changedBytes
	for _, batch := range parent.pending {
		t.appendBatchLocked(g, batch)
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
		g.gapTime = time.Time{}
		g.lacksChangeDigest = false
	}
	merged.GapMs = 0
	for _, statement := range []*backuppb.Coverage{g.coverage, other} {
		if statement.GapMs != 0 && statement.Gap.IsAfter(merged.Checkpoint) {
			merged.GapMs = min(cmp.Or(merged.GapMs, statement.GapMs), statement.GapMs)
		}
	}
	g.coverage = merged
	t.markDirtyLocked(g)
	t.dropArchivedBatchesLocked(g)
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

// updateReplicas records which replicas lead, and what they have applied.
func (t *tracker) updateReplicas(statuses []replication.ReplicaStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, g := range t.groups {
		g.descriptor = nil
		g.wasLeader = g.isLeader
		g.isLeader = false
	}
	for _, status := range statuses {
		if t.groups[status.Descriptor.GroupId] == nil { // It was deleted after the listing.
			continue
		}
		g := t.findGroupLocked(status.Descriptor, status.AppliedIndex)
		g.descriptor = status.Descriptor
		g.isLeader = status.IsLeader && status.IsVerified
		g.applied = makePosition(status.Descriptor, status.AppliedIndex)
		t.dropArchivedBatchesLocked(g)
		switch {
		case !g.isLeader || !g.hasGap() && !g.lacksChanges():
			g.gapTime = time.Time{}
		case g.gapTime.IsZero():
			g.gapTime = time.Now()
		}
	}
}

// coverEntriesWithoutChangesLocked extends the coverage of a group whose changes are all in the log, so that a replica
// without a stored buffer lacks nothing. A follower can also have applied an entry without changes in the batch of the
// last change, and waits for its coverage. The absence of changes needs agreement too.
func (t *tracker) coverEntriesWithoutChangesLocked(g *group) {
	if !g.getLastChange().IsAfter(g.coverage.Complete) && g.agreed.position.IsAfter(g.coverage.Complete) {
		t.mergeLocked(g, &backuppb.Coverage{Complete: g.agreed.position})
	}
}

// hasGap reports whether the log lacks changes that follow the checkpoint.
func (g *group) hasGap() bool { return g.coverage.Gap.IsAfter(g.coverage.Checkpoint) }

// hasUnlinkedGap reports whether the log may have no link after a gap. Only such a link shows the gap to a reader.
func (g *group) hasUnlinkedGap() bool { return g.hasGap() && g.coverage.Gap.IsAfter(g.linked) }

// lacksChanges reports whether a change may be neither in the log nor in pending.
func (g *group) lacksChanges() bool { return g.bufferStart.IsAfter(g.coverage.Complete) }

// isLeaderOutdated reports whether a leader may have missed the statement that changes which it lacks, or has buffered
// as a follower, are in the log.
func (g *group) isLeaderOutdated() bool {
	return g.lacksChanges() || !g.wasLeader && len(g.pending) > 0
}

// isFollowerOutdated reports whether a follower may have missed a statement, or may know of a gap that its leader does not.
func (g *group) isFollowerOutdated() bool {
	if g.isLeader {
		return false
	}
	return g.hasGap() || len(g.pending) > 0 && time.Since(g.pending[0].observedTime) > 2*LogInterval
}

// findIdleDigest returns the change digest at bufferStart, or zero if the replicas have not agreed on it.
// It requires that no pending batch ends at or before the agreed position.
func (g *group) findIdleDigest() uint64 {
	if g.bufferStart.IsAfter(g.agreed.position) || len(g.pending) > 0 && g.pending[0].PreviousDigest != g.agreed.digest {
		return 0
	}
	return g.agreed.digest
}

// needsLink reports whether the next change set has a link of g.
func (t *tracker) needsLink(g *group) bool {
	if g.hasUnarchivedChanges() {
		return g.isLeader || g.isSurvivor
	}
	return g.isLeader && (g.hasUnlinkedGap() || time.Since(g.linkTime) >= IdleLinkInterval)
}

// selectGroups returns the IDs of the groups that match. The oldest checkpoint, which retains the most extents, is first.
func (t *tracker) selectGroups(matches func(*group) bool) (groupIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for groupID, g := range t.groups {
		if matches(g) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	slices.SortFunc(groupIDs, func(a, b uint64) int {
		return cmp.Compare(t.groups[a].coverage.CheckpointMs, t.groups[b].coverage.CheckpointMs)
	})
	return groupIDs
}

func (t *tracker) selectLedGroups(matches func(*group) bool) []uint64 {
	return t.selectGroups(func(g *group) bool { return g.isLeader && matches(g) })
}

// listCoverageByVoter returns the coverage of groupIDs, by the node IDs of their voters.
func (t *tracker) listCoverageByVoter(groupIDs []uint64) map[uint32][]*backuppb.Coverage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lists := map[uint32][]*backuppb.Coverage{}
	for _, groupID := range groupIDs {
		if g := t.groups[groupID]; g != nil {
			for _, member := range g.descriptor.GetReplicas() {
				lists[member.NodeId] = append(lists[member.NodeId], g.coverage)
			}
		}
	}
	return lists
}

// logWrite is a change set, and what is true once it is in the log.
type logWrite struct {
	set        *backuppb.ChangeSet
	statements []*backuppb.Coverage
	// confirmedGroups have a link with a complete_ms.
	confirmedGroups []*group
	// leaderLinks has the links of the led groups, by group ID.
	leaderLinks map[uint64]*backuppb.Link
}

// planLogWrite records the gaps of the led groups, and collects their agreed batches.
func (t *tracker) planLogWrite() logWrite {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	write := logWrite{set: &backuppb.ChangeSet{StoreId: t.storeID}, leaderLinks: map[uint64]*backuppb.Link{}}
	isIncluded := map[*pendingBatch]bool{}
	for _, g := range t.groups {
		if g.isSurvivor { // Its rows become the group's state, so its changes need no agreement.
			g.agreed.position = backuppb.SelectLater(g.agreed.position, g.getLastChange())
			g.agreed.digest = 0
		} else if !g.isLeader {
			continue
		}
		needsLink := t.needsLink(g)
		if g.lacksChanges() {
			t.mergeLocked(g, &backuppb.Coverage{Gap: g.bufferStart, GapMs: g.evictedMs, Complete: g.bufferStart, LastLink: g.bufferStart})
		}
		t.coverEntriesWithoutChangesLocked(g)
		if !needsLink {
			continue
		}
		link := &backuppb.Link{Span: g.span, Previous: g.coverage.LastLink, Last: g.coverage.LastLink, CompleteMs: g.agreed.completeMs}
		g.agreed.completeMs = 0
		if g.hasGap() && link.CompleteMs < g.lastEvictedMs { // A reader would take that time for the end of the gap.
			link.CompleteMs = 0
		}
		agreedCount := g.countBatchesUpTo(g.agreed.position)
		for _, batch := range g.pending[:agreedCount] {
			link.Last = batch.Position
			if !isIncluded[batch] {
				isIncluded[batch] = true
				write.set.Batches = append(write.set.Batches, batch.ChangeBatch)
			}
		}
		if agreedCount == 0 {
			link.IdleDigest = g.findIdleDigest()
		}
		if link.CompleteMs != 0 {
			write.confirmedGroups = append(write.confirmedGroups, g)
		}
		if g.isLeader {
			write.leaderLinks[g.coverage.GroupId] = link
		}
		write.set.Links = append(write.set.Links, link)
		statement := g.coverage.CloneVT()
		statement.Complete = backuppb.SelectLater(statement.Complete, link.Last)
		if agreedCount == len(g.pending) {
			statement.Complete = backuppb.SelectLater(statement.Complete, g.agreed.position)
		}
		statement.LastLink = link.Last
		write.statements = append(write.statements, statement)
	}
	return write
}

// finishLogWrite records that the change set of write is in the log. The caller publishes its statements.
func (t *tracker) finishLogWrite(write logWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, g := range write.confirmedGroups {
		g.linkTime = time.Now()
	}
	for _, statement := range write.statements {
		if g := t.groups[statement.GroupId]; g != nil {
			g.linked = statement.Complete
		}
	}
}
