package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	maxAffectedPerFinding = 20
	// lowSpaceFraction is the available share of a site's capacity below which it is reported.
	lowSpaceFraction = 0.15
	// scrubOverduePeriods is the age of the oldest unscrubbed extent, in periods, that is reported.
	scrubOverduePeriods = 2
	maxClockOffset      = 5 * time.Second
)

// findingList collects findings by kind, in the order of their first occurrence.
type findingList []adminapi.Finding

func (l *findingList) addIf(condition bool, kind findingKind, format string, arguments ...any) {
	if condition {
		l.add(kind, format, arguments...)
	}
}

func (l *findingList) add(kind findingKind, format string, arguments ...any) {
	index := slices.IndexFunc(*l, func(finding adminapi.Finding) bool { return finding.ID == kind.ID })
	if index < 0 {
		index = len(*l)
		*l = append(*l, adminapi.Finding(kind))
	}
	finding := &(*l)[index]
	finding.AffectedCount++
	if finding.AffectedCount <= maxAffectedPerFinding {
		finding.Affected = append(finding.Affected, fmt.Sprintf(format, arguments...))
	}
}

// listFindings returns the findings, critical ones first.
func (s *Snapshot) listFindings(status *adminapi.Status, nodes []adminapi.Node) []adminapi.Finding {
	findings := findingList{}
	findings.addIf(s.Status == nil, controlUnavailable, "%v", s.ControlErr)
	findings.addIf(s.AreDeletionsSuspended(), deletionsSuspended, "%s", s.Header.DeletionsSuspendedReason)
	s.addIndexFindings(&findings)
	for _, surveyed := range s.listTiers() {
		s.addQuorumFindings(&findings, surveyed)
		s.addReplicaFindings(&findings, surveyed)
	}
	if s.Status != nil {
		findings.addIf(len(s.ControlSurvey.FindUnservedSpans()) > 0, quorumAtRisk, "control: no leader reported its voters")
		findings.addIf(status.Redundancy.WritableGroups == 0, noWritableGroup, "%d groups", len(s.Groups))
		findings.addIf(!slices.ContainsFunc(s.listSortedNodes(), isLiveGateway), noGateway, "all sites")
		findings.addIf(status.Scrub.OldestSeconds > scrubOverduePeriods*status.Scrub.PeriodSeconds, scrubOverdue, "%.0f seconds", status.Scrub.OldestSeconds)
		addSiteFindings(&findings, status, nodes)
		for _, link := range s.listFailedLinks() {
			findings.add(linkDown, "%s", link)
		}
		s.addSlowSiteFindings(&findings)
		s.addSharedDeviceFindings(&findings)
		s.addGroupFindings(&findings)
		s.addSealFindings(&findings)
		s.addClockFindings(&findings)
		s.addKeyFindings(&findings)
		s.addCertificateFindings(&findings)
		s.addErasureFindings(&findings)
		s.addJobFindings(&findings)
		s.addOverdueFindings(&findings)
		s.addOutageFindings(&findings, status.Capacity)
		s.addRecoveryFindings(&findings)
	}
	s.addRecoveryLagFindings(&findings)
	s.addBucketJobFindings(&findings, status.Jobs)
	// "critical" sorts before "warning".
	slices.SortStableFunc(findings, func(a, b adminapi.Finding) int { return strings.Compare(string(a.Severity), string(b.Severity)) })
	return findings
}

func (s *Snapshot) addIndexFindings(findings *findingList) {
	findings.addIf(s.CountDanglingEntries() > 0, danglingEntries, "%d at the last audit", s.CountDanglingEntries())
	for _, span := range s.IndexSurvey.FindUnservedSpans() {
		findings.add(indexUnavailable, "%s", formatSpan(s.Map, span))
	}
	for _, span := range s.IndexSurvey.FindLostSpans() {
		findings.addIf(s.Header.IndexBootstrapped, indexLost, "%s", formatSpan(s.Map, span))
	}
	splitBlockedReasons := map[uint64]string{}
	for _, response := range s.IndexSurvey.firstResponses {
		maps.Copy(splitBlockedReasons, response.Usage.GetSplitBlockedReasons())
	}
	for _, rangeID := range slices.Sorted(maps.Keys(splitBlockedReasons)) {
		findings.add(rangeCannotSplit, "range %s: %s", adminapi.FormatID(rangeID), splitBlockedReasons[rangeID])
	}
}

func (s *Snapshot) addClockFindings(findings *findingList) {
	findings.addIf(s.Status.ClusterTimeMs == 0, clusterTimeUnknown, "control")
	clusterTime, wallTime := time.UnixMilli(s.Status.ClusterTimeMs).UTC(), time.UnixMilli(s.Status.WallTimeMs).UTC()
	findings.addIf(s.Status.ClusterTimeMs != 0 && s.Status.WallTimeMs != 0 && clusterTime.Sub(wallTime).Abs() > control.MaxClockDifference, clusterTimeDiffers,
		"the cluster time is %s, and the clocks show %s", clusterTime.Format(time.RFC3339), wallTime.Format(time.RFC3339))
	var wrongClocks []string
	for _, reported := range s.Status.Nodes {
		node := s.Nodes[reported.Id]
		offset := cluster.Duration(reported.ClockOffsetMs)
		if offset.Abs() > maxClockOffset && !node.GetDown() && node.GetState() != clusterpb.Node_REMOVED {
			wrongClocks = append(wrongClocks, fmt.Sprintf("%s: offset of %v", node.GetName(), offset.Round(time.Second)))
		}
	}
	for _, affected := range sortUnique(wrongClocks) {
		findings.add(clockWrong, "%s", affected)
	}
}

// addSiteFindings adds the findings of the sites, their nodes and their drives. SITE_DARK stands for
// the down nodes of its site.
func addSiteFindings(findings *findingList, status *adminapi.Status, nodes []adminapi.Node) {
	for _, site := range status.Sites {
		findings.addIf(site.Unavailable, siteUnavailable, "%s (%d of %d nodes up): %s", site.Name, site.NodesUp, site.NodeCount, describeClientImpact(status))
		findings.addIf(float64(site.AvailableBytes) < lowSpaceFraction*float64(site.CapacityBytes), spaceLow, "%s", site.Name)
		for _, node := range nodes {
			if node.Site == site.Name && node.State != stateRemoved {
				addNodeFindings(findings, node, site.Unavailable)
			}
		}
	}
}

func describeClientImpact(status *adminapi.Status) string {
	switch {
	case status.Index.VotersUp == 0 || status.Redundancy.MinimumMargin < 0:
		return "requests for some objects fail"
	case status.Redundancy.WritableGroups == 0:
		return "reads continue through the other sites, and PUTs get SlowDown"
	}
	return "reads and writes continue through the other sites" + formatOutageDays(status.Capacity)
}

func addNodeFindings(findings *findingList, node adminapi.Node, isSiteUnavailable bool) {
	switch {
	case node.Up || isSiteUnavailable:
	case !node.MaintenanceUntil.IsZero():
		findings.add(nodeInMaintenance, "%s", node.Name)
	case node.Unknown:
		findings.add(nodeDown, "%s (none since the control leader changed)", node.Name)
	default:
		findings.add(nodeDown, "%s", node.Name)
	}
	findings.addIf(node.StoreFailure != "", storeFailed, "%s: %s", node.Name, node.StoreFailure)
	for _, drive := range node.Drives {
		// The map keeps a replaced drive while it may hold needed shards, which other findings and the guards report.
		isReplaced := drive.SlotCount == 0 && slices.ContainsFunc(node.Drives, func(other adminapi.Drive) bool { return other.Path == drive.Path && other.State == stateActive })
		findings.addIf(drive.State == stateFailed && !isReplaced, driveFailed, "%s:%s (%s)", node.Name, drive.Path, cmp.Or(drive.Failure, "no longer reported"))
		findings.addIf(drive.State == stateRejected, driveRejected, "%s:%s (%s)", node.Name, drive.Path, drive.Failure)
		findings.addIf(drive.Online && drive.Slow, driveSlow, "%s:%s", node.Name, drive.Path)
		findings.addIf(drive.Online && drive.Full, driveFull, "%s:%s", node.Name, drive.Path)
	}
}

func (s *Snapshot) addSharedDeviceFindings(findings *findingList) {
	namesByDevice := map[device][]string{}
	for _, drive := range s.Drives {
		if drive.DeviceId != 0 && s.IsDriveUsable(drive.Id) {
			key := findDevice(s.Map, drive)
			namesByDevice[key] = append(namesByDevice[key], FormatDrive(s.Map, drive))
		}
	}
	var shared []string
	for _, names := range namesByDevice {
		if len(names) > 1 {
			shared = append(shared, strings.Join(sortUnique(names), " and "))
		}
	}
	for _, names := range sortUnique(shared) {
		findings.add(driveShared, "%s", names)
	}
}

// addGroupFindings reports no missing shard of an unavailable site, because repair waits for the site.
func (s *Snapshot) addGroupFindings(findings *findingList) {
	repairable := erasure.AllSlots(erasure.MaxWidth)
	for site, isUnavailable := range s.findKnownUnavailableSites() {
		if isUnavailable {
			repairable = repairable.OutsideSite(site)
		}
	}
	for _, groupID := range s.ListGroupIDs() {
		group := s.Groups[groupID]
		margin := NewGroupLayout(s.Map, group).computeGroupMargin(s.summaries[groupID])
		var missing erasure.SlotSet
		hasUnrecoverable, hasUnsearched := false, false
		for _, class := range s.summaries[groupID].GetClasses() {
			if cluster.IsRebuiltByRepair(class) {
				missing = missing.Union(s.selectReportedSlots(group, class))
			}
			if class.State == clusterpb.Extent_SEALED {
				// The collector assesses an undecodable extent if the index refers to a record that it cannot move out.
				awaitsSearch := class.RepackReason == clusterpb.RepackReason_UNASSESSED
				hasUnrecoverable = hasUnrecoverable || class.Unrecoverable && !awaitsSearch
				hasUnsearched = hasUnsearched || class.Unrecoverable && awaitsSearch
			}
		}
		findings.addIf(margin < 0, dataUnreadable, "group %d", groupID)
		findings.addIf(margin == 0, marginExhausted, "group %d", groupID)
		findings.addIf(hasUnrecoverable, dataUnrecoverable, "group %d", groupID)
		findings.addIf(hasUnsearched, stripesUndecodable, "group %d", groupID)
		findings.addIf(cluster.SelectSlots(group, s.IsDriveUsable).Count() < len(group.DriveIds), slotsUnassigned, "group %d", groupID)
		findings.addIf(!missing.Intersect(repairable).IsEmpty(), repairPending, "group %d", groupID)
	}
}

// addSealFindings names the down nodes for whose former drives a seal may wait, although their slots have been
// rebuilt elsewhere. The remedy of SITE_DARK also ends the waits for the nodes of its site.
func (s *Snapshot) addSealFindings(findings *findingList) {
	unavailableSites := s.findKnownUnavailableSites()
	var names []string
	for _, group := range s.Groups {
		for _, former := range group.FormerDrives {
			node := s.Nodes[s.Drives[former.DriveId].GetNodeId()]
			if s.IsDriveUsable(former.DriveId) && node.GetDown() && !unavailableSites[node.Site] && cluster.HasProvisionalSeals(s.summaries[group.Id]) {
				names = append(names, node.Name)
			}
		}
	}
	for _, name := range sortUnique(names) {
		findings.add(sealWaiting, "%s", name)
	}
}
