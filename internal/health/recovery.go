package health

import (
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// getRecoveryLag returns zero for a node that is down, because it leads no group.
func (s *Snapshot) getRecoveryLag(node *clusterpb.Node) time.Duration {
	if node.Down {
		return 0
	}
	return cluster.Duration(s.heartbeats[node.Id].GetRecoveryLagMs())
}

func (s *Snapshot) describeRecovery() adminapi.RecoveryStatus {
	status := adminapi.RecoveryStatus{Enabled: s.Supports(release.MetadataRecovery)}
	for _, node := range s.Nodes {
		status.PointAgeSeconds = max(status.PointAgeSeconds, s.getRecoveryLag(node).Seconds())
	}
	return status
}

func (s *Snapshot) addRecoveryFindings(findings *findingList) {
	findings.addIf(!s.Supports(release.MetadataRecovery), recoveryPointOld, "cluster version %d writes no recovery point", s.ClusterVersion())
	for _, node := range s.listSortedNodes() {
		lag := s.getRecoveryLag(node)
		findings.addIf(lag > cluster.MaxRecoveryPointAge, recoveryPointOld, "%s: %v", node.Name, lag.Round(time.Second))
	}
}

// selectReportedSlots returns the missing slots of class that deserve a finding of their own. An idle cluster
// writes recovery extents too, so their slots on offline drives would repeat every finding about a node.
func (s *Snapshot) selectReportedSlots(group *clusterpb.Group, class *clusterpb.ExtentClass) erasure.SlotSet {
	if class.IsRecovery {
		return class.MissingSlots().Intersect(cluster.SelectSlots(group, s.IsDriveOnline))
	}
	return class.MissingSlots()
}
