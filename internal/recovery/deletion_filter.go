package recovery

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// A range writes a row again before it deletes it, so the log alone has most of what undelete needs:
//
//  1. The first read of the log sorts only the rows that a batch deletes from sinceMs on.
//  2. A row is *rewritten* if it may have had another object, or other tags, at sinceMs than at its deletion.
//  3. Only for those, the log is read again, and so are the chunks of their checkpoints.

// prefixRewrittenRow starts the scratch keys that list the rewritten rows. No row key starts with it.
const prefixRewrittenRow = 0xfd

// deletionFilter selects the changes and the rows of a checkpoint that a history of undelete reads.
type deletionFilter struct {
	sinceMs int64
	seed    maphash.Seed
	// isRewritten is nil in the first read. It holds hashes of row keys; a collision only reads more.
	isRewritten map[uint64]bool
}

func (f *deletionFilter) isRowRewritten(rowKey []byte) bool {
	return f.isRewritten[maphash.Bytes(f.seed, rowKey)]
}

// selectChanges returns a predicate of the indexes of changes, which are those of batch.
func (f *deletionFilter) selectChanges(batch *backuppb.ChangeBatch, changes []replication.Change) func(index int) bool {
	if f.isRewritten != nil {
		return func(index int) bool { return f.isRowRewritten(changes[index].Key) }
	}
	isDeleted := map[string]bool{}
	for index, change := range changes {
		if change.Kind == replication.ChangeDelete && !replication.IsLocalRow(change.Key) && batch.FindChangeTimeMs(index) >= f.sinceMs {
			isDeleted[string(change.Key)] = true
		}
	}
	return func(index int) bool { return isDeleted[string(changes[index].Key)] }
}

// skipsBatch avoids decoding a batch of which selectChanges would select nothing.
func (f *deletionFilter) skipsBatch(batch *backuppb.ChangeBatch) bool {
	return f.isRewritten == nil && batch.FindNewestTimeMs() < f.sinceMs
}

// readRewrittenRows performs steps 2 and 3 for the log. scanBase reads the checkpoints.
func (h *history) readRewrittenRows(ctx context.Context) error {
	h.filter.isRewritten = map[uint64]bool{}
	for _, span := range listVersionSpans(&backuppb.KeySpan{}) {
		if err := h.markRewrittenRows(span); err != nil {
			return err
		}
	}
	if len(h.filter.isRewritten) == 0 {
		return nil
	}
	if h.chain != nil {
		h.chain.runs = nil
	}
	h.undecodable = nil
	if err := h.readLog(ctx, h.inventory); err != nil {
		return err
	}
	return h.rereadUndecodableExtents(ctx)
}

func (h *history) markRewrittenRows(span replication.Span) error {
	changes, err := h.scratch.Database().NewIter(&pebble.IterOptions{LowerBound: appendEscapedKey(nil, span.Start), UpperBound: appendEscapedKey(nil, span.End)})
	if err != nil {
		return err
	}
	var rowKey []byte
	var first *indexpb.Object // The first value of rowKey.
	visitChange := func(change replication.Change) error {
		if !bytes.Equal(change.Key, rowKey) {
			rowKey, first = append(rowKey[:0], change.Key...), nil
		}
		isRewritten := first == nil // Release 0.3.0 logs a deletion without its value.
		if change.Kind == replication.ChangeSet {
			object := &indexpb.Object{}
			if err := indexpb.DecodeRow(change.Value, object); err != nil {
				return err
			}
			if first == nil {
				first = object
			}
			_, isObjectRow := rangestate.ParseVersionRowKey(rowKey)
			isRewritten = isObjectRow && (getCurrentSinceMs(object) >= h.filter.sinceMs || object.VersionId != first.VersionId || object.MetadataVersionId != 0)
		}
		if !isRewritten {
			return nil
		}
		return h.addRewrittenRow(rowKey)
	}
	for isValid := changes.First(); isValid && err == nil; isValid = changes.Next() {
		err = backup.VisitChanges(changes.Value()[timeLength:], visitChange)
	}
	return errors.Join(err, changes.Close())
}

func (h *history) addRewrittenRow(rowKey []byte) error {
	h.filter.isRewritten[maphash.Bytes(h.filter.seed, rowKey)] = true
	writes := h.scratch.Database().NewBatch()
	defer writes.Close()
	return errors.Join(writes.Set(slices.Concat([]byte{prefixRewrittenRow}, rowKey), nil, nil), h.scratch.Commit(writes, pebble.NoSync))
}

// findRewrittenRow returns the first one in span, or nil.
func (h *history) findRewrittenRow(span replication.Span) (rowKey []byte, err error) {
	prefix := []byte{prefixRewrittenRow}
	rows, err := h.scratch.Database().NewIter(&pebble.IterOptions{LowerBound: slices.Concat(prefix, span.Start), UpperBound: slices.Concat(prefix, span.End)})
	if err != nil {
		return nil, err
	}
	if rows.First() {
		rowKey = bytes.Clone(rows.Key()[len(prefix):])
	}
	return rowKey, rows.Close()
}

// scanSelectedRows is scanBase for the rows that the filter of h selects.
func (h *history) scanSelectedRows(ctx context.Context, base *recoverypb.Base, span replication.Span, visit func(replication.Change) error) error {
	if h.filter == nil {
		return h.scanBase(ctx, base, span, visit)
	}
	for bytes.Compare(span.Start, span.End) < 0 {
		rowKey, err := h.findRewrittenRow(span)
		if rowKey == nil || err != nil {
			return err
		}
		chunks, err := h.loadChunks(ctx, base.Checkpoint)
		if err != nil {
			return err
		}
		index, _ := slices.BinarySearchFunc(chunks, rowKey, func(chunk *backuppb.Chunk, key []byte) int { return bytes.Compare(chunk.LastKey, key) })
		if index == len(chunks) {
			return nil
		}
		selected := replication.Span{Start: rowKey, End: slices.MinFunc([][]byte{span.End, slices.Concat(chunks[index].LastKey, []byte{0})}, bytes.Compare)}
		err = h.scanBase(ctx, base, selected, func(row replication.Change) error {
			if !h.filter.isRowRewritten(row.Key) {
				return nil
			}
			return visit(row)
		})
		if err != nil {
			return err
		}
		span.Start = selected.End
	}
	return nil
}
