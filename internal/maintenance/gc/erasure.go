package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance"
)

const (
	// rowsPerInterval paces the sweeps of a group whose erasure is due: each reads all its rows from control.
	rowsPerInterval = 100
	// The first sweeps of the groups take one collection interval for every nodesPerFirstSweepInterval nodes,
	// and at most erasure_period divided by firstSweepPeriodDivisor.
	nodesPerFirstSweepInterval = 16
	firstSweepPeriodDivisor    = 1000
)

// groupErasure is what the last sweep of a group has found.
type groupErasure struct {
	erasedBeforeMs int64
	mapVersion     uint64
	// remainingIntervals precede the next sweep on behalf of an erasure.
	remainingIntervals int
}

// advanceErasureSchedule counts one collection interval, and reports whether erasure needs a sweep of the group.
func (s *sweeper) advanceErasureSchedule(clusterMap *cluster.Map, groupID uint32, now time.Time) bool {
	erasure := s.erasures[groupID]
	if erasure == nil {
		periodMs := computeFirstSweepPeriodMs(clusterMap, s.Clock.Now().UnixMilli())
		return clusterMap.HasErasurePeriod() && maintenance.IsDue(uint64(groupID), periodMs, s.previousRound.UnixMilli(), now.UnixMilli())
	}
	erasure.remainingIntervals--
	nowMs := s.Clock.Now().UnixMilli()
	isDue := cluster.DiscardFutureTime(erasure.erasedBeforeMs, nowMs) < clusterMap.ComputeErasureCutoff(nowMs)
	return erasure.remainingIntervals < 0 && (isDue || clusterMap.Groups[groupID].ModifiedVersion > erasure.mapVersion)
}

// computeFirstSweepPeriodMs returns the time within which a new maintainer sweeps a group. A sweep connects to all
// nodes of the group, so a large cluster spreads them after a start or an outage. A recent erasure request does not wait.
func computeFirstSweepPeriodMs(clusterMap *cluster.Map, nowMs int64) int64 {
	settings := clusterMap.Settings()
	intervalCount := min(len(clusterMap.Nodes)/nodesPerFirstSweepInterval, intervalsPerSweep)
	periodMs := min(int64(intervalCount)*settings.CollectionIntervalMs, settings.ErasurePeriodMs/firstSweepPeriodDivisor)
	if clusterMap.Header.ErasureRequestedMs > nowMs-periodMs {
		return 0
	}
	return periodMs
}

// measureDueExtents measures those of rows whose erasure is due. That proves an extent free of garbage, or
// has the repacker rewrite it. Garbage hints play no part, because they can be lost.
func (s *sweeper) measureDueExtents(ctx context.Context, rows []*clusterpb.Extent) error {
	clusterMap := s.Source.Map()
	return s.collectRows(ctx, func(collect func(*clusterpb.Extent) error) error {
		for _, row := range rows {
			isMeasurable := row.State == clusterpb.Extent_SEALED && row.Epoch <= clusterMap.Header.CollectableEpoch && !cluster.IsRecoveryExtent(row.Id)
			if !isMeasurable || !clusterMap.IsErasureDue(row, s.Clock.Now().UnixMilli()) || isWaitingForNameTable(clusterMap, row) {
				continue
			}
			if err := collect(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// countUntrimmedFiles counts the blockCounts that exceed the final seal of row. No measurement covers those blocks, which
// remain until the scrubber trims them. An extent that was never measured is still dated by its allocation.
// An empty extent is never trimmed, and its own report lasts until its files are deleted.
func countUntrimmedFiles(row *clusterpb.Extent, blockCounts []uint32, collectableEpoch uint64) (fileCount int) {
	if row.BlockCount == 0 || row.State == clusterpb.Extent_OPEN || row.HasProvisionalSeal || row.Epoch > collectableEpoch || cluster.IsRecoveryExtent(row.Id) {
		return 0
	}
	for _, blockCount := range blockCounts {
		if blockCount > row.BlockCount {
			fileCount++
		}
	}
	return fileCount
}

// reportErasure publishes the result of a sweep that has read all rows of a group.
func (s *sweeper) reportErasure(groupID uint32, rows []*clusterpb.Extent, files maintenance.FileSweep) {
	clusterMap := s.Source.Map()
	if !clusterMap.HasErasurePeriod() {
		return
	}
	erasure := &groupErasure{erasedBeforeMs: files.StartMs, mapVersion: files.Map.Version, remainingIntervals: len(rows) / rowsPerInterval}
	s.erasures[groupID] = erasure
	for _, report := range []*clusterpb.ErasureReport{
		files.BuildReport(clusterpb.ErasureReport_STRAY_FILES, groupID, clusterMap.Settings()),
		s.buildExtentReport(clusterpb.ErasureReport_EXTENTS, groupID, rows, files.StartMs),
		s.buildExtentReport(clusterpb.ErasureReport_RECOVERY_EXTENTS, groupID, rows, files.StartMs),
	} {
		erasure.erasedBeforeMs = min(erasure.erasedBeforeMs, report.ErasedBeforeMs)
		s.config.ErasureReports.Publish(report)
	}
}

func (s *sweeper) buildExtentReport(kind clusterpb.ErasureReport_Kind, groupID uint32, rows []*clusterpb.Extent, startMs int64) *clusterpb.ErasureReport {
	clusterMap := s.Source.Map()
	periodMs := clusterMap.ComputeLocationErasurePeriodMs()
	report := &clusterpb.ErasureReport{Kind: kind, GroupId: groupID, ErasedBeforeMs: startMs, DeadlineMs: startMs + periodMs}
	dueCounts, outage := map[string]int{}, clusterMap.FindOutage()
	for _, row := range rows {
		if cluster.IsRecoveryExtent(row.Id) != (kind == clusterpb.ErasureReport_RECOVERY_EXTENTS) {
			continue
		}
		erasedBeforeMs := cluster.DiscardFutureTime(row.ErasedBeforeMs, s.Clock.Now().UnixMilli())
		report.ErasedBeforeMs = min(report.ErasedBeforeMs, erasedBeforeMs)
		if erasedBeforeMs == 0 { // The period of an extent from before the upgrade begins with this process.
			report.DeadlineMs = min(report.DeadlineMs, s.firstSweepMs+periodMs)
		} else {
			report.DeadlineMs = min(report.DeadlineMs, erasedBeforeMs+periodMs)
		}
		if clusterMap.IsErasureDue(row, startMs) {
			dueCounts[describeErasureStep(row, clusterMap, outage)]++
		}
	}
	var details []string
	for _, step := range slices.Sorted(maps.Keys(dueCounts)) {
		details = append(details, fmt.Sprintf("%d %s", dueCounts[step], step))
	}
	report.Detail = strings.Join(details, ", ")
	return report
}

func describeErasureStep(row *clusterpb.Extent, clusterMap *cluster.Map, outage cluster.Outage) string {
	_, mayRewrite := outage.ChooseOutputGeometry(erasure.Geometry(row.Geometry))
	switch {
	case row.HasProvisionalSeal:
		return "to seal once absent drives are back or removed"
	case row.State == clusterpb.Extent_OPEN:
		return "open"
	case row.State == clusterpb.Extent_QUARANTINED:
		return "in quarantine"
	case cluster.IsRecoveryExtent(row.Id):
		return "retained"
	case row.Unrecoverable:
		return "undecodable"
	case row.LacksNames:
		return "to find in the index"
	case (cluster.IsUrgent(row.RepackReason) || row.HasUnreferencedNames) && !mayRewrite:
		site, _ := outage.GetSite()
		return fmt.Sprintf("to rewrite once site %s is back or replaced", clusterMap.Header.Sites[site].Name)
	case cluster.IsUrgent(row.RepackReason):
		return "to rewrite"
	case row.HasUnreferencedNames:
		return "to get a new name table"
	default:
		return "to measure"
	}
}
