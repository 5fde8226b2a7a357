package correctness

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

const suspendVersioning = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"

// startRequest is sendRequest in the background.
func (f *fixture) startRequest(gatewayIndex int, method, key, content string, headers ...string) <-chan response {
	result := make(chan response, 1)
	go func() { result <- f.sendRequest(gatewayIndex, method, key, content, headers...) }()
	return result
}

func TestSelfCopyOfNullVersionDoesNotUndoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := newDelayingFixture(t, &isDelayed, time.Second)
		cases := []struct{ key, laterVersions, method, query, expected string }{
			{"current", "", http.MethodPut, "", "new"},
			{"noncurrent", "second", http.MethodPut, "", "second new"},
			{"hidden", "-", http.MethodDelete, "", "- -"},
			{"removed", "second", http.MethodDelete, "?versionId=null", "second"},
		}
		for _, test := range cases {
			f.putVersions(test.key, "old")
		}
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		for _, test := range cases {
			f.putVersions(test.key, test.laterVersions)
		}
		f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		for _, test := range cases {
			isDelayed.Store(true)
			copied := f.startRequest(0, http.MethodPut, test.key, "", "X-Amz-Copy-Source", testcluster.Bucket+"/"+test.key+"?versionId=null")
			time.Sleep(500 * time.Millisecond)
			f.sendRequest(1, test.method, test.key+test.query, map[string]string{http.MethodPut: "new"}[test.method])
			<-copied
			f.requireContents(test.key, test.expected)
		}
	})
}

func TestOneOfTwoSelfCopiesWithADateConditionSucceeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.putVersions("key", "content")
		modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
		time.Sleep(2 * time.Second)
		startCopy := func() <-chan response {
			return f.startRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
				"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Copy-Source-If-Unmodified-Since", modified)
		}
		first, second := startCopy(), startCopy()
		actual := []int{(<-first).status, (<-second).status}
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
		f := newFixture(t, testcluster.Options{Seed: 1})
		for _, gatewayIndex := range f.ListNodes() {
			f.requireSuccess(http.MethodPut, "key", "content", "X-Amz-Tagging", "state=keep")
			f.sendRequest(gatewayIndex, http.MethodDelete, "other", "") // The gateway learns the route.
			copied := f.startRequest(gatewayIndex, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
				"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Tagging", "state=keep")
			time.Sleep(10 * time.Millisecond)
			f.sendRequest(gatewayIndex, http.MethodDelete, "key?tagging", "")
			<-copied
			if actual := f.requireSuccess(http.MethodGet, "key?tagging", "").body; !strings.Contains(actual, "keep") {
				t.Fatalf("gateway %d: the tags are %s, expected state=keep", gatewayIndex, actual)
			}
		}
	})
}

func TestRepeatedCopyDoesNotNameTheSourceOfItsFirstAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := newDelayingFixture(t, &isDelayed, time.Second)
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.putVersions("key", "old")
		f.requireSuccess(http.MethodPut, "?versioning", suspendVersioning)
		isDelayed.Store(true)
		copied := f.startRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE")
		time.Sleep(500 * time.Millisecond)
		f.sendRequest(1, http.MethodPut, "key", "new")
		result := <-copied
		f.requireContents("key", "old new")
		if sourceID := result.header.Get("X-Amz-Copy-Source-Version-Id"); result.status != http.StatusOK || sourceID != "" {
			t.Errorf("the copy of the null version has status %d and the source version %q, expected 200 and none", result.status, sourceID)
		}
	})
}
