package replicas

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The last quorum is the first site and one voter of each other site. Those two are proved only when they
// see new stores in the first site, so the new stores must open without a control leader.
func TestClusterRestartsAfterMostOfItsLastQuorumIsEmptied(t *testing.T) {
	for name, keepsDataDrives := range map[string]bool{"index drives": true, "all drives": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				keys := f.PutObjects(0, "photo", 3)
				f.Crash(f.ListSite(1)[1:]...)
				f.Crash(f.ListSite(2)[1:]...)
				time.Sleep(3 * time.Second)
				f.Crash(f.ListNodes()...)
				for _, nodeIndex := range f.ListSite(0) {
					disks := f.NewEmptyDisks(nodeIndex)
					if keepsDataDrives {
						disks.Drives = nil
					}
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(f.ListNodes()...)
				time.Sleep(20 * time.Second)
				if result := f.ReadObjects(1, keys); result.IntactCount != len(keys) {
					t.Errorf("reads of %d keys: %+v", len(keys), result)
				}
			})
		})
	}
}
