package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

const day = 24 * time.Hour

// setCertificate takes the bounds of the validity relative to the present.
func (m *model) setCertificate(start, end time.Duration) {
	m.Status.Nodes[14].LastHeartbeat.S3Certificate = &controlpb.CertificateValidity{NotBeforeMs: m.Now.Add(start).UnixMilli(), NotAfterMs: m.Now.Add(end).UnixMilli()}
}

func TestFindings(t *testing.T) {
	for _, test := range []struct {
		modify         func(*model)
		expectedIDs    string
		expectedMargin int
	}{
		{func(*model) {}, "", 4},
		{func(m *model) { m.indexStores[2].StoreId = 99 }, "VOTER_DOWN", 4},
		{func(m *model) { m.indexStores[2].IsSpaceLow = true }, "INDEX_FULL", 4},
		{func(m *model) { m.ranges = slices.Delete(m.ranges, 1, 2) }, "INDEX_UNAVAILABLE INDEX_LOST", 4},
		{func(m *model) { m.markUnready(replicationpb.UnreadyReplicas_CONTRADICTED, 1, 2) }, "REPLICA_CONTRADICTED VOTER_DOWN", 4},
		{func(m *model) { m.markUnready(replicationpb.UnreadyReplicas_DIVERGED, 1, 2) }, "VOTER_DOWN REPLICA_DIVERGED", 4},
		{func(m *model) { m.markUnready(replicationpb.UnreadyReplicas_UNCONFIRMED, 1, 2, 3, 4, 5) }, "QUORUM_AT_RISK REPLICA_UNVERIFIED", 4},
		{func(m *model) { m.Header.DeletionsSuspendedReason = "node2" }, "DELETIONS_SUSPENDED", 4},
		{func(m *model) { m.Status.Nodes[14].LastHeartbeat.ControlFailure = "another cluster's store" }, "STORE_FAILED", 4},
		{func(m *model) { m.Status.Nodes[14].LastHeartbeat.SlowSites = []uint32{1} }, "SITE_SLOW", 4},
		{func(m *model) {
			m.Status.Nodes[14].LastHeartbeat.JobFailures = []string{"abort abandoned uploads: timeout"}
		}, "JOB_FAILING", 4},
		{func(m *model) { m.setCertificate(-90*day, -time.Second) }, "CERTIFICATE_INVALID", 4},
		{func(m *model) { m.setCertificate(time.Hour, 90*day) }, "CERTIFICATE_INVALID", 4},
		{func(m *model) { m.setCertificate(-300*day, 13*day) }, "CERTIFICATE_EXPIRING", 4},
		{func(m *model) { m.setCertificate(-300*day, 15*day) }, "", 4},
		{func(m *model) { m.setCertificate(-4*day, 2*day) }, "", 4},
		{func(m *model) { m.addPendingConfiguration(time.Minute) }, "", 4},
		{func(m *model) { m.addPendingConfiguration(time.Hour) }, "JOB_FAILING", 4},
		{func(m *model) { m.Status.Nodes[0].ClockOffsetMs = -6000 }, "CLOCK_WRONG", 4},
		{func(m *model) { m.Status.WallTimeMs = m.Status.ClusterTimeMs + 59_000 }, "", 4},
		{func(m *model) { m.Status.ClusterTimeMs, m.Status.WallTimeMs = 100_000, 39_000 }, "CLUSTER_TIME_DIFFERS", 4},
		{func(m *model) { m.Status.ClusterTimeMs = 0 }, "CLUSTER_TIME_UNKNOWN", 4},
		{func(m *model) {
			m.markDown(15)
			m.Nodes[15].MaintenanceUntilMs = m.Now.UnixMilli() + 1
		}, "NODE_IN_MAINTENANCE", 4},
		{func(m *model) { m.shareDevice(1, 4, 7) }, "DRIVES_SHARE_DEVICE", 2},
		{func(m *model) {
			m.Drives[1].DeviceId = 7
			m.Drives[4].DeviceId = 7 // on another machine
		}, "", 4},
		{func(m *model) {
			m.replaceLastSlots()
			m.markDown(2, 3, 5, 6)
		}, "QUORUM_AT_RISK MARGIN_EXHAUSTED NODE_DOWN REPAIR_PENDING", 0},
		{func(m *model) {
			m.replaceLastSlots()
			m.markDown(2, 3, 5, 6)
			m.group.FormerDrives = nil
		}, "QUORUM_AT_RISK DATA_UNREADABLE NODE_DOWN REPAIR_PENDING", -2},
	} {
		m := newModel()
		test.modify(m)
		status := m.takeSnapshot().DescribeStatus()
		var actualIDs []string
		for _, finding := range status.Findings {
			if finding.ID != noWritableGroup.ID {
				actualIDs = append(actualIDs, finding.ID)
			}
		}
		if strings.Join(actualIDs, " ") != test.expectedIDs || status.Redundancy.MinimumMargin != test.expectedMargin {
			t.Errorf("findings %v and margin %d, expected %q and %d", actualIDs, status.Redundancy.MinimumMargin, test.expectedIDs, test.expectedMargin)
		}
	}
}

func TestNodesAreUnknownWithoutControl(t *testing.T) {
	m := newModel()
	m.Status = nil
	snapshot := m.takeSnapshot()
	if status := snapshot.DescribeStatus(); status.Health != adminapi.SeverityCritical || len(status.Findings) != 1 {
		t.Errorf("the findings are %+v, expected only CONTROL_UNAVAILABLE", status.Findings)
	}
	for _, node := range snapshot.DescribeNodes() {
		if node.Up || !node.Unknown || node.Drives[0].Online {
			t.Errorf("node %+v is not unknown", node)
		}
	}
}

func (m *model) addPendingConfiguration(age time.Duration) {
	m.Buckets = map[uint64]*clusterpb.Bucket{1: {
		Id: 1, ConfigurationVersion: uint64(m.Now.Add(-age).UnixMilli()), LifecycleRules: []*clusterpb.LifecycleRule{{}},
	}}
}
