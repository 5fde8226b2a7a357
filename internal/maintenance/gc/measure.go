package gc

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

// lookupBatchSize is the number of records that are looked up in the index together.
const lookupBatchSize = 1000

// usage is the result of one complete scan of an extent.
type usage struct {
	repack.Contents
	referencedBytes uint64
	// startedMs is the cluster time before the scan. It is zero for a search of the index, which sees no garbage.
	startedMs int64
	startMap  *cluster.Map

	// names is nil unless the extent has unnamed records.
	names                *nameUsage
	hasUnreferencedNames bool
	// nextTableID is the successor of names, if one was written.
	nextTableID uint64
	// isUndecided reports a name table that waits for the seal, or for the end of the quarantine, of its extent.
	isUndecided bool
}

// reclaimRecords measures a sealed extent, and quarantines it if nothing refers to it.
func (c *collector) reclaimRecords(ctx context.Context, row *clusterpb.Extent) error {
	measured, isDeferred, err := c.measureOrDefer(ctx, row)
	if isDeferred || err != nil {
		return err
	}
	if measured.names == nil {
		return c.recordUsage(ctx, row, measured)
	}
	if err := c.recordUsageWithNames(ctx, row, measured); err != nil {
		return err
	}
	return c.collectExtent(ctx, measured.names.tableRow.Id) // No hint tells a table that it is replaced or unused.
}

// recordUsage stores measured, keeping the garbage hints that arrived since row was read.
func (c *collector) recordUsage(ctx context.Context, row *clusterpb.Extent, measured usage) error {
	if measured.referencedBytes == 0 {
		c.config.Hook.Reach(PointBeforeQuarantine)
	}
	c.metrics.measuredExtents.Inc()
	_, err := cluster.ModifyExtent(ctx, c.Table, row, func(current *clusterpb.Extent) bool {
		// After a renewal, a commit can pass the floors on which the measurement rests.
		if current.State != clusterpb.Extent_SEALED || current.Epoch != row.Epoch || current.NameTableId != row.NameTableId {
			return false
		}
		newHintBytes := current.GarbageBytes - min(current.GarbageBytes, row.GarbageBytes)
		current.RecordBytes = measured.RecordBytes
		current.GarbageBytes = measured.RecordBytes - measured.referencedBytes
		current.MeasuredMs = c.Clock.Now().UnixMilli()
		current.NameTableId, current.HasUnreferencedNames = cmp.Or(measured.nextTableID, row.NameTableId), measured.hasUnreferencedNames
		if measured.NamedGarbageBytes == 0 && !measured.hasUnreferencedNames && measured.referencedBytes > 0 && measured.startedMs != 0 && c.Source.Map().HasErasurePeriod() {
			current.ErasedBeforeMs = measured.startedMs
		}
		if clusterMap := c.Source.Map(); measured.referencedBytes > 0 {
			switch {
			case row.Unrecoverable && current.Unrecoverable: // Health reports an assessed extent as lost data.
				current.RepackReason = clusterpb.RepackReason_NONE
			case !needsSearch(row) && !needsSearch(current):
				current.RepackReason = repack.ChooseReason(clusterMap, current, measured.Contents, c.config.Rewriter.Limits)
			}
		}
		current.GarbageBytes = min(current.GarbageBytes+newHintBytes, measured.RecordBytes)
		if measured.referencedBytes == 0 {
			current.State = clusterpb.Extent_QUARANTINED
			current.QuarantinedMs = 0 // Control sets it to the cluster time.
		}
		return true
	})
	return err
}

// measureLiveBytes scans a sealed extent completely, or fails. If visitReferenced is not nil, it
// receives the referenced records, with their names, in batches.
func (c *collector) measureLiveBytes(ctx context.Context, row *clusterpb.Extent, visitReferenced func(context.Context, []format.RecordEntry) error) (usage, error) {
	measured := usage{startedMs: c.Clock.Now().UnixMilli(), startMap: c.Source.Map()}
	var batch []format.RecordEntry
	isUnnamed := map[*clusterpb.Locator]bool{}
	snapshots := keySnapshots{}
	measureBatch := func() error {
		referenced, err := c.selectReferenced(ctx, batch, row.Epoch, snapshots)
		if err != nil {
			return err
		}
		for _, entry := range referenced {
			measured.referencedBytes += uint64(entry.Locator.Length)
			if isUnnamed[entry.Locator] {
				measured.names.isReferenced[nametable.Name{BucketID: entry.BucketID, Key: entry.Key}] = true
			} else {
				measured.NamedGarbageBytes -= uint64(entry.Locator.Length)
			}
		}
		batch = batch[:0]
		clear(isUnnamed)
		if visitReferenced == nil {
			return nil
		}
		return visitReferenced(ctx, referenced)
	}
	var describedID uint64
	err := c.config.Reader.ScanExtent(ctx, row, func(stored format.RecordEntry) error {
		entry, err := c.resolveName(ctx, row, stored, &measured)
		measured.AddRecord(stored, entry.Key)
		switch extentID, isTable := nametable.ParseTableOwner(stored.Owner); {
		case isTable:
			describedID = extentID
			return nil
		case entry.Owner == stored.Owner:
			measured.NamedGarbageBytes += uint64(entry.Locator.Length)
		case entry.Key == "":
			return nil // It was proved unreferenced when its name was erased.
		default:
			isUnnamed[entry.Locator] = true
		}
		if batch = append(batch, entry); err != nil || len(batch) < lookupBatchSize {
			return err
		}
		return measureBatch()
	})
	if err == nil && len(batch) > 0 {
		err = measureBatch()
	}
	if err == nil && describedID != 0 {
		err = c.measureNameTable(ctx, row, describedID, &measured)
	}
	return measured, err
}

// selectReferenced returns those of one extent's entries, of which there is at least one, that are not
// proved unreferenced. A referenced record needs no proof, so the floor is raised only on the ranges of the others.
func (c *collector) selectReferenced(ctx context.Context, entries []format.RecordEntry, epoch uint64, snapshots keySnapshots) ([]format.RecordEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	referenced, undecided, err := c.classifyEntries(ctx, entries, epoch, snapshots)
	if err != nil || len(undecided) == 0 {
		return referenced, err
	}
	keys, _ := collectKeys(undecided)
	for _, key := range keys {
		delete(snapshots, key)
	}
	if err := c.Index.RaiseEpochFloor(ctx, keys, epoch+1); err != nil {
		return nil, fmt.Errorf("raise epoch floor to %d: %w", epoch+1, err)
	}
	c.config.Hook.Reach(PointAfterFloor)
	committedLate, undecided, err := c.classifyEntries(ctx, undecided, epoch, snapshots)
	if err == nil && len(undecided) > 0 {
		err = fmt.Errorf("key %q: epoch floor is not above %d after it was raised", undecided[0].Key, epoch)
	}
	return append(referenced, committedLate...), err
}

// classifyEntries uses one snapshot of each key. An entry in neither result is proved unreferenced.
func (c *collector) classifyEntries(ctx context.Context, entries []format.RecordEntry, epoch uint64, snapshots keySnapshots) (referenced, undecided []format.RecordEntry, err error) {
	keys, keyIndexes := collectKeys(entries)
	current, err := snapshots.readKeys(ctx, c.Index, keys, entries[0].Locator.ExtentId)
	if err != nil {
		return nil, nil, err
	}
	for i, entry := range entries {
		switch snapshot := current[keyIndexes[i]]; {
		case snapshot.overlaps(entry.Locator):
			entry.IsEncrypted = snapshot.isEncrypted
			referenced = append(referenced, entry)
		case snapshot.epochFloor <= epoch:
			undecided = append(undecided, entry)
		}
	}
	return referenced, undecided, nil
}

// collectKeys returns the distinct keys of entries, and for each entry the index of its key.
func collectKeys(entries []format.RecordEntry) (keys []index.Key, keyIndexes []int) {
	known := make(map[index.Key]int, len(entries))
	for _, entry := range entries {
		key := index.Key{BucketID: entry.BucketID, Name: entry.Key}
		if _, ok := known[key]; !ok {
			known[key] = len(keys)
			keys = append(keys, key)
		}
		keyIndexes = append(keyIndexes, known[key])
	}
	return keys, keyIndexes
}
