package schedule

import "testing"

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
