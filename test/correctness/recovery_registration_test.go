package correctness

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
)

// A gateway joins within the writes that a recovery of control loses, and keeps running.
func TestGatewayWhoseRegistrationWasLostRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		allRoles := append([]config.Role{config.RoleIndex}, rolesWithoutIndex...)
		f := newFixtureWithRoles(t, allRoles, allRoles, allRoles, gatewayRole)
		const gatewayIndex = 9
		keys := f.putObjects(0, "photo", 1)
		accessKey, err := callAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		requireNoError(t, err)
		f.Kill(gatewayIndex)
		time.Sleep(maxLostWrites)
		_, err = callAdmin(f, 0, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayIndex].Name}})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		f.waitForLogWrite()
		f.Config.Nodes[gatewayIndex].Name = "new-gateway"
		f.Start(gatewayIndex)
		f.WaitUntil(f.Node(gatewayIndex).CheckReady)
		f.loseAndRecoverMetadata(voters...)
		f.releaseAndConverge()

		_, err = callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: accessKey.ID})
		requireNoError(t, err)
		time.Sleep(time.Minute)
		findingIDs, gateway := f.listFindingIDs(), f.Node(gatewayIndex)
		f.RootKey.AccessKey, f.RootKey.SecretKey = accessKey.ID, accessKey.Secret
		if status := f.sendRequest(gatewayIndex, http.MethodGet, keys[0], "").status; status != http.StatusForbidden {
			t.Errorf("GET 1 minute after the revocation gave status %d, expected 403; findings %v, readiness error %v, heartbeat error %v",
				status, findingIDs, gateway.CheckReady(), gateway.Control.HeartbeatError())
		}
	})
}

// A node that kept its own lost registration in its map would not register again, and would miss later revocations.
func TestRunningGatewayForgetsALostRegistration(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, gatewayRole)
		const runningIndex, addedIndex = 18, 19
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		copies := f.copyNodeDisks(voters...)
		f.Kill(addedIndex)
		f.Config.Nodes[addedIndex].Name = "new-gateway"
		f.Start(addedIndex)
		isListed := func() bool {
			nodes := slices.Collect(maps.Values(f.Node(runningIndex).Control.Map().Nodes))
			return slices.ContainsFunc(nodes, func(member *clusterpb.Node) bool { return member.Name == "new-gateway" })
		}
		time.Sleep(maxLostWrites)
		if !isListed() {
			t.Fatal("the running gateway has not learned of the added one")
		}
		f.Kill(addedIndex)
		f.Crash(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(voters...)
		time.Sleep(maxLostWrites)
		if isListed() {
			t.Error("the map of the running gateway has a node whose registration was lost")
		}
	})
}
