package health

import (
	"cmp"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// addOverdueFindings reports the control leader's scan of the extent table. A late erasure has the same finding
// for extents as for the locations outside that table.
func (s *Snapshot) addOverdueFindings(findings *findingList) {
	for _, total := range s.Status.OverdueWork {
		work := cluster.Work(total.Work)
		kind := workOverdue
		if work == cluster.ErasureWork {
			kind = erasureOverdue
		}
		var maintainerName string
		if group := s.Groups[cluster.ExtentGroupID(total.OldestExtentId)]; group != nil {
			maintainerName = s.Nodes[s.GroupMaintainer(group)].GetName()
		}
		findings.add(kind, "%s: %d extents exceed %v; extent %s, maintained by %s, has waited %v",
			work, total.ExtentCount, cluster.Duration(total.BoundMs).Round(time.Second),
			adminapi.FormatID(total.OldestExtentId), cmp.Or(maintainerName, "no node"), cluster.Duration(total.OldestAgeMs).Round(time.Second))
	}
}

// isErasureReportOverdue judges the locations outside the extent table. report may be nil.
func (s *Snapshot) isErasureReportOverdue(report *clusterpb.ErasureReport) bool {
	nowMs := s.Now.UnixMilli()
	if report.GetDeadlineMs() == 0 || report.DeadlineMs >= nowMs {
		return false
	}
	switch report.Kind {
	case clusterpb.ErasureReport_EXTENTS, clusterpb.ErasureReport_RECOVERY_EXTENTS:
		return false
	case clusterpb.ErasureReport_INDEX_STORE:
		return nowMs-s.FindBoundStartMs(cluster.ErasureWork, nowMs) > s.Settings().ErasurePeriodMs
	default:
		return true
	}
}
