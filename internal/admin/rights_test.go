package admin_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestRevokedKeyChangesNothingThroughANodeWithAnOldMap(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Admin: true})
		revokedClient := f.newClient(key.ID, key.Secret)
		f.client = f.NewAdminClient(0)
		nodeIDs := f.ListNodeIDs(f.ListNodes()...)
		f.Network.Partition(nodeIDs[:len(nodeIDs)-1], nodeIDs[len(nodeIDs)-1:])
		call(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})

		var requests sync.WaitGroup
		expectRefusal := func(response any, err error) {
			if err == nil || !strings.Contains(err.Error(), "was revoked") {
				f.t.Errorf("the revoked key got a %T and error %v, expected a refusal", response, err)
			}
		}
		ctx := f.t.Context()
		requests.Go(func() {
			expectRefusal(adminapi.CreateKey.Call(ctx, revokedClient, adminapi.AccessKey{Owner: "root", Admin: true}))
		})
		requests.Go(func() { expectRefusal(adminapi.StartScrub.Call(ctx, revokedClient, adminapi.Empty{})) })
		requests.Go(func() {
			expectRefusal(adminapi.SplitRanges.Call(ctx, revokedClient, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{"m"}}))
		})
		time.Sleep(time.Second)
		f.Network.Heal()
		requests.Wait()
	})
}

func TestRevokedKeyReadsNothingThroughANodeThatReconnects(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Admin: true})
		revokedClient := f.newClient(key.ID, key.Secret)
		f.client = f.NewAdminClient(0)
		nodeIDs := f.ListNodeIDs(f.ListNodes()...)
		f.Network.Partition(nodeIDs[:len(nodeIDs)-1], nodeIDs[len(nodeIDs)-1:])
		call(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		time.Sleep(3 * time.Second)

		time.AfterFunc(5*time.Second, f.Network.Heal)
		if list, err := adminapi.ListKeys.Call(f.t.Context(), revokedClient, adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), "was revoked") {
			f.t.Errorf("the revoked key got %d keys and error %v, expected a refusal", len(list.Keys), err)
		}
	})
}

func TestNewKeyWorksOnEveryNodeImmediately(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		key := call(f, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		for _, index := range f.ListNodes() {
			f.client = f.NewAdminClient(index)
			f.client.AccessKey, f.client.SecretKey = key.ID, key.Secret
			call(f, adminapi.GetSettings, adminapi.Empty{})
		}
	})
}
