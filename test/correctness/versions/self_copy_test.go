package versions

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestSelfCopyOfNullVersionDoesNotUndoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, time.Second)
		cases := []struct{ key, laterVersions, method, query, expected string }{
			{"current", "", http.MethodPut, "", "new"},
			{"noncurrent", "second", http.MethodPut, "", "second new"},
			{"hidden", "-", http.MethodDelete, "", "- -"},
			{"removed", "second", http.MethodDelete, "?versionId=null", "second"},
		}
		for _, test := range cases {
			f.PutVersions(test.key, "old")
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for _, test := range cases {
			f.PutVersions(test.key, test.laterVersions)
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		for _, test := range cases {
			isDelayed.Store(true)
			copied := f.StartRequest(0, http.MethodPut, test.key, "", "X-Amz-Copy-Source", testcluster.Bucket+"/"+test.key+"?versionId=null")
			time.Sleep(500 * time.Millisecond)
			f.SendRequest(1, test.method, test.key+test.query, map[string]string{http.MethodPut: "new"}[test.method])
			<-copied
			f.RequireContents(test.key, test.expected)
		}
	})
}

func TestOneOfTwoSelfCopiesWithADateConditionSucceeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.PutVersions("key", "content")
		modified := f.RequireSuccess(http.MethodHead, "key", "").Header.Get("Last-Modified")
		time.Sleep(2 * time.Second)
		startCopy := func() <-chan fixture.Response {
			return f.StartRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
				"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Copy-Source-If-Unmodified-Since", modified)
		}
		first, second := startCopy(), startCopy()
		actual := []int{(<-first).Status, (<-second).Status}
		slices.Sort(actual)
		if expected := []int{http.StatusOK, http.StatusPreconditionFailed}; !slices.Equal(actual, expected) {
			t.Errorf("the statuses are %v, expected %v", actual, expected)
		}
	})
}

// The tags are deleted during the copy's read, which takes a round trip between sites, so the deletion commits first.
func TestSelfCopyReplacesTagsOfAConcurrentChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for _, gatewayIndex := range f.ListNodes() {
			f.RequireSuccess(http.MethodPut, "key", "content", "X-Amz-Tagging", "state=keep")
			f.SendRequest(gatewayIndex, http.MethodDelete, "other", "") // The gateway learns the route.
			copied := f.StartRequest(gatewayIndex, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
				"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Tagging", "state=keep")
			time.Sleep(10 * time.Millisecond)
			f.SendRequest(gatewayIndex, http.MethodDelete, "key?tagging", "")
			<-copied
			if actual := f.RequireSuccess(http.MethodGet, "key?tagging", "").Body; !strings.Contains(actual, "keep") {
				t.Fatalf("gateway %d: the tags are %s, expected state=keep", gatewayIndex, actual)
			}
		}
	})
}

func TestRepeatedCopyDoesNotNameTheSourceOfItsFirstAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, time.Second)
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.PutVersions("key", "old")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.SuspendVersioning)
		isDelayed.Store(true)
		copied := f.StartRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE")
		time.Sleep(500 * time.Millisecond)
		f.SendRequest(1, http.MethodPut, "key", "new")
		result := <-copied
		f.RequireContents("key", "old new")
		if sourceID := result.Header.Get("X-Amz-Copy-Source-Version-Id"); result.Status != http.StatusOK || sourceID != "" {
			t.Errorf("the copy of the null version has status %d and the source version %q, expected 200 and none", result.Status, sourceID)
		}
	})
}

func TestSelfCopyThatKeepsTheMetadataRevertsNoChangeOfIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for _, gatewayIndex := range f.ListNodes() {
			f.RequireSuccess(http.MethodPut, "key", "content", "X-Amz-Meta-State", "old")
			f.SendRequest(gatewayIndex, http.MethodDelete, "other", "") // The gateway learns the route.
			replaced := f.StartRequest(gatewayIndex, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
				"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-State", "new")
			time.Sleep(5 * time.Millisecond)
			kept := f.SendRequest(gatewayIndex, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Server-Side-Encryption", "AES256")
			statuses := []int{(<-replaced).Status, kept.Status}
			if actual := f.RequireSuccess(http.MethodHead, "key", "").Header.Get("X-Amz-Meta-State"); actual != "new" || slices.Max(statuses) != http.StatusOK {
				t.Fatalf("gateway %d: the statuses are %v and the state is %q, expected 200 and new", gatewayIndex, statuses, actual)
			}
		}
	})
}
