package backup

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// The store holds a copy of the tracker's buffer: a record for each batch, and a note for each group.
//
// A note states that the records have every change of the group after Buffer.start. Three rules keep that true:
//  1. A record is committed atomically with the rows that it describes.
//  2. A record is deleted atomically with the notes whose start has passed it.
//  3. The note and the records of a snapshot are durable before its rows are.
//
// The child of a split uses the note of its parent until both notes are written.

// batchOverheadBytes makes small batches count against the limit of the buffer.
const batchOverheadBytes = 256

// minExemptBatchBytes is the least size of trackerState.exemptBatch: a backlog in the smallest buffer.
const minExemptBatchBytes = 1 << 20

// pendingBatch is a batch that is not known to be in the log. The children of a split share those of their parent.
type pendingBatch struct {
	*backuppb.ChangeBatch
	recordID       uint64
	referenceCount int
	observedTime   time.Time
}

func (b *pendingBatch) countBytes() int { return len(b.Changes) + batchOverheadBytes }

// encodeMessage encodes a message that has no field which can fail.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

// getLastChange returns a position at or after the last applied entry that changed rows.
func (g *group) getLastChange() *backuppb.Position {
	if len(g.pending) == 0 {
		return g.bufferStart
	}
	return g.pending[len(g.pending)-1].Position
}

// FindLastChange returns a position after which the local replica of groupID has applied no change that the log holds, or nil.
func (t *tracker) FindLastChange(groupID uint64) *backuppb.Position {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g := t.groups[groupID]; g != nil {
		return g.getLastChange()
	}
	return nil
}

func (t *tracker) newBatchLocked(batch *backuppb.ChangeBatch) *pendingBatch {
	t.lastRecordID++
	return &pendingBatch{ChangeBatch: batch, recordID: t.lastRecordID, observedTime: time.Now()}
}

// appendBatchLocked reports whether batch follows the buffer of g. A snapshot can bring batches ahead of its rows.
func (t *tracker) appendBatchLocked(g *group, batch *pendingBatch) bool {
	if !batch.Position.IsAfter(g.getLastChange()) {
		return false
	}
	if batch.referenceCount == 0 {
		t.bufferedBytes += batch.countBytes()
		if t.exemptBatch == nil && batch.countBytes() >= minExemptBatchBytes {
			t.exemptBatch = batch
		}
	}
	batch.referenceCount++
	g.pending = append(g.pending, batch)
	return true
}

func (t *tracker) dropBatchesLocked(g *group, count int) {
	if count == 0 {
		return
	}
	for _, batch := range g.pending[:count] {
		batch.referenceCount--
		if batch.referenceCount > 0 {
			continue
		}
		t.bufferedBytes -= batch.countBytes()
		if t.exemptBatch == batch {
			t.exemptBatch = nil
		}
		t.writes.Records[batch.recordID] = nil
	}
	g.bufferStart = g.pending[count-1].Position
	g.pending = slices.Clone(g.pending[count:])
	t.markDirtyLocked(g)
}

func (t *tracker) dropArchivedBatchesLocked(g *group) {
	archivedCount := g.countBatchesUpTo(g.coverage.Complete)
	t.dropBatchesLocked(g, archivedCount)
	t.hasArchivedBatches = t.hasArchivedBatches || archivedCount > 0
	if archivedCount > 0 && !t.hasBacklogLocked() {
		t.backlogStartTime = time.Time{}
	}
}

func (g *group) countBatchesUpTo(position *backuppb.Position) int {
	return sort.Search(len(g.pending), func(index int) bool { return g.pending[index].Position.IsAfter(position) })
}

// evictBatchesLocked discards the batches of g, although they are not in the log.
func (t *tracker) evictBatchesLocked(g *group) {
	if len(g.pending) == 0 {
		return
	}
	if !g.lacksChanges() {
		g.evictedMs = g.pending[0].TimeMs
	}
	g.lastEvictedMs = g.pending[len(g.pending)-1].FindNewestTimeMs()
	t.dropBatchesLocked(g, len(g.pending))
}

// countLimitedBytesLocked returns the bytes that count against maxBufferedBytes.
func (t *tracker) countLimitedBytesLocked() int {
	if t.exemptBatch == nil {
		return t.bufferedBytes
	}
	return t.bufferedBytes - t.exemptBatch.countBytes()
}

// enforceLimitLocked frees half of a full buffer. It begins with the followers, whose batches are only a reserve.
// The largest groups are first, so that few groups need a checkpoint.
func (t *tracker) enforceLimitLocked() {
	if t.countLimitedBytesLocked() <= t.maxBufferedBytes {
		return
	}
	groups := slices.SortedFunc(maps.Values(t.groups), func(a, b *group) int { return cmp.Compare(len(b.pending), len(a.pending)) })
	for _, evictsLeaders := range []bool{false, true} {
		for _, g := range groups {
			if t.countLimitedBytesLocked() > t.maxBufferedBytes/2 && g.isLeader == evictsLeaders {
				t.evictBatchesLocked(g)
			}
		}
	}
}

// addBatch sets the span and the position of the changes of the entries up to index, and buffers them. It returns the
// record to store with them.
func (t *tracker) addBatch(descriptor *replication.Descriptor, index uint64, changes *backuppb.ChangeBatch) replication.Record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.findGroupLocked(descriptor, index)
	g.changedBytes += len(changes.Changes)
	changes.Span = g.span
	changes.Position = makePosition(descriptor, index)
	batch := t.newBatchLocked(changes)
	isBuffered := t.appendBatchLocked(g, batch)
	t.enforceLimitLocked()
	if !isBuffered {
		return replication.Record{}
	}
	return replication.Record{ID: batch.recordID, Value: batch.ChangeBatch}
}

func (t *tracker) storeBatchesLocked(g *group) {
	for _, batch := range g.pending {
		t.writes.Records[batch.recordID] = encodeMessage(batch)
	}
}

func (t *tracker) makeNoteLocked(g *group) *backuppb.Coverage {
	note := g.coverage.CloneVT()
	note.Buffer = &backuppb.Buffer{Span: g.span, Start: g.bufferStart, EvictedMs: g.evictedMs}
	return note
}

// applyNoteLocked initializes g, which was just reset.
func (t *tracker) applyNoteLocked(g *group, note *backuppb.Coverage) {
	t.mergeLocked(g, note)
	if note.Buffer != nil {
		g.bufferStart = note.Buffer.Start
		g.evictedMs = note.Buffer.EvictedMs
	}
}

// markDirtyLocked must accompany each change of a field of g that makeNoteLocked reads.
func (t *tracker) markDirtyLocked(g *group) { t.dirtyGroupIDs[g.coverage.GroupId] = true }

// takeWrites returns the changes of the stored buffer. The caller commits them atomically, and before the next call.
// Each received snapshot calls it, so its cost must not grow with the number of unchanged groups.
func (t *tracker) takeWrites() replication.ObserverRows {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	writes := t.writes
	t.writes = replication.NewObserverRows()
	dirtyGroupIDs := t.dirtyGroupIDs
	t.dirtyGroupIDs = map[uint64]bool{}
	for groupID := range dirtyGroupIDs {
		g := t.groups[groupID]
		if g == nil {
			continue
		}
		if note := t.makeNoteLocked(g); !note.EqualVT(g.storedNote) {
			g.storedNote = note
			writes.Notes[groupID] = encodeMessage(note)
		}
	}
	return writes
}

// loadRows replaces the state of t by that of a store that has just been opened.
func (t *tracker) loadRows(storeID uint64, statuses []replication.ReplicaStatus, rows replication.ObserverRows) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackerState = newTrackerState(storeID)
	notes, err := t.loadNotesLocked(rows.Notes)
	if err != nil {
		return err
	}
	var batches []*pendingBatch
	for recordID, value := range rows.Records {
		batch := &pendingBatch{ChangeBatch: &backuppb.ChangeBatch{}, recordID: recordID, observedTime: time.Now()}
		if err := batch.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode change record %d: %w", recordID, err)
		}
		batches = append(batches, batch)
		t.lastRecordID = max(t.lastRecordID, recordID)
	}
	slices.SortFunc(batches, func(a, b *pendingBatch) int {
		// Of two batches that end at one entry, the longer one contains the other.
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(len(b.Changes), len(a.Changes)))
	})
	for _, status := range statuses {
		g := t.resetGroupLocked(status.Descriptor, status.AppliedIndex)
		note := limitNote(findNote(notes, status.Descriptor), makePosition(status.Descriptor, status.AppliedIndex))
		t.applyNoteLocked(g, note)
		for _, batch := range batches {
			if note.Buffer != nil && batch.Position.Generation <= g.coverage.Generation && batch.Span.Overlaps(g.span) {
				t.appendBatchLocked(g, batch)
			}
		}
	}
	for _, batch := range batches {
		if batch.referenceCount == 0 {
			t.writes.Records[batch.recordID] = nil
		}
	}
	return nil
}

// loadNotesLocked returns the notes of the groups. Those that no group writes again are deleted.
func (t *tracker) loadNotesLocked(values map[uint64][]byte) (map[uint64]*backuppb.Coverage, error) {
	notes := map[uint64]*backuppb.Coverage{}
	for groupID, value := range values {
		note := &backuppb.Coverage{}
		if err := note.UnmarshalVT(value); err != nil {
			return nil, fmt.Errorf("decode the note of group %d: %w", groupID, err)
		}
		notes[groupID] = note
		t.writes.Notes[groupID] = nil
	}
	return notes, nil
}

// findNote returns the note of the group of descriptor or of its nearest ancestor, or an empty one. A note of a later
// generation belongs to a snapshot whose installation was interrupted.
func findNote(notes map[uint64]*backuppb.Coverage, descriptor *replication.Descriptor) *backuppb.Coverage {
	note := notes[descriptor.GroupId]
	if note == nil {
		for _, other := range notes {
			if other.Buffer != nil && other.Buffer.Span.Contains(descriptor.StartKey) && other.Generation > note.GetGeneration() {
				note = other
			}
		}
	}
	if note == nil || note.Generation > descriptor.Generation || !isSameIncarnation(note.Generation, descriptor.Generation) {
		return &backuppb.Coverage{}
	}
	return note
}

// limitNote removes what note states about entries that the replica has not applied. If the store was restored from a
// copy, other entries can get those positions, and the log would omit their changes.
func limitNote(note *backuppb.Coverage, applied *backuppb.Position) *backuppb.Coverage {
	limit := backuppb.SelectLater(applied, note.Buffer.GetStart())
	limited := note.CloneVT()
	for _, position := range []**backuppb.Position{&limited.Complete, &limited.LastLink, &limited.Gap} {
		if (*position).IsAfter(limit) {
			*position = limit
		}
	}
	if limited.Checkpoint.IsAfter(limit) {
		limited.Checkpoint = nil
		limited.CheckpointMs = 0
	}
	return limited
}

// ExportState implements replication.ChangeObserver. The first part is the group's note, and the others are its batches.
func (t *tracker) ExportState(groupID uint64) iter.Seq[[]byte] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.groups[groupID]
	if g == nil {
		return slices.Values([][]byte{})
	}
	note := t.makeNoteLocked(g)
	batches := slices.Clone(g.pending)
	return func(yield func([]byte) bool) {
		if !yield(encodeMessage(note)) {
			return
		}
		for _, batch := range batches {
			if !yield(encodeMessage(batch)) {
				return
			}
		}
	}
}

// importState replaces the buffer of the group of descriptor by the parts that ExportState has returned.
func (t *tracker) importState(descriptor *replication.Descriptor, appliedIndex uint64, parts [][]byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.groups[descriptor.GroupId]
	g := t.resetGroupLocked(descriptor, appliedIndex)
	if previous != nil && isSameIncarnation(previous.coverage.Generation, descriptor.Generation) {
		t.mergeLocked(g, previous.coverage)
	}
	if len(parts) == 0 {
		return nil
	}
	note := &backuppb.Coverage{}
	if err := note.UnmarshalVT(parts[0]); err != nil {
		return fmt.Errorf("decode the note of a snapshot: %w", err)
	}
	t.applyNoteLocked(g, note)
	for _, part := range parts[1:] {
		batch := &backuppb.ChangeBatch{}
		if err := batch.UnmarshalVT(part); err != nil {
			return fmt.Errorf("decode a change record of a snapshot: %w", err)
		}
		t.appendBatchLocked(g, t.newBatchLocked(batch))
	}
	t.storeBatchesLocked(g)
	t.enforceLimitLocked()
	return nil
}

// releaseRecords schedules the deletion of those of records that no group needs, and returns the number of the others.
// That includes a record whose apply batch was committed after its deletion.
func (t *tracker) releaseRecords(records map[uint64][]byte) (pendingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unused := maps.Clone(records)
	for _, g := range t.groups {
		for _, batch := range g.pending {
			delete(unused, batch.recordID)
		}
	}
	for recordID := range unused {
		t.writes.Records[recordID] = nil
	}
	return len(records) - len(unused)
}
