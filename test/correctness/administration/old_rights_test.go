package administration

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The node indexes of newFixtureWithSeparateRoles. Each list starts in site 0.
var (
	gatewayNodes = []int{9, 10, 11}
	controlNodes = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
)

// newFixtureWithSeparateRoles has the object "key", and returns a client with another access key too.
func newFixtureWithSeparateRoles(t *testing.T) (f, client *fixture.Fixture) {
	storageRoles := []config.Role{config.RoleIndex, config.RoleStorage}
	f = fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.GatewayRole, storageRoles, storageRoles, storageRoles)
	if actual := f.SendRequest(gatewayNodes[0], http.MethodPut, "key", "content"); actual.Status != http.StatusOK {
		t.Fatalf("PUT returned %+v", actual)
	}
	client = f.NewScopedClient()
	time.Sleep(3 * time.Second)
	return f, client
}

func revokeKey(f, client *fixture.Fixture) {
	_, err := fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: client.RootKey.AccessKey})
	fixture.RequireNoError(f.T, err)
}

func TestPeersPassOnChangesOfRights(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, client := newFixtureWithSeparateRoles(t)
		f.Network.Partition(f.ListNodeIDs(gatewayNodes[1:]...), f.ListNodeIDs(controlNodes...))
		f.Network.Partition(f.ListNodeIDs(gatewayNodes[2]), f.ListNodeIDs(gatewayNodes[0]))
		time.Sleep(10 * time.Second)
		revokeKey(f, client)
		time.Sleep(5 * time.Second)
		if actual := client.SendRequest(gatewayNodes[2], http.MethodGet, "key", ""); actual.Status == http.StatusOK {
			t.Error("the revoked key reads through a gateway whose only peer has the revocation from another")
		}
		// The announcement of a storage node also causes that refusal, but leaves the key in the map.
		if key := f.Node(gatewayNodes[2]).Control.Map().AccessKeys[client.RootKey.AccessKey]; !key.GetRevoked() {
			t.Error("the gateway's map lacks the revocation that its only peer has from another")
		}
		if actual := f.SendRequest(gatewayNodes[2], http.MethodGet, "key", ""); actual.Status != http.StatusOK {
			t.Errorf("GET with a valid key returned %+v", actual)
		}
		if actual := f.SendRequest(gatewayNodes[0], http.MethodPut, "?policy", denyingPolicy); actual.Status != http.StatusNoContent {
			t.Fatalf("PutBucketPolicy returned %+v", actual)
		}
		time.Sleep(5 * time.Second)
		if actual := f.SendRequest(gatewayNodes[2], http.MethodGet, "key", ""); actual.Status == http.StatusOK {
			t.Error("GET succeeded under a Deny")
		}
	})
}

func TestReturningGatewayAcceptsNoRevokedKey(t *testing.T) {
	t.Parallel()
	for name, listAbsentNodes := range map[string]func(*fixture.Fixture) []int{
		"gateway": func(*fixture.Fixture) []int { return []int{2} },
		"site":    func(f *fixture.Fixture) []int { return f.ListSite(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				f.RequireSuccess(http.MethodPut, "key", "content")
				client, absentNodes := f.NewScopedClient(), listAbsentNodes(f)
				time.Sleep(3 * time.Second)
				otherNodes := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(absentNodes, nodeIndex) })
				f.Network.Partition(f.ListNodeIDs(absentNodes...), f.ListNodeIDs(otherNodes...))
				time.Sleep(10 * time.Second)
				revokeKey(f, client)
				time.Sleep(15 * time.Second)
				time.AfterFunc(100*time.Millisecond, f.Network.Heal)
				if actual := client.SendRequest(absentNodes[0], http.MethodDelete, "key", ""); actual.Status != http.StatusForbidden {
					t.Errorf("DELETE with the revoked key returned %d, expected 403", actual.Status)
				}
				f.RequireSuccess(http.MethodGet, "key", "")
			})
		})
	}
}

func TestGatewayRefusesRightsWhoseChangeOnlyStorageNodesHave(t *testing.T) {
	t.Parallel()
	for name, cutOffNodes := range map[string][]int{"one gateway": gatewayNodes[2:], "two gateways": gatewayNodes[1:]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, client := newFixtureWithSeparateRoles(t)
				expectStatus := func(client *fixture.Fixture, expected int) {
					t.Helper()
					if actual := client.SendRequest(gatewayNodes[2], http.MethodGet, "key", ""); actual.Status != expected {
						t.Errorf("GET returned %d, expected %d", actual.Status, expected)
					}
				}
				f.Network.Partition(f.ListNodeIDs(cutOffNodes...), f.ListNodeIDs(slices.Concat(gatewayNodes[:3-len(cutOffNodes)], controlNodes)...))
				time.Sleep(10 * time.Second)
				expectStatus(client, http.StatusOK)
				revokeKey(f, client)
				time.Sleep(3 * time.Second)
				expectStatus(client, http.StatusServiceUnavailable)
				expectStatus(f, http.StatusOK)
				if actual := f.SendRequest(gatewayNodes[0], http.MethodPut, "?policy", denyingPolicy); actual.Status != http.StatusNoContent {
					t.Fatalf("PutBucketPolicy returned %+v", actual)
				}
				time.Sleep(3 * time.Second)
				f.Crash(controlNodes...)
				f.Crash(gatewayNodes[:3-len(cutOffNodes)]...)
				time.Sleep(10 * time.Second)
				expectStatus(f, http.StatusServiceUnavailable)
				f.Network.Heal()
				f.Start(controlNodes...)
				time.Sleep(30 * time.Second)
				expectStatus(f, http.StatusForbidden)
			})
		})
	}
}

func TestReadsWaitForNoCheckOfRightsWhileControlIsDown(t *testing.T) {
	t.Parallel()
	for name, stoppedNodes := range map[string][]int{"with other gateways": controlNodes, "only gateway": slices.Concat(controlNodes, gatewayNodes[1:])} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, client := newFixtureWithSeparateRoles(t)
				f.Crash(stoppedNodes...)
				for range 200 {
					startTime := time.Now()
					fixture.RequireNoError(t, f.Node(gatewayNodes[0]).Control.ConfirmRights(t.Context()))
					if waitTime := time.Since(startTime); waitTime > 0 {
						t.Fatalf("a request waited %v for the check of its rights", waitTime)
					}
					time.Sleep(100 * time.Millisecond)
				}
				if actual := client.SendRequest(gatewayNodes[0], http.MethodGet, "key", ""); actual.Status != http.StatusOK {
					t.Errorf("GET returned %+v", actual)
				}
			})
		})
	}
}
