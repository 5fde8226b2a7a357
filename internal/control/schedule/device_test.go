package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

func TestMapFollowsReportedDeviceAndIndexMountPoint(t *testing.T) {
	m := newModel(t, 4, 3)
	heartbeat := m.Nodes[1].Heartbeat
	heartbeat.Drives[0].DeviceId = 7
	// An unmounted index directory reports no mount point, which must not erase the known one.
	for _, reportedMountPoint := range []string{"/mnt/index", ""} {
		heartbeat.IndexMountPoint = reportedMountPoint
		m.updateMembership()
		deviceID, mountPoint := m.Map.Drives[heartbeat.Drives[0].Id].DeviceId, m.Map.Nodes[1].IndexMountPoint
		if deviceID != 7 || mountPoint != "/mnt/index" {
			t.Errorf("device ID %d and index mount point %q, expected 7 and /mnt/index", deviceID, mountPoint)
		}
	}
}

func TestMapCountsReplacedIndexStores(t *testing.T) {
	m := newModel(t, 4, 3)
	for _, step := range []struct {
		version       release.Version
		report        *controlpb.IndexStoreReport
		expectedID    uint64
		expectedCount uint32
	}{
		{release.Release050, &controlpb.IndexStoreReport{StoreId: 1}, 0, 0},
		{release.IndexStoreHistories, &controlpb.IndexStoreReport{StoreId: 2}, 2, 0},
		{release.IndexStoreHistories, nil, 2, 0},
		{release.IndexStoreHistories, &controlpb.IndexStoreReport{StoreId: 3, HasSetAsideStores: true}, 3, 0},
		{release.IndexStoreHistories, &controlpb.IndexStoreReport{StoreId: 4}, 4, 1},
		{release.IndexStoreHistories, &controlpb.IndexStoreReport{StoreId: 4}, 4, 1},
	} {
		m.Map.Header.ClusterVersion = uint32(step.version)
		m.Nodes[1].Heartbeat.IndexStore = step.report
		m.updateMembership()
		if history := m.Map.Nodes[1].IndexStores; history.GetCurrentStoreId() != step.expectedID || history.GetReplacedCount() != step.expectedCount {
			t.Fatalf("after %+v, the history is %v", step, history)
		}
	}
}
