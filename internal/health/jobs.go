package health

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// maxPendingConfigurationAge allows for several attempts to complete a change whose request has failed.
const maxPendingConfigurationAge = 10 * time.Minute

// addJobFindings reports failing jobs, and buckets whose lifecycle rules wait for a change of their configuration.
func (s *Snapshot) addJobFindings(findings *findingList) {
	for _, node := range s.listSortedNodes() {
		for _, failure := range s.heartbeats[node.Id].GetJobFailures() {
			findings.addIf(!node.Down, jobFailing, "%s: %s", node.Name, failure)
		}
	}
	for _, bucketID := range slices.Sorted(maps.Keys(s.Buckets)) {
		bucket := s.Buckets[bucketID]
		isPending := bucket.State != clusterpb.Bucket_DELETED && bucket.AppliedConfigurationVersion != bucket.ConfigurationVersion
		age := s.Now.Sub(time.UnixMilli(int64(bucket.ConfigurationVersion))) // The version is the time of the change.
		findings.addIf(isPending && len(bucket.LifecycleRules) > 0 && age > maxPendingConfigurationAge, jobFailing,
			"bucket %s: its configuration has not reached all index ranges", bucket.Name)
	}
}

// addOverdueFindings reports the control leader's scan of the extent table.
func (s *Snapshot) addOverdueFindings(findings *findingList) {
	for _, work := range s.Status.OverdueWork {
		var maintainerName string
		if group := s.Groups[cluster.ExtentGroupID(work.OldestExtentId)]; group != nil {
			maintainerName = s.Nodes[s.GroupMaintainer(group)].GetName()
		}
		findings.add(workOverdue, "%s of at least %d extents: extent %s, maintained by %s, has waited %v", strings.ToLower(work.Kind.String()), work.ExtentCount,
			adminapi.FormatID(work.OldestExtentId), cmp.Or(maintainerName, "no node"), cluster.Duration(work.OldestAgeMs).Round(time.Second))
	}
}
