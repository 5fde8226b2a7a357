package recovery

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// prefixDeletedRow starts the scratch keys that sort deleted rows by key and then newest first. No row key starts with it.
const prefixDeletedRow = 0xff

// deletedRow is an object or a version whose row was deleted. It may still exist in another row.
type deletedRow struct {
	key       string
	object    *indexpb.Object
	deletedMs int64
	// wasCurrent reports that it was deleted from the key's object row.
	wasCurrent bool
	// original is the object that was current at the first deletion time to undo, if that is another one.
	original *indexpb.Object
	// isRecent reports that object was written at or after that time.
	isRecent bool
	// omittedWriteAt is UndeletedObject.OmittedWriteAt.
	omittedWriteAt time.Time
}

// selectOriginal replaces the object of r by its original, which is not nil.
func (r deletedRow) selectOriginal() deletedRow {
	r.omittedWriteAt = time.UnixMilli(r.object.ModifiedMs).UTC()
	r.object = r.original
	r.original = nil
	r.isRecent = false
	return r
}

func (r deletedRow) describeObject() UndeletedObject {
	outcome := UndeletedObject{Key: r.key, Size: r.object.Size, DeletedAt: time.UnixMilli(r.deletedMs).UTC(), OmittedWriteAt: r.omittedWriteAt}
	if r.isRecent {
		outcome.WrittenAt = time.UnixMilli(r.object.ModifiedMs).UTC()
	}
	return outcome
}

func (r deletedRow) describeVersion() UndeletedObject {
	outcome := r.describeObject()
	outcome.VersionID = r.object.FormatVersionID()
	outcome.IsDeleteMarker = r.object.IsDeleteMarker
	return outcome
}

// getCurrentSinceMs returns when object entered the object row. A restored or promoted version keeps its modification time.
func getCurrentSinceMs(object *indexpb.Object) int64 {
	return max(object.ModifiedMs, object.RestoredMs)
}

func listVersionSpans(keys *backuppb.KeySpan) []replication.Span {
	return rangestate.ListVersionSpans(indexkey.Span{Start: keys.Start, End: keys.End})
}

// visitDeletedRows calls visit once for each key that has lost rows at or after since, with those rows, newest first.
// The history must select listVersionSpans, and have since as its deletedSinceMs.
func (h *history) visitDeletedRows(ctx context.Context, since time.Time, visit func([]deletedRow) error) error {
	if err := h.readRewrittenRows(ctx); err != nil {
		return err
	}
	if err := h.sortDeletedRows(ctx, since); err != nil {
		return err
	}
	iterator, err := h.scratch.Database().NewIter(&pebble.IterOptions{LowerBound: []byte{prefixDeletedRow}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var rows []deletedRow
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		row, err := decodeDeletedRow(iterator.Value())
		if row.original != nil && row.original.ModifiedMs <= row.object.ModifiedMs && getCurrentSinceMs(row.object) < since.UnixMilli() {
			row.original = nil // It was overwritten before since, in a gap of the log.
		}
		// A version also follows the original in the object row when a deletion makes it current again.
		supersedesOriginal := row.original != nil && row.object.VersionNumber >= row.original.VersionNumber
		row.isRecent = supersedesOriginal || row.object.ModifiedMs >= since.UnixMilli()
		if err == nil && len(rows) > 0 && rows[0].key != row.key {
			err = visit(rows)
			rows = nil
		}
		if err != nil {
			return err
		}
		rows = appendDeletedRow(rows, row)
	}
	if err := iterator.Error(); err != nil || len(rows) == 0 {
		return err
	}
	return visit(rows)
}

// sortDeletedRows stores the last deletion of each version from the object row, and from the history, in the scratch database.
func (h *history) sortDeletedRows(ctx context.Context, since time.Time) error {
	h.visitDeletion = func(state *rowState, timeMs int64) error {
		if timeMs < since.UnixMilli() {
			return nil
		}
		change := replication.Change{Kind: replication.ChangeSet, Key: state.key, Value: state.value}
		encoded := backup.AppendChange(binary.BigEndian.AppendUint64(nil, uint64(timeMs)), change)
		if len(state.originalValue) > 0 {
			change.Value = state.originalValue
			encoded = backup.AppendChange(encoded, change)
		}
		row, err := decodeDeletedRow(encoded)
		if err != nil {
			return err
		}
		sortKey := append(appendEscapedKey([]byte{prefixDeletedRow}, []byte(row.key)), 0, 1)
		sortKey = append(binary.BigEndian.AppendUint64(sortKey, ^row.object.VersionNumber), state.key[0])
		writes := h.scratch.Database().NewBatch()
		defer writes.Close()
		return errors.Join(writes.Set(sortKey, encoded, nil), h.scratch.Commit(writes, pebble.NoSync))
	}
	for _, span := range h.rowSpans {
		if err := h.scanRows(ctx, span.base, span.Span, func(*rowState) error { return ctx.Err() }); err != nil {
			return err
		}
	}
	return nil
}

// decodeDeletedRow takes the time of a deletion, the deleted row, and its original value if it has one.
func decodeDeletedRow(encoded []byte) (deletedRow, error) {
	row := deletedRow{object: &indexpb.Object{}, deletedMs: int64(binary.BigEndian.Uint64(encoded))}
	original := &indexpb.Object{}
	target := row.object
	err := backup.VisitChanges(encoded[timeLength:], func(change replication.Change) error {
		indexKey, isObjectRow := rangestate.ParseVersionRowKey(change.Key)
		row.key = string(indexkey.Name(indexKey))
		row.wasCurrent = isObjectRow
		err := indexpb.DecodeRow(change.Value, target)
		if target == original && isObjectRow && !original.IsDeleteMarker && original.VersionId != row.object.VersionId {
			row.original = original
		}
		target = original
		return err
	})
	return row, err
}

// appendDeletedRow merges row with the last of rows if that is the same version. The later deletion has its final
// tags and locators.
func appendDeletedRow(rows []deletedRow, row deletedRow) []deletedRow {
	if len(rows) == 0 || rows[len(rows)-1].object.VersionNumber != row.object.VersionNumber {
		return append(rows, row)
	}
	last := &rows[len(rows)-1]
	wasCurrent := last.wasCurrent || row.wasCurrent
	original := cmp.Or(last.original, row.original)
	// All objects from before versioning have one number, so an original that undelete has restored has that of its successor.
	isOriginal := func(candidate, other deletedRow) bool {
		return other.original != nil && other.original.VersionId == candidate.object.VersionId
	}
	if isOriginal(*last, row) || row.deletedMs > last.deletedMs && !isOriginal(row, *last) {
		*last = row
	}
	last.wasCurrent = wasCurrent
	last.original = original
	return rows
}
