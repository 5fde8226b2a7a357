package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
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
