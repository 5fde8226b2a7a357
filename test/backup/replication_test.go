package backup_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/jobs"
)

const withMarkers, withoutMarkers = types.DeleteMarkerReplicationStatusEnabled, types.DeleteMarkerReplicationStatusDisabled

func (f *fixture) putVariedObjects(prefix string) {
	for _, key := range []string{"a", "a/b", "space + plus%20&é?#", "../dots//slashes/"} {
		f.putObject(source, prefix+key, "first")
		f.putObject(source, prefix+key, "")
	}
	require(f.client.PutObject(f.ctx, &s3.PutObjectInput{
		Bucket: new(source), Key: new(prefix + "headers"), Body: strings.NewReader("not gzip"), Tagging: new("a%20b=c%2Bd&empty="),
		ContentType: new("image/jpeg"), ContentEncoding: new("gzip"), CacheControl: new("max-age=60"), ContentDisposition: new("inline"),
		Expires: new(time.Unix(1_900_000_000, 0)), Metadata: map[string]string{"user": "alice", "tristore-origin": "1 0 7 null 5 abc"},
	}))(f)
}

func (f *fixture) putMultipartObject(key string) {
	upload := require(f.client.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(source), Key: &key, ContentType: new("video/mp4"), Tagging: new("a=b")}))(f)
	completed := &types.CompletedMultipartUpload{}
	for index, size := range []int{5<<20 + 1, 3} {
		number := new(int32(3 + 4*index))
		part := require(f.client.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: new(source), Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(bytes.Repeat([]byte{byte(index)}, size)),
		}))(f)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	require(f.client.CompleteMultipartUpload(f.ctx, &s3.CompleteMultipartUploadInput{Bucket: new(source), Key: &key, UploadId: upload.UploadId, MultipartUpload: completed}))(f)
}

func TestRestorationHasEveryVersionWithItsTagsAndMetadata(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "existing/a", "null version")
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putVariedObjects("existing/")
		require(0, f.Node(0).Index.Split(f.ctx, []index.Key{{BucketID: f.BucketID, Name: "existing/a"}, {BucketID: f.BucketID, Name: "existing/i\xff"}}))(f)
		f.addDestination(0, false)
		f.startReplication(withMarkers)
		f.waitForRecoveryPoint()
		f.putVariedObjects("new/")
		f.putMultipartObject("new/video")
		noncurrentID := f.putObject(source, "retagged", "1")
		f.putObject(source, "retagged", "2")
		f.deleteObject(source, "existing/a/b", nil)
		f.waitForRecoveryPoint()
		require(0, f.putTag(source, "retagged", noncurrentID, "old"))(f)
		require(0, f.putTag(source, "new/a", nil, "current"))(f)
		require(f.client.DeleteObjectTagging(f.ctx, &s3.DeleteObjectTaggingInput{Bucket: new(source), Key: new("new/headers")}))(f)
		f.waitForRecoveryPoint()
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })

		f.failurePercent.Store(10)
		restored := f.restore()
		f.failurePercent.Store(0)
		f.expectEqualToSource(restored)
		f.putObject(restored, "retagged", "written by a client")
		f.putObject(target, "foreign", "written by a client")
		if report := f.restoreInto(restored); report.Versions != 0 || report.Conflicts != 1 || report.ForeignVersions != 1 || report.PresentVersions == 0 {
			f.t.Errorf("the second restoration reported %+v, expected no new version, a conflict and a foreign version", report)
		}
	})
}

func TestNewKeyTakesOneRequestAndNewVersionTwo(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		for version := range 20 {
			f.putObject(source, "hot", fmt.Sprint(version))
		}
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		f.requestCount.Store(0)
		f.putObject(source, "new", "")
		f.putObject(source, "hot", "")
		time.Sleep(3 * time.Second)
		if count := f.requestCount.Load(); count != 3 {
			f.t.Errorf("the target received %d requests, expected 3", count)
		}
	})
}

func TestDeletionsAreOffByDefaultAndDelayed(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const delay = 40 * time.Second
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putObject(source, "before the feed", "1")
		f.deleteObject(source, "before the feed", nil)
		versionIDs := map[string]*string{}
		for _, key := range []string{"marked", "unmarked", "purged", "reverted"} {
			versionIDs[key] = f.putObject(source, key, "1")
		}
		versionIDs["reverted"] = f.putObject(source, "reverted", "2")
		f.addDestination(delay, false)
		f.startReplication(withMarkers)
		f.waitForRecoveryPoint()
		markerID := f.deleteObject(source, "marked", nil)
		f.deleteObject(source, "unmarked", f.deleteObject(source, "unmarked", nil))
		f.deleteObject(source, "purged", versionIDs["purged"])
		f.deleteObject(source, "reverted", versionIDs["reverted"])
		f.waitForRecoveryPoint()
		expected := map[string][]string{"before the feed": {"1"}, "marked": {"1"}, "unmarked": {"1"}, "purged": {"1"}, "reverted": {"1", "2"}}
		f.expectContents(target, expected)

		time.Sleep(delay)
		for _, key := range []string{"before the feed", "marked", "purged"} {
			expected[key] = []string{"1", deleteMarker}
		}
		f.expectContents(target, expected)

		f.deleteObject(source, "marked", markerID)
		f.addDestination(delay, true)
		f.waitForRecoveryPoint()
		f.waitForJob("deletions", "the permanent deletions", func(job adminapi.Job) bool { return job.Counts["deleted_versions"] == 3 })
		f.expectEqualToSource(f.restore())
	})
}

func TestUnversionedSourceKeepsItsHistoryAtTarget(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		configuration := buildReplication(withoutMarkers)
		configuration.Rules[0].Filter.Prefix = new("k")
		require(0, f.putReplication(source, configuration))(f)
		f.putObject(source, "other", "1")
		for _, content := range []string{"1", "2", "1"} {
			f.putObject(source, "key", content)
			time.Sleep(3 * time.Second)
		}
		f.deleteObject(source, "key", nil)
		f.waitForRecoveryPoint()
		f.expectContents(f.restore(), map[string][]string{"key": {"1", "2", "1"}})
	})
}

func TestVerificationRepairsTargetAndRejectedKeysAreListed(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putObject(source, "lost", "0")
		for _, key := range []string{"lost", "retagged", "damaged", "overwritten", "marked"} {
			f.putObject(source, key, "1")
			f.putObject(source, key, "2")
		}
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		versions := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target), Prefix: new("lost")}))(f).Versions
		f.deleteObject(target, "lost", versions[2].VersionId)
		require(0, f.putTag(target, "retagged", nil, "wrong"))(f)
		metadata := require(f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: new("damaged")}))(f).Metadata
		require(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(target), Key: new("damaged"), Body: strings.NewReader("x"), Metadata: metadata}))(f)
		f.putObject(target, "overwritten", "foreign")
		f.deleteObject(target, "marked", nil)
		require(adminapi.VerifyReplication.Call(f.ctx, f.admin, adminapi.BucketRequest{Bucket: source}))(f)
		job := f.waitForJob("verification", "the verification", func(job adminapi.Job) bool { return job.Finished && job.Counts["damaged_versions"] == 1 })
		if job.Counts["extra_versions"] != 1 || job.Counts["retagged_versions"] != 1 {
			f.t.Errorf("the verification counted %v, expected an extra and a retagged version", job.Counts)
		}
		f.expectEqualToSource(f.restore())
		for key, history := range f.readHistories(target, describeContent) {
			if history[len(history)-1] != "2" {
				f.t.Errorf("the target's key %q has %q, expected the source's current version last", key, history)
			}
		}

		large := &s3.PutObjectInput{Bucket: new(source), Key: new("large"), Metadata: map[string]string{"text": strings.Repeat("x", 2040)}}
		largeID := require(f.client.PutObject(f.ctx, large))(f).VersionId
		f.putObject(source, "large", "2")
		if job := f.waitForRecoveryPoint(); !strings.Contains(job.Failures["large"], "MetadataTooLarge") || f.readHistories(target, describeContent)["large"] == nil {
			f.t.Errorf("the failures are %v, expected MetadataTooLarge and a copy of the later version", job.Failures)
		}
		f.expectFinding("BUCKET_JOB_FAILING")
		f.deleteObject(source, "large", largeID)
		f.waitForJob("replication", "an empty failure list", func(job adminapi.Job) bool { return len(job.Failures) == 0 })
	})
}

func TestOverflowOfFailureListHoldsRecoveryPointUntilKeysAreCorrected(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		// All keys belong to one follower, and to one span of the scan.
		putKeys := func(prefix string, metadataBytes int) {
			var writers sync.WaitGroup
			for number, count := 0, 0; count <= jobs.MaxFailures; number++ {
				if key := fmt.Sprint(prefix, number); feed.IsPartitionOf(key, 0, len(gatewayIndexes)) {
					count++
					writers.Go(func() {
						input := &s3.PutObjectInput{Bucket: new(source), Key: &key, Metadata: map[string]string{"text": strings.Repeat("x", metadataBytes)}}
						if _, err := f.client.PutObject(f.ctx, input); err != nil {
							f.t.Error(err)
						}
					})
				}
			}
			writers.Wait()
		}
		f.addDestination(0, false)
		for _, prefix := range []string{"scanned-", "followed-"} {
			putKeys(prefix, 2040)
			putTime := time.Now()
			f.startReplication(withoutMarkers)
			time.Sleep(25 * time.Second)
			if job := findJob(f.getStatus(), "replication"); job.CompleteUntil.After(putTime) {
				f.t.Errorf("with the keys %s*, the recovery point is %v, expected none after %v", prefix, job.CompleteUntil, putTime)
			}
			f.expectFinding("BUCKET_JOB_FAILING")
			putKeys(prefix, 1)
			f.waitForRecoveryPoint()
		}
		if count := len(f.listTargetKeys("", "")); count != 2*(jobs.MaxFailures+1) {
			f.t.Errorf("the target has %d versions, expected %d", count, 2*(jobs.MaxFailures+1))
		}
	})
}

func TestExpiredCursorStartsScan(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		require(adminapi.ChangeSettings.Call(f.ctx, f.admin, adminapi.Settings{Values: map[string]string{"feed_retention": "20s", "collection_interval": "5s"}}))(f)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		f.failurePercent.Store(100)
		// One follower retries the first key, while the event of the second expires.
		for _, key := range f.listPartitionKeys(2) {
			f.putObject(source, key, "1")
			time.Sleep(5 * time.Second)
		}
		time.Sleep(50 * time.Second)
		f.failurePercent.Store(0)
		f.waitForRecoveryPoint()
		if count := findJob(f.getStatus(), "verification").Counts["copied_versions"]; count != 1 {
			f.t.Errorf("a scan has copied %d versions, expected 1", count)
		}
		f.expectEqualToSource(f.restore())
	})
}

func TestBadConfigurationIsRefused(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		valid := buildReplication(withMarkers)
		f.expectError(f.putReplication(source, valid), "destinations add")
		f.addDestination(0, false)
		f.setVersioning(target, types.BucketVersioningStatusSuspended)
		f.expectError(f.putReplication(source, valid), "versioning is not enabled")
		f.setVersioning(target, types.BucketVersioningStatusEnabled)
		for expected, modify := range map[string]func(*types.ReplicationRule){
			"NoSuchBucket":     func(rule *types.ReplicationRule) { rule.Destination.Bucket = new("arn:aws:s3:::absent") },
			"expected arn:aws": func(rule *types.ReplicationRule) { rule.Destination.Bucket = new(target) },
			"expected Enabled": func(rule *types.ReplicationRule) { rule.Status = "On" },
			"Metrics":          func(rule *types.ReplicationRule) { rule.Destination.Metrics = &types.Metrics{Status: "Enabled"} },
			"filters by tag":   func(rule *types.ReplicationRule) { rule.Filter.Tag = &types.Tag{Key: new("a"), Value: new("b")} },
		} {
			invalid := buildReplication(withMarkers)
			modify(&invalid.Rules[0])
			f.expectError(f.putReplication(source, invalid), expected)
		}
		getInput := &s3.GetBucketReplicationInput{Bucket: new(source)}
		_, err := f.client.GetBucketReplication(f.ctx, getInput)
		f.expectError(err, "ReplicationConfigurationNotFoundError")
		f.startReplication(withMarkers)
		if actual := require(f.client.GetBucketReplication(f.ctx, getInput))(f).ReplicationConfiguration; !reflect.DeepEqual(actual, valid) {
			f.t.Errorf("the configuration is %+v, expected %+v", actual, valid)
		}
		f.createBucket("second")
		f.expectError(f.putReplication("second", valid), "one source")

		// The reverse direction closes a cycle, which must end after one round.
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		valid.Rules[0].Destination.Bucket = new("arn:aws:s3:::" + source)
		require(0, f.putReplication(target, valid))(f)
		f.putObject(source, "key", "1")
		time.Sleep(10 * time.Second)
		f.expectContents(target, map[string][]string{"key": {"1"}})

		for _, bucket := range []string{source, target} {
			require(f.client.DeleteBucketReplication(f.ctx, &s3.DeleteBucketReplicationInput{Bucket: &bucket}))(f)
		}
		f.waitForJob("replication", "the end of the job", func(job adminapi.Job) bool { return job.Kind == "" })
	})
}

type acknowledgedWrite struct {
	key, content string
	time         time.Time
}

// TestRecoveryPointHoldsThroughFaults checks invariant 1 of package replicator at each reported recovery point.
func TestRecoveryPointHoldsThroughFaults(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		var mutex sync.Mutex
		var writes []acknowledgedWrite
		var writer sync.WaitGroup
		deadline := time.Now().Add(100 * time.Second)
		writer.Go(func() {
			for count := 0; time.Now().Before(deadline); count++ {
				key, content := fmt.Sprint("key-", rand.IntN(1+rand.IntN(60))), fmt.Sprint(count)
				if output, err := f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(source), Key: &key, Body: strings.NewReader(content)}); err == nil {
					mutex.Lock()
					writes = append(writes, acknowledgedWrite{key, content, time.Now()})
					mutex.Unlock()
					if count%5 == 0 {
						_ = f.putTag(source, key, output.VersionId, content) // The final comparison accepts either outcome.
					}
				}
				time.Sleep(500 * time.Millisecond)
			}
		})
		checkRecoveryPoint := func() time.Time {
			recoveryPoint := findJob(f.getStatus(), "replication").CompleteUntil
			copies := f.readHistories(target, describeContent)
			mutex.Lock()
			defer mutex.Unlock()
			for _, write := range writes {
				if write.time.Before(recoveryPoint) && !slices.Contains(copies[write.key], write.content) {
					f.t.Errorf("the target lacks %+v, which precedes the recovery point %v", write, recoveryPoint)
				}
			}
			return recoveryPoint
		}
		f.waitForRecoveryPoint()
		f.failurePercent.Store(100)
		outageTime := time.Now()
		time.Sleep(25 * time.Second)
		if recoveryPoint := checkRecoveryPoint(); recoveryPoint.After(outageTime.Add(time.Second)) {
			f.t.Errorf("the recovery point is %v, and the target has failed since %v", recoveryPoint, outageTime)
		}
		f.expectFinding("BUCKET_JOB_FAILING")
		f.failurePercent.Store(20)
		f.Kill(f.ListSite(0)...)
		time.Sleep(20 * time.Second)
		checkRecoveryPoint()
		f.Start(f.ListSite(0)...)
		time.Sleep(10 * time.Second)
		f.Crash(4)
		checkRecoveryPoint()
		f.Start(4)
		writer.Wait()
		f.failurePercent.Store(0)
		f.waitForRecoveryPoint()
		f.expectEqualToSource(f.restore())
	})
}
