package recovery

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The sites have 3, 3 and 6 storage nodes.
func TestRecoveryWithoutTheSiteThatHasHalfOfTheStorageNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 6, DrivesPerNode: 2, ModifyConfig: func(file *config.Cluster) {
			for nodeIndex := 9; nodeIndex < len(file.Nodes); nodeIndex++ {
				if member := &file.Nodes[nodeIndex]; nodeIndex%3 != 2 {
					member.Roles, member.Drives, member.IndexDirectory = fixture.GatewayRole, nil, ""
				}
			}
		}})
		keys := f.PutObjects(0, "photo", 2)
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}
