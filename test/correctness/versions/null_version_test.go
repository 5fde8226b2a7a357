package versions

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestDeletionOfNullVersionWithStaleMapHidesNoOtherVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		scoped := f.NewScopedClient()
		f.RequireSuccess(http.MethodPut, "key", "original")
		bucket := &clusterpb.Bucket{Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		fixture.RequireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), bucket))
		f.RequireSuccess(http.MethodPut, "key", "new")
		for _, actual := range []fixture.Response{
			scoped.SendRequest(0, http.MethodDelete, "key?versionId=null", ""),
			scoped.SendRequest(0, http.MethodPost, "?delete", "<Delete><Object><Key>key</Key><VersionId>null</VersionId></Object></Delete>"),
		} {
			if !strings.Contains(actual.Body, "<Code>AccessDenied") {
				t.Errorf("the response is %+v, expected AccessDenied", actual)
			}
		}
		f.RequireContents("key", "original new")
	})
}

func TestUndeleteInSuspendedBucketKeepsTheNoncurrentNullVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.PutVersions("key", "original")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.PutVersions("key", "edited")
		time.Sleep(time.Minute)
		request := recovery.UndeleteRequest{Since: time.Now()}
		time.Sleep(5 * time.Second)
		f.PutVersions("key", "-")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		time.Sleep(time.Minute)
		for _, request.IsDryRun = range []bool{true, false} {
			if outcomes := collectUndeleteOutcomes(f, request); len(outcomes) != 1 || !strings.Contains(outcomes[0].Error, "enable versioning") {
				t.Errorf("the outcomes are %+v, expected one refusal", outcomes)
			}
		}
		// As if versioning had been suspended after the gateway's check.
		if isStored, err := f.Node(0).Store.Undelete(t.Context(), f.ToAddress("key"), &indexpb.Object{}, true); isStored || err == nil {
			t.Errorf("Undelete returned %t and %v, expected the range's refusal", isStored, err)
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		collectUndeleteOutcomes(f, request)
		f.RequireContents("key", "original edited - edited")
	})
}

func collectUndeleteOutcomes(f *fixture.Fixture, request recovery.UndeleteRequest) (outcomes []recovery.UndeletedObject) {
	client := f.NewRecoveryClient()
	defer client.Close()
	request.Bucket, request.ScratchFS, request.ScratchDirectory = testcluster.Bucket, vfs.NewMem(), "scratch"
	_, err := client.Undelete(f.T.Context(), request, func(outcome recovery.UndeletedObject) { outcomes = append(outcomes, outcome) })
	fixture.RequireNoError(f.T, err)
	return outcomes
}

func TestOverwritesOfTheNullVersionDoNotRestartANoncurrentAge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.PutVersions("key0000", "old")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		f.PutVersions("key0000", "null -")
		f.PutRules("", "<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays></NoncurrentVersionExpiration>")
		for _, step := range []struct{ day, versionCount int }{{3, 2}, {4, 1}} {
			f.SetClockOffset(time.Duration(step.day)*24*time.Hour, f.ListNodes()...)
			time.Sleep(10 * time.Second)
			f.PutObjects(0, "key", 1)
			page, err := f.Node(0).Store.ListVersions(t.Context(), object.ListQuery{BucketID: f.BucketID, Limit: 10})
			if err != nil || len(page.Entries) != step.versionCount {
				t.Fatalf("day %d: the versions are %+v with error %v, expected %d", step.day, page.Entries, err, step.versionCount)
			}
		}
	})
}
