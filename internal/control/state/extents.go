package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// ReadExtent returns the row of extentID, or nil.
func ReadExtent(reader Reader, extentID uint64) (*clusterpb.Extent, error) {
	row := &clusterpb.Extent{}
	if found, err := readRow(reader, buildKey(prefixExtent, extentID), row); !found {
		return nil, err
	}
	return row, nil
}

func (m *Machine) allocateExtents(writer Writer, allocation *controlpb.Allocation, nowMs int64) (*controlpb.Result, error) {
	kind := cluster.ExtentKind(allocation.Kind)
	if kind > cluster.CatalogExtent {
		return reject(controlpb.Result_INVALID, "extent kind is %d, expected at most %d", kind, cluster.CatalogExtent), nil
	}
	result := &controlpb.Result{}
	for _, groupID := range allocation.GroupIds {
		group := m.workingMap.Groups[groupID]
		if group == nil || !cluster.AcceptsExtents(group) {
			continue
		}
		m.counters.LastExtentSequence++
		row := &clusterpb.Extent{
			Id:              kind.MakeExtentID(groupID, m.counters.LastExtentSequence),
			Epoch:           m.workingMap.Header.Epoch,
			GroupGeneration: group.Generation,
			WriterId:        allocation.WriterId,
			IsSpare:         allocation.IsSpare && kind != cluster.ObjectExtent,
		}
		if m.workingMap.HasErasurePeriod() && m.workingMap.StoredVersion() >= release.Release030 {
			row.ErasedBeforeMs = min(nowMs, cmp.Or(allocation.OldestDataMs, nowMs))
		}
		if m.workingMap.StoredVersion() >= release.Release040 {
			row.ReservedBytes = allocation.OutputBytes
		}
		if err := m.storeExtent(writer, nil, row); err != nil {
			return nil, err
		}
		// An earlier sweep may have reported the group as erased. A new version of the group voids that report.
		if allocation.OldestDataMs != 0 && m.workingMap.IsErasureDue(row, nowMs) {
			if err := m.storeMapChange(writer, &clusterpb.MapUpdate{Groups: []*clusterpb.Group{group.CloneVT()}}); err != nil {
				return nil, err
			}
		}
		result.Extents = append(result.Extents, row)
	}
	if len(result.Extents) == 0 {
		return reject(controlpb.Result_NO_WRITABLE_GROUP, "of %d groups", len(m.workingMap.Groups)), nil
	}
	return result, nil
}

func (m *Machine) sealExtent(writer Writer, seal *clusterpb.Extent, nowMs int64) (*controlpb.Result, error) {
	previous, err := ReadExtent(writer, seal.Id)
	if previous == nil {
		return rejectAbsentExtent(seal.Id), err
	}
	next := previous.CloneVT()
	shape := cluster.Seal{Geometry: seal.Geometry, BlockCount: seal.BlockCount, MissingSlots: seal.MissingSlots(), IsProvisional: seal.HasProvisionalSeal}
	shape.MayBeLost = seal.Unrecoverable
	if m.workingMap.StoredVersion() >= release.SkippedShards {
		shape.SkippedShards = seal.SkippedShards
	}
	if !shape.ApplyTo(next, nowMs) {
		return &controlpb.Result{Extents: []*clusterpb.Extent{previous}}, nil
	}
	if seal.BlockCount > 0 {
		geometry := erasure.Geometry(seal.Geometry)
		width := len(m.workingMap.Groups[cluster.ExtentGroupID(seal.Id)].DriveIds)
		if geometry.Validate() != nil || geometry.Width() != width {
			return reject(controlpb.Result_INVALID, "extent %016x: geometry %#x is not valid for width %d", seal.Id, seal.Geometry, width), nil
		}
	}
	return &controlpb.Result{Extents: []*clusterpb.Extent{next}}, m.storeExtent(writer, previous, next)
}

func (m *Machine) updateExtent(writer Writer, next *clusterpb.Extent, nowMs int64) (*controlpb.Result, error) {
	previous, err := ReadExtent(writer, next.Id)
	switch {
	case previous == nil:
		return rejectAbsentExtent(next.Id), err
	case previous.Revision != next.Revision:
		return reject(controlpb.Result_REVISION_MISMATCH, "extent %016x has revision %d, expected %d", next.Id, previous.Revision, next.Revision), nil
	case previous.HasProvisionalSeal && isRepairResult(previous, next):
	case previous.HasProvisionalSeal && m.workingMap.IsScrubbable(previous) && isScrubResult(previous, next):
	case previous.State == clusterpb.Extent_OPEN || next.State < clusterpb.Extent_SEALED || next.State > clusterpb.Extent_QUARANTINED:
		return reject(controlpb.Result_INVALID, "extent %016x cannot be updated from state %s to %s", next.Id, previous.State, next.State), nil
	case next.State > previous.State && m.areDeletionsSuspended() && !m.isFreed(next):
		return m.rejectSuspendedDeletion(next.Id), nil
	case next.Epoch != previous.Epoch || next.Geometry != previous.Geometry || next.BlockCount != previous.BlockCount:
		return reject(controlpb.Result_INVALID, "the update of extent %016x changes its epoch, geometry or block count", next.Id), nil
	}
	if next.State == clusterpb.Extent_QUARANTINED && next.QuarantinedMs == 0 {
		next.QuarantinedMs = nowMs
	}
	m.recordProgress(previous, next)
	return &controlpb.Result{Extents: []*clusterpb.Extent{next}}, m.storeExtent(writer, previous, next)
}

// isFreed reports whether row has no slot that a suspension of deletions could keep. A recovery quarantines such an extent.
func (m *Machine) isFreed(row *clusterpb.Extent) bool {
	return m.workingMap.StoredVersion() >= release.FreedQuarantines && row.BlockCount > 0 && erasure.Geometry(row.Geometry).Slots().Subtract(row.MissingSlots()).IsEmpty()
}

// isRepairResult reports whether next differs from previous at most by rebuilt or salvaged slots, and by the copy of a move.
func isRepairResult(previous, next *clusterpb.Extent) bool {
	repaired := previous.CloneVT()
	repaired.SetMissingSlots(previous.MissingSlots().Intersect(next.MissingSlots()))
	repaired.SalvagedShards = next.SalvagedShards
	repaired.CopiedMoveId, repaired.IsCopySalvaged = next.CopiedMoveId, next.IsCopySalvaged
	return repaired.EqualVT(next)
}

// isScrubResult reports whether next differs from previous at most by damaged or salvaged slots, wrong parity and the time of the scrub.
func isScrubResult(previous, next *clusterpb.Extent) bool {
	scrubbed := previous.CloneVT()
	scrubbed.InvalidateSlots(next.MissingSlots().Intersect(next.UntrustedSlots()))
	scrubbed.HasWrongParity = previous.HasWrongParity || next.HasWrongParity
	scrubbed.ScrubbedMs, scrubbed.DamageReports = next.ScrubbedMs, next.DamageReports
	scrubbed.SalvagedShards = next.SalvagedShards
	return scrubbed.EqualVT(next)
}

func (m *Machine) deleteExtent(writer Writer, extentID uint64, expectedQuarantinedMs int64) (*controlpb.Result, error) {
	previous, err := ReadExtent(writer, extentID)
	if previous == nil {
		return &controlpb.Result{}, err
	}
	if previous.State != clusterpb.Extent_QUARANTINED {
		return reject(controlpb.Result_INVALID, "extent %016x has state %s, expected QUARANTINED", extentID, previous.State), nil
	}
	// A collector that was paused after its proof must not end a later quarantine of the same extent.
	if expectedQuarantinedMs != 0 && previous.QuarantinedMs != expectedQuarantinedMs {
		return reject(controlpb.Result_REVISION_MISMATCH, "extent %016x has quarantined_ms %d, expected %d", extentID, previous.QuarantinedMs, expectedQuarantinedMs), nil
	}
	if m.areDeletionsSuspended() {
		return m.rejectSuspendedDeletion(extentID), nil
	}
	return &controlpb.Result{}, m.storeExtent(writer, previous, nil)
}

func rejectAbsentExtent(extentID uint64) *controlpb.Result {
	return reject(controlpb.Result_EXTENT_NOT_FOUND, "extent %016x", extentID)
}

func (m *Machine) applyHints(writer Writer, hints *controlpb.Hints) error {
	modifyExtent := func(extentID uint64, isDamage bool, modify func(*clusterpb.Extent)) error {
		previous, err := ReadExtent(writer, extentID)
		if previous == nil || previous.State == clusterpb.Extent_QUARANTINED && (!isDamage || !m.workingMap.IsScrubbable(previous)) {
			return err
		}
		next := previous.CloneVT()
		modify(next)
		if maskMissingSlots(next); next.EqualVT(previous) {
			return nil
		}
		return m.storeExtent(writer, previous, next)
	}
	for _, garbage := range hints.Garbage {
		if err := modifyExtent(garbage.ExtentId, false, func(row *clusterpb.Extent) { row.GarbageBytes += garbage.Bytes }); err != nil {
			return err
		}
	}
	for _, damage := range hints.Damage {
		err := modifyExtent(damage.ExtentId, true, func(row *clusterpb.Extent) { m.workingMap.ApplyDamageHint(row, damage.Slots()) })
		if err != nil {
			return err
		}
	}
	return nil
}

// markReplacedSlots rewrites every extent of a group whose drives change. Each row gets a new
// revision, so a repair that wrote to a replaced drive cannot record its result.
func (m *Machine) markReplacedSlots(writer Writer, previousGroup, nextGroup *clusterpb.Group) error {
	var replaced, moved erasure.SlotSet
	for slot, driveID := range nextGroup.DriveIds {
		if driveID != previousGroup.DriveIds[slot] {
			replaced = replaced.With(slot)
		}
	}
	move := previousGroup.Move
	if move != nil && nextGroup.DriveIds[move.Slot] == move.DestinationDriveId {
		moved = moved.With(int(move.Slot))
	}
	return scanGroup(writer, nextGroup.Id, 0, func(previous *clusterpb.Extent) error {
		next := previous.CloneVT()
		next.InvalidateSlots(replaced)
		if move != nil && previous.CopiedMoveId == move.Id && !previous.IsCopySalvaged {
			next.SetMissingSlots(next.MissingSlots().Subtract(moved))
		}
		next.CopiedMoveId, next.IsCopySalvaged = 0, false
		return m.storeExtent(writer, previous, next)
	})
}

// scanGroup visits the group's extents whose IDs are above afterID, in ID order.
func scanGroup(reader Reader, groupID uint32, afterID uint64, visit func(*clusterpb.Extent) error) error {
	span := buildPrefixSpan(prefixExtent)
	span.Start = buildKey(prefixExtent, max(cluster.ExtentID(groupID, 0), afterID+1))
	span.End = buildKey(prefixExtent, cluster.ExtentID(groupID+1, 0))
	if bytes.Compare(span.Start, span.End) >= 0 {
		return nil
	}
	return reader.Scan(span, func(key, value []byte) error {
		row := &clusterpb.Extent{}
		if err := row.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode control row %x: %w", key, err)
		}
		return visit(row)
	})
}

// maskMissingSlots clears the missing bits of the slots in which a sealed extent has no blocks.
func maskMissingSlots(row *clusterpb.Extent) {
	switch {
	case row.State == clusterpb.Extent_OPEN && !row.HasProvisionalSeal:
	case row.BlockCount == 0:
		row.SetMissingSlots(erasure.SlotSet{})
	default:
		row.SetMissingSlots(row.MissingSlots().Intersect(erasure.Geometry(row.Geometry).Slots()))
	}
}

// storeExtent replaces a row, with its index entries and its share of the summary, and sets the
// revision of next. previous is nil for a new row, and next is nil for a deletion.
func (m *Machine) storeExtent(writer Writer, previous, next *clusterpb.Extent) error {
	var previousKeys, nextKeys [][]byte
	if previous != nil {
		previousKeys = listWorkKeys(previous)
		m.addToSummary(previous, -1)
	}
	if next != nil {
		next.Revision = previous.GetRevision() + 1
		maskMissingSlots(next)
		cluster.KeepDamageReports(next, next.MissingSlots())
		nextKeys = listWorkKeys(next)
		m.addToSummary(next, 1)
	}
	for _, key := range previousKeys {
		if !containsKey(nextKeys, key) {
			writer.Delete(key)
		}
	}
	for _, key := range nextKeys {
		if !containsKey(previousKeys, key) {
			writer.Set(key, nil)
		}
	}
	if next == nil {
		writer.Delete(buildKey(prefixExtent, previous.Id))
		return nil
	}
	return writeRow(writer, buildKey(prefixExtent, next.Id), next)
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
