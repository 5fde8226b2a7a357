package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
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
	historyRequest
	// chain is nil if the legacy rules select the changes.
	chain *chainState
	legacyState
	// rowSpans is sorted, and selects the rows of interest.
	rowSpans []baseRowSpan
	scratch  *pebblestore.Store
	// visitDeletion, if not nil, receives each deletion of a single row that scanRows applies.
	visitDeletion deletionVisitor
	// manifests is the argument of listDeletionGaps, and is not set in a recovery.
	manifests backuppb.SpanIndex[*backuppb.Manifest]
	// filter is nil unless deletedSinceMs is set.
	filter *deletionFilter

	mutex            sync.Mutex // Guards the following fields while the log is read.
	links            map[*recoverypb.Base]linkSet
	mergedLinkCounts map[*recoverypb.Base]int // The sizes of links after their last merge.
	localRows        map[localRowID]localChange
	// undecodable has the first such stripe of each extent of the log.
	undecodable []archive.UndecodableStripe
	// lastLegacyChangeMs is the time of the newest change that was logged without release.Release040.
	lastLegacyChangeMs int64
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

// historyRequest selects the changes of a history.
type historyRequest struct {
	baseReader
	// bases are disjoint and in key order.
	bases []*recoverypb.Base
	// listRowSpans selects the rows of interest.
	listRowSpans func(*backuppb.KeySpan) []replication.Span
	// deletedSinceMs, unless it is zero, selects only the rows of versions that were deleted from that time on.
	deletedSinceMs int64
	choice         historyChoice
	// nowMs is the clock of the command. A later time in the log is a future time; see chainRun.lastRawMs.
	nowMs int64
	// scratchDirectory is replaced, and removed afterwards.
	scratchFS        vfs.FS
	scratchDirectory string
	// storageNodeIDs, if any, are asked again for the files of extents that are undecodable.
	storageNodeIDs []uint32
	clusterID      uint64
}

// withHistory reads the changes that follow the bases of request, and calls use. If the log has a discarded history,
// it is read again without that one, and the history can have other bases.
func withHistory(ctx context.Context, request historyRequest, use func(*history) error) error {
	if areChained(request.bases) {
		return useChainedLog(ctx, request, use)
	}
	return useLegacyLog(ctx, request, use)
}

func areChained(bases []*recoverypb.Base) bool {
	return !slices.ContainsFunc(bases, func(base *recoverypb.Base) bool { return !base.IsChained })
}

func newHistory(request historyRequest) *history {
	h := &history{historyRequest: request, links: map[*recoverypb.Base]linkSet{}, localRows: map[localRowID]localChange{}}
	if request.deletedSinceMs != 0 {
		h.filter, h.mergedLinkCounts = &deletionFilter{sinceMs: request.deletedSinceMs, seed: maphash.MakeSeed()}, map[*recoverypb.Base]int{}
	}
	for _, base := range h.bases {
		h.links[base] = linkSet{}
		for _, span := range h.listRowSpans(base.Span) {
			h.rowSpans = append(h.rowSpans, baseRowSpan{span, base})
		}
	}
	slices.SortFunc(h.rowSpans, func(a, b baseRowSpan) int { return bytes.Compare(a.Start, b.Start) })
	return h
}

// useLog sorts the log in the scratch directory, and calls use.
func (h *history) useLog(ctx context.Context, use func(*history) error) error {
	filesystem, scratchDirectory := h.scratchFS, h.scratchDirectory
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
		err = h.rereadUndecodableExtents(ctx)
	}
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
	extentIDs := inventory.ListExtentIDs(kind)
	// In the order of their allocation, consecutive links arrive close together, and can be merged.
	slices.SortFunc(extentIDs, func(a, b uint64) int {
		return cmp.Compare(a-cluster.ExtentID(cluster.ExtentGroupID(a), 0), b-cluster.ExtentID(cluster.ExtentGroupID(b), 0))
	})
	for _, extentID := range extentIDs {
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
func isBatchReplayed(base *recoverypb.Base, position *backuppb.Position, newestMs int64) bool {
	return position.IsAfter(base.Position) || base.ReplayFromMs != 0 && newestMs >= base.ReplayFromMs
}

func getIncarnation(position *backuppb.Position) uint64 {
	return replication.GetIncarnation(position.GetGeneration())
}

func (h *history) addChangeSet(message []byte, extentID uint64) error {
	set := &backuppb.ChangeSet{}
	if err := set.UnmarshalVT(message); err != nil {
		return err
	}
	writes := h.scratch.Database().NewBatch()
	defer writes.Close()
	addSet := h.addChainedSet
	if h.chain == nil {
		addSet = h.addLegacySet
	}
	if err := addSet(writes, set, extentID); err != nil {
		return err
	}
	return h.scratch.Commit(writes, pebble.NoSync)
}

// hasKeyChange reports whether batch changes a row other than a group-local one, or is malformed.
func hasKeyChange(batch *backuppb.ChangeBatch) (isFound bool) {
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		isFound = isFound || !replication.IsLocalRow(change.Key)
		return nil
	})
	return isFound || err != nil
}

// addBatch adds the changes of batch to the rows that belong to both base and keys.
func (h *history) addBatch(writes *pebble.Batch, batch *backuppb.ChangeBatch, base *recoverypb.Base, keys *backuppb.KeySpan) error {
	if h.filter != nil && h.filter.skipsBatch(batch) {
		return nil
	}
	var changes []replication.Change
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		changes = append(changes, change)
		return nil
	})
	keys = keys.Intersect(base.Span)
	rowSpans := h.listRowSpans(keys)
	var key, value []byte
	isSelected := func(int) bool { return true }
	if h.filter != nil {
		isSelected = h.filter.selectChanges(batch, changes)
	}
	for index, change := range changes {
		if !isSelected(index) {
			continue
		}
		if replication.IsLocalRow(change.Key) {
			h.addLocalChange(keys, batch.Position, change)
			continue
		}
		if !slices.ContainsFunc(rowSpans, func(span replication.Span) bool { return containsRow(span, change.Key) }) {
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

func (h *history) addLocalChange(keys *backuppb.KeySpan, position *backuppb.Position, change replication.Change) {
	id := localRowID{string(keys.GetStart()), string(keys.GetEnd()), string(change.Key)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.localRows[id].position.IsAfter(position) {
		copied := replication.Change{Kind: change.Kind, Key: []byte(id.key), Value: bytes.Clone(change.Value)}
		h.localRows[id] = localChange{copied, keys, position}
	}
}
