package health

import (
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// getRecoveryLag covers the groups that node leads. One that is down for control can still lead, and answer a survey.
func (s *Snapshot) getRecoveryLag(node *clusterpb.Node) time.Duration {
	lagMs := max(s.IndexSurvey.stores[node.Id].GetLeaderRecoveryLagMs(), s.ControlSurvey.stores[node.Id].GetLeaderRecoveryLagMs())
	if !node.Down {
		lagMs = max(lagMs, s.heartbeats[node.Id].GetRecoveryLagMs())
	}
	return cluster.Duration(lagMs)
}

// findLeaderlessRecoveryLag covers all replicas while any key has no leader, and is otherwise zero.
func (s *Survey) findLeaderlessRecoveryLag() (lag time.Duration) {
	if len(s.FindUnservedSpans()) == 0 {
		return 0
	}
	for _, store := range s.stores {
		lag = max(lag, cluster.Duration(store.ReplicaRecoveryLagMs))
	}
	return lag
}

func (s *Snapshot) describeRecovery() adminapi.RecoveryStatus {
	status := adminapi.RecoveryStatus{Enabled: true, LostMasterKeys: s.ListLostMasterKeys()}
	status.MasterKeyID, status.NextMasterKeyID = s.formatMasterKeyIDs()
	status.PointAgeSeconds = max(s.IndexSurvey.findLeaderlessRecoveryLag(), s.ControlSurvey.findLeaderlessRecoveryLag()).Seconds()
	for _, node := range s.Nodes {
		status.PointAgeSeconds = max(status.PointAgeSeconds, s.getRecoveryLag(node).Seconds())
	}
	return status
}

func (s *Snapshot) addRecoveryFindings(findings *findingList) {
	phase := cluster.GetRecoveryPhase(s.Header)
	findings.addIf(phase.IsUnfinished(), recoveryUnfinished, "the phase is %q, and the buckets are not reconciled", phase)
	for _, node := range s.listSortedNodes() {
		findings.addIf(!node.Down && s.heartbeats[node.Id].GetHasRecoveryFence(), recoveryUnfinished, "%s: its drives are fenced", node.Name)
	}
}

// addRecoveryLagFindings needs no control leader, without which a store can open no further extent for its log.
func (s *Snapshot) addRecoveryLagFindings(findings *findingList) {
	for _, node := range s.listSortedNodes() {
		lag := s.getRecoveryLag(node)
		findings.addIf(lag > cluster.MaxRecoveryPointAge, recoveryPointOld, "%s: %v", node.Name, lag.Round(time.Second))
	}
}

// selectReportedSlots returns the missing slots of class that deserve a finding of their own. An idle cluster
// writes recovery extents too, so their slots on offline drives would repeat every finding about a node.
func (s *Snapshot) selectReportedSlots(group *clusterpb.Group, class *clusterpb.ExtentClass) erasure.SlotSet {
	if class.IsRecovery {
		return class.UnrepairedSlots().Intersect(cluster.SelectSlots(group, s.IsDriveOnline))
	}
	return class.UnrepairedSlots()
}
