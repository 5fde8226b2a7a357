package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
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
	// startedMs is the cluster time before the scan. It is zero if the scan proves no erasure, like a search of the index.
	startedMs int64
	// nameTableIDs are those of an extent with unnamed records.
	nameTableIDs []uint64
	// The other fields describe a name table: its replacement, and whether its extent exists and has no later table.
	nextTable       repack.NameTable
	isLastNameTable bool
}

// reclaimRecords measures a sealed extent, and quarantines it if nothing refers to it.
func (c *collector) reclaimRecords(ctx context.Context, row *clusterpb.Extent) error {
	measured, err := c.measureLiveBytes(ctx, row, nil)
	if errors.Is(err, errNoNameTable) {
		return c.markUnrecoverable(ctx, row)
	} else if err != nil {
		return err
	}
	if err := c.recordUsage(ctx, row, measured); err != nil || measured.referencedBytes > 0 {
		return err
	}
	return c.collectNameTables(ctx, measured.nameTableIDs)
}

// recordUsage stores measured, keeping the garbage hints that arrived since row was read.
func (c *collector) recordUsage(ctx context.Context, row *clusterpb.Extent, measured usage) error {
	if measured.referencedBytes == 0 {
		c.config.Hook.Reach(PointBeforeQuarantine)
	}
	c.metrics.measuredExtents.Inc()
	_, err := cluster.ModifyExtent(ctx, c.Table, row, func(current *clusterpb.Extent) bool {
		// After a renewal, a commit can pass the floors on which the measurement rests.
		if current.State != clusterpb.Extent_SEALED || current.Epoch != row.Epoch {
			return false
		}
		newHintBytes := current.GarbageBytes - min(current.GarbageBytes, row.GarbageBytes)
		current.RecordBytes = measured.RecordBytes
		current.GarbageBytes = measured.RecordBytes - measured.referencedBytes
		current.MeasuredMs = c.Clock.Now().UnixMilli()
		if !measured.NeedsErasure(current) && measured.referencedBytes > 0 && measured.startedMs != 0 {
			current.ErasedBeforeMs = measured.startedMs
		}
		if clusterMap := c.Source.Map(); measured.referencedBytes > 0 && !row.Unrecoverable {
			current.RepackReason = repack.ChooseReason(clusterMap, current, measured.Contents, c.config.Rewriter.Limits)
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
// receives the referenced records in batches.
func (c *collector) measureLiveBytes(ctx context.Context, row *clusterpb.Extent, visitReferenced func([]repack.Record) error) (usage, error) {
	measured := usage{startedMs: c.Clock.Now().UnixMilli()}
	addReferenced := func(referenced []repack.Record) error {
		for _, record := range referenced {
			measured.referencedBytes += uint64(record.Locator.Length)
		}
		if visitReferenced == nil {
			return nil
		}
		return visitReferenced(referenced)
	}
	var batch, tableFragments []format.RecordEntry
	measureBatch := func() error {
		referenced, err := c.selectReferenced(ctx, batch, row.Epoch)
		if err != nil {
			return err
		}
		batch = batch[:0]
		return addReferenced(referenced)
	}
	var firstTableID uint64
	err := c.config.Reader.ScanExtent(ctx, row, func(entry format.RecordEntry) error {
		measured.AddRecord(entry)
		switch tableID, isUnnamed := repack.FindFirstNameTable(entry.Owner); {
		case isUnnamed:
			firstTableID = tableID
			measured.ErasedBytes += uint64(entry.Locator.Length)
		case repack.IsNameTableRecord(entry.Owner):
			tableFragments = append(tableFragments, entry)
		default:
			batch = append(batch, entry)
		}
		if len(batch) < lookupBatchSize {
			return nil
		}
		return measureBatch()
	})
	if err == nil && len(batch) > 0 {
		err = measureBatch()
	}
	if err == nil && len(tableFragments) > 0 {
		err = c.measureNameTable(ctx, row, tableFragments, &measured)
	}
	if err != nil || measured.ErasedBytes == 0 {
		return measured, err
	}
	var keys []index.Key
	if keys, measured.nameTableIDs, err = c.readUnnamedKeys(ctx, row.Id, firstTableID); err != nil {
		return measured, err
	}
	err = c.visitKeyReferences(ctx, keys, row, func(referenced []repack.Record) error {
		for _, record := range referenced {
			measured.AddName(record.Key)
			measured.ErasedBytes -= uint64(record.Locator.Length)
		}
		return addReferenced(referenced)
	})
	return measured, err
}

// selectReferenced returns those of one extent's entries, of which there is at least one, that are not
// proved unreferenced. A referenced record needs no proof, so the floor is raised only on the ranges of the others.
// An entry whose locator has no length stands for all records of its key in the extent.
func (c *collector) selectReferenced(ctx context.Context, entries []format.RecordEntry, epoch uint64) ([]repack.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	referenced, undecided, err := c.classifyEntries(ctx, entries, epoch)
	if err != nil || len(undecided) == 0 {
		return referenced, err
	}
	keys, _ := collectKeys(undecided)
	if err := c.Index.RaiseEpochFloor(ctx, keys, epoch+1); err != nil {
		return nil, fmt.Errorf("raise epoch floor to %d: %w", epoch+1, err)
	}
	c.config.Hook.Reach(PointAfterFloor)
	committedLate, undecided, err := c.classifyEntries(ctx, undecided, epoch)
	if err == nil && len(undecided) > 0 {
		err = fmt.Errorf("key %q: epoch floor is not above %d after it was raised", undecided[0].Key, epoch)
	}
	return append(referenced, committedLate...), err
}

// classifyEntries reads the index once. An entry in neither result is proved unreferenced.
func (c *collector) classifyEntries(ctx context.Context, entries []format.RecordEntry, epoch uint64) (referenced []repack.Record, undecided []format.RecordEntry, err error) {
	keys, keyIndexes := collectKeys(entries)
	// Without the filter, the parts of an upload can exceed a message.
	references, err := c.Index.GetReferences(ctx, keys, entries[0].Locator.ExtentId)
	if err != nil {
		return nil, nil, fmt.Errorf("read references of %d keys: %w", len(keys), err)
	}
	for i, entry := range entries {
		current := references[keyIndexes[i]]
		switch {
		case entry.Locator.Length == 0 && len(current.Locators) > 0:
			for _, locator := range listDistinctRecords(current.Locators) {
				referenced = append(referenced, repack.Record{RecordEntry: format.RecordEntry{Owner: entry.Owner, Locator: locator}, IsEncrypted: current.IsEncrypted})
			}
		case slices.ContainsFunc(current.Locators, func(locator *clusterpb.Locator) bool { return isOverlapping(locator, entry.Locator) }):
			referenced = append(referenced, repack.Record{RecordEntry: entry, IsEncrypted: current.IsEncrypted})
		case current.EpochFloor <= epoch:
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

// listDistinctRecords sorts the locators of one extent by position. After a gap in the change log, two rows of a key can share one.
func listDistinctRecords(locators []*clusterpb.Locator) []*clusterpb.Locator {
	slices.SortFunc(locators, func(a, b *clusterpb.Locator) int {
		return cmp.Or(cmp.Compare(a.StripeBlock, b.StripeBlock), cmp.Compare(a.Offset, b.Offset))
	})
	return slices.CompactFunc(locators, isOverlapping)
}

func isOverlapping(a, b *clusterpb.Locator) bool {
	return a.ExtentId == b.ExtentId && a.StripeBlock == b.StripeBlock && a.Offset < b.Offset+b.Length && b.Offset < a.Offset+a.Length
}
