package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

const (
	// maxConcurrentExtents bounds the extents that are read at once.
	maxConcurrentExtents = 16
	scratchMemTableBytes = 32 << 20
	// orderLength is the size of the generation, the log index and the ordinal that end a scratch key.
	orderLength   = 20
	ordinalLength = 4
	timeLength    = 8
)

// history holds the changes that follow a set of bases, sorted by row and position.
//
// The log can exceed memory, so a scratch database sorts it. A scratch key is the row's key, escaped so that
// the order of rows is kept, and then the change's order. The value is the time and the encoded change.
type history struct {
	baseReader
	bases []*recoverypb.Base
	// rowSpans is sorted, and selects the rows of interest.
	rowSpans []baseRowSpan
	scratch  *pebble.DB
	// visitDeletion, if not nil, receives each deletion of a single row that scanRows applies.
	visitDeletion deletionVisitor

	mutex sync.Mutex // Guards the following fields while the log is read.
	// links holds those that end after the position of a base that they overlap.
	links     map[*recoverypb.Base][]timedLink
	localRows map[localRowID]localChange
	newestMs  int64
	// lastPosition is nil, or the encoded position after which changes are ignored.
	lastPosition []byte
}

// timedLink is a link, and the time of the newest change in its change set.
type timedLink struct {
	*backuppb.Link
	timeMs int64
}

type baseRowSpan struct {
	replication.Span
	base *recoverypb.Base
}

// localRowID identifies a group-local row of the group that owned the keys from start to end.
type localRowID struct{ start, end, key string }

type localChange struct {
	replication.Change
	span     *backuppb.KeySpan
	position *backuppb.Position
}

// quietLogger drops the informational messages of the scratch database.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// withHistory reads the changes that follow bases, of the rows that listRowSpans selects, and calls use. bases
// are disjoint and in key order. It replaces scratchDirectory, and removes it afterwards.
func withHistory(ctx context.Context, reader baseReader, bases []*recoverypb.Base, listRowSpans func(*backuppb.KeySpan) []replication.Span,
	filesystem vfs.FS, scratchDirectory string, use func(*history) error,
) error {
	h := &history{baseReader: reader, bases: bases, links: map[*recoverypb.Base][]timedLink{}, localRows: map[localRowID]localChange{}}
	for _, base := range bases {
		h.newestMs = max(h.newestMs, base.Checkpoint.GetStartMs())
		for _, span := range listRowSpans(base.Span) {
			h.rowSpans = append(h.rowSpans, baseRowSpan{span, base})
		}
	}
	slices.SortFunc(h.rowSpans, func(a, b baseRowSpan) int { return bytes.Compare(a.Start, b.Start) })
	err := filesystem.RemoveAll(scratchDirectory)
	if err != nil {
		return err
	}
	options := &pebble.Options{FS: filesystem, DisableWAL: true, MemTableSize: scratchMemTableBytes, Logger: quietLogger{pebble.DefaultLogger}}
	h.scratch, err = pebble.Open(scratchDirectory, options)
	if err != nil {
		return fmt.Errorf("open the scratch database in %s: %w", scratchDirectory, err)
	}
	err = h.readLog(ctx)
	if err == nil {
		err = use(h)
	}
	return errors.Join(err, h.scratch.Close(), filesystem.RemoveAll(scratchDirectory))
}

// visitExtents calls visit concurrently for the files of each extent of kind.
func visitExtents(ctx context.Context, inventory archive.Inventory, kind cluster.ExtentKind, visit func(context.Context, []drive.Shard) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(maxConcurrentExtents)
	for _, extentID := range inventory.ListExtentIDs(kind) {
		visits.Go(func() error { return visit(ctx, inventory.Shards[extentID]) })
	}
	return visits.Wait()
}

func (h *history) readLog(ctx context.Context) error {
	return visitExtents(ctx, h.inventory, h.schema.LogKind, func(ctx context.Context, shards []drive.Shard) error {
		return backup.ScanLabel(ctx, drive.NewClient(h.transport), shards, backup.ChangesLabel, h.addChangeSet)
	})
}

// findOlderBases returns the bases that overlap keys and precede position.
func (h *history) findOlderBases(keys *backuppb.KeySpan, position *backuppb.Position) (older []*recoverypb.Base) {
	first := sort.Search(len(h.bases), func(index int) bool { return h.bases[index].Span.EndsAfter(keys.GetStart()) })
	for _, base := range h.bases[first:] {
		if !base.Span.Overlaps(keys) {
			break
		}
		if position.IsAfter(base.Position) {
			older = append(older, base)
		}
	}
	return older
}

func (h *history) addChangeSet(message []byte) error {
	set := &backuppb.ChangeSet{}
	if err := set.UnmarshalVT(message); err != nil {
		return err
	}
	writes := h.scratch.NewBatch()
	defer writes.Close()
	var newestMs int64
	for _, batch := range set.Batches {
		if len(h.findOlderBases(batch.Span, batch.Position)) == 0 {
			continue
		}
		newestMs = max(newestMs, batch.TimeMs)
		if err := h.addBatch(writes, batch); err != nil {
			return err
		}
	}
	h.mutex.Lock()
	h.newestMs = max(h.newestMs, newestMs)
	for _, link := range set.Links {
		for _, base := range h.findOlderBases(link.Span, link.Last) {
			h.links[base] = append(h.links[base], timedLink{link, newestMs})
		}
	}
	h.mutex.Unlock()
	return writes.Commit(pebble.NoSync)
}

func (h *history) addBatch(writes *pebble.Batch, batch *backuppb.ChangeBatch) error {
	var changes []replication.Change
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		changes = append(changes, change)
		return nil
	})
	var key, value []byte
	for index, change := range changes {
		if replication.IsLocalRow(change.Key) {
			h.addLocalChange(batch, change)
			continue
		}
		spanIndex := sort.Search(len(h.rowSpans), func(index int) bool { return bytes.Compare(change.Key, h.rowSpans[index].End) < 0 })
		if spanIndex == len(h.rowSpans) || !containsRow(h.rowSpans[spanIndex].Span, change.Key) || !batch.Position.IsAfter(h.rowSpans[spanIndex].base.Position) {
			continue
		}
		key = append(appendEscapedKey(key[:0], change.Key), 0, 1)
		key = appendPosition(key, batch.Position)
		// Ordinals count from the end, because two replicas can end a batch at one entry and begin it at different ones.
		key = binary.BigEndian.AppendUint32(key, uint32(index-len(changes)))
		value = backup.AppendChange(binary.BigEndian.AppendUint64(value[:0], uint64(batch.TimeMs)), change)
		err = cmp.Or(err, writes.Set(key, value, nil))
	}
	return err
}

func appendPosition(encoded []byte, position *backuppb.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, position.GetGeneration()), position.GetIndex())
}

func appendEscapedKey(escaped, key []byte) []byte {
	for _, character := range key {
		escaped = append(escaped, character)
		if character == 0 {
			escaped = append(escaped, 0xff)
		}
	}
	return escaped
}

func (h *history) addLocalChange(batch *backuppb.ChangeBatch, change replication.Change) {
	id := localRowID{string(batch.Span.GetStart()), string(batch.Span.GetEnd()), string(change.Key)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.localRows[id].position.IsAfter(batch.Position) {
		copied := replication.Change{Kind: change.Kind, Key: []byte(id.key), Value: bytes.Clone(change.Value)}
		h.localRows[id] = localChange{copied, batch.Span, batch.Position}
	}
}

// listGroupSpans divides the keys of base where the log shows later splits, so that no two groups merge.
func (h *history) listGroupSpans(base *recoverypb.Base) (spans []*backuppb.KeySpan) {
	starts := map[string]bool{string(base.Span.GetStart()): true}
	for _, link := range h.links[base] {
		for _, key := range [][]byte{link.Span.GetStart(), link.Span.GetEnd()} {
			if base.Span.Contains(key) {
				starts[string(key)] = true
			}
		}
	}
	for index, start := range slices.Sorted(maps.Keys(starts)) {
		if index > 0 {
			spans[index-1].End = []byte(start)
		}
		spans = append(spans, &backuppb.KeySpan{Start: []byte(start), End: base.Span.GetEnd()})
	}
	return spans
}

// findGaps returns the keys of each link whose predecessor is neither in the log nor covered by its base.
func (h *history) findGaps() (gaps []*backuppb.KeySpan) {
	for _, base := range h.bases {
		spansByEnd := map[[2]uint64][]*backuppb.KeySpan{}
		for _, link := range h.links[base] {
			end := [2]uint64{link.Last.GetGeneration(), link.Last.GetIndex()}
			spansByEnd[end] = append(spansByEnd[end], link.Span)
		}
		for _, link := range h.links[base] {
			predecessors := spansByEnd[[2]uint64{link.Previous.GetGeneration(), link.Previous.GetIndex()}]
			isGap := link.Previous.IsAfter(base.Position) && !slices.ContainsFunc(predecessors, link.Span.Overlaps)
			if isGap && !slices.ContainsFunc(gaps, link.Span.EqualVT) {
				gaps = append(gaps, link.Span)
			}
		}
	}
	return gaps
}

// endAtFirstGap ignores the changes that follow a gap, so that the rows are a state that the group once had.
// It requires a history with one base, and without splits or group-local rows.
func (h *history) endAtFirstGap() {
	base := h.bases[0]
	links := h.links[base]
	slices.SortFunc(links, func(a, b timedLink) int { return a.Previous.Compare(b.Previous) })
	last := base.Position
	h.newestMs = base.Checkpoint.GetStartMs()
	for _, link := range links {
		if link.Previous.IsAfter(last) {
			break
		}
		last = backuppb.SelectLater(last, link.Last)
		h.newestMs = max(h.newestMs, link.timeMs)
	}
	h.lastPosition = appendPosition(nil, last)
}
