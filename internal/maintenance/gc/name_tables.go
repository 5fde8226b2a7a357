package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

// The unnamed records of a repacked extent are found through its name tables (repack.NameTable). Those are the tables in
// Extent.NameTableIds or, while that is empty, the one to which the records refer.
//
// Every key that refers to an unnamed record is in one of the tables that exist: the first lists all, and a table is
// quarantined and deleted only if each of its keys is proved unreferenced, or is in a later table that is sealed. A metadata
// recovery can make a key referenced again, which restores its table like any other extent. Without a readable table,
// nothing is proved, and the extent is left to the search of the whole index. mayLackNames has the one exception.

var (
	errNoNameTable = errors.New("the extent has unnamed records and no readable name table")
	// errPostponed leaves an extent to the next round, and is no failure.
	errPostponed = errors.New("the name table waits for its extent")
)

// mayLackNames reports whether a row of the index may have returned after the last table with its key was deleted. A
// recovery point, a gap in the log and the copies of an accepted loss can all be older than the quarantine of a table.
func (c *collector) mayLackNames(row *clusterpb.Extent) bool {
	return len(row.NameTableIds) > 0 && row.Epoch <= c.Source.Map().Header.AbandonedIndexEpoch
}

// readAgreedRow returns the row on which two sites agree, or nil.
func (c *collector) readAgreedRow(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	state, err := c.readDeletionState(ctx, extentID)
	return state.Extents[extentID], err
}

func (c *collector) decodeNameTable(ctx context.Context, fragments []format.RecordEntry) (repack.NameTable, error) {
	var owner format.Owner
	var encoded []byte
	for _, entry := range fragments {
		record, err := c.config.Reader.ReadRecord(ctx, entry)
		if err != nil {
			return repack.NameTable{}, err
		}
		owner = entry.Owner
		encoded = append(encoded, record.Data.Bytes...)
		record.Data.Release()
	}
	return repack.DecodeNameTable(owner, encoded)
}

// readNames returns the keys in those of tableIDs that exist, are decodable and satisfy isSelected, and the number of those tables.
func (c *collector) readNames(ctx context.Context, extentID uint64, tableIDs []uint64, isSelected func(*clusterpb.Extent) bool) (keys []index.Key, tableCount int, err error) {
	isListed := map[index.Key]bool{}
	for _, tableID := range tableIDs {
		row, err := c.readAgreedRow(ctx, tableID)
		if err != nil {
			return nil, 0, err
		}
		if row == nil || row.Unrecoverable || !isSelected(row) {
			continue
		}
		var fragments []format.RecordEntry
		err = c.config.Reader.ScanExtent(ctx, row, func(entry format.RecordEntry) error {
			fragments = append(fragments, entry)
			return nil
		})
		var table repack.NameTable
		if err == nil {
			table, err = c.decodeNameTable(ctx, fragments)
		}
		switch {
		case errors.Is(err, repack.ErrIncompleteNameTable):
			continue
		case err != nil: // It is not wrapped, because damage of this table says nothing about the caller's extent.
			return nil, 0, fmt.Errorf("read the name table in extent %#x: %s", tableID, err.Error())
		case table.ExtentID != extentID:
			return nil, 0, fmt.Errorf("the name table in extent %#x belongs to extent %#x, expected %#x", tableID, table.ExtentID, extentID)
		}
		tableCount++
		for _, key := range table.Keys {
			if !isListed[key] {
				isListed[key] = true
				keys = append(keys, key)
			}
		}
	}
	return keys, tableCount, nil
}

// readUnnamedKeys returns all keys that may refer to the unnamed records of an extent, and the IDs of its tables.
func (c *collector) readUnnamedKeys(ctx context.Context, extentID, firstTableID uint64) (keys []index.Key, tableIDs []uint64, err error) {
	before, err := c.readAgreedRow(ctx, extentID)
	if err != nil {
		return nil, nil, err
	}
	if tableIDs = before.GetNameTableIds(); len(tableIDs) == 0 {
		tableIDs = []uint64{firstTableID}
	}
	keys, tableCount, err := c.readNames(ctx, extentID, tableIDs, func(*clusterpb.Extent) bool { return true })
	if err != nil {
		return nil, nil, err
	}
	// A table may be absent because one that was listed meanwhile has its keys.
	after, err := c.readAgreedRow(ctx, extentID)
	switch {
	case err != nil:
		return nil, nil, err
	case !slices.Equal(before.GetNameTableIds(), after.GetNameTableIds()):
		return nil, nil, errPostponed
	case tableCount == 0:
		return nil, nil, errNoNameTable
	}
	return keys, tableIDs, nil
}

// visitKeyReferences visits, in batches, the records of row to which keys refer. A key without one is proved unreferenced.
func (c *collector) visitKeyReferences(ctx context.Context, keys []index.Key, row *clusterpb.Extent, visit func([]repack.Record) error) error {
	anyRecord := &clusterpb.Locator{ExtentId: row.Id}
	for batch := range slices.Chunk(keys, lookupBatchSize) {
		entries := make([]format.RecordEntry, len(batch))
		for position, key := range batch {
			entries[position] = format.RecordEntry{Owner: format.Owner{BucketID: key.BucketID, Key: key.Name}, Locator: anyRecord}
		}
		referenced, err := c.selectReferenced(ctx, entries, row.Epoch)
		if err == nil {
			err = visit(referenced)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureNameTable completes the usage of row, whose records are fragments of a name table. The table counts as
// referenced, all of it, while its extent needs it.
func (c *collector) measureNameTable(ctx context.Context, row *clusterpb.Extent, fragments []format.RecordEntry, measured *usage) error {
	measured.IsNameTable = true
	table, err := c.decodeNameTable(ctx, fragments)
	if errors.Is(err, repack.ErrIncompleteNameTable) { // No record refers to it, and no row lists it.
		return nil
	} else if err != nil {
		return err
	}
	described, err := c.readAgreedRow(ctx, table.ExtentID)
	if described == nil || err != nil {
		return err
	}
	if described.HasProvisionalSeal { // The final seal may take days. Until then the table is kept, and not erased.
		measured.referencedBytes = measured.RecordBytes
		measured.startedMs = 0
		return nil
	}
	if described.State == clusterpb.Extent_OPEN {
		return errPostponed
	}
	position := slices.Index(described.NameTableIds, row.Id)
	if isFirst := table.IsFirst && len(described.NameTableIds) == 0; position < 0 && !isFirst || described.BlockCount == 0 {
		return nil
	}
	isReferenced := map[index.Key]bool{}
	err = c.visitKeyReferences(ctx, table.Keys, described, func(records []repack.Record) error {
		for _, record := range records {
			isReferenced[index.Key{BucketID: record.BucketID, Name: record.Key}] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	measured.UnreferencedNameCount = len(table.Keys) - len(isReferenced)
	measured.nextTable = repack.NameTable{ExtentID: described.Id, Keys: slices.DeleteFunc(table.Keys, func(key index.Key) bool { return !isReferenced[key] })}
	isSealed := func(successor *clusterpb.Extent) bool { return successor.State == clusterpb.Extent_SEALED }
	laterKeys, successorCount, err := c.readNames(ctx, described.Id, described.NameTableIds[position+1:], isSealed)
	for _, key := range laterKeys {
		delete(isReferenced, key)
	}
	measured.isLastNameTable = successorCount == 0
	if len(isReferenced) > 0 || measured.isLastNameTable && described.State == clusterpb.Extent_SEALED {
		measured.referencedBytes = measured.RecordBytes
	}
	return err
}

// collectNameTables follows the quarantine or the deletion of their extent, which no hint reports to them.
func (c *collector) collectNameTables(ctx context.Context, tableIDs []uint64) (err error) {
	for _, tableID := range tableIDs {
		err = errors.Join(err, c.collectExtent(ctx, tableID))
	}
	return err
}
