package health

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// erasureLocation is a location for which a report is expected. report is nil if its node has sent none.
type erasureLocation struct {
	kind   clusterpb.ErasureReport_Kind
	name   string
	node   *clusterpb.Node
	report *clusterpb.ErasureReport
	// groupVersion is the map version of the last change of a group that can have files in the location, or of its drives.
	groupVersion uint64
}

// getErasedBeforeMs disregards a sweep that preceded a change of a group. A file belongs to the sweep of its group while
// its drive has the slot, and otherwise to that of its node, so sweeps with different assignments can both miss it.
func (l erasureLocation) getErasedBeforeMs() int64 {
	if mapVersion := l.report.GetMapVersion(); mapVersion != 0 && mapVersion < l.groupVersion {
		return 0
	}
	return l.report.GetErasedBeforeMs()
}

func (l erasureLocation) isOverdue(now time.Time) bool {
	return l.report.GetDeadlineMs() != 0 && l.report.GetDeadlineMs() < now.UnixMilli()
}

func (l erasureLocation) describe() adminapi.ErasureLocation {
	detail := cmp.Or(l.report.GetDetail(), "not examined yet")
	if l.node == nil || l.node.Down {
		detail = "offline"
	}
	return adminapi.ErasureLocation{Kind: strings.ToLower(l.kind.String()), Name: l.name, Detail: detail}
}

func (s *Snapshot) listErasureLocations() (locations []erasureLocation) {
	groupVersions := map[uint32]uint64{} // A node's locations have the group ID 0.
	for groupID, group := range s.Groups {
		groupVersions[groupID], groupVersions[0] = group.ModifiedVersion, max(groupVersions[0], group.ModifiedVersion)
	}
	driveVersions := map[uint32]uint64{} // By node.
	for _, drive := range s.Drives {
		driveVersions[drive.NodeId] = max(driveVersions[drive.NodeId], drive.ModifiedVersion)
	}
	addLocations := func(node *clusterpb.Node, groupID uint32, name string, kinds ...clusterpb.ErasureReport_Kind) {
		for _, kind := range kinds {
			location := erasureLocation{kind: kind, name: name, node: node, groupVersion: groupVersions[groupID]}
			if kind == clusterpb.ErasureReport_MOVED_FILES { // An earlier sweep has skipped a drive that was removed or failed.
				location.groupVersion = max(location.groupVersion, driveVersions[node.Id])
			}
			for _, report := range s.heartbeats[node.GetId()].GetErasureReports() {
				if report.Kind == kind && report.GroupId == groupID && !node.Down {
					location.report = report
				}
			}
			locations = append(locations, location)
		}
	}
	for _, groupID := range s.ListGroupIDs() {
		addLocations(s.Nodes[s.GroupMaintainer(s.Groups[groupID])], groupID, fmt.Sprint("group ", groupID),
			clusterpb.ErasureReport_EXTENTS, clusterpb.ErasureReport_RECOVERY_EXTENTS, clusterpb.ErasureReport_STRAY_FILES)
	}
	for _, node := range s.listSortedNodes() {
		if node.Roles.GetStorage() && node.State != clusterpb.Node_REMOVED {
			addLocations(node, 0, node.Name, clusterpb.ErasureReport_MOVED_FILES)
		}
		if node.Roles.GetIndex() && node.State != clusterpb.Node_REMOVED {
			addLocations(node, 0, node.Name, clusterpb.ErasureReport_INDEX_STORE, clusterpb.ErasureReport_SET_ASIDE_STORES)
		}
		if node.Roles.GetControl() && node.State != clusterpb.Node_REMOVED && s.Supports(release.ControlErasure) {
			addLocations(node, 0, node.Name, clusterpb.ErasureReport_CONTROL_STORE)
		}
	}
	return locations
}

// listFeedLocations returns one location for all feeds, if the cluster has had any.
func (s *Snapshot) listFeedLocations() []erasureLocation {
	if !s.Header.HasFeeds {
		return nil
	}
	location := erasureLocation{kind: clusterpb.ErasureReport_FEEDS, name: "all buckets", node: s.FindFeedCleaner()}
	for _, report := range s.heartbeats[location.node.GetId()].GetErasureReports() {
		if report.Kind == location.kind {
			location.report = report
		}
	}
	return []erasureLocation{location}
}

// addErasureFindings leaves the locations without a report to the findings for their nodes.
func (s *Snapshot) addErasureFindings(findings *findingList) {
	for _, location := range append(s.listErasureLocations(), s.listFeedLocations()...) {
		if location.isOverdue(s.Now) {
			described := location.describe()
			findings.add(erasureOverdue, "%s of %s: %s", described.Kind, described.Name, described.Detail)
		}
	}
}

// DescribeErasure lists every location that is not proved to be erased. It requires Status.
func (s *Snapshot) DescribeErasure() adminapi.Erasure {
	periodStartMs := s.Now.UnixMilli() - s.Settings().ErasurePeriodMs
	deletedBeforeMs := max(s.Header.ErasureRequestedMs, periodStartMs)
	erasure := adminapi.Erasure{
		DeletedBefore: time.UnixMilli(deletedBeforeMs).UTC(), Requested: s.Header.ErasureRequestedMs > max(periodStartMs, 0),
		Remaining: []adminapi.ErasureLocation{}, Copies: s.listCopyLocations(),
	}
	addIfRemaining := func(location erasureLocation, isRemaining bool) {
		if isRemaining {
			erasure.Remaining = append(erasure.Remaining, location.describe())
		}
		erasure.Overdue = erasure.Overdue || location.isOverdue(s.Now)
	}
	for _, location := range s.listErasureLocations() {
		erasedBeforeMs := location.getErasedBeforeMs()
		addIfRemaining(location, erasure.Requested && erasedBeforeMs < deletedBeforeMs ||
			max(erasedBeforeMs, location.report.GetCreatedMs()) < s.Now.UnixMilli()-s.ComputeLocationErasurePeriodMs())
	}
	for _, location := range s.listFeedLocations() {
		addIfRemaining(location, s.Header.ErasureWaitsForFeeds || location.getErasedBeforeMs() < periodStartMs)
	}
	offlineDrives, removedDrives := s.listUnerasableDrives()
	erasure.Remaining = append(erasure.Remaining, offlineDrives...)
	erasure.Removed = append(s.listFormerIndexStores(), removedDrives...)
	if s.Header.CompletedErasureMs >= deletedBeforeMs { // The reports that proved it do not survive a restart.
		erasure.Remaining = erasure.Remaining[:0]
	}
	slices.SortFunc(erasure.Remaining, compareErasureLocations)
	slices.SortFunc(erasure.Removed, compareErasureLocations)
	return erasure
}

// summarizeErasure returns nil while control has no reports or no erasure period.
func (s *Snapshot) summarizeErasure() *adminapi.ErasureStatus {
	if s.Status == nil || !s.HasErasurePeriod() {
		return nil
	}
	erasure := s.DescribeErasure()
	return &adminapi.ErasureStatus{
		DeletedBefore: erasure.DeletedBefore, Requested: erasure.Requested, Overdue: erasure.Overdue,
		RemainingCount: len(erasure.Remaining), RemovedCount: len(erasure.Removed),
	}
}

// listCopyLocations returns the locations to which the cluster has copied objects or their keys on request.
func (s *Snapshot) listCopyLocations() []adminapi.ErasureLocation {
	locations := []adminapi.ErasureLocation{}
	for _, bucket := range s.Buckets {
		if bucket.State == clusterpb.Bucket_DELETED {
			continue
		}
		for _, prefix := range bucket.InventoryPrefixes {
			locations = append(locations, adminapi.ErasureLocation{Kind: "inventory", Name: bucket.Name + "/" + prefix, Detail: "keys, in the files from before the deletion"})
		}
		if replication := bucket.Replication; replication != nil {
			detail := fmt.Sprintf("objects, in the target bucket %s; keys, while 'tristore admin jobs' shows them", replication.TargetBucket)
			locations = append(locations, adminapi.ErasureLocation{Kind: "replication", Name: bucket.Name, Detail: detail})
		}
	}
	slices.SortFunc(locations, compareErasureLocations)
	return locations
}

func compareErasureLocations(a, b adminapi.ErasureLocation) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
}

// CheckVerifiedQuorums returns nil if a quorum of confirmed, verified and caught-up voters serves every key, and
// no store has a contradicted replica.
func (s *Survey) CheckVerifiedQuorums() error {
	if len(s.FindUnservedSpans()) > 0 {
		return errors.New("some index keys have no serving leader")
	}
	for _, set := range s.listServingSets() {
		if voterCount := set.countVoters(set.isCounted); voterCount < quorumSize {
			return fmt.Errorf("%s has %d verified voters, expected at least %d", formatCell(set.cellID), voterCount, quorumSize)
		}
	}
	for nodeID, store := range s.stores {
		for _, replicas := range store.Report.Unready {
			if replicas.Reason == replicationpb.UnreadyReplicas_CONTRADICTED {
				return fmt.Errorf("node %d has a contradicted replica", nodeID)
			}
		}
	}
	return nil
}

// CollectCommitIndexes returns, by group ID, the commit indexes of the leaders that a quorum follows, and the keys
// that have no such leader in reports.
func CollectCommitIndexes(reports []*replicationpb.StoreReport) (commitIndexes map[uint64]uint64, unreportedSpans []*Span) {
	commitIndexes = map[uint64]uint64{}
	var reportedSpans []*Span
	for _, report := range reports {
		for _, set := range report.ReplicaSets {
			followerCount := replicaSet{members: set.Members}.countVoters(func(index int) bool { return set.Members[index].IsCaughtUp })
			for _, group := range set.Groups {
				if followerCount >= quorumSize && group.CommitIndex > commitIndexes[group.GroupId] {
					commitIndexes[group.GroupId] = group.CommitIndex
					reportedSpans = append(reportedSpans, group)
				}
			}
		}
	}
	return commitIndexes, findGaps(reportedSpans)
}
