package recovery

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A gateway joins within the writes that a recovery of control loses, and keeps running.
func TestGatewayWhoseRegistrationWasLostRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		allRoles := append([]config.Role{config.RoleIndex}, fixture.RolesWithoutIndex...)
		f := fixture.NewWithRoles(t, allRoles, allRoles, allRoles, fixture.GatewayRole)
		const gatewayIndex = 9
		keys := f.PutObjects(0, "photo", 1)
		accessKey, err := fixture.CallAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		fixture.RequireNoError(t, err)
		f.Kill(gatewayIndex)
		time.Sleep(fixture.MaxLostWrites)
		_, err = fixture.CallAdmin(f, 0, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayIndex].Name}})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		f.WaitForLogWrite()
		f.Config.Nodes[gatewayIndex].Name = "new-gateway"
		f.Start(gatewayIndex)
		f.WaitUntil(f.Node(gatewayIndex).CheckReady)
		f.LoseAndRecoverMetadata(voters...)
		releaseAndConverge(f)

		_, err = fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: accessKey.ID})
		fixture.RequireNoError(t, err)
		time.Sleep(time.Minute)
		findingIDs, gateway := f.ListFindingIDs(), f.Node(gatewayIndex)
		f.RootKey.AccessKey, f.RootKey.SecretKey = accessKey.ID, accessKey.Secret
		if status := f.SendRequest(gatewayIndex, http.MethodGet, keys[0], "").Status; status != http.StatusForbidden {
			t.Errorf("GET 1 minute after the revocation gave status %d, expected 403; findings %v, readiness error %v, heartbeat error %v",
				status, findingIDs, gateway.CheckReady(), gateway.Control.HeartbeatError())
		}
	})
}

// A node that kept its own lost registration in its map would not register again, and would miss later revocations.
func TestRunningGatewayForgetsALostRegistration(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.GatewayRole)
		const runningIndex, addedIndex = 18, 19
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		copies := f.CopyNodeDisks(voters...)
		f.Kill(addedIndex)
		f.Config.Nodes[addedIndex].Name = "new-gateway"
		f.Start(addedIndex)
		isListed := func() bool {
			nodes := slices.Collect(maps.Values(f.Node(runningIndex).Control.Map().Nodes))
			return slices.ContainsFunc(nodes, func(member *clusterpb.Node) bool { return member.Name == "new-gateway" })
		}
		time.Sleep(fixture.MaxLostWrites)
		if !isListed() {
			t.Fatal("the running gateway has not learned of the added one")
		}
		f.Kill(addedIndex)
		f.Crash(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(voters...)
		time.Sleep(fixture.MaxLostWrites)
		if isListed() {
			t.Error("the map of the running gateway has a node whose registration was lost")
		}
	})
}
