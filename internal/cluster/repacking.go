package cluster

import (
	"cmp"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// IsWideGroup reports whether group holds only repacked extents.
func IsWideGroup(group *clusterpb.Group) bool { return len(group.DriveIds) > erasure.MaxIngestWidth }

// IsUrgent reports whether an extent with that reason is due at once, and not at the age repack_age.
func IsUrgent(reason clusterpb.RepackReason) bool { return reason >= clusterpb.RepackReason_REENCODE }

// FindRepackWidth returns the width of the groups into which extents are repacked: the setting
// repack_group_width if such a group exists, and otherwise the largest width.
func (m *Map) FindRepackWidth() (width int) {
	for _, group := range m.Groups {
		if len(group.DriveIds) == int(m.Settings().GetRepackGroupWidth()) {
			return len(group.DriveIds)
		}
		width = max(width, len(group.DriveIds))
	}
	return width
}

// FindFullSlots returns the slots of group whose drives are online and have only their reserve free.
func (m *Map) FindFullSlots(group *clusterpb.Group) erasure.SlotSet {
	return SelectSlots(group, func(driveID uint64) bool { return m.Drives[driveID].GetFull() && m.IsDriveOnline(driveID) })
}

// CountRepackBacklog returns the object bytes and the extents of a group that will be rewritten when they are
// due. It omits those that would only be merged. summary may be nil.
func CountRepackBacklog(summary *clusterpb.GroupSummary) (byteCount, extentCount uint64) {
	for _, class := range summary.GetClasses() {
		if IsSealedData(class) && !class.Unrecoverable && class.RepackReason >= clusterpb.RepackReason_PACK {
			byteCount += class.RecordBytes - min(class.GarbageBytes, class.RecordBytes)
			extentCount += class.ExtentCount
		}
	}
	return byteCount, extentCount
}

// CountIngestGroups returns the number of groups that are not wide.
func (m *Map) CountIngestGroups() (groupCount int) {
	for _, group := range m.Groups {
		if !IsWideGroup(group) {
			groupCount++
		}
	}
	return groupCount
}

// repackDeadline is the time within which a backlog of packing or compaction is rewritten.
const repackDeadline = 7 * 24 * time.Hour

// ComputeRewriteDeadline returns the time within which the extents that are due for reason are rewritten.
func ComputeRewriteDeadline(reason clusterpb.RepackReason, settings *clusterpb.Settings) time.Duration {
	switch reason {
	case clusterpb.RepackReason_REENCODE:
		return Duration(cmp.Or(settings.RebuildDeadlineMs, DefaultRebuildDeadlineMs))
	case clusterpb.RepackReason_ERASE:
		return Duration(max(settings.ErasurePeriodMs-ComputeErasureCycleMs(settings)-computeErasureDelayMs(settings), settings.CollectionIntervalMs))
	default:
		return repackDeadline
	}
}
