package correctness

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
)

// newScopedClient returns a fixture that can only send S3 requests, with a new key that reads and writes the bucket.
func (f *fixture) newScopedClient() *fixture {
	key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{
		Owner: f.Node(0).Control.Map().Buckets[f.BucketID].Owner, Scopes: []adminapi.Scope{{Bucket: testcluster.Bucket, Read: true, Write: true}},
	})
	requireNoError(f.t, err)
	return &fixture{t: f.t, Cluster: &testcluster.Cluster{Config: f.Config, Network: f.Network, RootKey: config.RootKey{AccessKey: key.ID, SecretKey: key.Secret}}}
}

func TestDeletionOfNullVersionWithStaleMapHidesNoOtherVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		scoped := f.newScopedClient()
		f.requireSuccess(http.MethodPut, "key", "original")
		bucket := &clusterpb.Bucket{Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		requireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), bucket))
		f.requireSuccess(http.MethodPut, "key", "new")
		for _, actual := range []response{
			scoped.sendRequest(0, http.MethodDelete, "key?versionId=null", ""),
			scoped.sendRequest(0, http.MethodPost, "?delete", "<Delete><Object><Key>key</Key><VersionId>null</VersionId></Object></Delete>"),
		} {
			if !strings.Contains(actual.body, "<Code>AccessDenied") {
				t.Errorf("the response is %+v, expected AccessDenied", actual)
			}
		}
		f.requireContents("key", "original new")
	})
}
