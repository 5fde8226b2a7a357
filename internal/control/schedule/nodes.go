package schedule

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// PlanNodes registers new and reconfigured nodes, and marks nodes as down, up or partitioned.
func PlanNodes(o *Observation) []*clusterpb.Node {
	timeout := cluster.Duration(o.Map.Settings().NodeDownTimeoutMs)
	var changed []*clusterpb.Node
	for nodeID, observed := range o.Nodes {
		current := o.Map.Nodes[nodeID]
		next := current
		if configured := observed.Heartbeat.GetNode(); configured != nil && current.GetState() != clusterpb.Node_REMOVED {
			next = MergeConfiguration(current, configured)
		}
		if mountPoint := observed.Heartbeat.GetIndexMountPoint(); next != nil && mountPoint != "" && mountPoint != next.IndexMountPoint {
			next = next.CloneVT()
			next.IndexMountPoint = mountPoint
		}
		if report := o.getCurrentHeartbeat(nodeID).GetIndexStore(); next != nil && report != nil &&
			report.StoreId != next.IndexStores.GetCurrentStoreId() && o.Map.Supports(release.IndexStoreHistories) {
			next = next.CloneVT()
			next.IndexStores = recordIndexStore(next.IndexStores, report, o.NowMs)
		}
		if issuedMs := observed.Heartbeat.GetCertificateIssuedMs(); next != nil && issuedMs > next.CertificateFloorMs {
			next = next.CloneVT()
			next.CertificateFloorMs = issuedMs
		}
		if heartbeat := o.getCurrentHeartbeat(nodeID); next != nil && heartbeat != nil && heartbeat.Partitioned != next.Partitioned {
			next = next.CloneVT()
			next.Partitioned = heartbeat.Partitioned
		}
		switch {
		case next == nil:
		case !next.Down && observed.Silence >= timeout:
			next = next.CloneVT()
			next.Down, next.DownSinceMs = true, o.NowMs
		case next.Down && o.getCurrentHeartbeat(nodeID) != nil:
			next = next.CloneVT()
			next.Down, next.DownSinceMs, next.DownEpoch = false, 0, 0
		}
		if !next.EqualVT(current) {
			changed = append(changed, next)
		}
	}
	return changed
}

// recordIndexStore returns history, which may be nil, after the report of another store.
func recordIndexStore(history *clusterpb.IndexStoreHistory, report *controlpb.IndexStoreReport, nowMs int64) *clusterpb.IndexStoreHistory {
	next := &clusterpb.IndexStoreHistory{CurrentStoreId: report.StoreId, ReplacedCount: history.GetReplacedCount(), LastReplacedMs: history.GetLastReplacedMs()}
	if history != nil && !report.HasSetAsideStores {
		next.ReplacedCount, next.LastReplacedMs = next.ReplacedCount+1, nowMs
	}
	return next
}

// RecordDownEpoch extends changedNodes, which must be committed together with the start of epoch, by the nodes that have
// gone down since the last one.
func RecordDownEpoch(m *cluster.Map, changedNodes []*clusterpb.Node, epoch uint64) []*clusterpb.Node {
	for _, node := range m.Nodes {
		if node.Down && node.DownEpoch == 0 && m.Supports(release.DownEpochs) &&
			!slices.ContainsFunc(changedNodes, func(changed *clusterpb.Node) bool { return changed.Id == node.Id }) {
			next := node.CloneVT()
			next.DownEpoch = epoch
			changedNodes = append(changedNodes, next)
		}
	}
	return changedNodes
}

// MergeConfiguration returns configured with the fields that control maintains taken from current,
// which may be nil.
func MergeConfiguration(current, configured *clusterpb.Node) *clusterpb.Node {
	merged := configured.CloneVT()
	merged.ModifiedVersion = current.GetModifiedVersion()
	merged.State = current.GetState()
	merged.Down, merged.DownSinceMs = current.GetDown(), current.GetDownSinceMs()
	merged.DownEpoch = current.GetDownEpoch()
	merged.Partitioned = current.GetPartitioned()
	merged.MaintenanceUntilMs = current.GetMaintenanceUntilMs()
	merged.StopRequestedUntilMs = current.GetStopRequestedUntilMs()
	merged.IndexMountPoint = current.GetIndexMountPoint()
	merged.IndexStores = current.GetIndexStores().CloneVT()
	merged.CertificateFloorMs = current.GetCertificateFloorMs()
	merged.WithdrawnCertificateIds = slices.Clone(current.GetWithdrawnCertificateIds())
	if replacedID := cluster.GetLastCertificateID(current); merged.CertificateId != 0 && replacedID != merged.CertificateId {
		cluster.WithdrawCertificate(merged, replacedID)
	}
	return merged
}

// PlanClusterVersion returns the header's cluster version after a change of changedNodes: the newest that
// all nodes support both before and after it, unless the operator holds the current one. A hold ends at release.Baseline.
func PlanClusterVersion(m *cluster.Map, changedNodes []*clusterpb.Node) uint32 {
	common := m.FindCommonVersion(changedNodes)
	if m.Settings().HoldClusterVersion {
		common = min(common, release.Baseline)
	}
	if common <= m.StoredVersion() {
		return m.Header.ClusterVersion
	}
	return uint32(common)
}
