package correctness

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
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
	t.Parallel()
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

func TestUndeleteInSuspendedBucketKeepsTheNoncurrentNullVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.putVersions("key", "original")
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.putVersions("key", "edited")
		time.Sleep(time.Minute)
		request := recovery.UndeleteRequest{Since: time.Now()}
		time.Sleep(5 * time.Second)
		f.putVersions("key", "-")
		f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		time.Sleep(time.Minute)
		for _, request.IsDryRun = range []bool{true, false} {
			if outcomes := f.collectUndeleteOutcomes(request); len(outcomes) != 1 || !strings.Contains(outcomes[0].Error, "enable versioning") {
				t.Errorf("the outcomes are %+v, expected one refusal", outcomes)
			}
		}
		// As if versioning had been suspended after the gateway's check.
		if isStored, err := f.Node(0).Store.Undelete(t.Context(), f.toAddress("key"), &indexpb.Object{}, true); isStored || err == nil {
			t.Errorf("Undelete returned %t and %v, expected the range's refusal", isStored, err)
		}
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.collectUndeleteOutcomes(request)
		f.requireContents("key", "original edited - edited")
	})
}

func (f *fixture) collectUndeleteOutcomes(request recovery.UndeleteRequest) (outcomes []recovery.UndeletedObject) {
	client := f.NewRecoveryClient()
	defer client.Close()
	request.Bucket, request.ScratchFS, request.ScratchDirectory = testcluster.Bucket, vfs.NewMem(), "scratch"
	_, err := client.Undelete(f.t.Context(), request, func(outcome recovery.UndeletedObject) { outcomes = append(outcomes, outcome) })
	requireNoError(f.t, err)
	return outcomes
}

func TestOverwritesOfTheNullVersionDoNotRestartANoncurrentAge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.putVersions("key0000", "old")
		f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		f.putVersions("key0000", "null -")
		f.putRules("", "<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays></NoncurrentVersionExpiration>")
		for _, step := range []struct{ day, versionCount int }{{3, 2}, {4, 1}} {
			f.setClockOffset(time.Duration(step.day)*24*time.Hour, f.ListNodes()...)
			time.Sleep(10 * time.Second)
			f.putObjects(0, "key", 1)
			page, err := f.Node(0).Store.ListVersions(t.Context(), object.ListQuery{BucketID: f.BucketID, Limit: 10})
			if err != nil || len(page.Entries) != step.versionCount {
				t.Fatalf("day %d: the versions are %+v with error %v, expected %d", step.day, page.Entries, err, step.versionCount)
			}
		}
	})
}
