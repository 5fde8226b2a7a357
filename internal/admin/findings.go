package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
)

const (
	maxAffectedPerFinding = 20
	quorumSize            = placement.VoterCount/2 + 1
	// lowSpaceFraction is the available share of a site's capacity below which it is reported.
	lowSpaceFraction = 0.15
	// scrubOverduePeriods is the age of the oldest unscrubbed extent, in periods, that is reported.
	scrubOverduePeriods = 2
)

// findingKind is the constant part of a finding. docs/operations.md lists the IDs.
type findingKind struct {
	id              string
	severity        adminapi.Severity
	summary, remedy string
}

const critical, warning = adminapi.SeverityCritical, adminapi.SeverityWarning

// The kinds of findings. They are never modified.
var (
	controlUnavailable = findingKind{"CONTROL_UNAVAILABLE", critical, "no control leader answers; this report comes from a cached map",
		"Restore five of the nine control voters. If exactly five run and one has restarted, see 'tristore admin attest --help'."}
	indexUnavailable = findingKind{"INDEX_UNAVAILABLE", critical, "index ranges have no quorum",
		"Restore five of the nine voters of each range. If exactly five run and one has restarted, see 'tristore admin attest --help'."}
	quorumAtRisk = findingKind{"QUORUM_AT_RISK", critical, "voter sets lose their quorum with one more failure",
		"Restore the nodes that are down, or add nodes with the index and control roles to their sites."}
	dataUnreadable = findingKind{"DATA_UNREADABLE", critical, "placement groups have too few shards online",
		"Bring the offline nodes and drives back; do not remove them. 'tristore admin damaged' lists the objects."}
	dataUnrecoverable = findingKind{"DATA_UNRECOVERABLE", critical, "placement groups have stripes that repair cannot decode",
		"'tristore admin damaged' lists the objects. Upload them again or delete them."}
	marginExhausted = findingKind{"MARGIN_EXHAUSTED", critical, "placement groups become unreadable with one more drive loss",
		"Stop nothing. Restore offline nodes, and raise repair_bytes_per_second if it is set."}
	noWritableGroup = findingKind{"NO_WRITABLE_GROUP", critical, "no placement group accepts writes",
		"Restore offline nodes, free or add space, or wait for a new cluster's storage nodes to start."}

	siteDark = findingKind{"SITE_DARK", warning, "sites have most of their nodes down and are not rebuilt",
		"Restore the site. If it will not return, add its new nodes and run 'tristore admin site-lost'."}
	nodeDown = findingKind{"NODE_DOWN", warning, "nodes send no heartbeats",
		"Restart them. Their drives are rebuilt after rebuild_delay, or at once after 'tristore admin remove'."}
	storeFailed = findingKind{"STORE_FAILED", warning, "nodes cannot use their index drive",
		"Replace the index drive with an empty one and restart the node."}
	voterDown = findingKind{"VOTER_DOWN", warning, "voter sets have fewer than nine live voters",
		"A spare in the same site replaces a voter after voter_replacement_delay. Add one if the site has none."}
	driveFailed = findingKind{"DRIVE_FAILED", warning, "drives have failed",
		"Mount an empty drive at the same path, or run 'tristore admin remove' on it."}
	driveRejected = findingKind{"DRIVE_REJECTED", warning, "drive directories are not in use",
		"Mount the right drive, or empty the directory to use it as a new drive."}
	driveSlow = findingKind{"DRIVE_SLOW", warning, "drives answer slowly", "Check the hardware; 'tristore admin drain' takes a drive out of use."}
	driveFull = findingKind{"DRIVE_FULL", warning, "drives are full, and their groups take no writes",
		"Add drives, or delete objects and lower quarantine_period."}
	spaceLow        = findingKind{"SPACE_LOW", warning, "sites have less than 15% of their capacity available", "Add drives to every site."}
	slotsUnassigned = findingKind{"SLOTS_UNASSIGNED", warning, "placement groups have slots on failed or removed drives",
		"If this persists: add a drive to that site, end its maintenance, or restore the drives that unreadable data needs."}
	repairPending = findingKind{"REPAIR_PENDING", warning, "placement groups have missing shards",
		"None while 'tristore admin progress' shows a rate."}
	scrubOverdue = findingKind{"SCRUB_OVERDUE", warning, "an extent has not been scrubbed for two periods",
		"Raise scrub_bytes_per_second or scrub_period."}
	rangeCannotSplit = findingKind{"RANGE_CANNOT_SPLIT", warning, "index ranges are overloaded and cannot split",
		"Strictly increasing keys load one range only. Put a varying component, such as the user, before the increasing one."}
)

// findingList collects findings by kind, in the order of their first occurrence.
type findingList []adminapi.Finding

func (l *findingList) addIf(condition bool, kind findingKind, format string, arguments ...any) {
	if !condition {
		return
	}
	index := slices.IndexFunc(*l, func(finding adminapi.Finding) bool { return finding.ID == kind.id })
	if index < 0 {
		index = len(*l)
		*l = append(*l, adminapi.Finding{ID: kind.id, Severity: kind.severity, Summary: kind.summary, Remedy: kind.remedy})
	}
	finding := &(*l)[index]
	if finding.AffectedCount++; finding.AffectedCount <= maxAffectedPerFinding {
		finding.Affected = append(finding.Affected, fmt.Sprintf(format, arguments...))
	}
}

// listFindings returns the findings, critical ones first.
func (s *snapshot) listFindings(status *adminapi.Status, nodes []adminapi.Node) []adminapi.Finding {
	findings := findingList{}
	findings.addIf(s.controlErr != nil, controlUnavailable, "%v", s.controlErr)
	findings.addIf(s.indexErr != nil, indexUnavailable, "%v", s.indexErr)
	findings.addIf(status.Redundancy.WritableGroups == 0, noWritableGroup, "%d groups", len(s.Groups))
	for _, site := range status.Sites {
		findings.addIf(site.Dark, siteDark, "%s", site.Name)
		findings.addIf(s.status != nil && float64(site.AvailableBytes) < lowSpaceFraction*float64(site.CapacityBytes), spaceLow, "%s", site.Name)
	}
	for _, node := range nodes {
		addNodeFindings(&findings, node)
	}
	for _, node := range s.listUnreportedNodes() {
		findings.addIf(true, nodeDown, "%s (none since the control leader changed)", node.Name)
	}
	s.addVoterFindings(&findings)
	s.addGroupFindings(&findings)
	findings.addIf(status.Scrub.OldestSeconds > scrubOverduePeriods*status.Scrub.PeriodSeconds, scrubOverdue, "%.0f seconds", status.Scrub.OldestSeconds)
	// "critical" sorts before "warning".
	slices.SortStableFunc(findings, func(a, b adminapi.Finding) int { return strings.Compare(string(a.Severity), string(b.Severity)) })
	return findings
}

func addNodeFindings(findings *findingList, node adminapi.Node) {
	if node.State == stateRemoved {
		return
	}
	findings.addIf(!node.Up, nodeDown, "%s", node.Name)
	findings.addIf(node.StoreFailure != "", storeFailed, "%s: %s", node.Name, node.StoreFailure)
	for _, drive := range node.Drives {
		findings.addIf(drive.State == stateFailed, driveFailed, "%s:%s (%s)", node.Name, drive.Path, cmp.Or(drive.Failure, "no longer reported"))
		findings.addIf(drive.State == stateRejected, driveRejected, "%s:%s (%s)", node.Name, drive.Path, drive.Failure)
		findings.addIf(drive.Online && drive.Slow, driveSlow, "%s:%s", node.Name, drive.Path)
		findings.addIf(drive.Online && drive.Full, driveFull, "%s:%s", node.Name, drive.Path)
	}
}

func (s *snapshot) addVoterFindings(findings *findingList) {
	checkVoters := func(name string, liveCount int) {
		findings.addIf(liveCount == quorumSize, quorumAtRisk, "%s", name)
		findings.addIf(liveCount > quorumSize && liveCount < placement.VoterCount, voterDown, "%s", name)
	}
	checkVoters("control", s.countLiveControlVoters())
	for _, status := range s.ranges {
		name, liveCount := "range "+adminapi.FormatID(status.Route.GetRangeId()), s.countLiveIndexVoters(status)
		checkVoters(name, liveCount)
		// Without control, liveCount is as old as the cached map.
		mayLackQuorum := liveCount == quorumSize || s.status == nil
		findings.addIf(liveCount < quorumSize || status.Route.GetLeaderNodeId() == 0 && mayLackQuorum, indexUnavailable, "%s", name)
		findings.addIf(status.SplitObstacle != "", rangeCannotSplit, "%s: %s", name, status.SplitObstacle)
	}
}

func (s *snapshot) addGroupFindings(findings *findingList) {
	for _, groupID := range s.ListGroupIDs() {
		group, summary := s.Groups[groupID], s.summaries[groupID]
		margin := cluster.ComputeGroupMargin(group, summary, s.FindOnlineSlots(group))
		hasUnrecoverable := slices.ContainsFunc(summary.GetClasses(), func(class *clusterpb.ExtentClass) bool {
			return cluster.IsSealedData(class) && class.Unrecoverable
		})
		findings.addIf(margin < 0, dataUnreadable, "group %d", groupID)
		findings.addIf(margin == 0, marginExhausted, "group %d", groupID)
		findings.addIf(hasUnrecoverable, dataUnrecoverable, "group %d", groupID)
		findings.addIf(cluster.SelectSlots(group, s.IsDriveUsable).Count() < len(group.DriveIds), slotsUnassigned, "group %d", groupID)
		findings.addIf(cluster.CountMissingBlocks(summary) > 0, repairPending, "group %d", groupID)
	}
}
