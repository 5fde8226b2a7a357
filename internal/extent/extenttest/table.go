// Package extenttest provides an in-memory extent table for the tests of packages that need no
// control group. Use it inside a testing/synctest bubble.
package extenttest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
)

// Table implements cluster.ExtentTable over the map of a drivetest.Source.
type Table struct {
	source *drivetest.Source

	mutex            sync.Mutex
	rows             map[uint64]*clusterpb.Extent
	sequence         uint64
	deadWriters      map[uint64]bool
	recoveryPointAge time.Duration
	resumed          chan struct{} // Nil unless the table is paused.
}

// NewTable returns an empty table.
func NewTable(source *drivetest.Source) *Table {
	return &Table{source: source, rows: map[uint64]*clusterpb.Extent{}, deadWriters: map[uint64]bool{}}
}

// Pause blocks all calls, as a control election does, until resume is called.
func (t *Table) Pause() (resume func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resumed = make(chan struct{})
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		close(t.resumed)
		t.resumed = nil
	}
}

// MarkWriterDead makes the open extents of a writer abandoned.
func (t *Table) MarkWriterDead(writerID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deadWriters[writerID] = true
}

// SetRecoveryPointAge sets the RecoveryPointAge of the deletion states.
func (t *Table) SetRecoveryPointAge(age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recoveryPointAge = age
}

// ReplaceSlot puts driveID into a slot in the group's next generation, and marks the slot missing in
// all extents of the group. The caller fences the group's drives first.
func (t *Table) ReplaceSlot(groupID uint32, slot int, driveID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.source.Map().Groups[groupID].CloneVT()
	group.Generation++
	group.DriveIds[slot] = driveID
	for _, row := range t.rows {
		if cluster.ExtentGroupID(row.Id) == groupID {
			row.InvalidateSlots(erasure.SlotSetOf(slot))
			row.Revision++
		}
	}
	t.source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
}

// lock waits until the table is not paused and acquires the mutex, unless it returns an error.
func (t *Table) lock(ctx context.Context) error {
	for ctx.Err() == nil {
		t.mutex.Lock()
		resumed := t.resumed
		if resumed == nil {
			return nil
		}
		t.mutex.Unlock()
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// modifyRow calls modify on a row under the mutex and returns a copy of the result.
func (t *Table) modifyRow(ctx context.Context, extentID uint64, modify func(*clusterpb.Extent) error) (*clusterpb.Extent, error) {
	if err := t.lock(ctx); err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	row := t.rows[extentID]
	if row == nil {
		return nil, cluster.ErrExtentNotFound
	}
	if err := modify(row); err != nil {
		return nil, err
	}
	return row.CloneVT(), nil
}

// AllocateExtents implements cluster.ExtentTable. It returns one extent, and takes groups in turn.
func (t *Table) AllocateExtents(ctx context.Context, request cluster.AllocationRequest) ([]*clusterpb.Extent, error) {
	if err := t.lock(ctx); err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	clusterMap := t.source.Map()
	active := slices.DeleteFunc(slices.Sorted(maps.Keys(clusterMap.Groups)), func(id uint32) bool { return clusterMap.Groups[id].State != clusterpb.Group_ACTIVE })
	permitted := slices.DeleteFunc(slices.Clone(active), func(id uint32) bool { return slices.Contains(request.AvoidedGroups, id) })
	preferred := slices.DeleteFunc(slices.Clone(permitted), func(id uint32) bool { return !slices.Contains(request.PreferredGroups, id) })
	for _, candidates := range [][]uint32{preferred, permitted, active} {
		if len(candidates) == 0 {
			continue
		}
		group := clusterMap.Groups[candidates[t.sequence%uint64(len(candidates))]]
		t.sequence++
		row := &clusterpb.Extent{Id: cluster.ExtentID(group.Id, t.sequence), Revision: 1, Epoch: clusterMap.Header.Epoch, GroupGeneration: group.Generation, WriterId: request.WriterID}
		t.rows[row.Id] = row
		return []*clusterpb.Extent{row.CloneVT()}, nil
	}
	return nil, cluster.ErrNoWritableGroup
}

// SealExtent implements cluster.ExtentTable.
func (t *Table) SealExtent(ctx context.Context, seal cluster.Seal) (*clusterpb.Extent, error) {
	return t.modifyRow(ctx, seal.ExtentID, func(row *clusterpb.Extent) error {
		if seal.ApplyTo(row, time.Now().UnixMilli()) {
			row.Revision++
		}
		return nil
	})
}

// GetExtent implements cluster.ExtentTable.
func (t *Table) GetExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	return t.modifyRow(ctx, extentID, func(*clusterpb.Extent) error { return nil })
}

// GetExtents implements cluster.ExtentTable.
func (t *Table) GetExtents(ctx context.Context, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	if err := t.lock(ctx); err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	var rows []*clusterpb.Extent
	for _, id := range extentIDs {
		if row := t.rows[id]; row != nil {
			rows = append(rows, row.CloneVT())
		}
	}
	return rows, nil
}

// ListExtents implements cluster.ExtentTable. Of the collectable extents it returns the sealed ones
// that were never measured.
func (t *Table) ListExtents(ctx context.Context, query cluster.ExtentQuery) ([]*clusterpb.Extent, error) {
	if err := t.lock(ctx); err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	var rows []*clusterpb.Extent
	for _, id := range slices.Sorted(maps.Keys(t.rows)) {
		if id > query.AfterID && len(rows) < query.Limit && slices.Contains(query.GroupIDs, cluster.ExtentGroupID(id)) && t.matchesFilter(t.rows[id], query.Filter) {
			rows = append(rows, t.rows[id].CloneVT())
		}
	}
	return rows, nil
}

func (t *Table) matchesFilter(row *clusterpb.Extent, filter cluster.ExtentFilter) bool {
	clusterMap, isSealed := t.source.Map(), row.State == clusterpb.Extent_SEALED
	switch filter {
	case cluster.AbandonedExtents:
		return row.State == clusterpb.Extent_OPEN && (t.deadWriters[row.WriterId] || cluster.NeedsSealForRepair(row) ||
			row.GroupGeneration < clusterMap.Groups[cluster.ExtentGroupID(row.Id)].Generation)
	case cluster.DegradedExtents:
		return cluster.IsRebuiltByRepair(row) && !row.MissingSlots().IsEmpty()
	case cluster.CollectableExtents:
		return isSealed && row.MeasuredMs == 0 && row.Epoch <= clusterMap.Header.CollectableEpoch
	case cluster.UnscrubbedExtents:
		return clusterMap.IsScrubDue(row, time.Now().UnixMilli())
	default:
		return true
	}
}

// IsRepairIdle implements cluster.ExtentTable.
func (t *Table) IsRepairIdle() bool { return false }

// UpdateExtent implements cluster.ExtentTable.
func (t *Table) UpdateExtent(ctx context.Context, replacement *clusterpb.Extent) (*clusterpb.Extent, error) {
	stored := replacement.CloneVT()
	stored.Revision++
	_, err := t.modifyRow(ctx, replacement.Id, func(row *clusterpb.Extent) error {
		if row.Revision != replacement.Revision {
			return cluster.ErrRevisionMismatch
		}
		t.rows[row.Id] = stored.CloneVT()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// RenewExtents implements cluster.ExtentTable, for any writer.
func (t *Table) RenewExtents(ctx context.Context, _ uint64, extentIDs []uint64) (renewed []*clusterpb.Extent, err error) {
	if err := t.lock(ctx); err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	for _, extentID := range extentIDs {
		if row := t.rows[extentID]; row.GetState() == clusterpb.Extent_SEALED {
			row.Epoch = t.source.Map().Header.Epoch
			row.Revision++
			renewed = append(renewed, row.CloneVT())
		}
	}
	return renewed, nil
}

// DeleteExtent implements cluster.ExtentTable, for a row in any state.
func (t *Table) DeleteExtent(ctx context.Context, row *clusterpb.Extent) error {
	if err := t.lock(ctx); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	delete(t.rows, row.Id)
	return nil
}

// ReportDamage implements cluster.ExtentTable.
func (t *Table) ReportDamage(extentID uint64, slots erasure.SlotSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if row := t.rows[extentID]; row != nil {
		previous := row.CloneVT()
		if t.source.Map().ApplyDamageHint(row, slots); !row.EqualVT(previous) {
			row.Revision++
		}
	}
}

// ReportGarbage implements cluster.ExtentTable.
func (t *Table) ReportGarbage(released []*clusterpb.ExtentBytes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, garbage := range released {
		if row := t.rows[garbage.ExtentId]; row != nil {
			row.GarbageBytes += garbage.Bytes
			row.Revision++
		}
	}
}

// ReadDeletionState implements cluster.ExtentTable.
func (t *Table) ReadDeletionState(ctx context.Context, groupID uint32, extentIDs []uint64) (cluster.DeletionState, error) {
	clusterMap := t.source.Map()
	if clusterMap.AreDeletionsSuspended() {
		return cluster.DeletionState{}, cluster.ErrDeletionsSuspended
	}
	rows, err := t.GetExtents(ctx, extentIDs)
	state := cluster.NewDeletionState(clusterMap.Groups[groupID], rows, clusterMap.Settings().QuarantinePeriodMs, clusterMap.Header.GetClockHistory())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state.RecoveryPointAge = t.recoveryPointAge
	return state, err
}
