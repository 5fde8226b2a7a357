package undelete

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// undelete returns the sorted keys of the outcomes. A skipped one has the suffix ":skipped".
func undelete(f *fixture.Fixture, request recovery.UndeleteRequest) (keys []string, err error) {
	client := f.NewRecoveryClient()
	defer client.Close()
	request.Bucket = testcluster.Bucket
	request.ScratchFS = vfs.NewMem()
	request.ScratchDirectory = "scratch"
	_, err = client.Undelete(f.T.Context(), request, func(outcome recovery.UndeletedObject) {
		if outcome.IsSkipped {
			outcome.Key += ":skipped"
		}
		keys = append(keys, outcome.Key+outcome.Error)
	})
	slices.Sort(keys)
	return keys, err
}

func requireUndeleted(f *fixture.Fixture, request recovery.UndeleteRequest, expected string) {
	f.T.Helper()
	if actual, err := undelete(f, request); err != nil || !slices.Equal(actual, strings.Fields(expected)) {
		f.T.Fatalf("the outcomes are %v with error %v, expected [%s]", actual, err, expected)
	}
}

func TestUndeleteRestoresVersionsAtTheirPositions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "purged", "a")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		purged := f.PutVersions("purged", "b - c")
		trashed := f.PutVersions("trashed", "a -")
		noncurrent := f.PutVersions("noncurrent", "a b c d")
		reverted := f.PutVersions("reverted", "a b c")
		unhidden := f.PutVersions("unhidden", "a -")
		f.PutVersions("hidden", "a")
		f.DeleteURLs(noncurrent[0])
		expectedListing := f.RequireSuccess(http.MethodGet, "?versions&prefix=purged", "").Body
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(time.Second)
		f.DeleteURLs(purged[2], purged[1], "purged?versionId=null", purged[0], trashed[1], trashed[0])
		f.DeleteURLs(noncurrent[2], reverted[2], reverted[1], unhidden[1], "hidden")

		const outcomes = "hidden noncurrent purged purged purged purged reverted:skipped reverted:skipped trashed trashed"
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, IsDryRun: true}, outcomes)
		f.RequireContents("purged", "")
		requireUndeleted(f, recovery.UndeleteRequest{Since: since}, outcomes)
		requireUndeleted(f, recovery.UndeleteRequest{Since: since}, "hidden:skipped reverted:skipped reverted:skipped")
		for key, expected := range map[string]string{
			"purged": "a b - c", "trashed": "a -", "noncurrent": "b c d", "reverted": "a", "unhidden": "a", "hidden": "a - a",
		} {
			f.RequireContents(key, expected)
		}
		if actual := f.RequireSuccess(http.MethodGet, "?versions&prefix=purged", "").Body; actual != expectedListing {
			t.Errorf("the listing is %s, expected %s", actual, expectedListing)
		}
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, Prefix: "reverted", Overwrites: true}, "reverted reverted")
		f.RequireContents("reverted", "a b c")
	})
}

func TestUndeleteRestoresTheVersionsOfADeletedBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		urls := f.PutVersions("key", "a b")
		time.Sleep(5 * time.Second)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second)}
		f.DeleteURLs(urls[0], urls[1], "")
		f.RequireSuccess(http.MethodPut, "", "")
		if _, err := undelete(f, request); err == nil || !strings.Contains(err.Error(), "enable versioning") {
			t.Errorf("an unversioned bucket gave the error %v", err)
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		requireUndeleted(f, request, "key key")
		f.PutVersions("key", "c")
		f.RequireContents("key", "a b c")
	})
}

func TestRelocationOfANewerVersionDoesNotHideADeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		time.Sleep(5 * time.Second)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second), Overwrites: true}
		f.PutVersions("key", "a - b")
		gateway, key := f.Node(0), index.Key{BucketID: f.BucketID, Name: "key"}
		row, err := gateway.Index.Get(t.Context(), key)
		fixture.RequireNoError(t, err)
		_, err = gateway.Store.Undelete(t.Context(), f.ToAddress("key"), row, true) // This copy has the same data key.
		fixture.RequireNoError(t, err)
		copied, err := gateway.Index.Get(t.Context(), key)
		fixture.RequireNoError(t, err)
		relocation := &indexpb.Relocation{OldLocators: row.Locators, NewLocator: copied.Locators[0]}
		fixture.RequireNoError(t, gateway.Index.Relocate(t.Context(), key, gateway.Control.Map().Header.Epoch, relocation))
		requireUndeleted(f, request, "key")
		f.RequireContents("key", "a - b b a")
	})
}

// Only the newest of the null versions can return.
func TestUndeleteDryRunListsOneNullVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		since := time.Now()
		time.Sleep(2 * time.Second)
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		for _, content := range []string{"a", "b"} {
			f.RequireSuccess(http.MethodPut, "key", content)
			f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
			f.PutVersions("key", "x")
			f.DeleteURLs("key?versionId=null")
			f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, IsDryRun: true}, "key")
		requireUndeleted(f, recovery.UndeleteRequest{Since: since}, "key")
		f.RequireContents("key", "x b x")
	})
}

func TestUndeleteReportsANullVersionThatAnotherHasDisplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := []string{"deleted", "present"}
		for _, key := range keys {
			f.RequireSuccess(http.MethodPut, key, "a")
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for _, key := range keys {
			f.PutVersions(key, "b")
		}
		f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
		time.Sleep(5 * time.Second)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second), Prefix: "present"}
		for _, key := range keys {
			f.DeleteURLs(key + "?versionId=null")
			f.RequireSuccess(http.MethodPut, key, "c")
		}
		requireUndeleted(f, request, "present:skipped")
		requireUndeleted(f, recovery.UndeleteRequest{Since: request.Since, Prefix: "present", Overwrites: true}, "present")
		f.RequireContents("present", "a b c")
		requireUndeleted(f, request, "")

		// The first null version is present under an ID. The second is recent, and would supersede the object of Since.
		f.DeleteURLs("present?versionId=null", "deleted?versionId=null")
		requireUndeleted(f, request, "present:skipped")
		requireUndeleted(f, recovery.UndeleteRequest{Since: request.Since, Prefix: "deleted"}, "deleted deleted:skipped")
	})
}
