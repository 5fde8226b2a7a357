package administration

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestKeyChangesReachAGatewayThatIsCutOffFromControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 4})
		f.RequireSuccess(http.MethodPut, "key", "content")
		revoked, narrowed := f.NewScopedClient(), f.NewScopedClient()
		time.Sleep(3 * time.Second)
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		gatewayIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(leaderIndex))
		_, err := fixture.CallAdmin(f, leaderIndex, adminapi.RevokeKey, adminapi.KeyRequest{ID: revoked.RootKey.AccessKey})
		fixture.RequireNoError(t, err)
		scopes := []adminapi.Scope{{Bucket: "other", Read: true}}
		_, err = fixture.CallAdmin(f, leaderIndex, adminapi.ScopeKey, adminapi.ScopeRequest{ID: narrowed.RootKey.AccessKey, Scopes: scopes})
		fixture.RequireNoError(t, err)
		time.Sleep(30 * time.Second)
		for name, client := range map[string]*fixture.Fixture{"revoked": revoked, "narrowed": narrowed, "unchanged": f} {
			if actual := client.SendRequest(gatewayIndex, http.MethodGet, "key", ""); (actual.Status == http.StatusOK) != (client == f) {
				t.Errorf("GET with the %s key returned %d", name, actual.Status)
			}
		}
		f.Network.Heal()
		time.Sleep(30 * time.Second)
		if actual := revoked.SendRequest(gatewayIndex, http.MethodGet, "key", ""); actual.Status != http.StatusForbidden {
			t.Errorf("GET with the revoked key returned %d after the partition, expected 403", actual.Status)
		}
	})
}
