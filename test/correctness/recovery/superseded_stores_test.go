package recovery

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// recoverAndRemount recovers the metadata of voters, writes objects, and starts the stopped nodes with the old index disks of voters.
func recoverAndRemount(f *fixture.Fixture, gatewayIndex int, voters []int, beforeStart func()) (laterKeys []string) {
	f.Crash(voters...)
	oldDisks := map[int]testcluster.Disks{}
	for _, nodeIndex := range voters {
		oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
	}
	f.LoseAndRecoverMetadata(voters...)
	laterKeys = f.PutObjects(gatewayIndex, "later", 1)
	time.Sleep(fixture.MaxLostWrites)
	f.Crash(voters...)
	for nodeIndex, disks := range oldDisks {
		f.ReplaceDisks(nodeIndex, disks)
	}
	beforeStart()
	f.Start(f.ListNodes()...)
	return laterKeys
}

func requireNoDenial(f *fixture.Fixture, gatewayIndex int, key string) {
	f.T.Helper()
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if status := f.SendRequest(gatewayIndex, http.MethodGet, key, "").Status; status == http.StatusNotFound {
			f.T.Fatalf("GET of the acknowledged key %q gave status %d", key, status)
		}
	}
}

func TestSupersededControlServesNoGateway(t *testing.T) {
	t.Parallel()
	for name, restartsAll := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				metadata, storage := []config.Role{config.RoleControl, config.RoleIndex}, []config.Role{config.RoleStorage}
				f := fixture.NewWithRoles(t, metadata, metadata, metadata, storage, storage, storage, fixture.GatewayRole)
				const gatewayIndex = 18
				time.Sleep(fixture.MaxLostWrites)
				voters := f.ListReplicaHolders(node.ControlStoreDirectory)
				keys := recoverAndRemount(f, gatewayIndex, voters, func() {
					if restartsAll {
						f.Crash(f.ListNodes()...)
					}
				})
				requireNoDenial(f, gatewayIndex, keys[0])
				if f.Node(gatewayIndex).CheckReady() == nil {
					t.Error("the gateway is ready")
				}
				if status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), control.ErrOutdated.Error()) {
					t.Errorf("health is %q with error %v, expected an error that names the cause", status.Health, err)
				}
				f.LoseAndRecoverMetadata(voters...)
				f.WaitUntilReady()
				f.RequireKeys(gatewayIndex, keys, nil)
			})
		})
	}
}

// One old voter is cut off, so it alone still lists its replica. The others have retired theirs, and form no quorum with it.
func TestRecoveryRestoresKeysWhoseSupersededReplicasHaveNotAllRetired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		keys := recoverAndRemount(f, 0, voters, func() {
			f.Network.Partition(f.ListNodeIDs(voters[0]), f.ListNodeIDs(slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return nodeIndex == voters[0] })...))
		})
		time.Sleep(5 * time.Second)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}

// The old voters reach each other and the gateway, but not control, so they get no map.
func TestSupersededIndexStoresWithoutAMapServeNoGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.GatewayRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		const gatewayIndex = 9
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		keys := recoverAndRemount(f, gatewayIndex, voters, func() {
			f.Network.Partition(f.ListNodeIDs(voters...), f.ListNodeIDs(f.ListNodes()[:gatewayIndex]...))
			f.Kill(gatewayIndex) // It loses the route of the recovered range.
		})
		requireNoDenial(f, gatewayIndex, keys[0])
		if status := f.SendRequest(gatewayIndex, http.MethodDelete, keys[0], "").Status; status == http.StatusNoContent {
			t.Error("the old stores acknowledged a deletion")
		}
	})
}
