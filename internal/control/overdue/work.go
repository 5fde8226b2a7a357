package overdue

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	// The retries of a job may take retryIntervalCount collection intervals, and at least minRetryAllowance, which
	// is twice the longest fixed delay between two attempts.
	retryIntervalCount = 30
	minRetryAllowance  = 2 * time.Minute
	// collectionEpochCount epochs pass between the seal of an extent and its first measurement.
	collectionEpochCount = 3
	// maxRecoveryExtentAge is the longest time for which a writer keeps a recovery extent open.
	maxRecoveryExtentAge = 10 * time.Minute
	// minCollectionBytesPerSecond is the progress that is expected of collection on a drive that clients keep busy.
	minCollectionBytesPerSecond = 4 << 20
)

// Conditions is the state of the cluster against which rows are evaluated.
type Conditions struct {
	clusterMap *cluster.Map
	outage     cluster.Outage
	now        time.Time
	// The bounds of those kinds of work.
	sealBound, repairBound, collectionBound time.Duration
	retryAllowance                          time.Duration
}

// NewConditions returns the conditions at the cluster time nowMs.
func NewConditions(clusterMap *cluster.Map, summaries map[uint32]*clusterpb.GroupSummary, nowMs int64) *Conditions {
	driveBytes := map[uint64]uint64{}
	var maxDriveBytes uint64
	for _, group := range clusterMap.Groups {
		slotBytes := cluster.CountSlotBlocks(summaries[group.Id]) * drive.BlockSize
		for _, driveID := range group.DriveIds {
			driveBytes[driveID] += slotBytes
			maxDriveBytes = max(maxDriveBytes, driveBytes[driveID])
		}
	}
	settings := clusterMap.Settings()
	c := &Conditions{clusterMap: clusterMap, outage: clusterMap.FindOutage(), now: time.UnixMilli(nowMs)}
	c.retryAllowance = max(cluster.Duration(retryIntervalCount*settings.CollectionIntervalMs), minRetryAllowance)
	// A writer without a replacement keeps its extent for twice extent_max_age.
	c.sealBound = cluster.Duration(2*settings.ExtentMaxAgeMs+settings.WriterLeaseMs+collectionEpochCount*settings.EpochIntervalMs) + c.retryAllowance
	c.repairBound = cluster.ComputeRewriteDeadline(clusterpb.RepackReason_REENCODE, settings) + c.retryAllowance
	// Every open extent holds back the collectable epoch, and an extent can wait for all others on its drives.
	c.collectionBound = c.sealBound + time.Duration(maxDriveBytes/minCollectionBytesPerSecond)*time.Second
	return c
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

// findBound reports whether row awaits work of that kind which can proceed, and how long it may wait. Each reason for
// which work cannot proceed has a finding of its own.
func (g groupConditions) findBound(kind controlpb.OverdueWork_Kind, row *clusterpb.Extent) (bound time.Duration, isNeeded bool) {
	switch kind {
	case controlpb.OverdueWork_SEAL:
		bound = g.sealBound
		if cluster.IsRecoveryExtent(row.Id) { // Its writer does not follow extent_max_age.
			bound += maxRecoveryExtentAge
		}
		return bound, row.State == clusterpb.Extent_OPEN && !row.IsSpare && !g.hasAbsentDrive
	case controlpb.OverdueWork_REPAIR:
		return g.repairBound, g.needsRepair(row)
	case controlpb.OverdueWork_COLLECTION:
		return g.collectionBound, g.needsCollection(row)
	default:
		return cluster.ComputeRewriteDeadline(row.RepackReason, g.clusterMap.Settings()) + g.retryAllowance, g.needsRewrite(row)
	}
}

func (g groupConditions) needsRepair(row *clusterpb.Extent) bool {
	return cluster.IsSealedData(row) && !row.Unrecoverable && !row.UnrepairedSlots().Intersect(g.online).IsEmpty() &&
		erasure.Geometry(row.Geometry).IsDecodable(g.online.Subtract(row.MissingSlots()))
}

// needsCollection ignores the collectable epoch, because that can stall the collector unreported.
func (g groupConditions) needsCollection(row *clusterpb.Extent) bool {
	settings := g.clusterMap.Settings()
	switch {
	case g.clusterMap.AreDeletionsSuspended() || row.Unrecoverable:
		return false
	case row.State == clusterpb.Extent_QUARANTINED:
		period := max(cluster.Duration(settings.QuarantinePeriodMs), cluster.MaxRecoveryPointAge, g.clusterMap.ComputeHeldPeriod(g.now))
		return g.clusterMap.Header.ClockHistory.HasElapsed(time.UnixMilli(row.QuarantinedMs), g.now, period)
	default:
		isDue := g.now.UnixMilli()-row.MeasuredMs >= settings.AuditPeriodMs
		return row.State == clusterpb.Extent_SEALED && !cluster.IsRecoveryExtent(row.Id) && isDue
	}
}

// needsRewrite omits merges, which may wait for a partner, and erasures, which have a finding of their own.
func (g groupConditions) needsRewrite(row *clusterpb.Extent) bool {
	_, isOutage := g.outage.GetSite()
	if row.State != clusterpb.Extent_SEALED || row.Unrecoverable || isOutage || g.clusterMap.AreDeletionsSuspended() {
		return false
	}
	if row.RepackReason == clusterpb.RepackReason_PACK { // A partly filled output waits for twice repack_age.
		return g.now.UnixMilli()-row.SealedMs >= 2*g.clusterMap.Settings().RepackAgeMs
	}
	return row.RepackReason == clusterpb.RepackReason_REENCODE || row.RepackReason == clusterpb.RepackReason_COMPACT
}
