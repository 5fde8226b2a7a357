package feed_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

// The bucket has a range in each of two cells, and one cell is lost while both outboxes have events.
func TestPartialRecoveryResetsTheFeed(t *testing.T) {
	for _, lostCellID := range []uint32{1, 2} {
		t.Run(fmt.Sprint("cell ", lostCellID), func(t *testing.T) {
			runWithCluster(t, testcluster.Options{NodesPerSite: 6, IndexCells: 2}, func(t *testing.T, f *fixture) {
				secondRange := index.Key{BucketID: f.BucketID, Name: "m"}
				requireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{secondRange}))
				f.WaitUntil(func() error { return f.Node(0).Index.Move(t.Context(), secondRange, 2) })
				c, r := f.startFeed(bucketName), f.startReceiver("all")
				f.putRules(bucketName, r.formatRule("s3:*", ""))
				f.putKeys("a", "z")
				c.readUntilNow()
				before := c.Records
				if len(before) != 2 {
					t.Fatalf("the events are %q, expected two", describeRecords(before))
				}
				time.Sleep(5 * time.Second)
				f.putKeys("a", "z")
				cell := f.Node(0).Control.Map().Cells[lostCellID]
				f.recoverMetadata(slices.DeleteFunc(f.ListNodes(), func(i int) bool { return !slices.Contains(cell.NodeIds, f.ListNodeIDs(i)[0]) })...)
				c.waitForError("FeedReset")
				f.waitForGap(r, notification.ReasonFeedReset)
				restarted := f.startFeed(bucketName, "cursor", "oldest")
				for _, record := range before {
					key := record.S3.Object.Key
					f.putKeys(key)
					if after := restarted.requireEvents("ObjectCreated:Put " + key)[0]; after.S3.Object.Sequencer <= record.S3.Object.Sequencer {
						t.Errorf("the sequencer of %s fell from %s to %s", key, record.S3.Object.Sequencer, after.S3.Object.Sequencer)
					}
				}
			})
		})
	}
}

func TestRecoveryListsNoUploadOfTheSystemBucket(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRules(bucketName, f.startReceiver("all").formatRule("s3:*", ""))
		for range 3 { // The jobs replace their checkpoints after each event.
			f.putKeys("overwritten")
			time.Sleep(15 * time.Second)
		}
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		requireNoError(t, err)
		uploads, _, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		requireNoError(t, err)
		if len(uploads) == 0 {
			t.Error("no upload is listed, expected the overwritten ones")
		}
		for _, upload := range uploads {
			if upload.Bucket != bucketName {
				t.Errorf("%s/%s is listed, expected only bucket %s", upload.Bucket, upload.Key, bucketName)
			}
		}
	})
}

func TestFeedsAndNewSettingsWaitForTheLastNodeOfAnUpgrade(t *testing.T) {
	newestVersion := release.Release040
	options := testcluster.Options{ModifyEnvironment: func(_ int, environment *node.Environment) {
		environment.Versions = release.Range{Oldest: release.Baseline, Newest: newestVersion}
	}}
	runWithCluster(t, options, func(t *testing.T, f *fixture) {
		upgradeNodes := func(nodeIndexes ...int) {
			newestVersion = release.Feeds
			f.Shutdown(nodeIndexes...)
			f.Start(nodeIndexes...)
			f.WaitUntilReady()
		}
		upgradeNodes(f.ListNodes()[1:]...)
		for name, value := range map[string]string{"allow_anonymous_reads": "true", "feed_retention": "5d", "permanent_witnesses": "true", "rebuild_deadline": "5d"} {
			_, err := adminapi.ChangeSettings.Call(t.Context(), f.NewAdminClient(1), adminapi.Settings{Values: map[string]string{name: value}})
			if err == nil || !strings.Contains(err.Error(), name+" needs cluster version 6") {
				t.Errorf("the change of %s has the error %v, expected a refusal", name, err)
			}
		}
		f.putKeys("before")
		f.requireFailure(501, "version", "PUT", bucketName+"?feed", "")
		f.requireFailure(501, "version", "GET", bucketName+"?events=s3:*", "")
		upgradeNodes(0)
		f.WaitUntil(func() error {
			if received := f.send("PUT", bucketName+"?feed", ""); received.status != 200 {
				return fmt.Errorf("the start of the feed has the status %d, expected 200", received.status)
			}
			return nil
		})
		c := f.startFeed(bucketName)
		f.requireSuccess("DELETE", bucketName+"/before", "")
		c.requireEvents("ObjectRemoved:Delete before")
	})
}
