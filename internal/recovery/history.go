package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

const (
	// maxConcurrentExtents bounds the extents that are read at once.
	maxConcurrentExtents = 16
	scratchMemTableBytes = 32 << 20
	scratchCacheBytes    = 8 << 20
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
	scratch  *pebblestore.Store
	// visitDeletion, if not nil, receives each deletion of a single row that scanRows applies.
	visitDeletion deletionVisitor
	// manifests is the argument of listDeletionGaps, and is not set in a recovery.
	manifests []*backuppb.Manifest
	// forks selects the links and batches that are ignored.
	forks forkVerdict

	mutex       sync.Mutex // Guards the following fields while the log is read.
	links       map[*recoverypb.Base]linkSet
	leaderships leadershipTable
	localRows   map[localRowID]localChange
	// undecodable has the first such stripe of each extent of the log.
	undecodable []archive.UndecodableStripe
	// lastLegacyChangeMs is the time of the newest change that was logged without release.Release040.
	lastLegacyChangeMs int64
	// lastChangeMs is the time of the newest batch of any range that has changed a row other than a group-local one.
	lastChangeMs int64
	// lastChangeMsByIncarnation is lastChangeMs for the batches of each incarnation.
	lastChangeMsByIncarnation map[uint64]int64
	// hasDiscardedChanges reports that forks has removed a change which the ForkVersion of its base does not supersede.
	hasDiscardedChanges bool
	// hasDiscardedBatch reports a replayed batch for which isBatchDiscarded holds. It requires a history with one base.
	hasDiscardedBatch bool
	// lastPosition is nil, or the encoded position after which changes are ignored.
	lastPosition []byte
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

// withHistory reads the changes that follow bases, of the rows that listRowSpans selects, and calls use. bases
// are disjoint and in key order. It replaces scratchDirectory, and removes it afterwards. If the log has a discarded
// history, it is read again without that one, and the history can have other bases.
func withHistory(ctx context.Context, reader baseReader, bases []*recoverypb.Base, listRowSpans func(*backuppb.KeySpan) []replication.Span,
	filesystem vfs.FS, scratchDirectory string, use func(*history) error,
) error {
	var forks forkVerdict
	err := newHistory(reader, bases, listRowSpans, forks).useLog(ctx, filesystem, scratchDirectory, func(h *history) (err error) {
		if h.forks = h.judgeForks(); len(h.forks.truncations) == 0 {
			return use(h)
		}
		bases, err = h.replaceDiscardedBases(ctx)
		forks = h.forks
		return err
	})
	if err != nil || forks.truncations == nil {
		return err
	}
	return newHistory(reader, bases, listRowSpans, forks).useLog(ctx, filesystem, scratchDirectory, use)
}

func newHistory(reader baseReader, bases []*recoverypb.Base, listRowSpans func(*backuppb.KeySpan) []replication.Span, forks forkVerdict) *history {
	h := &history{
		baseReader: reader, bases: bases, forks: forks,
		links: map[*recoverypb.Base]linkSet{}, leaderships: leadershipTable{}, localRows: map[localRowID]localChange{},
		lastChangeMsByIncarnation: map[uint64]int64{},
	}
	for _, base := range bases {
		h.links[base] = linkSet{}
		h.leaderships.addCheckpoint(base.Checkpoint)
		for _, span := range listRowSpans(base.Span) {
			h.rowSpans = append(h.rowSpans, baseRowSpan{span, base})
		}
	}
	slices.SortFunc(h.rowSpans, func(a, b baseRowSpan) int { return bytes.Compare(a.Start, b.Start) })
	return h
}

// useLog sorts the log in scratchDirectory, and calls use.
func (h *history) useLog(ctx context.Context, filesystem vfs.FS, scratchDirectory string, use func(*history) error) error {
	err := filesystem.RemoveAll(scratchDirectory)
	if err != nil {
		return err
	}
	h.scratch, err = pebblestore.Open(pebblestore.Config{
		FS: filesystem, Directory: scratchDirectory, CacheBytes: scratchCacheBytes, MemTableBytes: scratchMemTableBytes, Logger: slog.New(slog.DiscardHandler),
	}, func(*pebblestore.Store) error { return nil })
	if err != nil {
		return fmt.Errorf("open the scratch database in %s: %w", scratchDirectory, err)
	}
	err = h.readLog(ctx, h.inventory)
	if err == nil {
		err = use(h)
	}
	if cause := h.scratch.Err(); cause != nil {
		err = fmt.Errorf("sort the log in %s: %w", scratchDirectory, cause)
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

func (h *history) readLog(ctx context.Context, inventory archive.Inventory) error {
	return visitExtents(ctx, inventory, h.schema.LogKind, func(ctx context.Context, shards []drive.Shard) error {
		stripe, err := backup.ScanLabel(ctx, drive.NewClient(h.transport), shards, backup.ChangesLabel, func(message []byte) error {
			return h.addChangeSet(message, shards[0].ExtentID)
		})
		if stripe != nil {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.undecodable = append(h.undecodable, *stripe)
		}
		return err
	})
}

// findBases returns the bases that overlap keys.
func (h *history) findBases(keys *backuppb.KeySpan) []*recoverypb.Base {
	first := sort.Search(len(h.bases), func(index int) bool { return h.bases[index].Span.EndsAfter(keys.GetStart()) })
	end := first
	for end < len(h.bases) && h.bases[end].Span.Overlaps(keys) {
		end++
	}
	return h.bases[first:end]
}

// isBatchReplayed reports whether the batch that ends at position and newestMs follows base, or is too recent to be skipped.
// mapVersion is that of its change set.
func isBatchReplayed(base *recoverypb.Base, position *backuppb.Position, newestMs int64, mapVersion uint64) bool {
	return mapVersion >= base.ForkVersion && (position.IsAfter(base.Position) || base.ReplayFromMs != 0 && newestMs >= base.ReplayFromMs)
}

// maxCommitDelay is the age at which an entry is presumed to be either committed or dropped.
const maxCommitDelay = 5 * time.Second

// isBatchDiscarded reports whether a batch follows the checkpoint of base by position, but precedes it by time. After a
// fork, that indicates the discarded history. It depends on clocks, so it only causes a warning.
func isBatchDiscarded(base *recoverypb.Base, position *backuppb.Position, newestMs int64) bool {
	return base.ForkVersion != 0 && position.IsAfter(base.Position) && newestMs+maxCommitDelay.Milliseconds() < base.Checkpoint.GetStartMs()
}

func (h *history) addChangeSet(message []byte, extentID uint64) error {
	set := &backuppb.ChangeSet{}
	if err := set.UnmarshalVT(message); err != nil {
		return err
	}
	for _, batch := range h.forks.removeDiscarded(set) {
		isCurrent := func(base *recoverypb.Base) bool {
			return !base.IgnoresLog && set.MapVersion >= base.ForkVersion && getIncarnation(batch.Position) >= getIncarnation(base.Position)
		}
		if slices.ContainsFunc(h.findBases(batch.Span), isCurrent) && hasKeyChange(batch) {
			h.mutex.Lock()
			h.hasDiscardedChanges = true
			h.mutex.Unlock()
		}
	}
	h.addLinks(set, extentID)
	writes := h.scratch.Database().NewBatch()
	defer writes.Close()
	for _, batch := range set.Batches {
		newestMs := batch.FindNewestTimeMs()
		h.updateLastChange(batch, newestMs)
		isReplayed := func(base *recoverypb.Base) bool {
			return isBatchReplayed(base, batch.Position, newestMs, set.MapVersion)
		}
		if !slices.ContainsFunc(h.findBases(batch.Span), isReplayed) {
			continue
		}
		if len(h.bases) == 1 && isBatchDiscarded(h.bases[0], batch.Position, newestMs) {
			h.mutex.Lock()
			h.hasDiscardedBatch = true
			h.mutex.Unlock()
		}
		if err := h.addBatch(writes, batch, set.MapVersion); err != nil {
			return err
		}
	}
	return h.scratch.Commit(writes, pebble.NoSync)
}

func (h *history) updateLastChange(batch *backuppb.ChangeBatch, newestMs int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if incarnation := getIncarnation(batch.Position); newestMs > h.lastChangeMsByIncarnation[incarnation] && hasKeyChange(batch) {
		h.lastChangeMs, h.lastChangeMsByIncarnation[incarnation] = max(h.lastChangeMs, newestMs), newestMs
	}
}

// hasKeyChange reports whether batch changes a row other than a group-local one, or is malformed.
func hasKeyChange(batch *backuppb.ChangeBatch) (isFound bool) {
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		isFound = isFound || !replication.IsLocalRow(change.Key)
		return nil
	})
	return isFound || err != nil
}

func (h *history) addBatch(writes *pebble.Batch, batch *backuppb.ChangeBatch, mapVersion uint64) error {
	var changes []replication.Change
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		changes = append(changes, change)
		return nil
	})
	newestMs := batch.FindNewestTimeMs()
	var key, value []byte
	for index, change := range changes {
		if replication.IsLocalRow(change.Key) {
			h.addLocalChange(batch, change)
			continue
		}
		spanIndex := sort.Search(len(h.rowSpans), func(index int) bool { return bytes.Compare(change.Key, h.rowSpans[index].End) < 0 })
		if spanIndex == len(h.rowSpans) || !containsRow(h.rowSpans[spanIndex].Span, change.Key) || !isBatchReplayed(h.rowSpans[spanIndex].base, batch.Position, newestMs, mapVersion) {
			continue
		}
		key = append(appendEscapedKey(key[:0], change.Key), 0, 1)
		key = appendPosition(key, batch.Position)
		// Ordinals count from the end, because two replicas can end a batch at one entry and begin it at different ones.
		key = binary.BigEndian.AppendUint32(key, uint32(index-len(changes)))
		value = backup.AppendChange(binary.BigEndian.AppendUint64(value[:0], uint64(batch.FindChangeTimeMs(index))), change)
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
