package recovery

import (
	"bytes"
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

// prefixDeletedRow starts the scratch keys that sort deleted rows by key, by bucket and then newest first. No row key starts with it.
// The value is the time of the deletion, its deletionFlags, the deleted row, and the key's original if that is another value.
const prefixDeletedRow = 0xff

// deletionFlags describe the deletions of an object row, up to the one that has them.
type deletionFlags byte

const (
	// flagIsOriginal marks a deleted value that is the key's original.
	flagIsOriginal deletionFlags = 1 << iota
	// flagNeedsEarlierLog and flagWasDeleted are the fields of deletedKey.
	flagNeedsEarlierLog
	flagWasDeleted
)

// getCurrentSinceMs returns when object entered the object row. A restored or promoted version keeps its modification time.
func getCurrentSinceMs(object *indexpb.Object) int64 {
	return max(object.ModifiedMs, object.RestoredMs)
}

func listVersionSpans(keys *backuppb.KeySpan) []replication.Span {
	return rangestate.ListVersionSpans(indexkey.Span{Start: keys.Start, End: keys.End})
}

// visitDeletedKeys calls visit once for each key that has lost rows at or after since, in any bucket of the history.
// The history must select listVersionSpans, and have since as its deletedSinceMs.
func (h *history) visitDeletedKeys(ctx context.Context, since time.Time, visit func(deletedKey) error) error {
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
	var key deletedKey
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		row, original, flags, err := decodeDeletedRow(iterator.Value())
		if err == nil && len(key.rows) > 0 && key.rows[0].key != row.key {
			err = visit(key)
			key = deletedKey{}
		}
		if err != nil {
			return err
		}
		if original != nil {
			key.original, key.originalBucketID = original, row.bucketID
		}
		key.needsEarlierLog = key.needsEarlierLog || flags&flagNeedsEarlierLog != 0
		key.wasDeleted = key.wasDeleted || flags&flagWasDeleted != 0
		// A version also follows the original in the object row when a deletion makes it current again.
		supersedesOriginal := original != nil && !isSameWrite(row.object, original) && row.object.VersionNumber >= original.VersionNumber
		row.isRecent = supersedesOriginal || row.object.ModifiedMs >= since.UnixMilli()
		key.addRow(row)
	}
	if err := iterator.Error(); err != nil || len(key.rows) == 0 {
		return err
	}
	return visit(key)
}

// sortDeletedRows stores the last deletion of each version from the object row, and from the history, in the scratch database.
func (h *history) sortDeletedRows(ctx context.Context, since time.Time) error {
	tracker := originalTracker{sinceMs: since.UnixMilli()}
	h.visitDeletion = func(state *rowState, timeMs int64) error {
		if timeMs < since.UnixMilli() {
			return nil
		}
		object := &indexpb.Object{}
		if err := indexpb.DecodeRow(state.value, object); err != nil {
			return err
		}
		var flags deletionFlags
		var originalValue []byte
		indexKey, isObjectRow := rangestate.ParseVersionRowKey(state.key)
		if isObjectRow {
			if err := tracker.addDeletion(state, object); err != nil {
				return err
			}
			if flags, originalValue = tracker.flags, tracker.originalValue; bytes.Equal(originalValue, state.value) {
				flags, originalValue = flags|flagIsOriginal, nil
			}
		}
		encoded := append(binary.BigEndian.AppendUint64(nil, uint64(timeMs)), byte(flags))
		for _, value := range [][]byte{state.value, originalValue} {
			if len(value) > 0 {
				encoded = backup.AppendChange(encoded, replication.Change{Kind: replication.ChangeSet, Key: state.key, Value: value})
			}
		}
		sortKey := append(appendEscapedKey([]byte{prefixDeletedRow}, indexkey.Name(indexKey)), 0, 1)
		sortKey = binary.BigEndian.AppendUint64(sortKey, indexkey.BucketID(indexKey))
		sortKey = append(binary.BigEndian.AppendUint64(sortKey, ^object.VersionNumber), state.key[0])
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

// decodeDeletedRow takes a value under prefixDeletedRow. original is nil for a history row, and for a key that had none.
func decodeDeletedRow(encoded []byte) (row deletedRow, original *indexpb.Object, flags deletionFlags, err error) {
	row.deletedMs, flags = int64(binary.BigEndian.Uint64(encoded)), deletionFlags(encoded[timeLength])
	err = backup.VisitChanges(encoded[timeLength+1:], func(change replication.Change) error {
		object := &indexpb.Object{}
		if row.object != nil || flags&flagIsOriginal != 0 {
			original = object
		}
		if row.object == nil {
			indexKey, isObjectRow := rangestate.ParseVersionRowKey(change.Key)
			row.key, row.bucketID, row.object, row.wasCurrent = string(indexkey.Name(indexKey)), indexkey.BucketID(indexKey), object, isObjectRow
		}
		return indexpb.DecodeRow(change.Value, object)
	})
	return row, original, flags, err
}

// originalTracker follows the deletions of one object row after another, from sinceMs on.
type originalTracker struct {
	sinceMs int64
	rowKey  []byte
	// original is the object that the row had at sinceMs, or nil, and originalValue is its stored form.
	original      *indexpb.Object
	originalValue []byte
	flags         deletionFlags
}

// addDeletion takes the deletion of object, which is the value of state.
func (t *originalTracker) addDeletion(state *rowState, object *indexpb.Object) error {
	if !bytes.Equal(t.rowKey, state.key) {
		if err := t.findOriginal(state, object); err != nil {
			return err
		}
	}
	successor, err := decodeOptionalObject(state.successorValue)
	isReverted := t.original != nil && successor != nil && t.original.VersionNumber <= successor.VersionNumber && successor.VersionNumber < object.VersionNumber
	if !isReverted {
		t.flags |= flagWasDeleted
	}
	return err
}

// findOriginal starts a row with its first deletion. The deleted object is better evidence than the value before sinceMs,
// whose successors can be in a gap of the log.
func (t *originalTracker) findOriginal(state *rowState, deleted *indexpb.Object) error {
	earlier, err := decodeOptionalObject(state.originalValue)
	*t = originalTracker{sinceMs: t.sinceMs, rowKey: bytes.Clone(state.key), original: earlier, originalValue: state.originalValue}
	// Below release.FinalTimes, a promoted version has no RestoredMs.
	isPromoted := earlier != nil && earlier.ModifiedMs > deleted.ModifiedMs
	mayHaveLaterTags := state.writeCountSince > 1 && deleted.MetadataVersionId != 0
	switch {
	case getCurrentSinceMs(deleted) >= t.sinceMs || isPromoted || mayHaveLaterTags && earlier != nil && isSameWrite(deleted, earlier):
		t.flags = flagNeedsEarlierLog
	case mayHaveLaterTags:
		t.original, t.originalValue, t.flags = deleted, bytes.Clone(state.value), flagNeedsEarlierLog
	default:
		t.original, t.originalValue = deleted, bytes.Clone(state.value)
	}
	return err
}

// decodeOptionalObject returns nil for an empty value.
func decodeOptionalObject(value []byte) (*indexpb.Object, error) {
	if len(value) == 0 {
		return nil, nil
	}
	object := &indexpb.Object{}
	return object, indexpb.DecodeRow(value, object)
}
