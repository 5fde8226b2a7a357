package administration

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestBucketUsageShowsALoneDeleteMarker(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodDelete, "photo", "")
		if status := f.SendRequest(0, http.MethodDelete, "", "").Status; status != http.StatusConflict {
			t.Fatalf("DeleteBucket gave status %d, expected 409", status)
		}
		var usage adminapi.Bucket
		f.WaitUntil(func() error {
			time.Sleep(10 * time.Second)
			list, err := fixture.CallAdmin(f, 0, adminapi.ListBuckets, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			if usage = list.Buckets[0]; !usage.Complete || usage.AgeSeconds > 0 {
				return fmt.Errorf("the usage is %+v, expected a current measurement", usage)
			}
			return nil
		})
		if usage != (adminapi.Bucket{Name: usage.Name, Owner: usage.Owner, DeleteMarkerCount: 1, Complete: true}) {
			t.Errorf("the usage is %+v, expected one delete marker", usage)
		}
	})
}

// The removed node still runs, and is still the first one of the client's cluster file.
func TestAdminClientSendsNoSecretToARemovedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		removedIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool {
			return f.Config.Nodes[nodeIndex].HasRole(config.RoleControl) && !slices.Contains(voters, nodeIndex)
		})
		removed := f.Config.Nodes[removedIndex]
		f.WaitUntil(func() error {
			_, err := fixture.CallAdmin(f, voters[0], adminapi.Remove, adminapi.RemoveRequest{Targets: []string{removed.Name}})
			return err
		})
		time.Sleep(10 * time.Second)
		client := f.NewAdminClient(removedIndex, voters[0])
		client.HTTP.Transport.(*http.Transport).Proxy = func(request *http.Request) (*url.URL, error) { // It sees every request.
			if _, secret, _ := request.BasicAuth(); secret == client.SecretKey && request.URL.Host == removed.AdminAddress {
				t.Errorf("the client sent its secret key to the removed node, for %s", request.URL.Path)
			}
			return nil, nil
		}
		_, err := adminapi.GetStatus.Call(t.Context(), client, adminapi.Empty{})
		fixture.RequireNoError(t, err)
	})
}
