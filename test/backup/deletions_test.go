package backup_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func TestUndoneDeletionOfUnversionedObjectDeletesNoCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const delay = 20 * time.Second
		f.addDestination(delay, true)
		f.startReplication(withMarkers)
		f.waitForRecoveryPoint()
		for _, content := range []string{"original", "edited"} {
			f.putKeys([]string{"undone", "deleted"}, content)
			time.Sleep(3 * time.Second)
		}
		deletionTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "undone", nil)
		f.deleteObject(source, "deleted", nil)
		f.undelete("undone", deletionTime)
		f.putObject(source, "deleted", "new")
		time.Sleep(delay + 25*time.Second)
		f.expectContents(target, map[string][]string{"undone": {"original", "edited", "edited"}, "deleted": {"new"}})
	})
}

func TestSecondDeletionHasItsOwnDelay(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const delay = 60 * time.Second
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		versionID := f.putObject(source, "undeleted", "1")
		f.putKeys([]string{"marked again", "uploaded again"}, "1")
		olderID, newerID := f.putObject(source, "two versions", "1"), f.putObject(source, "two versions", "2")
		f.startVersionedReplication(delay, true, withMarkers)
		firstTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "undeleted", versionID)
		f.deleteObject(source, "marked again", f.deleteObject(source, "marked again", nil))
		f.deleteObject(source, "uploaded again", nil)
		f.deleteObject(source, "two versions", newerID)
		f.undelete("undeleted", firstTime)
		uploadID := f.putObject(source, "uploaded again", "2")

		time.Sleep(time.Until(firstTime.Add(delay - 5*time.Second)))
		f.deleteObject(source, "undeleted", versionID)
		f.deleteObject(source, "marked again", nil)
		f.deleteObject(source, "uploaded again", uploadID)
		f.deleteObject(source, "two versions", olderID)
		time.Sleep(25 * time.Second)
		f.startVerification()
		time.Sleep(10 * time.Second)
		f.expectContents(target, map[string][]string{"undeleted": {"1"}, "marked again": {"1"}, "uploaded again": {"1", "2"}, "two versions": {"1"}})
		time.Sleep(delay - 15*time.Second)
		f.expectContents(f.restore(), map[string][]string{"marked again": {"1", deleteMarker}, "uploaded again": {"1", deleteMarker}})
	})
}

func TestStepOfTimeEndsNoDeletionDelay(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		versionID := f.putObject(source, "purged", "1")
		f.putObject(source, "marked", "1")
		f.startVersionedReplication(10*time.Minute, true, withMarkers)
		f.deleteObject(source, "purged", versionID)
		f.deleteObject(source, "marked", nil)
		f.stepClusterTime(14 * time.Minute)
		f.startVerification()
		time.Sleep(30 * time.Second)
		f.expectContents(target, map[string][]string{"purged": {"1"}, "marked": {"1"}})
	})
}

func TestNullDeleteMarkerDeletesCopiesOfNullVersion(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putKeys([]string{"current", "noncurrent", "overwritten", "undone"}, "null")
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putKeys([]string{"noncurrent", "overwritten"}, "named")
		f.startVersionedReplication(10*time.Second, true, withoutMarkers)
		f.setVersioning(source, types.BucketVersioningStatusSuspended)
		deletionTime := time.Now()
		time.Sleep(time.Second)
		for _, key := range []string{"current", "noncurrent", "undone"} {
			f.deleteObject(source, key, nil)
		}
		f.putObject(source, "overwritten", "new")
		f.undelete("undone", deletionTime)
		time.Sleep(35 * time.Second)
		histories := f.readHistories(target, describeContent)
		if len(histories["current"]) != 0 || len(histories["noncurrent"]) != 1 || len(histories["overwritten"]) != 3 || len(histories["undone"]) != 2 {
			f.t.Errorf("the target has %q, expected only the copies of the two deleted null versions to be gone", histories)
		}
	})
}

func TestRepeatedNullMarkerDeletesNoLaterCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(10*time.Second, true, withoutMarkers)
		f.setVersioning(source, types.BucketVersioningStatusSuspended)
		f.deleteObject(source, "key", nil)
		f.deleteObject(source, "key", nil)
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		f.putObject(source, "key", "2")
		time.Sleep(25 * time.Second)
		f.expectContents(target, map[string][]string{"key": {"1", "2"}})
	})
}

func TestRefusedKeyDelaysNoOtherDeletion(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keys := f.listPartitionKeys(3)
		uncopiedKey, lockedKey := keys[0], keys[1]
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putKeys(keys, "1")
		versions := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(source)}))(f).Versions
		f.startVersionedReplication(0, true, withoutMarkers)
		f.failRequests(http.StatusForbidden, func(r *http.Request) bool {
			key, _ := parseTargetKey(r)
			return key == uncopiedKey && r.Method == http.MethodPut || key == lockedKey && r.Method == http.MethodDelete
		})
		f.putObject(source, uncopiedKey, "2")
		for _, key := range keys {
			for _, version := range versions {
				if *version.Key == key {
					f.deleteObject(source, key, version.VersionId)
					time.Sleep(12 * time.Second)
				}
			}
		}
		f.waitForJob("deletions", "two deletions and a failure", func(job adminapi.Job) bool {
			return job.Counts["deleted_versions"] == 2 && len(job.Failures) == 1 && job.Failures[lockedKey] != ""
		})
		f.interceptor.Store(nil)
		f.waitForJob("deletions", "the retry", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] == 3 && len(job.Failures) == 0 })
	})
}

func TestLateCopyDoesNotOutliveItsDeletion(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(10*time.Second, true, withoutMarkers)
		lateRequests := f.delayRequests(http.MethodPut)
		versionID := f.putObject(source, "key", "deleted")
		sendLateRequest := <-lateRequests
		f.interceptor.Store(nil)
		f.waitForRecoveryPoint()
		f.deleteObject(source, "key", versionID)
		f.waitForJob("deletions", "the deletion", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] > 0 })
		if histories := f.readHistories(target, describeContent); len(histories["key"]) > 0 {
			f.t.Fatalf("the target has %q before the late request, expected no copy", histories)
		}
		sendLateRequest()
		f.waitForJob("deletions", "the repeated deletion", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] > 1 })
		f.expectContents(f.restore(), map[string][]string{})
	})
}

func TestRemovedMarkerReachesTheBackupWithoutMarkerRule(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		markerID := f.deleteObject(source, "key", nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.startReplication(withoutMarkers)
		time.Sleep(3 * time.Second)
		f.waitForRecoveryPoint()
		f.deleteObject(source, "key", markerID)
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1"}})
	})
}

func TestLateMarkerOfFormerTaskHidesNoLaterUpload(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		lateRequests := make(chan func(), 1)
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method != http.MethodDelete {
				next.ServeHTTP(w, r)
				return
			}
			f.interceptor.Store(nil)
			late := r.Clone(f.ctx)
			lateRequests <- func() { next.ServeHTTP(httptest.NewRecorder(), late) }
			<-r.Context().Done()
		})
		f.deleteObject(source, "key", nil)
		sendLateRequest := <-lateRequests
		f.Kill(gatewayIndexes...)
		f.Start(gatewayIndexes...)
		f.WaitUntilReady()
		f.http.CloseIdleConnections()
		f.waitForJob("deletions", "the second request", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		sendLateRequest()
		if history := f.readHistories(target, describeContent)["key"]; !slices.Contains(history, deleteMarker) {
			f.t.Fatalf("the target has %q, expected the late delete marker", history)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "1"}})
	})
}

func TestLaterNullMarkerKeepsCopiesOfUndoneDeletion(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(15*time.Second, true, withoutMarkers)
		f.setVersioning(source, types.BucketVersioningStatusSuspended)
		for _, content := range []string{"original", "edited"} {
			f.putObject(source, "key", content)
			time.Sleep(3 * time.Second)
		}
		deletionTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "key", new("null"))
		f.deleteObject(source, "key", nil)
		f.undelete("key", deletionTime)
		time.Sleep(35 * time.Second)
		if history := f.readHistories(target, describeContent)["key"]; len(history) < 2 || history[0] != "original" {
			f.t.Errorf("the target has %q, expected the copies of both uploads", history)
		}
	})
}

func TestEarlierDeletionWithSameETagHidesNoUndelete(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(15*time.Second, true, withoutMarkers)
		f.setVersioning(source, types.BucketVersioningStatusSuspended)
		f.putObject(source, "key", "same")
		f.deleteObject(source, "key", new("null"))
		for _, content := range []string{"overwritten", "same"} {
			time.Sleep(2 * time.Second)
			f.putObject(source, "key", content)
		}
		time.Sleep(2 * time.Second)
		deletionTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "key", nil)
		f.undelete("key", deletionTime)
		time.Sleep(35 * time.Second)
		if history := f.readHistories(target, describeContent)["key"]; !slices.Contains(history, "overwritten") {
			f.t.Errorf("the target has %q, expected the version that preceded the undone deletion", history)
		}
	})
}

func TestExpiryOfCopyBelowDoubtfulMarkerRevivesNoLateCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withMarkers)
		var copyIDs []*string
		var firstHeader http.Header
		for _, content := range []string{"1", "2"} {
			f.putObject(source, "key", content)
			time.Sleep(3 * time.Second)
			header, _ := f.sendRequest(http.MethodHead, target, "key", "", "", nil)
			if copyIDs = append(copyIDs, new(header.Get("X-Amz-Version-Id"))); firstHeader == nil {
				firstHeader = http.Header{"X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"], "Content-Type": header["Content-Type"]}
			}
		}
		f.putWithHeader(target, "key", "1", firstHeader) // A late duplicate.
		lostRequests := f.delayRequests(http.MethodDelete)
		f.deleteObject(source, "key", nil)
		<-lostRequests
		f.interceptor.Store(nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		for _, copyID := range copyIDs {
			f.deleteObject(target, "key", copyID)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"1", deleteMarker}})
	})
}

// The key needs its alias only while the source has the object above it.
func TestMarkerCoversCopyThatFollowsDeletedAlias(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.putKeys([]string{"a", "a/b"}, "1")
		f.addDestination(0, false)
		f.startReplication(withMarkers)
		f.waitForRecoveryPoint()
		f.deleteAllVersions(source)
		f.waitForJob("deletions", "the delete markers", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 2 })
		time.Sleep(2 * time.Second)
		f.putObject(source, "a/b", "2")
		time.Sleep(3 * time.Second)
		f.deleteObject(source, "a/b", nil)
		time.Sleep(20 * time.Second)
		f.expectContents(f.restore(), map[string][]string{"a": {"1", deleteMarker}, "a/b": {"1", "2", deleteMarker}})
	})
}
