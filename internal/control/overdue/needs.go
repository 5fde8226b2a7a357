package overdue

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// Conditions is the state of the cluster against which rows are judged.
type Conditions struct {
	clusterMap *cluster.Map
	nowMs      int64
	boundsMs   [cluster.WorkCount]int64
	// canRewrite is set if some group has all the drives that the output of a rewrite needs.
	canRewrite bool
}

// NewConditions returns the conditions at the cluster time nowMs.
func NewConditions(clusterMap *cluster.Map, summaries map[uint32]*clusterpb.GroupSummary, nowMs int64) *Conditions {
	c := &Conditions{clusterMap: clusterMap, nowMs: nowMs}
	driveBytes := map[uint64]uint64{}
	var maxDriveBytes uint64
	for _, group := range clusterMap.Groups {
		slotBytes := cluster.CountSlotBlocks(summaries[group.Id]) * drive.BlockSize
		for _, driveID := range group.DriveIds {
			driveBytes[driveID] += slotBytes
			maxDriveBytes = max(maxDriveBytes, driveBytes[driveID])
		}
		c.canRewrite = c.canRewrite || clusterMap.FindOnlineSlots(group).Count() == len(group.DriveIds)
	}
	for work := range cluster.WorkCount {
		c.boundsMs[work] = cluster.ComputeWorkBoundMs(work, clusterMap.Settings(), maxDriveBytes)
	}
	return c
}

// getBoundMs returns the bound of work for row. The writers of recovery extents do not follow extent_max_age.
func (c *Conditions) getBoundMs(work cluster.Work, row *clusterpb.Extent) int64 {
	if work == cluster.SealWork && cluster.IsRecoveryExtent(row.Id) && !row.HasProvisionalSeal {
		return c.boundsMs[work] + cluster.MaxRecoveryExtentAge.Milliseconds()
	}
	return c.boundsMs[work]
}

// groupConditions adds the state of one group's drives.
type groupConditions struct {
	*Conditions
	online erasure.SlotSet
	// hasAbsentDrive is set if a current drive is offline, or a former one that may return. A seal may wait for either.
	hasAbsentDrive bool
}

func (c *Conditions) describeGroup(group *clusterpb.Group) groupConditions {
	g := groupConditions{Conditions: c, online: c.clusterMap.FindOnlineSlots(group)}
	g.hasAbsentDrive = g.online.Count() < len(group.DriveIds)
	for _, former := range group.FormerDrives {
		g.hasAbsentDrive = g.hasAbsentDrive || c.clusterMap.IsDriveUsable(former.DriveId) && !c.clusterMap.IsDriveOnline(former.DriveId)
	}
	return g
}

// findNeed reports whether row awaits work that can proceed, and since which cluster time; sinceMs is zero if the
// row does not record it. Each reason for which work cannot proceed has a health finding of its own.
func (g groupConditions) findNeed(work cluster.Work, row *clusterpb.Extent) (sinceMs int64, isNeeded bool) {
	switch work {
	case cluster.SealWork:
		return 0, row.State == clusterpb.Extent_OPEN && (!row.HasProvisionalSeal || !g.hasAbsentDrive)
	case cluster.ScrubWork:
		return cluster.FindVerifiedMs(row), g.clusterMap.IsScrubbable(row)
	case cluster.RepairWork:
		return 0, g.needsRepair(row)
	case cluster.CollectionWork:
		return 0, g.needsCollection(row)
	default:
		return row.ErasedBeforeMs, true
	}
}

func (g groupConditions) needsRepair(row *clusterpb.Extent) bool {
	missing := row.MissingSlots()
	return cluster.IsSealedData(row) && !row.Unrecoverable && !missing.Intersect(g.online).IsEmpty() &&
		erasure.Geometry(row.Geometry).IsDecodable(g.online.Subtract(missing))
}

// needsCollection ignores the collectable epoch and free space, because either can stall the collector unreported.
func (g groupConditions) needsCollection(row *clusterpb.Extent) bool {
	settings := g.clusterMap.Settings()
	switch {
	case g.clusterMap.AreDeletionsSuspended() || row.Unrecoverable:
		return false
	case row.State == clusterpb.Extent_QUARANTINED:
		return g.hasElapsed(row.QuarantinedMs, settings.QuarantinePeriodMs)
	case row.State == clusterpb.Extent_OPEN || cluster.IsRecoveryExtent(row.Id):
		return false
	}
	isSparse := row.RecordBytes > 0 && row.GarbageBytes*100 >= row.RecordBytes*uint64(settings.CompactionGarbagePercent)
	needsRewrite := isSparse || cluster.IsUrgent(row.RepackReason) || cluster.NeedsReencoding(row)
	return g.hasElapsed(row.MeasuredMs, settings.AuditPeriodMs) || needsRewrite && g.canRewrite
}

func (c *Conditions) hasElapsed(startMs, periodMs int64) bool {
	return c.nowMs-cluster.DiscardFutureTime(startMs, c.nowMs+periodMs) >= periodMs
}
