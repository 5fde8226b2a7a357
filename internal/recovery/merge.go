package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// rowState is the result of all changes of one row. Its slices are valid until the visitor returns.
type rowState struct {
	key, value []byte
	exists     bool
	// order is that of the last change, and empty if the base has the last value.
	order []byte
	// isChangedSince reports a change at or after Base.ReplayFromMs. originalValue is the value before it, or empty.
	isChangedSince bool
	originalValue  []byte
	// writeCountSince counts the values that were logged from that time on. A deletion logs one too.
	writeCountSince int
	// successorValue is set for a deletionVisitor, if the row gets a value again at the time of its deletion.
	successorValue []byte
}

// spanDeletion is a ChangeDeleteSpan that may cover the following rows.
type spanDeletion struct{ end, order []byte }

// rowMerger joins the rows of a base with their changes. Both arrive in key order.
type rowMerger struct {
	changes *pebble.Iterator
	// lastPosition is that of the history.
	lastPosition []byte
	// checkpointPosition is nil, or the encoded position of the base's rows. Replayed changes can precede it.
	checkpointPosition []byte
	sinceMs            int64
	// next is the change at the iterator. Its kind is zero after the last.
	next      replication.Change
	deletions []spanDeletion
	row       rowState
	visit     func(*rowState) error
	// visitDeletion is that of the history.
	visitDeletion deletionVisitor
}

// scanRows visits, in key order, each row of span that base or a later change has.
func (h *history) scanRows(ctx context.Context, base *recoverypb.Base, span replication.Span, visit func(*rowState) error) error {
	changes, err := h.scratch.Database().NewIter(&pebble.IterOptions{LowerBound: appendEscapedKey(nil, span.Start), UpperBound: appendEscapedKey(nil, span.End)})
	if err != nil {
		return err
	}
	m := &rowMerger{changes: changes, lastPosition: h.lastPosition, visit: visit, visitDeletion: h.visitDeletion, sinceMs: base.ReplayFromMs}
	if base.ReplayFromMs != 0 {
		m.checkpointPosition = appendPosition(nil, base.Checkpoint.GetPosition())
	}
	err = m.decodeNext(changes.First())
	if err == nil {
		err = h.scanSelectedRows(ctx, base, span, m.addBaseRow)
	}
	if err == nil {
		err = m.mergeRowsBefore(span.End)
	}
	return errors.Join(err, changes.Close(), h.scratch.Err())
}

// getOrder returns that of the change at the iterator.
func (m *rowMerger) getOrder() []byte { return m.changes.Key()[len(m.changes.Key())-orderLength:] }

// getTimeMs returns that of the change at the iterator.
func (m *rowMerger) getTimeMs() int64 { return int64(binary.BigEndian.Uint64(m.changes.Value())) }

func (m *rowMerger) decodeNext(isValid bool) error {
	m.next = replication.Change{}
	for isValid && bytes.Compare(m.getOrder()[:len(m.lastPosition)], m.lastPosition) > 0 {
		isValid = m.changes.Next()
	}
	if !isValid {
		return m.changes.Error()
	}
	return backup.VisitChanges(m.changes.Value()[timeLength:], func(change replication.Change) error {
		m.next = change
		return nil
	})
}

func (m *rowMerger) addBaseRow(row replication.Change) error {
	if err := m.mergeRowsBefore(row.Key); err != nil {
		return err
	}
	return m.mergeRow(row.Key, row.Value, true)
}

// mergeRowsBefore visits the rows below endKey that the base lacks.
func (m *rowMerger) mergeRowsBefore(endKey []byte) error {
	for m.next.Kind != 0 && bytes.Compare(m.next.Key, endKey) < 0 {
		if err := m.mergeRow(m.next.Key, nil, false); err != nil {
			return err
		}
	}
	return nil
}

// mergeRow applies the changes of key to its state in the base, and visits the result.
func (m *rowMerger) mergeRow(key, value []byte, exists bool) error {
	row := &m.row
	*row = rowState{key: append(row.key[:0], key...), value: row.value[:0], order: row.order[:0]}
	if m.checkpointPosition != nil {
		if err := m.applyChanges(m.checkpointPosition); err != nil {
			return err
		}
	}
	row.exists = exists
	if exists {
		row.value = append(row.value[:0], value...)
	}
	if err := m.applyChanges(nil); err != nil {
		return err
	}
	m.deletions = slices.DeleteFunc(m.deletions, func(deletion spanDeletion) bool { return bytes.Compare(deletion.end, row.key) <= 0 })
	if slices.ContainsFunc(m.deletions, func(deletion spanDeletion) bool { return bytes.Compare(deletion.order, row.order) > 0 }) {
		row.exists = false
	}
	return m.visit(row)
}

// applyChanges applies the changes of the current row up to lastPosition, or all if that is nil.
func (m *rowMerger) applyChanges(lastPosition []byte) error {
	row := &m.row
	for m.next.Kind != 0 && bytes.Equal(m.next.Key, row.key) && bytes.Compare(m.getOrder()[:len(lastPosition)], lastPosition) <= 0 {
		order := m.getOrder()
		if m.sinceMs != 0 && !row.isChangedSince && m.getTimeMs() >= m.sinceMs {
			row.isChangedSince = true
			if row.exists {
				row.originalValue = bytes.Clone(row.value)
			}
		}
		switch {
		case m.next.Kind == replication.ChangeSet:
			row.value = append(row.value[:0], m.next.Value...)
			row.exists = true
			row.order = append(row.order[:0], order...)
			if row.isChangedSince {
				row.writeCountSince++
			}
		case m.next.Kind == replication.ChangeDeleteSpan:
			m.deletions = append(m.deletions, spanDeletion{bytes.Clone(m.next.Value), bytes.Clone(order)})
		case row.exists:
			if err := m.reportDeletion(); err != nil {
				return err
			}
			row.exists = false
		}
		if err := m.decodeNext(m.changes.Next()); err != nil {
			return err
		}
	}
	return nil
}

// deletionVisitor receives a row that was deleted at timeMs. Its slices are valid until it returns.
type deletionVisitor func(row *rowState, timeMs int64) error

// reportDeletion reports that the change at the iterator deletes the current row.
func (m *rowMerger) reportDeletion() error {
	if m.visitDeletion == nil {
		return nil
	}
	isRepeated, successorValue, err := m.readRestOfBatch()
	if isRepeated || err != nil {
		return err
	}
	m.row.successorValue = successorValue
	return m.visitDeletion(&m.row, m.getTimeMs())
}

// readRestOfBatch examines the changes of the current row that follow the deletion at the iterator in its batch. isRepeated reports
// that one writes the deleted value. Such a batch overlaps the base or another replica's batch, and its deletion removed an earlier value.
func (m *rowMerger) readRestOfBatch() (isRepeated bool, successorValue []byte, err error) {
	later, err := m.changes.Clone(pebble.CloneOptions{})
	if err != nil {
		return false, nil, err
	}
	key := m.changes.Key()
	batchPrefix := key[:len(key)-ordinalLength]
	for isValid := later.SeekGE(key); isValid && !isRepeated && err == nil && bytes.HasPrefix(later.Key(), batchPrefix); isValid = later.Next() {
		isSimultaneous := bytes.Equal(later.Value()[:timeLength], m.changes.Value()[:timeLength])
		err = backup.VisitChanges(later.Value()[timeLength:], func(change replication.Change) error {
			isRepeated = change.Kind == replication.ChangeSet && bytes.Equal(change.Value, m.row.value)
			if change.Kind == replication.ChangeSet && isSimultaneous && successorValue == nil {
				successorValue = bytes.Clone(change.Value)
			}
			return nil
		})
	}
	return isRepeated, successorValue, errors.Join(err, later.Close())
}

// scanLatest visits, in key order, the rows of span that exist at the end of the history. They belong to the
// group that owns keys, which is a result of listGroupSpans.
func (h *history) scanLatest(ctx context.Context, base *recoverypb.Base, keys *backuppb.KeySpan, span replication.Span, visit func(key, value []byte)) error {
	if replication.IsLocalRow(span.Start) {
		return h.scanLocalRows(ctx, base, keys, visit)
	}
	return h.scanRows(ctx, base, span, func(row *rowState) error {
		if row.exists {
			visit(row.key, row.value)
		}
		return nil
	})
}

// scanLocalRows applies the changes of the group that owns keys, and of its ancestors, to the group-local rows of base.
func (h *history) scanLocalRows(ctx context.Context, base *recoverypb.Base, keys *backuppb.KeySpan, visit func(key, value []byte)) error {
	latest := map[string]localChange{}
	err := h.scanBase(ctx, base, replication.GetLocalRowSpan(), func(row replication.Change) error {
		latest[string(row.Key)] = localChange{Change: row}
		return nil
	})
	for id, change := range h.localRows {
		if change.span.Contains(keys.GetStart()) && change.position.IsAfter(backuppb.SelectLater(base.Position, latest[id.key].position)) {
			latest[id.key] = change
		}
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if row := latest[key]; row.Kind == replication.ChangeSet {
			visit(row.Key, row.Value)
		}
	}
	return err
}
