package versions

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A copy of a key onto itself that adds a checksum runs concurrently with a PUT or a DELETE of that key.
// In either serial order, the key does not end with the old content.
func TestSelfCopyDoesNotUndoAcknowledgedWrite(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isDelayed atomic.Bool
				f := fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
					if nodeIndex == 0 && point == object.PointBeforeCommit && isDelayed.Load() {
						time.Sleep(time.Second)
					}
				}})
				etag := f.SendRequest(0, http.MethodPut, "key", "old").Header.Get("ETag")
				isDelayed.Store(true)
				copied := make(chan fixture.Response)
				go func() {
					copied <- f.SendRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
						"X-Amz-Copy-Source-If-Match", etag, "X-Amz-Checksum-Algorithm", "SHA256")
				}()
				time.Sleep(300 * time.Millisecond)
				written := f.SendRequest(1, method, "key", map[string]string{http.MethodPut: "new"}[method])
				copyStatus := (<-copied).Status
				if actual := f.SendRequest(2, http.MethodGet, "key", ""); actual.Body == "old" {
					t.Errorf("%s returned %d and the copy %d; GET then returned %d %q", method, written.Status, copyStatus, actual.Status, actual.Body)
				}
			})
		})
	}
}

// An overwrite through a gateway whose clock is one minute behind gets an older Last-Modified.
func TestOverwriteWithSlowClockIsModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		fixture.RequireNoError(t, f.Node(1).SetFaults(node.Faults{ClockOffsetMs: -time.Minute.Milliseconds()}))
		f.SendRequest(0, http.MethodPut, "key", "old")
		modified := f.SendRequest(0, http.MethodGet, "key", "").Header.Get("Last-Modified")
		time.Sleep(30 * time.Second)
		written := f.SendRequest(1, http.MethodPut, "key", "new")
		if actual := f.SendRequest(0, http.MethodGet, "key", "", "If-Modified-Since", modified); actual.Status != http.StatusOK {
			t.Errorf("the overwrite returned %d; GET with If-Modified-Since then returned %d, expected 200", written.Status, actual.Status)
		}
	})
}

// One storage node's clock jumps eight days ahead for one collection interval. The test tries each node, because one is the bucket's auditor.
func TestFastClockAbortsNoRecentUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		uploadID := regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.SendRequest(0, http.MethodPost, "key?uploads", "").Body)[1]
		written := f.SendRequest(0, http.MethodPut, "key?partNumber=1&uploadId="+uploadID, "part")
		for _, nodeIndex := range f.ListNodes() {
			fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: (8 * 24 * time.Hour).Milliseconds()}))
			time.Sleep(3 * time.Second)
			fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{}))
			if actual := f.SendRequest(0, http.MethodGet, "key?uploadId="+uploadID, ""); actual.Status != http.StatusOK {
				t.Fatalf("UploadPart returned %d; after the clock jump of node %d, ListParts returned %d", written.Status, nodeIndex, actual.Status)
			}
		}
	})
}

// One copy of a key onto itself adds a checksum, and a concurrent one replaces the metadata.
// In either serial order, the key ends with both changes.
func TestConcurrentSelfCopiesKeepBothChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, time.Second)
		f.SendRequest(0, http.MethodPut, "key", "content", "X-Amz-Meta-State", "old")
		isDelayed.Store(true)
		copied := make(chan fixture.Response)
		go func() {
			copied <- f.SendRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Checksum-Algorithm", "SHA256")
		}()
		time.Sleep(300 * time.Millisecond)
		replaced := f.SendRequest(1, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
			"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-State", "new")
		copyStatus := (<-copied).Status
		actual := f.SendRequest(2, http.MethodGet, "key", "", "X-Amz-Checksum-Mode", "ENABLED")
		if actual.Body != "content" || actual.Header.Get("X-Amz-Meta-State") != "new" || actual.Header.Get("X-Amz-Checksum-Sha256") == "" {
			t.Errorf("the copies returned %d and %d; GET then returned %+v", copyStatus, replaced.Status, actual)
		}
	})
}

func TestIfUnmodifiedSinceHoldsAtCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := fixture.NewWithDelay(t, &isDelayed, 3*time.Second)
		f.SendRequest(0, http.MethodPut, "key", "content")
		modified := f.SendRequest(0, http.MethodGet, "key", "").Header.Get("Last-Modified")
		isDelayed.Store(true)
		written := make(chan fixture.Response)
		go func() {
			written <- f.SendRequest(0, http.MethodPut, "key", "conditional", "If-Unmodified-Since", modified)
		}()
		time.Sleep(2 * time.Second)
		f.SendRequest(1, http.MethodPut, "key", "content") // The same ETag at a later time.
		if actual := <-written; actual.Status != http.StatusConflict {
			t.Errorf("the conditional PUT returned %d, expected 409", actual.Status)
		}
	})
}

func TestEachDeletionAndConfigurationIsLogged(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	fixture.RequireNoError(t, err)
	defer logFile.Close()
	var accessKey string
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.Fixture{Cluster: testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, Log: logFile}), T: t}
		accessKey = f.RootKey.AccessKey
		f.SendRequest(0, http.MethodPut, "kept", "content")
		f.SendRequest(0, http.MethodDelete, "kept", "", "If-Match", "other")
		f.SendRequest(0, http.MethodDelete, "a", "", "X-Forwarded-For", "192.0.2.1, 192.0.2.2")
		f.SendRequest(0, http.MethodPost, "?delete", "<Delete><Object><Key>b</Key></Object><Object><Key>c</Key></Object></Delete>")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?lifecycle",
			"<LifecycleConfiguration><Rule><ID>purge</ID><Status>Enabled</Status><Filter/><Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>")
		f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
	})
	log, err := os.ReadFile(logFile.Name())
	fixture.RequireNoError(t, err)
	var keys []string
	for _, match := range regexp.MustCompile(`"S3 deletion".* key=(\w+) access_key=`+accessKey).FindAllStringSubmatch(string(log), -1) {
		keys = append(keys, match[1])
	}
	slices.Sort(keys)
	if expected := []string{"a", "b", "c"}; !slices.Equal(keys, expected) {
		t.Errorf("the log has the deletions of %q, expected %q", keys, expected)
	}
	for _, pattern := range []string{
		`"S3 deletion".* key=a .* forwarded_for=192\.0\.2\.2 `,
		`"S3 bucket configuration".* versioning=Enabled access_key=` + accessKey + `.* outcome=applied`,
		`"S3 bucket configuration".* lifecycle_rules=.*purge.*expiration_days:\s*7`,
		`"S3 bucket configuration".* lifecycle_rules=\[\] `,
	} {
		if !regexp.MustCompile(pattern).Match(log) {
			t.Errorf("no line of the log matches %s", pattern)
		}
	}
}
