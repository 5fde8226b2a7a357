package feed_test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/testcluster"
)

func encodeMD5(body string) string {
	digest := md5.Sum([]byte(body))
	return base64.StdEncoding.EncodeToString(digest[:])
}

func TestEachChangeHasOneEventAndNothingElseHasAny(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		f.requireFailure(404, "NoSuchFeed", "GET", bucketName+"?feed&cursor=oldest", "")
		c := f.startFeed(bucketName, "limit", "2")
		const key, tags = bucketName + "/a/b%20c%2B%C3%A9", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
		etag := f.requireSuccess("PUT", key, "content").header.Get("ETag")
		f.send("PUT", key, "refused", "If-None-Match", "*")
		f.requireSuccess("DELETE", bucketName+"/absent", "")
		f.requireSuccess("PUT", bucketName+"/copy", "", "x-amz-copy-source", key)
		f.requireSuccess("PUT", bucketName+"/copy", "", "x-amz-copy-source", bucketName+"/copy", "x-amz-metadata-directive", "REPLACE")
		f.requireSuccess("PUT", bucketName+"/copy?tagging", tags, "Content-MD5", encodeMD5(tags))
		f.requireSuccess("DELETE", bucketName+"/copy?tagging", "")
		uploadID := regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(f.requireSuccess("POST", bucketName+"/parts?uploads", "").body)[1]
		partETag := f.requireSuccess("PUT", bucketName+"/parts?partNumber=1&uploadId="+uploadID, "part").header.Get("ETag")
		f.requireSuccess("POST", bucketName+"/parts?uploadId="+uploadID,
			"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+partETag+"</ETag></Part></CompleteMultipartUpload>")
		f.requireSuccess("DELETE", bucketName+"/before", "")
		records := c.requireEvents("ObjectCreated:Put a/b+c%2B%C3%A9", "ObjectCreated:Copy copy", "ObjectCreated:Copy copy", "ObjectTagging:Put copy",
			"ObjectTagging:Delete copy", "ObjectCreated:CompleteMultipartUpload parts", "ObjectRemoved:Delete before")
		for i, expectedETag := range map[int]string{0: etag, 5: f.requireSuccess("HEAD", bucketName+"/parts", "").header.Get("ETag")} {
			if object := records[i].S3.Object; `"`+object.ETag+`"` != expectedETag || object.Size == 0 || object.VersionID != "" {
				t.Errorf("event %d has the object %+v, expected the ETag %s, a size and no version", i, object, expectedETag)
			}
		}

		f.requireSuccess("PUT", bucketName+"?versioning", enableVersioning)
		var versionIDs []string
		for _, method := range []string{"PUT", "PUT", "DELETE"} {
			versionIDs = append(versionIDs, f.requireSuccess(method, bucketName+"/v", "").header.Get("x-amz-version-id"))
		}
		versionIDs = append(versionIDs, versionIDs[0], versionIDs[2], versionIDs[1])
		for _, versionID := range versionIDs[3:] {
			f.requireSuccess("DELETE", bucketName+"/v?versionId="+versionID, "")
		}
		records = c.requireEvents("ObjectCreated:Put v", "ObjectCreated:Put v", "ObjectRemoved:DeleteMarkerCreated v",
			"ObjectRemoved:Delete v", "ObjectRemoved:Delete v", "ObjectRemoved:Delete v")
		for i, record := range records {
			if object := record.S3.Object; object.VersionID != versionIDs[i] || object.IsCurrent != (i != 3) {
				t.Errorf("event %d has the object %+v, expected the version %s, and only event 3 to be noncurrent", i, object, versionIDs[i])
			}
		}
	})
}

func TestLifecycleExpirationHasItsOwnEvent(t *testing.T) {
	runWithCluster(t, testcluster.Options{Settings: map[string]string{"collection_interval": "2s"}}, func(t *testing.T, f *fixture) {
		f.requireSuccess("PUT", bucketName+"?versioning", enableVersioning)
		f.requireSuccess("DELETE", bucketName+"/marker", "")
		c := f.startFeed(bucketName)
		const rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration></Rule></LifecycleConfiguration>"
		f.requireSuccess("PUT", bucketName+"?lifecycle", rule, "Content-MD5", encodeMD5(rule))
		time.Sleep(20 * time.Second)
		c.requireEvents("LifecycleExpiration:Delete marker")
	})
}

func TestInvalidRequestsGetClearErrors(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(_ *testing.T, f *fixture) {
		cursor := f.startFeed(bucketName).parameters.Get("cursor")
		f.requireSuccess("PUT", "other", "")
		f.startFeed("other")
		for query, text := range map[string]string{
			"": "cursor is missing", "&cursor=" + cursor[:len(cursor)-1]: "malformed", "&cursor=A" + cursor: "malformed", "&cursor=oldest&limit=-1": "limit is",
			"&cursor=oldest&wait=1s": "wait is", "&cursor=oldest&partition=2/2": "partition is", "&cursor=oldest&partition=0/2x": "partition is",
		} {
			f.requireFailure(400, text, "GET", bucketName+"?feed"+query, "")
		}
		f.requireFailure(400, "another bucket", "GET", "other?feed&cursor="+cursor, "")
	})
}

func TestScopedKeyReadsOnlyItsPrefix(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		c := f.startFeed(bucketName, "prefix", "mine/")
		f.putKeys("mine/1", "other/1")
		f.useScopedKey("mine/")
		c.client.Signer = f.signer
		c.requireEvents("ObjectCreated:Put mine/1")
		c.parameters.Del("prefix")
		c.waitForError("AccessDenied")
		f.requireFailure(403, "AccessDenied", "GET", bucketName+"?events=s3:ObjectCreated:*", "")
		f.requireFailure(403, "AccessDenied", "DELETE", bucketName+"?feed", "")
		f.requireFailure(403, "AccessDenied", "PUT", bucketName+"?notification", formatConfiguration())
	})
}

func (f *fixture) countSegments() int {
	page, err := f.Node(0).SystemBucket.List(f.t.Context(), "feed/", "", 1000)
	requireNoError(f.t, err)
	return len(page.Entries)
}

func TestStoppedFeedLeavesNoSegmentAndResetsItsCursors(t *testing.T) {
	runWithCluster(t, testcluster.Options{Settings: map[string]string{"collection_interval": "2s"}}, func(t *testing.T, f *fixture) {
		c := f.startFeed(bucketName)
		f.putKeys("first")
		first := c.requireEvents("ObjectCreated:Put first")[0]
		f.putKeys("unarchived")
		f.requireSuccess("DELETE", bucketName+"?feed", "")
		f.putKeys("unrecorded")
		c.waitForError("NoSuchFeed")
		time.Sleep(5 * time.Second)
		if count := f.countSegments(); count != 0 {
			t.Errorf("the stopped feed has %d objects", count)
		}
		restarted := f.startFeed(bucketName, "cursor", "oldest")
		c.waitForError("FeedReset")
		f.putKeys("first")
		if second := restarted.requireEvents("ObjectCreated:Put first")[0]; second.S3.Object.Sequencer <= first.S3.Object.Sequencer {
			t.Errorf("the sequencer fell from %s to %s", first.S3.Object.Sequencer, second.S3.Object.Sequencer)
		}
	})
}

func TestExpiredCursorGetsAnErrorAndItsWebhookAGap(t *testing.T) {
	settings := map[string]string{"collection_interval": "2s", "feed_retention": "20s"}
	runWithCluster(t, testcluster.Options{Settings: settings}, func(t *testing.T, f *fixture) {
		r := f.startReceiver("down")
		r.setStatus(503)
		f.putRules(bucketName, r.formatRule("s3:ObjectCreated:*", ""))
		idle, active := f.startFeed(bucketName), f.startFeed(bucketName)
		f.putKeys("expired")
		active.requireEvents("ObjectCreated:Put expired")
		for range 4 {
			active.requireEvents()
		}
		r.setStatus(200)
		f.putKeys("retained")
		f.requireFailure(410, "CursorExpired", "GET", bucketName+"?feed&cursor="+idle.parameters.Get("cursor"), "")
		f.startFeed(bucketName, "cursor", "oldest").requireEvents("ObjectCreated:Put retained")
		f.waitForGap(r, notification.ReasonCursorExpired)
		f.waitForDelivery(r, "ObjectCreated:Put retained")
	})
}

func TestFullOutboxDelaysNoWriteAndReportsAGap(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		requireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "m"}, {BucketID: f.BucketID, Name: "x"}}))
		c, r := f.startFeed(bucketName), f.startReceiver("all")
		f.putRules(bucketName, r.formatRule("s3:*", ""))
		requireNoError(t, f.Node(0).Store.ConfigureBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) { bucket.Feed.OutboxLimitBytes = 200 }))
		var keys []string
		for i := range 40 {
			keys = append(keys, fmt.Sprint("n", i))
			f.putKeys(keys[i])
			if i == 30 { // The child inherits the gap.
				requireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "n2"}}))
			}
		}
		f.putKeys("a")
		c.readUntilNow()
		missingCount := 0
		for _, key := range append(keys, "a") {
			isCovered := slices.ContainsFunc(c.Gaps, func(gap notification.Gap) bool { return gap.StartKey <= key && key < gap.EndKey })
			if !slices.Contains(describeRecords(c.Records), "ObjectCreated:Put "+key) {
				if missingCount++; !isCovered {
					t.Errorf("key %s has no event, and is outside the gaps %v", key, c.Gaps)
				}
			}
		}
		if missingCount == 0 || slices.ContainsFunc(c.Gaps, func(gap notification.Gap) bool { return gap.StartKey < "m" || gap.EndKey > "x" }) {
			t.Errorf("%d events are missing with the gaps %v, expected some, and gaps only from m to x", missingCount, c.Gaps)
		}
		f.waitForGap(r, notification.ReasonOutboxFull)
		c.Message = notification.Message{}
		f.putKeys("n0")
		if c.requireEvents("ObjectCreated:Put n0"); len(c.Gaps) > 0 {
			t.Errorf("the trimmed outbox reports the gaps %v", c.Gaps)
		}
	})
}

func TestMetadataRecoveryResetsTheFeed(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		c, r := f.startFeed(bucketName), f.startReceiver("all")
		f.putRules(bucketName, r.formatRule("s3:*", ""))
		f.putKeys("key")
		before := c.requireEvents("ObjectCreated:Put key")[0]
		time.Sleep(10 * time.Second)
		f.recoverMetadata(f.ListNodes()...)
		c.waitForError("FeedReset")
		f.waitForGap(r, notification.ReasonFeedReset)
		restarted := f.startFeed(bucketName, "cursor", "oldest")
		f.putKeys("key")
		if after := restarted.requireEvents("ObjectCreated:Put key")[0]; after.S3.Object.Sequencer <= before.S3.Object.Sequencer {
			t.Errorf("the sequencer fell from %s to %s", before.S3.Object.Sequencer, after.S3.Object.Sequencer)
		}
		f.waitForDelivery(r, "ObjectCreated:Put key", "ObjectCreated:Put key")
	})
}

func (f *fixture) listRemainingKinds() (kinds []string) {
	erasure, err := adminapi.GetErasure.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireNoError(f.t, err)
	for _, location := range erasure.Remaining {
		kinds = append(kinds, location.Kind)
	}
	return kinds
}

func TestRequestedErasureWaitsForTheEventsOfDeletedKeys(t *testing.T) {
	settings := map[string]string{"collection_interval": "2s", "quarantine_period": "2s", "extent_max_age": "5s", "epoch_interval": "2s", "feed_retention": "50s"}
	runWithCluster(t, testcluster.Options{Settings: settings}, func(t *testing.T, f *fixture) {
		const key = "ERASED-KEY"
		c := f.startFeed(bucketName)
		f.putKeys(key)
		f.requireSuccess("DELETE", bucketName+"/"+key, "")
		c.requireEvents("ObjectCreated:Put "+key, "ObjectRemoved:Delete "+key)
		texts := append(f.listSegmentKeys(), key)
		_, err := adminapi.StartErasure.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		requireNoError(t, err)
		time.Sleep(35 * time.Second)
		if kinds := f.listRemainingKinds(); !slices.Contains(kinds, "feeds") {
			t.Fatalf("the remaining locations are %v, expected feeds", kinds)
		}
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			if kinds := f.listRemainingKinds(); len(kinds) > 0 {
				return fmt.Errorf("the erasure waits for %s", strings.Join(kinds, ", "))
			}
			return nil
		})
		f.requireErased(texts)
	})
}

func TestFullClusterExpiresSegmentsAndKeepsNewEvents(t *testing.T) {
	settings := map[string]string{"collection_interval": "2s", "feed_retention": "10s"}
	runWithCluster(t, testcluster.Options{Settings: settings}, func(t *testing.T, f *fixture) {
		setFull := func(isFull bool) {
			for i, member := range f.Config.Nodes {
				requireNoError(t, f.Node(i).SetFaults(node.Faults{Drives: map[string]node.DriveFault{member.Drives[0]: {IsFull: isFull}}}))
			}
		}
		c := f.startFeed(bucketName)
		f.putKeys("key")
		c.requireEvents("ObjectCreated:Put key")
		c.requireEvents() // The next watermark has another segment.
		setFull(true)
		f.WaitUntil(func() error {
			if received := f.send("PUT", bucketName+"/filler", strings.Repeat("x", 1<<20)); received.status != 503 {
				return fmt.Errorf("a PUT has the status %d, expected 503", received.status)
			}
			return nil
		})
		f.requireSuccess("DELETE", bucketName+"/key", "")
		time.Sleep(20 * time.Second)
		if count := f.countSegments(); count != 2 {
			t.Errorf("the feed has %d objects, expected its start and its newest segment", count)
		}
		setFull(false)
		c = f.startFeed(bucketName, "cursor", "oldest", "prefix", "key")
		c.requireEvents("ObjectRemoved:Delete key")
	})
}

// In one of the rounds, the archiver cannot reach the leader of the range, which has its hints.
func TestArchiverThatIsCutOffFromIndexStoresLosesNothing(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		c := f.startFeed(bucketName)
		c.requireEvents()
		archiver := f.listJobNodes()[0]
		f.endpoints = slices.Delete(f.endpoints, archiver, archiver+1)
		for site := range 3 {
			f.Network.Partition(f.ListNodeIDs(archiver), f.ListNodeIDs(slices.DeleteFunc(f.ListSite(site), func(i int) bool { return i == archiver })...))
			key := fmt.Sprint("key-", site)
			f.putKeys(key)
			c.requireEvents("ObjectCreated:Put " + key)
			f.Network.Heal()
		}
	})
}
