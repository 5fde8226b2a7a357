package health

import (
	"maps"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func (s *Survey) addRecoveryLags() {
	if s.leaderRecoveryLagsMs == nil {
		s.leaderRecoveryLagsMs = map[uint32]int64{}
	}
	for nodeID, store := range s.stores {
		s.leaderRecoveryLagsMs[nodeID] = max(s.leaderRecoveryLagsMs[nodeID], store.LeaderRecoveryLagMs)
	}
}

// mapRecoveryLagsMs returns the lag of each store by node ID. The followers count while any key has no leader.
func (s *Survey) mapRecoveryLagsMs() map[uint32]int64 {
	lagsMs := maps.Clone(s.leaderRecoveryLagsMs)
	if len(s.FindUnservedSpans()) > 0 {
		for nodeID, store := range s.stores {
			lagsMs[nodeID] = max(lagsMs[nodeID], store.ReplicaRecoveryLagMs)
		}
	}
	return lagsMs
}

// mapRecoveryLags returns the lag of each node by its ID. A node of release 0.3.0 reports it only in heartbeats.
func (s *Snapshot) mapRecoveryLags() map[uint32]time.Duration {
	indexLagsMs := s.IndexSurvey.mapRecoveryLagsMs()
	controlLagsMs := s.ControlSurvey.mapRecoveryLagsMs()
	lags := map[uint32]time.Duration{}
	for nodeID, node := range s.Nodes {
		lagMs := max(indexLagsMs[nodeID], controlLagsMs[nodeID])
		if !node.Down {
			lagMs = max(lagMs, s.heartbeats[nodeID].GetRecoveryLagMs())
		}
		lags[nodeID] = cluster.Duration(lagMs)
	}
	return lags
}

func (s *Snapshot) describeRecovery() adminapi.RecoveryStatus {
	status := adminapi.RecoveryStatus{MasterKeyID: s.formatMasterKeyID()}
	// Only a serving leader is known to have applied every committed change.
	status.IsPointUnknown = len(s.IndexSurvey.FindUnservedSpans())+len(s.ControlSurvey.FindUnservedSpans()) > 0
	for _, lag := range s.mapRecoveryLags() {
		status.PointAgeSeconds = max(status.PointAgeSeconds, lag.Seconds())
	}
	return status
}

func (s *Snapshot) addRecoveryFindings(findings *findingList) {
	lags := s.mapRecoveryLags()
	for _, node := range s.listSortedNodes() {
		lag := lags[node.Id]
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
