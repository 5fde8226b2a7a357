package backup_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func (f *fixture) putKeys(keys []string, content string) {
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			if _, err := f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(source), Key: &key, Body: strings.NewReader(content)}); err != nil {
				f.t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestUnreadableSampleMakesVerificationRepairEveryCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		var keys []string
		for number := range 20 {
			keys = append(keys, fmt.Sprint(number))
		}
		f.putKeys(keys, "content")
		f.waitForRecoveryPoint()
		isUnreadable := map[string]bool{}
		for _, version := range require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target)}))(f).Versions {
			isUnreadable[*version.VersionId] = true
		}
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return isDownload(r) && isUnreadable[r.URL.Query().Get("versionId")] })
		if job := f.verify(); job.Counts["damaged_versions"] != int64(len(keys)) {
			f.t.Fatalf("the verification counted %v, expected %d damaged versions", job.Counts, len(keys))
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestVerificationFailsWhileNoCopyCanBeRead(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "key", "1")
		f.startVersionedReplication(0, false, withoutMarkers)
		f.failRequests(http.StatusInternalServerError, isDownload)
		f.startVerification()
		f.waitForJob("verification", "a failed key", func(job adminapi.Job) bool { return job.Failures["key"] != "" })
		time.Sleep(70 * time.Second) // The key is retried.
		if job := findJob(f.getStatus(), "verification"); job.Finished || job.Failures["key"] == "" || job.Counts["copied_versions"] > 2 {
			f.t.Errorf("the verification is %+v, expected a failed key and at most 2 copies", job)
		}

		// The next verification lists the key before it reaches it.
		f.failRequests(http.StatusServiceUnavailable, func(r *http.Request) bool { return r.URL.Query().Has("versions") })
		f.startVerification()
		f.startVerification()
		time.Sleep(time.Second)
		if job := findJob(f.getStatus(), "verification"); job.Failures["key"] == "" {
			f.t.Errorf("the next verification is %+v, expected the failed key", job)
		}
	})
}

func TestVerificationComparesHeadersAndArchivedSizes(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, "Enabled")
		for _, key := range []string{"rewritten", "archived"} {
			f.putWithHeader(source, key, "content", http.Header{"Content-Type": {"image/jpeg"}, "X-Amz-Meta-Owner": {"alice"}})
		}
		f.startVersionedReplication(0, false, withoutMarkers)
		for key, change := range map[string]struct{ content, owner string }{"rewritten": {"content", "bob"}, "archived": {"short", "alice"}} {
			header, _ := f.sendRequest(http.MethodHead, target, key, "", "", nil)
			f.deleteObject(target, key, new(header.Get("X-Amz-Version-Id")))
			f.putWithHeader(target, key, change.content, http.Header{
				"Content-Type": {"image/jpeg"}, "X-Amz-Meta-Owner": {change.owner}, "X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"],
			})
		}
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if isDownload(r) {
				writeError(w, http.StatusForbidden, "InvalidObjectState")
			} else {
				next.ServeHTTP(w, r)
			}
		})
		if job := f.verify(); job.Counts["damaged_versions"] != 2 {
			f.t.Errorf("the verification counted %v, expected 2 damaged versions", job.Counts)
		}
		f.interceptor.Store(nil)
		f.expectEqualToSource(f.restore())
	})
}

func TestVerificationRepairsCopyWithOtherParts(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putEmptyLastPart("video")
		f.startVersionedReplication(0, false, withoutMarkers)
		header, content := f.sendRequest(http.MethodGet, target, "video", "", "", nil)
		f.deleteAllVersions(target)
		f.putWithHeader(target, "video", content, http.Header{"Content-Type": header["Content-Type"], "X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"]})
		if job := f.verify(); job.Counts["damaged_versions"] != 1 {
			f.t.Errorf("the verification counted %v, expected a damaged version", job.Counts)
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestFormerVerificationIsNotShownAsFinished(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		f.verify()
		f.failurePercent.Store(100)
		admin := f.NewAdminClient(1) // That node is no gateway.
		require(adminapi.VerifyReplication.Call(f.ctx, admin, adminapi.BucketRequest{Bucket: source}))(f)
		if job := findJob(require(adminapi.GetStatus.Call(f.ctx, admin, adminapi.Empty{}))(f), "verification"); job.Finished {
			f.t.Errorf("the verification is %+v, expected an unfinished one", job)
		}
	})
}
