package correctness

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestKeyChangesReachAGatewayThatIsCutOffFromControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 4})
		f.requireSuccess(http.MethodPut, "key", "content")
		revoked, narrowed := f.newScopedClient(), f.newScopedClient()
		time.Sleep(3 * time.Second)
		leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		gatewayIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(leaderIndex))
		_, err := callAdmin(f, leaderIndex, adminapi.RevokeKey, adminapi.KeyRequest{ID: revoked.RootKey.AccessKey})
		requireNoError(t, err)
		scopes := []adminapi.Scope{{Bucket: "other", Read: true}}
		_, err = callAdmin(f, leaderIndex, adminapi.ScopeKey, adminapi.ScopeRequest{ID: narrowed.RootKey.AccessKey, Scopes: scopes})
		requireNoError(t, err)
		time.Sleep(30 * time.Second)
		for name, client := range map[string]*fixture{"revoked": revoked, "narrowed": narrowed, "unchanged": f} {
			if actual := client.sendRequest(gatewayIndex, http.MethodGet, "key", ""); (actual.status == http.StatusOK) != (client == f) {
				t.Errorf("GET with the %s key returned %d", name, actual.status)
			}
		}
		f.Network.Heal()
		time.Sleep(30 * time.Second)
		if actual := revoked.sendRequest(gatewayIndex, http.MethodGet, "key", ""); actual.status != http.StatusForbidden {
			t.Errorf("GET with the revoked key returned %d after the partition, expected 403", actual.status)
		}
	})
}
