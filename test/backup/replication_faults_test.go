package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/recovery"
)

// listPartitionKeys returns keys that belong to one follower.
func (f *fixture) listPartitionKeys(count int) (keys []string) {
	for number := 0; len(keys) < count; number++ {
		if key := fmt.Sprint(number); feed.IsPartitionOf(key, 0, len(gatewayIndexes)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// failRequests makes the proxy answer the selected requests with status.
func (f *fixture) failRequests(status int, isSelected func(*http.Request) bool) {
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if isSelected(r) {
			w.WriteHeader(status)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (f *fixture) undelete(prefix string, since time.Time) {
	client := f.NewRecoveryClient()
	defer client.Close()
	request := recovery.UndeleteRequest{Bucket: source, Prefix: prefix, Since: since, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
	require(client.Undelete(f.ctx, request, func(recovery.UndeletedObject) {}))(f)
}

func TestFailedKeyStaysListedDuringNextVerification(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		require(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(source), Key: new("large"), Metadata: map[string]string{"text": strings.Repeat("x", 2040)}}))(f)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		f.failRequests(http.StatusServiceUnavailable, func(r *http.Request) bool { return r.URL.Query().Has("versions") })
		require(adminapi.VerifyReplication.Call(f.ctx, f.admin, adminapi.BucketRequest{Bucket: source}))(f)
		f.waitForRecoveryPoint()
		if status := f.getStatus(); findJob(status, "replication").Failures["large"]+findJob(status, "verification").Failures["large"] == "" {
			f.t.Errorf("the key is neither at the target nor in a failure list of the jobs %+v", status.Jobs)
		}
	})
}

func TestPersistentServerErrorOfOneKeyBlocksNoOther(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		keys := f.listPartitionKeys(2)
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return r.URL.Path == "/"+target+"/"+keys[0] })
		for _, key := range keys {
			f.putObject(source, key, "1")
			time.Sleep(3 * time.Second)
		}
		if job := f.waitForRecoveryPoint(); len(job.Failures) != 1 || job.Failures[keys[0]] == "" {
			f.t.Errorf("the failures are %v, expected the key %s", job.Failures, keys[0])
		}
		f.expectContents(target, map[string][]string{keys[1]: {"1"}})
	})
}

// delayRequests answers each request of method with 504. The returned channel yields a function that forwards the first one.
func (f *fixture) delayRequests(method string) <-chan func() {
	delayedRequests := make(chan func(), 1)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != method {
			next.ServeHTTP(w, r)
			return
		}
		delayed := r.Clone(f.ctx)
		if r.ContentLength > 0 {
			delayed.Body = io.NopCloser(bytes.NewReader(require(io.ReadAll(r.Body))(f)))
		}
		select {
		case delayedRequests <- func() { next.ServeHTTP(httptest.NewRecorder(), delayed) }:
		default:
		}
		w.WriteHeader(http.StatusGatewayTimeout)
	})
	return delayedRequests
}

func (f *fixture) checkLateDeleteMarker(newContent string, restoreDelay time.Duration) {
	f.setVersioning(source, types.BucketVersioningStatusEnabled)
	f.putObject(source, "key", "1")
	f.addDestination(0, false)
	f.startReplication(withMarkers)
	f.waitForRecoveryPoint()
	delayedRequests := f.delayRequests(http.MethodDelete)
	f.deleteObject(source, "key", nil)
	sendDelayedRequest := <-delayedRequests
	f.putObject(source, "key", newContent)
	time.Sleep(5 * time.Second) // The deleter's retries end.
	sendDelayedRequest()
	f.interceptor.Store(nil)
	time.Sleep(restoreDelay)
	f.expectContents(f.restore(), map[string][]string{"key": {"1", newContent}})
	if history := f.readHistories(target, describeContent)["key"]; restoreDelay > 0 && history[len(history)-1] != newContent {
		f.t.Errorf("the target has %q, expected %q last", history, newContent)
	}
}

// recheckTimeout covers the first recheck of a key, which waits for a round of the retries of failures.
const recheckTimeout = 90 * time.Second

func TestRecheckCorrectsALateDeleteMarker(t *testing.T) {
	runWithCluster(t, func(f *fixture) { f.checkLateDeleteMarker("1", recheckTimeout) })
}

func TestRecheckCorrectsTagsThatALateRequestHasReverted(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.revertTagsWithLateRequest()
		time.Sleep(recheckTimeout)
		f.expectEqualToSource(f.restore())
	})
}

func TestLateDeleteMarkerHidesNoNewVersion(t *testing.T) {
	runWithCluster(t, func(f *fixture) { f.checkLateDeleteMarker("2", 0) })
}

func TestLateDeleteMarkerHidesNoNewVersionWithSameETag(t *testing.T) {
	runWithCluster(t, func(f *fixture) { f.checkLateDeleteMarker("1", 0) })
}

// revertTagsWithLateRequest lets the target apply a change of tags after a later one.
func (f *fixture) revertTagsWithLateRequest() {
	f.putObject(source, "key", "1")
	f.addDestination(0, false)
	f.startReplication(withoutMarkers)
	f.waitForRecoveryPoint()
	delayedRequests := f.delayRequests(http.MethodPut)
	require(0, f.putTag(source, "key", nil, "old"))(f)
	sendDelayedRequest := <-delayedRequests
	f.interceptor.Store(nil)
	require(0, f.putTag(source, "key", nil, "new"))(f)
	f.waitForRecoveryPoint()
	sendDelayedRequest()
}

func TestLateRequestRevertsNoTags(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.revertTagsWithLateRequest()
		f.expectEqualToSource(f.restore())
	})
}

func TestVerificationCorrectsTagsThatALateRequestHasReverted(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.revertTagsWithLateRequest()
		require(adminapi.VerifyReplication.Call(f.ctx, f.admin, adminapi.BucketRequest{Bucket: source}))(f)
		f.waitForJob("verification", "a corrected version", func(job adminapi.Job) bool { return job.Counts["retagged_versions"] == 1 })
		f.expectEqualToSource(f.restore())
	})
}

func (f *fixture) checkLateVersionDeletion(restartsGateways bool) {
	f.setVersioning(source, types.BucketVersioningStatusEnabled)
	versionID := f.putObject(source, "key", "1")
	f.addDestination(0, true)
	f.startReplication(withoutMarkers)
	f.waitForRecoveryPoint()
	delayedRequests, deletionTime := f.delayRequests(http.MethodDelete), time.Now()
	time.Sleep(time.Second)
	f.deleteObject(source, "key", versionID)
	sendDelayedRequest := <-delayedRequests
	f.failRequests(http.StatusServiceUnavailable, func(*http.Request) bool { return true })
	f.undelete("key", deletionTime)
	if restartsGateways {
		f.Kill(gatewayIndexes...)
		f.Start(gatewayIndexes...)
		f.WaitUntilReady()
	}
	f.interceptor.Store(nil)
	f.waitForRecoveryPoint()
	time.Sleep(15 * time.Second) // The deleter's retries end.
	sendDelayedRequest()
	f.expectContents(f.restore(), map[string][]string{"key": {"1"}})
}

func TestLateVersionDeletionRemovesNoUndeletedVersion(t *testing.T) {
	runWithCluster(t, func(f *fixture) { f.checkLateVersionDeletion(false) })
}

func TestLateVersionDeletionOfFormerTaskRemovesNoUndeletedVersion(t *testing.T) {
	runWithCluster(t, func(f *fixture) { f.checkLateVersionDeletion(true) })
}

// The target applies each deletion only after the source has undone it, and after the follower has handled that.
func TestDeletionThatRacesWithUploadOrUndeleteIsCorrected(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putObject(source, "uploaded", "1")
		f.putObject(source, "unmarked", "1")
		oldestID := f.putObject(source, "undeleted", "1")
		f.putObject(source, "undeleted", "2")
		f.addDestination(0, true)
		f.startReplication(withMarkers)
		f.waitForRecoveryPoint()
		arrivals, release := make(chan struct{}, 100), make(chan struct{})
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodDelete {
				arrivals <- struct{}{}
				<-release
			}
			next.ServeHTTP(w, r)
		})
		deletionTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "undeleted", oldestID)
		f.deleteObject(source, "uploaded", nil)
		markerID := f.deleteObject(source, "unmarked", nil)
		for range 3 {
			<-arrivals
		}
		f.undelete("undeleted", deletionTime)
		f.putObject(source, "uploaded", "1")
		f.deleteObject(source, "unmarked", markerID)
		time.Sleep(3 * time.Second)
		close(release)
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"uploaded": {"1", "1"}, "unmarked": {"1"}, "undeleted": {"1", "2"}})
	})
}

func TestSourceWithSuspendedVersioningIsRestoredInOrder(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		f.startReplication(withMarkers)
		var expected []string
		for _, status := range []types.BucketVersioningStatus{"", "Enabled", "Suspended", "", "Enabled", "Suspended"} {
			if status != "" {
				f.setVersioning(source, status)
			}
			expected = append(expected, fmt.Sprint(len(expected)))
			for _, key := range []string{"key", "deleted"} {
				f.putObject(source, key, expected[len(expected)-1])
			}
			time.Sleep(3 * time.Second)
		}
		f.deleteObject(source, "deleted", nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.expectContents(f.restore(), map[string][]string{"key": expected, "deleted": append(expected, deleteMarker)})
	})
}

func TestFeedGapAndResetStartScans(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		getScanID := func() uint64 { return f.Node(0).Control.Map().Buckets[f.BucketID].Replication.ScanId }
		previousScanID := getScanID()
		expectScan := func(cause string) {
			f.waitForRecoveryPoint()
			f.expectEqualToSource(f.restore())
			if getScanID() == previousScanID {
				f.t.Errorf("no scan has followed the %s", cause)
			}
			previousScanID = getScanID()
		}
		require(0, f.Node(0).Store.ConfigureBucket(f.ctx, f.BucketID, func(bucket *clusterpb.Bucket) { bucket.Feed.OutboxLimitBytes = 1 }))(f)
		for number := range 5 {
			f.putObject(source, fmt.Sprint("gap-", number), "1")
		}
		expectScan("gap")

		f.failurePercent.Store(100)
		for _, key := range f.listPartitionKeys(2) { // The follower retries the first key until the feed has ended.
			f.putObject(source, key, "1")
			time.Sleep(3 * time.Second)
		}
		require(0, f.Node(0).Store.ConfigureBucket(f.ctx, f.BucketID, func(bucket *clusterpb.Bucket) { bucket.Feed.ForkVersion++ }))(f)
		f.failurePercent.Store(0)
		expectScan("reset")
	})
}

// The recovery loses a copied version, whose number the next one reuses. An older version is first copied after the recovery.
func TestRestorationKeepsOrderAcrossMetadataRecovery(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		for _, content := range []string{"1", "2", "3"} {
			f.putObject(source, "key", content)
		}
		f.waitForRecoveryPoint()
		versions := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target)}))(f).Versions
		f.deleteObject(target, "key", versions[2].VersionId)
		// The target is in the same cluster, so the test writes the copy of the lost version.
		metadata := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("key")}))(f).Metadata
		bucketField, _, _ := strings.Cut(metadata["tristore-origin"], " ")
		const etagOfLost = "1c9a44eb2e8eaf3da1eb551da310cce7"
		metadata["tristore-origin"] = fmt.Sprint(bucketField, " 0 1000 0123456789abcdef ", time.Now().UnixMilli(), " ", etagOfLost)
		require(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(target), Key: new("key"), Body: strings.NewReader("lost"), Metadata: metadata}))(f)

		f.failurePercent.Store(100)
		f.putObject(source, "key of the former feed", "1")
		time.Sleep(10 * time.Second)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		require(client.Recover(f.ctx))(f)
		f.WaitUntilReady()
		f.failurePercent.Store(0)
		f.waitForRecoveryPoint()
		f.putObject(source, "key", "4")
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3", "lost", "4"}, "key of the former feed": {"1"}})
	})
}
