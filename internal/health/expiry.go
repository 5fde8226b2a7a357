package health

import (
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// maxPendingConfigurationAge allows for several attempts to complete a change whose request has failed.
const maxPendingConfigurationAge = 10 * time.Minute

// addExpiryFindings reports failing jobs, and buckets whose lifecycle rules wait for a change of their configuration.
func (s *Snapshot) addExpiryFindings(findings *findingList) {
	for _, node := range s.listSortedNodes() {
		for _, failure := range s.heartbeats[node.Id].GetJobFailures() {
			findings.addIf(!node.Down, expiryFailing, "%s: %s", node.Name, failure)
		}
	}
	for _, bucketID := range slices.Sorted(maps.Keys(s.Buckets)) {
		bucket := s.Buckets[bucketID]
		isPending := bucket.State != clusterpb.Bucket_DELETED && bucket.AppliedConfigurationVersion != bucket.ConfigurationVersion
		age := s.Now.Sub(time.UnixMilli(int64(bucket.ConfigurationVersion))) // The version is the time of the change.
		findings.addIf(isPending && len(bucket.LifecycleRules) > 0 && age > maxPendingConfigurationAge, expiryFailing,
			"bucket %s: its configuration has not reached all index ranges", bucket.Name)
	}
}
