package correctness

import (
	"net/http"
	"regexp"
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
)

// putVersions writes one version for each word of contents, where "-" is a delete marker, and returns their URLs.
func (f *fixture) putVersions(key, contents string) (urls []string) {
	for content := range strings.FieldsSeq(contents) {
		var written response
		if content == "-" {
			written = f.requireSuccess(http.MethodDelete, key, "")
		} else {
			written = f.requireSuccess(http.MethodPut, key, content)
		}
		urls = append(urls, key+"?versionId="+written.header.Get("X-Amz-Version-Id"))
	}
	return urls
}

func (f *fixture) deleteURLs(urls ...string) {
	for _, url := range urls {
		f.requireSuccess(http.MethodDelete, url, "")
	}
}

// requireContents compares the versions of key with expected, which has the form of putVersions.
func (f *fixture) requireContents(key, expected string) {
	f.t.Helper()
	var actual []string
	listing := f.requireSuccess(http.MethodGet, "?versions&prefix="+key, "").body
	for _, match := range regexp.MustCompile(`<(\w+)><Key>.*?<VersionId>(\w+)`).FindAllStringSubmatch(listing, -1) {
		content := "-"
		if match[1] == "Version" {
			content = f.requireSuccess(http.MethodGet, key+"?versionId="+match[2], "").body
		}
		actual = slices.Insert(actual, 0, content)
	}
	if !slices.Equal(actual, strings.Fields(expected)) {
		f.t.Errorf("key %q has the versions %v, expected [%s]", key, actual, expected)
	}
}

// undelete returns the sorted keys of the outcomes. A skipped one has the suffix ":skipped".
func (f *fixture) undelete(request recovery.UndeleteRequest) (keys []string, err error) {
	client := f.NewRecoveryClient()
	defer client.Close()
	request.Bucket = testcluster.Bucket
	request.ScratchFS = vfs.NewMem()
	request.ScratchDirectory = "scratch"
	_, err = client.Undelete(f.t.Context(), request, func(outcome recovery.UndeletedObject) {
		if outcome.IsSkipped {
			outcome.Key += ":skipped"
		}
		keys = append(keys, outcome.Key+outcome.Error)
	})
	slices.Sort(keys)
	return keys, err
}

func (f *fixture) requireUndeleted(request recovery.UndeleteRequest, expected string) {
	f.t.Helper()
	if actual, err := f.undelete(request); err != nil || !slices.Equal(actual, strings.Fields(expected)) {
		f.t.Fatalf("the outcomes are %v with error %v, expected [%s]", actual, err, expected)
	}
}

func TestUndeleteRestoresVersionsAtTheirPositions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "purged", "a")
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		purged := f.putVersions("purged", "b - c")
		trashed := f.putVersions("trashed", "a -")
		noncurrent := f.putVersions("noncurrent", "a b c d")
		reverted := f.putVersions("reverted", "a b c")
		unhidden := f.putVersions("unhidden", "a -")
		f.putVersions("hidden", "a")
		f.deleteURLs(noncurrent[0])
		expectedListing := f.requireSuccess(http.MethodGet, "?versions&prefix=purged", "").body
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(time.Second)
		f.deleteURLs(purged[2], purged[1], "purged?versionId=null", purged[0], trashed[1], trashed[0])
		f.deleteURLs(noncurrent[2], reverted[2], reverted[1], unhidden[1], "hidden")

		const outcomes = "hidden noncurrent purged purged purged purged reverted:skipped reverted:skipped trashed trashed"
		f.requireUndeleted(recovery.UndeleteRequest{Since: since, IsDryRun: true}, outcomes)
		f.requireContents("purged", "")
		f.requireUndeleted(recovery.UndeleteRequest{Since: since}, outcomes)
		f.requireUndeleted(recovery.UndeleteRequest{Since: since}, "hidden:skipped reverted:skipped reverted:skipped")
		for key, expected := range map[string]string{
			"purged": "a b - c", "trashed": "a -", "noncurrent": "b c d", "reverted": "a", "unhidden": "a", "hidden": "a - a",
		} {
			f.requireContents(key, expected)
		}
		if actual := f.requireSuccess(http.MethodGet, "?versions&prefix=purged", "").body; actual != expectedListing {
			t.Errorf("the listing is %s, expected %s", actual, expectedListing)
		}
		f.requireUndeleted(recovery.UndeleteRequest{Since: since, Prefix: "reverted", Overwrites: true}, "reverted reverted")
		f.requireContents("reverted", "a b c")
	})
}

func TestUndeleteRestoresTheVersionsOfADeletedBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		urls := f.putVersions("key", "a b")
		time.Sleep(5 * time.Second)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second)}
		f.deleteURLs(urls[0], urls[1], "")
		f.requireSuccess(http.MethodPut, "", "")
		if _, err := f.undelete(request); err == nil || !strings.Contains(err.Error(), "enable versioning") {
			t.Errorf("an unversioned bucket gave the error %v", err)
		}
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.requireUndeleted(request, "key key")
		f.putVersions("key", "c")
		f.requireContents("key", "a b c")
	})
}

func TestRelocationOfANewerVersionDoesNotHideADeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		time.Sleep(5 * time.Second)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second), Overwrites: true}
		f.putVersions("key", "a - b")
		gateway, key := f.Node(0), index.Key{BucketID: f.BucketID, Name: "key"}
		row, err := gateway.Index.Get(t.Context(), key)
		requireNoError(t, err)
		_, err = gateway.Store.Undelete(t.Context(), f.toAddress("key"), row, true) // This copy has the same data key.
		requireNoError(t, err)
		copied, err := gateway.Index.Get(t.Context(), key)
		requireNoError(t, err)
		relocation := &indexpb.Relocation{OldLocators: row.Locators, NewLocator: copied.Locators[0]}
		requireNoError(t, gateway.Index.Relocate(t.Context(), key, gateway.Control.Map().Header.Epoch, relocation))
		f.requireUndeleted(request, "key")
		f.requireContents("key", "a - b b a")
	})
}

// Only the newest of the null versions can return.
func TestUndeleteDryRunListsOneNullVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		since := time.Now()
		time.Sleep(2 * time.Second)
		f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		for _, content := range []string{"a", "b"} {
			f.requireSuccess(http.MethodPut, "key", content)
			f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
			f.putVersions("key", "x")
			f.deleteURLs("key?versionId=null")
			f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		}
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.requireUndeleted(recovery.UndeleteRequest{Since: since, IsDryRun: true}, "key")
		f.requireUndeleted(recovery.UndeleteRequest{Since: since}, "key")
		f.requireContents("key", "x b x")
	})
}
