package administration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The map lists an emptied drive as active until its node's next directory check and heartbeat.
func TestSafeToStopCountsNoDriveThatWasJustEmptied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.Fixture{Cluster: testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: time.Millisecond}), T: t}
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(5 * time.Second)
		approvedCount := 0
		for nodeIndex, member := range f.Config.Nodes {
			safety, err := fixture.CallAdmin(f, 0, adminapi.CheckStop, adminapi.TargetRequest{Targets: []string{member.Name + ":" + member.Drives[0]}})
			fixture.RequireNoError(t, err)
			if safety.Safe {
				f.Disks(nodeIndex).Drives[0].Empty()
				approvedCount++
			}
		}
		time.Sleep(5 * time.Second)
		if result := f.ReadObjects(4, keys); result.IntactCount != len(keys) || approvedCount == 0 {
			t.Errorf("after %d approvals, reads of %d keys give %+v", approvedCount, len(keys), result)
		}
	})
}
