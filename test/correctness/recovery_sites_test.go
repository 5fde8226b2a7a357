package correctness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
)

// The sites have 3, 3 and 6 storage nodes.
func TestRecoveryWithoutTheSiteThatHasHalfOfTheStorageNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 6, DrivesPerNode: 2, ModifyConfig: func(file *config.Cluster) {
			for nodeIndex := 9; nodeIndex < len(file.Nodes); nodeIndex++ {
				if member := &file.Nodes[nodeIndex]; nodeIndex%3 != 2 {
					member.Roles, member.Drives, member.IndexDirectory = gatewayRole, nil, ""
				}
			}
		}})
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(maxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.requireKeys(0, keys, nil)
	})
}
