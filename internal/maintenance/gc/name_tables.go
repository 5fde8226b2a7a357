package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

// nameUsage is what one scan has found of an extent's name table.
type nameUsage struct {
	nametable.Table
	tableRow     *clusterpb.Extent
	isReferenced map[nametable.Name]bool
}

// needsSearch reports whether only a search of the whole index finds the references to the extent of row.
func needsSearch(row *clusterpb.Extent) bool { return row.Unrecoverable || row.LacksNames }

// resolveName returns entry, a record of the extent of row, with its name. That is empty if it was erased.
func (c *collector) resolveName(ctx context.Context, row *clusterpb.Extent, entry format.RecordEntry, measured *usage) (format.RecordEntry, error) {
	reference, isUnnamed := nametable.ParseReference(entry.Owner)
	if !isUnnamed {
		return entry, nil
	}
	if measured.names == nil {
		table, tableRow, err := nametable.ReadCurrent(ctx, c.config.Reader, c.Table, row, reference)
		if err != nil {
			return entry, err
		}
		measured.names = &nameUsage{Table: table, tableRow: tableRow, isReferenced: map[nametable.Name]bool{}}
	}
	return measured.names.Resolve(entry)
}

// buildSuccessor returns the table without the names that were proved unreferenced in incarnation, and their number.
func (u *nameUsage) buildSuccessor(incarnation uint64) (successor nametable.Table, erasedCount int) {
	successor = nametable.Table{ExtentID: u.ExtentID, Incarnation: incarnation, Names: make([]nametable.Name, len(u.Names))}
	if u.HasErasedNames() {
		successor.Incarnation = u.Incarnation
	}
	for index, name := range u.Names {
		if u.isReferenced[name] {
			successor.Names[index] = name
		} else if name != (nametable.Name{}) {
			erasedCount++
		}
	}
	return successor, erasedCount
}

// checkErasedNames returns nametable.ErrMissing if a scan without referenced records is no proof. Any recovery may
// return a row that is older than the erasure of its name.
func (c *collector) checkErasedNames(ctx context.Context, measured usage) error {
	if measured.referencedBytes > 0 || measured.names == nil || !measured.names.HasErasedNames() {
		return nil
	}
	clusterMap, err := maintenance.CallWithTimeout(ctx, c.Source.RefreshMap)
	if err == nil && clusterMap.Header.RecoveryIncarnation != measured.names.Incarnation {
		return nametable.ErrMissing
	}
	return err
}

// measureOrDefer is measureLiveBytes whose result is a proof. Otherwise it leaves the extent to a later round, or to the
// search of the whole index.
func (c *collector) measureOrDefer(ctx context.Context, row *clusterpb.Extent) (measured usage, isDeferred bool, err error) {
	if measured, err = c.measureLiveBytes(ctx, row, nil); err == nil {
		err = c.checkErasedNames(ctx, measured)
	}
	if !errors.Is(err, nametable.ErrMissing) {
		return measured, measured.isUndecided, err
	}
	_, err = cluster.ModifyExtent(ctx, c.Table, row, func(current *clusterpb.Extent) bool {
		current.LacksNames, current.MeasuredMs, current.RepackReason = true, 0, clusterpb.RepackReason_NONE
		return current.NameTableId == row.NameTableId
	})
	return measured, true, err
}

// recordUsageWithNames is recordUsage, and replaces the name table of the extent if its erasure is due.
func (c *collector) recordUsageWithNames(ctx context.Context, row *clusterpb.Extent, measured usage) error {
	successor, erasedCount := measured.names.buildSuccessor(measured.startMap.Header.RecoveryIncarnation)
	measured.hasUnreferencedNames = erasedCount > 0
	isDue := erasedCount > 0 && c.Source.Map().IsErasureDue(row, c.Clock.Now().UnixMilli()) && measured.NamedGarbageBytes == 0
	// During a recovery, the index may have answered from the history before its incarnation.
	if !isDue && !needsNewEncoding(measured.names.tableRow, row) || measured.referencedBytes == 0 || measured.startMap.AreDeletionsSuspended() {
		return c.recordUsage(ctx, row, measured)
	}
	err := c.config.Rewriter.WriteNextNameTable(ctx, row, successor, measured.startedMs, func(tableID uint64) error {
		replaced := measured
		replaced.nextTableID, replaced.hasUnreferencedNames = tableID, false
		return c.recordUsage(ctx, row, replaced)
	})
	if err == nil {
		return nil
	}
	if errors.Is(err, cluster.ErrNoWritableGroup) || errors.Is(err, repack.ErrOutdatedPlan) {
		err = nil
	}
	return errors.Join(err, c.recordUsage(ctx, row, measured))
}

// needsNewEncoding is false if the extent of row will be rewritten anyway, with a new table.
func needsNewEncoding(tableRow, row *clusterpb.Extent) bool {
	return cluster.NeedsReencoding(tableRow) && !cluster.NeedsReencoding(row)
}

// isWaitingForNameTable reports whether the erasure of row needs a table that cannot be written now.
func isWaitingForNameTable(clusterMap *cluster.Map, row *clusterpb.Extent) bool {
	if !row.HasUnreferencedNames {
		return false
	}
	_, isAllowed := repack.PlanNameTableAllocation(clusterMap, row)
	return !isAllowed
}

// measureNameTable completes the usage of tableRow, which has a table of the extent describedID.
//
// The table is referenced while that extent uses it. The two are quarantined together, and the table is deleted second.
func (c *collector) measureNameTable(ctx context.Context, tableRow *clusterpb.Extent, describedID uint64, measured *usage) error {
	measured.IsNameTable = true
	state, err := c.readDeletionState(ctx, describedID)
	described := state.Extents[describedID]
	switch {
	case described == nil || err != nil:
		return err
	case described.State == clusterpb.Extent_OPEN && !described.HasProvisionalSeal:
		measured.isUndecided = true
		return nil
	case described.NameTableId != 0 && described.NameTableId != tableRow.Id, described.State != clusterpb.Extent_OPEN && described.BlockCount == 0:
		return nil
	case described.State == clusterpb.Extent_QUARANTINED:
		measured.isUndecided = tableRow.State == clusterpb.Extent_QUARANTINED && !described.LacksNames
		return nil
	}
	if isUnused, err := c.lacksUnnamedRecords(ctx, described); isUnused || err != nil {
		return err
	}
	// The measurements of the described extent examine the names. Its time also covers a successor that it does not use yet.
	measured.referencedBytes, measured.startedMs = measured.RecordBytes, described.ErasedBeforeMs
	if described.State == clusterpb.Extent_SEALED && needsNewEncoding(tableRow, described) {
		_, err = cluster.ModifyExtent(ctx, c.Table, described, func(current *clusterpb.Extent) bool {
			current.MeasuredMs = 0
			return true
		})
	}
	return err
}

// lacksUnnamedRecords reports an output that has received none of the records for which its table was written, because they
// were unreadable or its time had ended. Its measurements never examine that table.
func (c *collector) lacksUnnamedRecords(ctx context.Context, row *clusterpb.Extent) (bool, error) {
	if row.State != clusterpb.Extent_SEALED || row.NameTableId != 0 || needsSearch(row) {
		return false, nil
	}
	errFound := errors.New("a record is unnamed")
	err := c.config.Reader.ScanExtent(ctx, row, func(entry format.RecordEntry) error {
		if _, isUnnamed := nametable.ParseReference(entry.Owner); isUnnamed {
			return errFound
		}
		return nil
	})
	if err == nil || errors.Is(err, errFound) {
		return err == nil, nil
	}
	// It is not wrapped, because damage of the extent of row says nothing about its table.
	return false, fmt.Errorf("find an unnamed record in extent %#x: %s", row.Id, err.Error())
}
