package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// The control nodes have no data drives and are all restored from copies, so their stores have no witness.
// The index is intact, and refers to extents that the copies have not allocated.
func TestRestoredControlNeitherSweepsNorReissuesLaterExtents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restartsOthers bool
		startDelay     time.Duration
	}{
		"other nodes keep running": {},
		"all nodes restart":        {restartsOthers: true},
		"other nodes start later":  {restartsOthers: true, startDelay: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, testcluster.Options{
					Seed: 1, NodesPerSite: 6, DrivesPerNode: 2,
					ModifyConfig: assignRoles([][]config.Role{controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl}),
					Settings: map[string]string{
						"collection_interval": "1s", "quarantine_period": "0s", "writer_lease": "6s", "epoch_interval": "2s", "extent_max_age": "2s",
					},
				})
				voters := f.listReplicaHolders(node.ControlStoreDirectory)
				others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(voters, nodeIndex) })
				keys := f.putObjects(others[0], "before", 1)
				time.Sleep(maxLostWrites)
				copies := f.copyNodeDisks(voters...)
				for round := range 5 {
					keys = append(keys, f.putObjects(others[0], fmt.Sprint("later", round), 1)...)
					time.Sleep(3 * time.Second)
				}

				f.Crash(voters...)
				if test.restartsOthers {
					f.Crash(others...)
				}
				for nodeIndex, disks := range copies {
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(voters...)
				time.Sleep(test.startDelay)
				f.Start(f.ListNodes()...)
				for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(3 * time.Second) {
					key := fmt.Sprint("restored", time.Now().Unix())
					if _, err := f.Node(others[0]).Store.Put(t.Context(), f.toAddress(key), toContent(generateContent(key)), object.Metadata{}, object.Conditions{}); err == nil {
						keys = append(keys, key)
					}
				}
				f.requireKeys(others[1], keys, nil)
				if !f.Node(voters[0]).Control.Map().AreDeletionsSuspended() {
					t.Error("deletions are not suspended")
				}

				f.acceptDataLoss(voters...)
				keys = append(keys, f.putObjects(others[0], "recovered", 1)...)
				client := f.NewRecoveryClient()
				defer client.Close()
				_, err := client.ReleaseHold(t.Context())
				requireNoError(t, err)
				time.Sleep(40 * time.Second)
				if reason := f.Node(others[0]).Control.Map().Header.DeletionsSuspendedReason; reason != "" {
					t.Errorf("after the release, deletions are suspended: %s", reason)
				}
				f.requireKeys(others[2], keys, nil)
			})
		})
	}
}
