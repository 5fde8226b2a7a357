package backup_test

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func TestRestorationLeavesWritesOfClients(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const bucket = "restored"
		f.startVersionedReplication(0, false, withoutMarkers)
		for _, key := range []string{"same bytes", "deleted before the first", "rewritten between", "reverted"} {
			f.putObject(source, key, "1")
			f.putObject(source, key, "2")
		}
		f.waitForRecoveryPoint()
		f.createBucket(bucket)
		f.putObject(bucket, "same bytes", "1")
		var requestCounts sync.Map
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			key, isRestored := strings.CutPrefix(r.URL.Path, "/"+bucket+"/")
			if isRestored && r.Method == http.MethodPut {
				switch _, isRepeated := requestCounts.LoadOrStore(key, true); {
				case key == "deleted before the first" && !isRepeated:
					f.putObject(bucket, key, "client")
					f.deleteObject(bucket, key, nil)
				case key == "rewritten between" && isRepeated:
					f.putObject(bucket, key, "1")
				case key == "reverted" && isRepeated: // A copy of a restored version replaces that version.
					restored := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key}))(f).VersionId
					require(f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: &key, CopySource: new(bucket + "/" + key + "?versionId=" + *restored)}))(f)
					f.deleteObject(bucket, key, restored)
				}
			}
			next.ServeHTTP(w, r)
		})
		for range 2 {
			if report := f.restoreInto(bucket); report.Conflicts != 4 || report.Failures != 0 {
				f.t.Errorf("the restoration reported %+v, expected 4 conflicts", report)
			}
			f.interceptor.Store(nil)
			f.expectContents(bucket, map[string][]string{"same bytes": {"1"}, "deleted before the first": {"client", deleteMarker}, "rewritten between": {"1", "1"}, "reverted": {"1"}})
		}
	})
}

func TestOverlappingRestorationsWriteEachVersionOnce(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := strings.Split("abcdefgh", "")
		for _, content := range []string{"1", "2", "2", "3", "1"} {
			f.putKeys(keys, content)
		}
		f.waitForRecoveryPoint()
		f.createBucket("restored")
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep([]time.Duration{0, 0, 0, rand.N(time.Second)}[rand.N(4)])
			next.ServeHTTP(w, r)
		})
		var runs sync.WaitGroup
		for range 3 {
			runs.Go(func() {
				if err := f.newRestoration("restored").Run(f.ctx); err != nil {
					f.t.Error(err)
				}
			})
		}
		runs.Wait()
		if report := f.restoreInto("restored"); report.Conflicts+report.Failures > 0 {
			f.t.Errorf("the last restoration reported %+v, expected no conflict or failure", report)
		}
		f.expectEqualToSource("restored")
	})
}

// interruptRestoration cancels a restoration at its write with the number writeCount + 1.
func (f *fixture) interruptRestoration(bucket string, writeCount int32) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var count atomic.Int32
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if _, isTarget := parseTargetKey(r); !isTarget && r.Method == http.MethodPut && count.Add(1) > writeCount {
			cancel()
			return
		}
		next.ServeHTTP(w, r)
	})
	f.expectError(f.newRestoration(bucket).Run(ctx), "canceled")
	f.interceptor.Store(nil)
}

func TestRestoredVersionsAreNotSentBack(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const delay = 30 * time.Second
		f.startVersionedReplication(delay, true, withMarkers)
		for _, content := range []string{"1", "2"} {
			f.putObject(source, "key", content)
		}
		f.waitForRecoveryPoint()
		f.deleteAllVersions(source)
		f.interruptRestoration(source, 1)
		time.Sleep(3 * time.Second)
		if report := f.restoreInto(source); report.Versions != 1 || report.PresentVersions != 1 {
			f.t.Errorf("the second restoration reported %+v, expected a present and a new version", report)
		}
		time.Sleep(delay + 15*time.Second) // The deletions of the originals become due.
		for _, bucket := range []string{source, target} {
			if history := f.readHistories(bucket, describeContent)["key"]; !slices.Equal(history, []string{"1", "2"}) {
				f.t.Errorf("bucket %s has %q, expected each version once", bucket, history)
			}
		}
		f.deleteAllVersions(source)
		f.waitForJob("deletions", "the deletion of the restored versions", func(adminapi.Job) bool { return len(f.listTargetKeys("", "")) == 0 })
	})
}

func TestRestoredBucketReusesItsBackup(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const bucket = "older" // Its ID is lower than that of the first source.
		f.createBucket(bucket)
		f.createBucket("first")
		f.addDestination(0, false)
		require(0, f.putReplication("first", buildReplication(withMarkers)))(f)
		f.putObject("first", "key", "1")
		f.putObject("first", "key", "2")
		f.waitForRecoveryPoint()
		require(f.client.DeleteBucketReplication(f.ctx, &s3.DeleteBucketReplicationInput{Bucket: new("first")}))(f)
		f.restoreInto(bucket)
		require(0, f.putReplication(bucket, buildReplication(withMarkers)))(f)
		f.putObject(bucket, "key", "3")
		time.Sleep(3 * time.Second)
		f.waitForRecoveryPoint()
		for _, bucket := range []string{target, f.restore()} {
			f.expectContents(bucket, map[string][]string{"key": {"1", "2", "3"}})
		}
	})
}

func TestRollbackOfRestoredVersionExposesNoOldMarker(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, true, withMarkers)
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		f.deleteObject(source, "key", nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.putObject(source, "key", "2")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		f.moveReplication(source, bucket)
		f.deleteObject(bucket, "key", require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: new("key")}))(f).VersionId)
		f.waitForJob("deletions", "the deletion", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] == 1 })
		time.Sleep(time.Second)
		f.expectContents(f.restore(), map[string][]string{"key": {"1"}})
	})
}

// moveReplication returns once the new source has a recovery point.
func (f *fixture) moveReplication(formerBucket, bucket string) {
	require(f.client.DeleteBucketReplication(f.ctx, &s3.DeleteBucketReplicationInput{Bucket: &formerBucket}))(f)
	require(0, f.putReplication(bucket, buildReplication(withMarkers)))(f)
	time.Sleep(3 * time.Second)
	f.waitForRecoveryPoint()
}

func TestReturnedSourceHasTheCurrentVersions(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keys := []string{"written again", "unchanged"}
		f.startVersionedReplication(0, false, withMarkers)
		f.putKeys(keys, "first")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		for _, key := range keys {
			f.putObject(bucket, key, "failover")
		}
		f.moveReplication(source, bucket)
		f.putObject(source, keys[0], "failback")
		f.moveReplication(bucket, source)
		f.expectContents(f.restore(), map[string][]string{keys[0]: {"first", "failover", "failback"}, keys[1]: {"failover", "first"}})
	})
}

func TestNewCopyOfRestoredVersionKeepsItsPosition(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		restoredID := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: new("key")}))(f).VersionId
		f.putObject(bucket, "key", "2")
		f.putObject(bucket, "key", "3")
		f.moveReplication(source, bucket)
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return r.Method == http.MethodPut && r.URL.Query().Has("tagging") })
		require(0, f.putTag(bucket, "key", restoredID, "new"))(f)
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3"}})
	})
}

func TestUndeletedRestoredVersionGetsItsOwnCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		f.deleteAllVersions(source)
		f.restoreInto(source)
		f.putObject(source, "key", "2")
		// An undelete writes the former row again, with all its headers.
		page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(source)}))(f)
		header, _ := f.sendRequest(http.MethodHead, source, "key", "versionId="+*page.Versions[1].VersionId, "", nil)
		f.putWithHeader(source, "key", "1", http.Header{"X-Tristore-Restored-From": header["X-Tristore-Restored-From"]})
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "1"}})
	})
}

func TestRestorationIntoSourceKnowsOriginals(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "newest lost", "1")
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		newestID, oldestID := f.putObject(source, "newest lost", "2"), f.putObject(source, "oldest lost", "1")
		f.putObject(source, "oldest lost", "2")
		f.startVersionedReplication(0, false, withoutMarkers)
		f.deleteObject(source, "newest lost", newestID)
		f.deleteObject(source, "oldest lost", oldestID)
		restoration := f.newRestoration(source)
		restoration.OnFailure = func(_ string, err error) { f.expectError(err, "lacks older ones") }
		require(0, restoration.Run(f.ctx))(f)
		if report := restoration.Report(); report.Conflicts != 1 {
			f.t.Errorf("the restoration reported %+v, expected a conflict", report)
		}
		f.expectContents(source, map[string][]string{"newest lost": {"1", "2"}, "oldest lost": {"2"}})
	})
}

func TestUnreadableOldVersionBlocksNoLaterOne(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		unreadableID := *require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("key")}))(f).VersionId
		f.putObject(source, "key", "2")
		f.waitForRecoveryPoint()
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return isDownload(r) && r.URL.Query().Get("versionId") == unreadableID })
		f.createBucket("restored")
		for range 2 {
			if report := f.restoreInto("restored"); report.Failures != 1 {
				f.t.Errorf("the restoration reported %+v, expected a failure", report)
			}
			f.expectContents("restored", map[string][]string{"key": {"2"}})
		}
		f.interceptor.Store(nil)
		f.deleteAllVersions("restored") // The error names this remedy.
		f.restoreInto("restored")
		f.expectEqualToSource("restored")
	})
}

func isDownload(r *http.Request) bool {
	key, isTarget := parseTargetKey(r)
	return isTarget && key != "" && r.Method == http.MethodGet && !r.URL.Query().Has("tagging")
}

func TestDeletionAfterFailbackReachesTheBackup(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, true, withMarkers)
		f.putObject(source, "key", "kept")
		versionID := f.putObject(source, "key", "deleted")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		f.moveReplication(source, bucket)
		f.moveReplication(bucket, source)
		f.deleteObject(source, "key", versionID)
		time.Sleep(40 * time.Second)
		if history := f.readHistories(f.restore(), describeContent)["key"]; slices.Contains(history, "deleted") {
			f.t.Errorf("the restored key has %q, expected no deleted version", history)
		}
	})
}

func TestExpiredFirstCopyOfRestoredVersionChangesNoOrder(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		firstCopyID := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("key")}))(f).VersionId
		bucket := f.restore()
		restoredID := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: new("key")}))(f).VersionId
		f.putObject(bucket, "key", "2")
		f.putObject(bucket, "key", "3")
		f.moveReplication(source, bucket)
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return r.Method == http.MethodPut && r.URL.Query().Has("tagging") })
		require(0, f.putTag(bucket, "key", restoredID, "new"))(f)
		f.waitForRecoveryPoint()
		f.deleteObject(target, "key", firstCopyID)
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3"}})
	})
}

// The failback moves version 1 above the others, and the second failover must move both of them back.
func TestSecondFailoverRestoresOrderOfItsBucket(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		secondID := f.putObject(bucket, "key", "2")
		f.putObject(bucket, "key", "3")
		f.moveReplication(source, bucket)
		f.moveReplication(bucket, source)
		f.moveReplication(source, bucket)
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3"}})
		f.deleteObject(bucket, "key", secondID)
		f.addDestination(0, true)
		f.waitForJob("deletions", "the deletion", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] == 2 })
		if job := findJob(f.getStatus(), "deletions"); job.Counts["copied_versions"] > 0 {
			f.t.Errorf("the deleter counted %v, expected that version 3 needs no further copy for its position", job.Counts)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "3"}})
	})
}

func TestFormerSourceWithClockAheadChangesNoOrder(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		origin := fmt.Sprintf("%x 0 1 null %d %x", f.BucketID+1, time.Now().Add(time.Hour).UnixMilli(), md5.Sum([]byte("1")))
		f.putWithHeader(target, "key", "1", http.Header{"X-Amz-Meta-Tristore-Origin": {origin}})
		f.startVersionedReplication(0, false, withMarkers)
		secondID := ""
		for _, content := range []string{"2", "3"} {
			f.putObject(source, "key", content)
			time.Sleep(3 * time.Second)
			secondID = cmp.Or(secondID, *require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("key")}))(f).VersionId)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3"}})
		f.deleteObject(target, "key", &secondID)
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "3"}})
	})
}

func TestSecondRestorationKeepsDeletionByVersionID(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		f.putObject(source, "key", "kept")
		f.putObject(source, "key", "deleted")
		f.waitForRecoveryPoint()
		bucket := f.restore()
		header, content := f.sendRequest(http.MethodGet, bucket, "key", "", "", nil)
		if content != "deleted" {
			f.t.Fatalf("the first restoration made %q current, expected the source's newest version", content)
		}
		f.deleteObject(bucket, "key", new(header.Get("X-Amz-Version-Id")))
		f.restoreInto(bucket)
		f.expectContents(bucket, map[string][]string{"key": {"kept"}})
	})
}

func TestRestorationRepeatsDeletedVersionsOnlyWithoutJournal(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putKeys([]string{"marked", "single"}, "1")
		f.waitForRecoveryPoint()
		f.deleteObject(source, "marked", nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.waitForRecoveryPoint()
		bucket := f.restore()
		page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket}))(f)
		f.deleteObject(bucket, "marked", page.DeleteMarkers[0].VersionId)
		f.deleteObject(bucket, "single", page.Versions[1].VersionId)
		if report := f.restoreInto(bucket); report.Conflicts != 2 || report.Failures != 0 {
			f.t.Errorf("the second restoration reported %+v, expected 2 conflicts", report)
		}
		f.expectContents(bucket, map[string][]string{"marked": {"1"}})
		require(0, os.RemoveAll(f.journalDirectory))(f)
		f.restoreInto(bucket)
		f.expectEqualToSource(bucket)
	})
}

// No comparison sees these restored versions with the right to delete versions, so no record names them.
func TestEarlyDeletionOfRestoredVersionReachesTheBackup(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putKeys([]string{"key", "uploaded"}, "kept")
		f.putObject(source, "key", "deleted")
		f.putEmptyLastPart("video")
		f.waitForRecoveryPoint()
		f.createBucket("restored")
		uploadID := f.putObject("restored", "uploaded", "kept") // The restoration omits this key.
		f.restoreInto("restored")
		f.moveReplication(source, "restored")
		f.deleteObject("restored", "uploaded", uploadID)
		for _, key := range []string{"key", "video"} {
			f.deleteObject("restored", key, require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new("restored"), Key: &key}))(f).VersionId)
		}
		f.addDestination(0, true)
		f.waitForJob("deletions", "the deletions", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] >= 3 })
		f.expectContents(f.restore(), map[string][]string{"key": {"kept"}, "uploaded": {"kept", deleteMarker}})
	})
}

func TestRestorationIntoRecreatedBucketOfOtherServiceStartsAgain(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "key", "1")
		f.startVersionedReplication(0, false, withoutMarkers)
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			response := httptest.NewRecorder()
			next.ServeHTTP(response, r)
			maps.Copy(w.Header(), response.Header())
			w.Header().Del("X-Tristore-Bucket-Id")
			w.WriteHeader(response.Code)
			_, _ = w.Write(response.Body.Bytes()) // The client may have left.
		})
		for range 2 {
			f.createBucket("restored")
			f.restoreInto("restored")
			f.expectContents("restored", map[string][]string{"key": {"1"}})
			f.deleteAllVersions("restored")
			require(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new("restored")}))(f)
		}
	})
}

func TestDeletionDuringComparisonCopiesNoRestoredVersionAgain(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		for _, content := range []string{"1", "2", "3"} {
			f.putObject(source, "key", content)
		}
		f.waitForRecoveryPoint()
		bucket := f.restore()
		f.moveReplication(source, bucket)
		oldestID := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket}))(f).Versions[2].VersionId
		var isDeleted atomic.Bool
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodHead && r.URL.Query().Has("versionId") && !isDeleted.Swap(true) { // The comparison has listed the source.
				f.deleteObject(bucket, "key", oldestID)
			}
			next.ServeHTTP(w, r)
		})
		f.putObject(bucket, "key", "4")
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "3", "4"}})
	})
}
