package backup_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/knownissue"
)

// startVersionedReplication returns once the replication follows the feed.
func (f *fixture) startVersionedReplication(delay time.Duration, replicatesVersionDeletions bool, markerStatus types.DeleteMarkerReplicationStatus) {
	f.setVersioning(source, types.BucketVersioningStatusEnabled)
	f.addDestination(delay, replicatesVersionDeletions)
	f.startReplication(markerStatus)
	f.waitForRecoveryPoint()
}

func (f *fixture) expectNoFailure() {
	f.t.Helper()
	if job := f.waitForRecoveryPoint(); len(job.Failures) > 0 {
		f.t.Errorf("the failures are %v, expected none", job.Failures)
	}
}

func TestKeysThatTargetTakesForPathsAreRestored(t *testing.T) {
	for name, foreign := range map[string]foreignTarget{"refusing": {treatsKeysAsPaths: true}, "proxied": {treatsKeysAsPaths: true, hasProxy: true}, "cleaning": {cleansPaths: true}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				f.useForeignTarget(foreign)
				f.startVersionedReplication(0, false, withMarkers)
				for _, keys := range [][]string{
					{"photo", "file", "directory/old", "both", "both/key"},
					{"/photo", "a//b", "a/b", "../up", "end/", "x__XLDIR__", "file/below", "file/far/below", "directory", ".tristore-keys/e1k6ut3f-"},
				} {
					for _, key := range keys {
						f.putObject(source, key, "1 of "+key)
						f.putObject(source, key, "2 of "+key)
					}
					time.Sleep(3 * time.Second)
				}
				f.deleteObject(source, "a//b", nil)
				f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
				f.expectNoFailure()
				f.expectEqualToSource(f.restore())
				if job := f.verify(); job.Counts["copied_versions"] != 0 {
					f.t.Errorf("the verification counted %v, expected no copy", job.Counts)
				}
			})
		})
	}
}

func TestCopyUnderAnotherKeyFailsRestorationUntilVerification(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if _, isTarget := parseTargetKey(r); isTarget {
				r.URL.Path = strings.ToLower(r.URL.Path)
				signAgain(r, f.newSigner(), time.Now())
			}
			next.ServeHTTP(w, r)
		})
		f.startVersionedReplication(0, false, withoutMarkers)
		f.putObject(source, "Photo", "upper")
		f.waitForRecoveryPoint()
		f.createBucket("early")
		if report := f.restoreInto("early"); report.Failures != 1 || report.Versions != 0 {
			f.t.Errorf("the restoration reported %+v, expected a failure and no version", report)
		}
		f.putObject(source, "photo", "lower")
		f.waitForRecoveryPoint()
		f.verify()
		f.expectEqualToSource(f.restore())
	})
}

// putFormerCopy writes a copy of a source version as release 0.5.0 did.
func (f *fixture) putFormerCopy(name, key, versionID, content string, number int) {
	version := require(f.Node(0).Store.Get(f.ctx, object.Address{BucketID: f.BucketID, Key: key, VersionID: versionID}))(f)
	origin := fmt.Sprintf("%x 0 %d %s %d %s", f.BucketID, number, versionID, version.Modified.UnixMilli(), version.ETag)
	f.putWithHeader(target, name, content, http.Header{"X-Amz-Meta-Tristore-Origin": {origin}, "Content-Type": {version.Metadata.ContentType}})
}

func TestBackupOfFormerReleaseIsRestoredAndVerified(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		for _, content := range []string{"original", "edited", "original"} {
			f.putObject(source, "late", content)
			if content == "original" {
				f.putFormerCopy("late", "late", "null", content, 0)
			}
		}
		f.putWithHeader(target, "late", "edited", http.Header{"X-Amz-Meta-Tristore-Origin": {fmt.Sprintf("%x 0 0 null 5 %x", f.BucketID, md5.Sum([]byte("edited")))}})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		for number, key := range []string{"key", "key", "photo", "/photo"} {
			content := fmt.Sprint(number)
			f.putFormerCopy(strings.TrimLeft(key, "/"), key, *f.putObject(source, key, content), content, number+1)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"0", "1"}, "photo": {"2", "3"}, "late": {"original", "original", "edited"}})

		f.startVersionedReplication(0, false, withoutMarkers)
		// Each follower starts a scan in place of the last one, so the counts of the job can lack a copy.
		page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target)}))(f)
		if job := findJob(f.getStatus(), "verification"); len(page.Versions) != 7+3 || job.Counts["damaged_versions"] != 0 {
			f.t.Errorf("the target has %d versions and the verification counted %v, expected new copies only of the keys late, photo and /photo", len(page.Versions), job.Counts)
		}
		f.expectContents(f.restore(), map[string][]string{"key": {"0", "1"}, "photo": {"2"}, "/photo": {"3"}, "late": {"original", "edited", "original"}})
	})
}

func TestFormerCopyOfKeyWithSlashesDoesNotStayCurrent(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		var versionID *string
		for number, key := range []string{"first", "//first", "second", "/second", "/second"} {
			versionID = f.putObject(source, key, fmt.Sprint(number))
			f.putFormerCopy(strings.TrimLeft(key, "/"), key, *versionID, fmt.Sprint(number), number+1)
		}
		f.deleteObject(source, "/second", versionID) // Nothing shows any more whose copy that is.
		f.startVersionedReplication(0, false, withoutMarkers)
		f.createBucket("restored")
		if report := f.restoreInto("restored"); report.Failures != 1 || report.UnattributedVersions != 0 {
			f.t.Errorf("the restoration reported %+v, expected a failure for the deleted version", report)
		}
		f.expectContents("restored", map[string][]string{"first": {"0"}, "//first": {"1"}, "second": {"2"}, "/second": {"3"}})
	})
}

func TestLaterKeyWithSlashReordersNoFormerCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		// The first copy lacks a header, so the scan replaces only that one.
		for number, header := range []http.Header{{"Cache-Control": {"no-store"}}, {}, {}} {
			header.Set("Content-Type", "text/plain")
			f.putFormerCopy("key", "key", f.putWithHeader(source, "key", fmt.Sprint(number), header), fmt.Sprint(number), number+1)
		}
		f.putObject(source, "/key", "other")
		f.startVersionedReplication(0, false, withoutMarkers)
		f.expectContents(f.restore(), map[string][]string{"key": {"0", "1", "2"}, "/key": {"other"}})
	})
}

func TestExplicitOriginsWaitForTheirClusterVersion(t *testing.T) {
	version := release.ExplicitOrigins - 1
	limitVersion := func(_ int, environment *node.Environment) {
		environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
	}
	runWithEnvironment(t, limitVersion, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.putObject(source, "a//b", "1")
		f.putWithHeader(source, "key", "1", http.Header{"Cache-Control": {"no-store"}})
		f.startVersionedReplication(0, false, withoutMarkers)
		header, _ := f.sendRequest(http.MethodHead, target, "key", "", "", nil)
		if keys := f.listTargetKeys("", ""); len(keys) != 1 || len(strings.Fields(header.Get("X-Amz-Meta-Tristore-Origin"))) != 6 || header.Get("X-Amz-Meta-Tristore-Headers") != "" {
			f.t.Errorf("the target has the keys %q and the header %v, expected one copy in the format of release 0.5.0", keys, header)
		}
		// Such a gateway stores no header for a restoration, which uses metadata as at any other service.
		if report := f.restoreInto(f.restore()); report.PresentVersions != 1 || report.Conflicts != 0 {
			f.t.Errorf("the second restoration reported %+v, expected a present version", report)
		}

		// The upgrade starts a verification, which finds the key that the target hides.
		f.putObject(source, "key/below", "1")
		f.waitForRecoveryPoint()
		version = release.ExplicitOrigins
		f.Shutdown(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		f.http.CloseIdleConnections()
		f.waitForJob("verification", "the aliases", func(job adminapi.Job) bool { return job.Finished && len(f.listTargetKeys(".tristore-keys/", "")) == 2 })
	})
}

func TestLateCopyOfUnversionedObjectDoesNotBecomeCurrent(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.putObject(source, "key", "original")
		f.waitForRecoveryPoint()
		lateRequests := f.delayRequests(http.MethodPut)
		f.putObject(source, "key", "edited")
		sendLateRequest := <-lateRequests
		f.putObject(source, "key", "last")
		time.Sleep(time.Second)
		f.interceptor.Store(nil)
		f.waitForRecoveryPoint()
		f.deleteObject(target, "key", nil) // The late request's If-None-Match holds again.
		sendLateRequest()
		f.verify()
		for _, bucket := range []string{f.restore(), target} {
			if history := f.readHistories(bucket, describeContent)["key"]; history[len(history)-1] != "last" || !slices.Contains(history, "edited") {
				f.t.Errorf("bucket %s has %q, expected the late copy, and the source's object last", bucket, history)
			}
		}
	})
}

// After a small step back, the time floor gives every write the same date.
func TestOverwriteWithSameDateAndETagIsCopied(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		f.putObject(source, "floor", "")
		f.stepClusterTime(-40 * time.Second)
		time.Sleep(3 * time.Second)
		for _, header := range []http.Header{{"X-Amz-Meta-Album": {"old"}}, {"X-Amz-Meta-Album": {"new"}}, {"X-Amz-Meta-Album": {"new"}, "X-Amz-Tagging": {"a=b"}}} {
			f.putWithHeader(source, "key", "content", header)
			time.Sleep(3 * time.Second)
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestOldListingOfScanDuplicatesNoVersion(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "key", "1")
		f.startVersionedReplication(0, false, withoutMarkers)
		isListed, isCopied := make(chan struct{}), make(chan struct{})
		markListed := sync.OnceFunc(func() { close(isListed) })
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut {
				<-isListed
			}
			if query := r.URL.Query(); !query.Has("versions") || query.Get("prefix") != "" {
				next.ServeHTTP(w, r)
				return
			}
			response := httptest.NewRecorder()
			next.ServeHTTP(response, r)
			markListed()
			<-isCopied
			_, _ = w.Write(response.Body.Bytes()) // The client may have left.
		})
		f.putObject(source, "key", "2")
		f.putObject(source, "key", "1")
		f.startVerification()
		time.Sleep(5 * time.Second)
		close(isCopied)
		f.waitForJob("verification", "the verification", func(job adminapi.Job) bool { return job.Finished })
		f.expectContents(target, map[string][]string{"key": {"1", "2", "1"}})
	})
}

func TestTwoWayReplicationKeepsDeletionsAndWrites(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(20*time.Second, false, withMarkers)
		reverse := buildReplication(withMarkers)
		reverse.Rules[0].Destination.Bucket = new("arn:aws:s3:::" + source)
		require(0, f.putReplication(target, reverse))(f)
		f.putObject(source, "deleted", "1")
		f.deleteObject(source, "deleted", nil)
		f.putObject(source, "deleted at the target", "1")
		f.putObject(source, "edited", "1")
		time.Sleep(15 * time.Second)
		f.deleteObject(target, "deleted at the target", nil)
		f.putObject(target, "edited", "2")
		f.startVerification()
		time.Sleep(45 * time.Second)
		for _, bucket := range []string{source, target} {
			f.expectContents(bucket, map[string][]string{"deleted": {"1", deleteMarker}, "deleted at the target": {"1", deleteMarker}, "edited": {"1", "2"}})
		}
		for _, job := range f.getStatus().Jobs {
			if len(job.Failures) > 0 {
				f.t.Errorf("job %s of bucket %s has the failures %v, expected none", job.Kind, job.Bucket, job.Failures)
			}
		}
	})
}

// fragileHeaders are refused, encoded or dropped by some targets.
var fragileHeaders = []http.Header{
	{"X-Amz-Meta-City": {"Zürich"}},
	{"X-Amz-Meta-Caption": {strings.Repeat("ж", 400)}},
	{"X-Amz-Meta-Word": {"=?UTF-8?B?WsO8cmljaA==?="}},
	{"X-Amz-Meta-Edges": {"\u00a0text\u3000"}, "X-Amz-Meta-Empty": {""}},
	{"Content-Disposition": {"attachment; filename=\"Screenshot at 9.41.00\u202fAM.png\""}},
	{"X-Amz-Website-Redirect-Location": {"/other"}, "Expires": {"0"}},
	{"Content-Language": {"de"}},
	{"X-Amz-Meta-Tristore-Headers": {"not base64"}},
}

func (f *fixture) putEmptyLastPart(key string) {
	upload := require(f.client.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(source), Key: &key}))(f)
	completed := &types.CompletedMultipartUpload{}
	for index, size := range []int{5 << 20, 0} {
		number := new(int32(1 + index))
		part := require(f.client.UploadPart(f.ctx, &s3.UploadPartInput{Bucket: new(source), Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(make([]byte, size))}))(f)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	require(f.client.CompleteMultipartUpload(f.ctx, &s3.CompleteMultipartUploadInput{Bucket: new(source), Key: &key, UploadId: upload.UploadId, MultipartUpload: completed}))(f)
}

func TestHeadersAndPartsSurviveForeignTarget(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{isStrict: true, encodesMetadata: true, dropsHeaders: true})
		f.startVersionedReplication(0, false, withoutMarkers)
		for index, header := range fragileHeaders {
			f.putWithHeader(source, fmt.Sprint(index), "content", header)
		}
		f.putEmptyLastPart("video")
		f.expectNoFailure()
		f.expectEqualToSource(f.restore())

		f.putWithHeader(source, "dropped", "content", http.Header{"X-Amz-Meta-Dropped": {"value"}})
		f.waitForRecoveryPoint()
		f.createBucket("inexact")
		if report := f.restoreInto("inexact"); report.Failures != 1 || report.Versions != int64(len(fragileHeaders))+2 {
			f.t.Errorf("the restoration reported %+v, expected every version and one failure", report)
		}
		if job := f.verify(); job.Counts["copied_versions"] != 1 {
			f.t.Errorf("the verification counted %v, expected one copy", job.Counts)
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestPackedHeadersExceedNoLimitOfTarget(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{isStrict: true})
		f.startVersionedReplication(0, false, withoutMarkers)
		for valueBytes := 10; valueBytes < 50; valueBytes += 3 {
			header := http.Header{"Cache-Control": {"no-store"}}
			for index := range 20 {
				header.Set(fmt.Sprint("X-Amz-Meta-Field", index), strings.Repeat("x", valueBytes))
			}
			f.putWithHeader(source, fmt.Sprint(valueBytes), "content", header)
		}
		f.expectNoFailure()
		f.expectEqualToSource(f.restore())
	})
}

func TestObjectInPlaceOfFormerDirectoryHidesNoKey(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := strings.Split("d/0 d/1 d/2 d/3 d/4 d/5 d/6 d/7", " ")
		for range 2 {
			f.putKeys(keys, "old")
			time.Sleep(3 * time.Second)
		}
		f.deleteAllVersions(source)
		f.deleteAllVersions(target)
		f.putObject(source, "d", "object")
		time.Sleep(3 * time.Second)
		f.putKeys(keys, "new")
		f.expectNoFailure()
		f.expectEqualToSource(f.restore())
	})
}

func TestDirectoryObjectOfFormerReleaseHidesNoKey(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		for number, key := range []string{"data", "data/", "data/old"} {
			f.putFormerCopy(key, key, *f.putObject(source, key, "1"), "1", number+1)
		}
		f.startVersionedReplication(0, false, withoutMarkers)
		f.putObject(source, "data/new", "1")
		f.expectNoFailure()
		f.expectEqualToSource(f.restore())
	})
}

func TestMultipartKeyThatXMLCannotCarryIsRestored(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const key = "control\x01"
		f.startVersionedReplication(0, false, withoutMarkers)
		_, started := f.sendRequest(http.MethodPost, source, key, "uploads=", "", nil)
		query := "uploadId=" + regexp.MustCompile(`<UploadId>(.*?)<`).FindStringSubmatch(started)[1]
		header, _ := f.sendRequest(http.MethodPut, source, key, query+"&partNumber=1", "content", nil)
		f.sendRequest(http.MethodPost, source, key, query,
			"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+header.Get("ETag")+"</ETag></Part></CompleteMultipartUpload>", nil)
		f.expectNoFailure()
		f.expectEqualToSource(f.restore())
	})
}

func TestPrefixRuleSendsNoMarkerOutsidePrefix(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{isStrict: true})
		f.putObject(source, "2027/photo", "1")
		require(0, f.Node(0).Index.Split(f.ctx, []index.Key{{BucketID: f.BucketID, Name: "2026/m"}, {BucketID: f.BucketID, Name: "2028/m"}}))(f)
		f.addDestination(0, false)
		configuration := buildReplication(withoutMarkers)
		configuration.Rules[0].Filter.Prefix = new("2027/")
		require(0, f.putReplication(source, configuration))(f)
		f.waitForRecoveryPoint()
		f.expectEqualToSource(f.restore())
	})
}

func TestLongKeyThatNeedsAliasIsRestored(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.startVersionedReplication(0, false, withoutMarkers)
		for _, length := range []int{626, 627} {
			f.putObject(source, ("a//" + strings.Repeat("directory/", 63))[:length], "content")
		}
		for key, failure := range f.waitForRecoveryPoint().Failures {
			f.t.Errorf("the key of %d bytes failed: %s", len(key), failure)
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestLongKeysWithOneBeginningAreRestoredAndVerified(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.startVersionedReplication(0, false, withMarkers)
		longest := ("a//" + strings.Repeat("directory/", 103))[:1024]
		keys := []string{longest[:559], longest[:560], longest[:561], longest, "b//"}
		for number := range 6 {
			keys = append(keys, fmt.Sprint(longest[:700], number))
		}
		f.putKeys(keys, "1")
		f.putWithHeader(source, longest, "2", http.Header{"X-Amz-Meta-Tristore-Key": {"own"}})
		f.waitForRecoveryPoint()
		f.deleteObject(source, keys[6], nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		f.expectNoFailure()
		if job := f.verify(); job.Counts["copied_versions"]+job.Counts["extra_versions"] != 0 || job.Counts["verified_versions"] != int64(len(keys)+1) {
			f.t.Errorf("the verification counted %v, expected only verified versions", job.Counts)
		}
		f.expectEqualToSource(f.restore())

		f.createBucket("part")
		restoration := f.newRestoration("part")
		restoration.Prefix = keys[5]
		require(0, restoration.Run(f.ctx))(f)
		f.expectContents("part", map[string][]string{keys[5]: {"1"}})

		f.failRequests(http.StatusForbidden, func(r *http.Request) bool { return r.Method == http.MethodHead && strings.Contains(r.URL.Path, "_") })
		f.createBucket("unreadable")
		if report := f.restoreInto("unreadable"); report.Failures != 8 || report.Keys != 3 {
			f.t.Errorf("the restoration reported %+v, expected a failure for each of the 8 long keys", report)
		}
	})
}

func TestFormerCopyOfDeletedVersionIsNotRestoredUnderAnotherKey(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putFormerCopy("k", "k", *f.putObject(source, "k", "content of k"), "content of k", 1)
		versionID := f.putObject(source, "/k", "content of /k")
		f.putFormerCopy("k", "/k", *versionID, "content of /k", 2)
		f.deleteObject(source, "/k", versionID)
		f.startVersionedReplication(0, false, withoutMarkers)
		f.verify()
		f.createBucket("restored")
		if report := f.restoreInto("restored"); report.Failures != 1 {
			f.t.Errorf("the restoration reported %+v, expected a failure for the copy whose key is unknown", report)
		}
		if history := f.readHistories("restored", describeContent)["k"]; !slices.Equal(history, []string{"content of k"}) {
			f.t.Errorf("the restored key k has %q, expected only its own version", history)
		}
	})
}

func TestFormerCopyOfDeletedKeyIsNotRestoredUnderAnotherKey(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `bucket restored-1 has map\["k":\["1"\]\], expected map\[\]`})
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putFormerCopy("k", "/k", *f.putObject(source, "/k", "1"), "1", 1)
		f.deleteAllVersions(source)
		f.startVersionedReplication(0, false, withoutMarkers)
		f.expectContents(f.restore(), map[string][]string{})
	})
}

func TestFormerCopyOfDeletedKeyIsReported(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putFormerCopy("k", "/k", *f.putObject(source, "/k", "1"), "1", 1)
		f.createBucket("restored")
		if report := f.restoreInto("restored"); report.UnattributedVersions != 1 {
			f.t.Errorf("the restoration reported %+v, expected a version whose key is not proved", report)
		}
	})
}

func TestUndeletedVersionWithDisownedCopyIsCopiedAgain(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		var versionID *string
		for number, content := range []string{"1", "2"} {
			versionID = f.putObject(source, "k", content)
			f.putFormerCopy("k", "k", *versionID, content, number+1)
		}
		time.Sleep(time.Second)
		deletionTime := time.Now()
		time.Sleep(time.Second)
		f.deleteObject(source, "k", versionID)
		f.startVersionedReplication(0, false, withoutMarkers)
		f.deleteAllVersions(source)
		f.undelete("k", deletionTime)
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"k": {"1", "2"}})
	})
}

func (f *fixture) startTwoWayReplication() {
	f.startVersionedReplication(0, false, withMarkers)
	reverse := buildReplication(withMarkers)
	reverse.Rules[0].Destination.Bucket = new("arn:aws:s3:::" + source)
	require(0, f.putReplication(target, reverse))(f)
}

func TestTwoWayReplicationKeepsRollbacksOfCopies(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.failRequests(http.StatusForbidden, func(r *http.Request) bool { return r.URL.Query().Has("replication") }) // A destination's key needs no such right.
		f.startTwoWayReplication()
		f.putKeys([]string{"copied", "undeleted"}, "good")
		time.Sleep(3 * time.Second)
		goodID := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("copied")}))(f).VersionId
		f.putObject(source, "copied", "bad")
		f.deleteObject(source, "undeleted", nil)
		time.Sleep(20 * time.Second)
		require(f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(target), Key: new("copied"), CopySource: new(target + "/copied?versionId=" + *goodID)}))(f)
		page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target)}))(f)
		f.deleteObject(target, "undeleted", page.DeleteMarkers[0].VersionId)
		time.Sleep(5 * time.Second)
		f.startVerification()
		f.startVerificationOf(target)
		time.Sleep(20 * time.Second)
		f.expectContents(source, map[string][]string{"copied": {"good", "bad", "good"}, "undeleted": {"good", "good"}})
		f.expectContents(target, map[string][]string{"copied": {"good", "bad", "good"}, "undeleted": {"good"}})
	})
}

func TestTwoWayReplicationKeepsTagsOfCopies(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the original has 0 tags`})
	runWithCluster(t, func(f *fixture) {
		f.startTwoWayReplication()
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		require(0, f.putTag(target, "key", nil, "new"))(f)
		time.Sleep(5 * time.Second)
		if tags := require(f.client.GetObjectTagging(f.ctx, &s3.GetObjectTaggingInput{Bucket: new(source), Key: new("key")}))(f).TagSet; len(tags) != 1 {
			f.t.Errorf("the original has %d tags, expected that of its copy", len(tags))
		}
	})
}

func TestVerificationFindsKeyThatUnknownTargetHides(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if strings.HasSuffix(r.URL.Query().Get("prefix"), "//") {
				writeError(w, http.StatusForbidden, "AccessDenied")
				return
			}
			foreignTarget{treatsKeysAsPaths: true, hasProxy: true}.serve(f, w, r, next)
		})
		f.startVersionedReplication(0, false, withoutMarkers)
		for _, key := range []string{"2027/01/photo", "2027"} {
			f.putObject(source, key, "1")
			time.Sleep(3 * time.Second)
		}
		f.verify()
		f.expectEqualToSource(f.restore())
	})
}

func TestChainToBucketWithNameOfSourceIsNotTwoWay(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.createBucket("third")
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if rest, isSource := strings.CutPrefix(r.URL.Path, "/"+source); isSource {
				r.URL.Path = "/third" + rest
				signAgain(r, f.newSigner(), time.Now())
			}
			next.ServeHTTP(w, r)
		})
		f.startTwoWayReplication()
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		f.deleteObject(target, "key", nil)
		f.startVerification()
		time.Sleep(15 * time.Second)
		f.expectContents(f.restore(), map[string][]string{"key": {"1"}})
	})
}

func TestTwoWayReplicationKeepsCopyThatIsMovedBack(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startTwoWayReplication()
		f.putObject(source, "key", "1")
		for _, keys := range [][2]string{{"key", "trash"}, {"trash", "key"}} {
			time.Sleep(3 * time.Second)
			require(f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(target), Key: &keys[1], CopySource: new(target + "/" + keys[0])}))(f)
		}
		time.Sleep(3 * time.Second)
		f.expectContents(source, map[string][]string{"key": {"1", "1"}, "trash": {"1"}})
	})
}

func TestTwoWayReplicationKeepsUploadWithMetadataOfCopy(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startTwoWayReplication()
		f.putObject(source, "key", "good")
		time.Sleep(3 * time.Second)
		header, _ := f.sendRequest(http.MethodHead, target, "key", "", "", nil)
		f.putObject(source, "key", "bad")
		time.Sleep(3 * time.Second)
		f.failRequests(http.StatusServiceUnavailable, func(r *http.Request) bool {
			_, isTarget := parseTargetKey(r)
			return !isTarget && r.Method == http.MethodPut
		})
		f.putWithHeader(target, "key", "good", http.Header{"X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"]})
		f.startVerification() // It precedes the upload's replication.
		time.Sleep(5 * time.Second)
		f.interceptor.Store(nil)
		time.Sleep(10 * time.Second)
		f.startVerification()
		time.Sleep(5 * time.Second)
		for _, bucket := range []string{source, target} {
			f.expectContents(bucket, map[string][]string{"key": {"good", "bad", "good"}})
		}
	})
}

func TestBackupThatIsMovedIntoReplicatedBucketIsRestored(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "key", "1")
		f.startVersionedReplication(0, false, withoutMarkers)
		f.createBucket("third")
		chain := buildReplication(withoutMarkers)
		chain.Rules[0].Destination.Bucket = new("arn:aws:s3:::third")
		require(0, f.putReplication(target, chain))(f)
		header, _ := f.sendRequest(http.MethodHead, target, "key", "", "", nil)
		f.deleteAllVersions(target)
		f.putWithHeader(target, "key", "1", http.Header{"X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"], "Content-Type": header["Content-Type"]})
		f.expectEqualToSource(f.restore())
		f.startVerification()
		time.Sleep(5 * time.Second)
		f.expectContents(target, map[string][]string{"key": {"1"}})
	})
}

func TestCopyThatAnotherProgramReturnsIsNotReplicatedAgain(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "key", "1")
		f.startVersionedReplication(0, false, withoutMarkers)
		header, _ := f.sendRequest(http.MethodHead, target, "key", "", "", nil)
		f.putWithHeader(source, "key", "1", http.Header{"X-Amz-Meta-Tristore-Origin": header["X-Amz-Meta-Tristore-Origin"]})
		time.Sleep(5 * time.Second)
		f.expectContents(target, map[string][]string{"key": {"1"}})
	})
}
