package undelete

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestUndeleteRestoresTheObjectsOfItsTime(t *testing.T) {
	t.Parallel()
	for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runUndeleteAfterOverwrites(t, isVersioned) })
		})
	}
}

func runUndeleteAfterOverwrites(t *testing.T, isVersioned bool) {
	f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
	if isVersioned {
		f.RequireSuccess(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	}
	// An empty body stands for a deletion.
	writeKeys := func(body string, keys ...string) {
		for _, key := range keys {
			if body == "" {
				f.RequireSuccess(http.MethodDelete, key, "")
			} else {
				f.RequireSuccess(http.MethodPut, key, body)
			}
		}
	}
	writeKeys("older", "overwritten")
	writeKeys("original", "checkpointed", "unchanged", "recreated")
	time.Sleep(fixture.MaxLostWrites)
	writeKeys("original", "overwritten")
	time.Sleep(3 * time.Second)
	since := time.Now()
	time.Sleep(2 * time.Second)
	writeKeys("", "recreated")
	writeKeys("intermediate", "overwritten")
	writeKeys("latest", "overwritten", "checkpointed", "recreated", "created")
	writeKeys("", "overwritten", "checkpointed", "recreated", "created", "unchanged")

	client := f.NewRecoveryClient()
	defer client.Close()
	requireUndeleted := func(restoresLatest bool, expected map[string]string) {
		t.Helper()
		outcomes := map[string]recovery.UndeletedObject{}
		request := recovery.UndeleteRequest{
			Bucket: testcluster.Bucket, Since: since, RestoresLatest: restoresLatest, Overwrites: restoresLatest, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch",
		}
		gaps, err := client.Undelete(t.Context(), request, func(outcome recovery.UndeletedObject) { outcomes[outcome.Key] = outcome })
		if err != nil || len(gaps) > 0 || len(outcomes) != len(expected) {
			t.Fatalf("undelete gave %+v, the gaps %q and the error %v, expected %d keys", outcomes, gaps, err, len(expected))
		}
		for key, body := range expected {
			actual, outcome := f.RequireSuccess(http.MethodGet, key, "").Body, outcomes[key]
			if actual != body || outcome.WrittenAt.IsZero() != (body == "original") || outcome.OmittedWriteAt.IsZero() != (body == "latest" || key == "unchanged") {
				t.Errorf("key %q has the body %q and the outcome %+v, expected %q and the time of any later write", key, actual, outcome, body)
			}
		}
	}
	requireUndeleted(false, map[string]string{"overwritten": "original", "checkpointed": "original", "recreated": "original", "created": "latest", "unchanged": "original"})
	requireUndeleted(true, map[string]string{"overwritten": "latest", "checkpointed": "latest", "recreated": "latest", "created": "latest", "unchanged": "original"})
}

// runAfterUndeleteTime writes "original" to the key "photo", and calls test with a later time.
func runAfterUndeleteTime(t *testing.T, test func(f *fixture.Fixture, since time.Time)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "photo", "original")
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now()
		time.Sleep(2 * time.Second)
		test(f, since)
	})
}

func requireBody(f *fixture.Fixture, key, expected string) {
	f.T.Helper()
	if actual := f.RequireSuccess(http.MethodGet, key, "").Body; actual != expected {
		f.T.Errorf("key %q has the body %q, expected %q", key, actual, expected)
	}
}

func TestUndeleteRestoresTheObjectOfItsTimeAfterVersioningWasEnabled(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		f.RequireSuccess(http.MethodPut, "photo", "latest")
		f.RequireSuccess(http.MethodDelete, "photo", "")
		f.RequireSuccess(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		outcomes, gaps, err := f.UndeleteSince(since)
		if err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].OmittedWriteAt.IsZero() {
			f.T.Errorf("undelete gave %+v, the gaps %q and the error %v, expected one object with an omitted write", outcomes, gaps, err)
		}
		f.RequireContents("photo", "original")
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, RestoresLatest: true, Overwrites: true}, "photo")
		f.RequireContents("photo", "original latest")
	})
}

func TestUndeleteRestoresTheObjectOfItsTimeFromADeletedBucket(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		for _, body := range []string{"intermediate", "latest"} {
			f.RequireSuccess(http.MethodPut, "created", body)
			f.DeleteURLs("photo", "created", "")
			f.RequireSuccess(http.MethodPut, "", "")
			f.RequireSuccess(http.MethodPut, "photo", body)
		}
		f.DeleteURLs("photo")
		for _, request := range []recovery.UndeleteRequest{{}, {RestoresLatest: true, Overwrites: true}, {Overwrites: true}} {
			request.Since = since
			_, err := undelete(f, request)
			fixture.RequireNoError(f.T, err)
			requireBody(f, "created", "latest")
			if request.RestoresLatest {
				requireBody(f, "photo", "latest")
			} else {
				requireBody(f, "photo", "original")
			}
		}
	})
}

// A restored version keeps its modification time, which precedes the time to restore.
func TestUndeleteRestoresTheObjectThatARestoredVersionReplaced(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, firstSince time.Time) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.DeleteURLs(f.PutVersions("photo", "restored")...)
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(2 * time.Second)
		requireUndeleted(f, recovery.UndeleteRequest{Since: firstSince, Overwrites: true}, "photo")
		requireBody(f, "photo", "restored")
		f.DeleteURLs("photo")
		if outcomes, gaps, err := f.UndeleteSince(since); err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].OmittedWriteAt.IsZero() {
			f.T.Errorf("undelete gave %+v, the gaps %q and the error %v, expected one object with an omitted write", outcomes, gaps, err)
		}
		requireBody(f, "photo", "original")
	})
}

// The log lacks an overwrite that precedes the time to restore, so its last value before that time is outdated.
func TestUndeleteAfterAnOverwriteInAnEarlierGap(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, _ time.Time) {
		f.WaitForLogWrite()
		f.RequireSuccess(http.MethodPut, "photo", "unlogged")
		f.RequireSuccess(http.MethodPut, "overwritten", "unlogged")
		f.PutObjects(0, "later", 3) // A restart applies and logs the last entries again.
		f.KillWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.FailReads(cluster.CheckpointExtent) // No checkpoint closes the gap.
		f.WaitUntilReady()
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.RequireSuccess(http.MethodPut, "overwritten", "latest")
		f.DeleteURLs("photo")
		f.FailReads()
		if outcomes, gaps, err := f.UndeleteSince(since); len(gaps) > 0 || err != nil {
			f.T.Errorf("undelete gave %+v, the gaps %q and the error %v, expected no gap", outcomes, gaps, err)
		}
		requireBody(f, "photo", "unlogged")
		f.DeleteURLs("overwritten")
		if outcomes, gaps, err := f.UndeleteSince(since); len(gaps) != 1 || err != nil {
			f.T.Errorf("undelete gave %+v, the gaps %q and the error %v, expected the gap that has the object of its time", outcomes, gaps, err)
		}
	})
}

// The command is interrupted after its first restoration for a key whose versions were all deleted.
func TestUndeleteNeverMakesALaterVersionCurrent(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.DeleteURLs(append(f.PutVersions("photo", "damaged"), "photo?versionId=null")...)
		client := f.NewRecoveryClient()
		defer client.Close()
		ctx, cancel := context.WithCancel(f.T.Context())
		defer cancel()
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: since, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		_, _ = client.Undelete(ctx, request, func(recovery.UndeletedObject) { cancel() }) // The key is checked instead.
		requireBody(f, "photo", "original")
		_, err := undelete(f, request)
		fixture.RequireNoError(f.T, err)
		f.RequireContents("photo", "original damaged original")
	})
}

func TestUndeleteRestoresTheMetadataAndTheTagsOfItsTime(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, _ time.Time) {
		f.RequireSuccess(http.MethodPut, "tagged", "original")
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(2 * time.Second)
		f.RequireSuccess(http.MethodPut, "photo", "", "X-Amz-Copy-Source", testcluster.Bucket+"/photo", "X-Amz-Metadata-Directive", "REPLACE", "Cache-Control", "public")
		f.RequireSuccess(http.MethodPut, "tagged?tagging", "<Tagging><TagSet><Tag><Key>expire</Key><Value>now</Value></Tag></TagSet></Tagging>")
		f.DeleteURLs("photo", "tagged")
		outcomes, gaps, err := f.UndeleteSince(since)
		if err != nil || len(gaps) > 0 || len(outcomes) != 2 {
			f.T.Fatalf("undelete gave %+v, the gaps %q and the error %v, expected two objects", outcomes, gaps, err)
		}
		for _, outcome := range outcomes {
			header := f.RequireSuccess(http.MethodGet, outcome.Key, "").Header
			if header.Get("Cache-Control") != "" || header.Get("X-Amz-Tagging-Count") != "" || outcome.OmittedWriteAt.IsZero() != outcome.OmitsLaterTags {
				f.T.Errorf("the outcome %+v has the headers %v, expected those of the PUT and one omitted change", outcome, header)
			}
		}
	})
}

func TestUndeleteGivesTheDefaultRetentionToAVersionWhoseOwnHasEnded(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?object-lock", defaultRetention)
		until := time.Now().Add(3 * time.Second).UTC().Format(time.RFC3339)
		written := f.RequireSuccess(http.MethodPut, "locked", "content", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", until)
		url := "locked?versionId=" + written.Header.Get("X-Amz-Version-Id")
		time.Sleep(10 * time.Second)
		f.DeleteURLs(url)
		requireUndeleted(f, recovery.UndeleteRequest{Since: since}, "locked")
		if actual := f.SendRequest(0, http.MethodDelete, url, ""); actual.Status != http.StatusForbidden {
			f.T.Errorf("the deletion of the restored version returned %+v, expected status 403", actual)
		}
	})
}

func TestUndeleteGivesNoRetentionToADeleteMarker(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, _ time.Time) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		urls := f.PutVersions("hidden", "a -")
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(time.Second)
		f.DeleteURLs(urls...)
		f.RequireSuccess(http.MethodPut, "?object-lock", defaultRetention)
		requireUndeleted(f, recovery.UndeleteRequest{Since: since}, "hidden hidden")
		f.DeleteURLs(urls[1])
		f.RequireContents("hidden", "a")
	})
}

func TestUndeleteReportsTheIDThatADisplacedNullVersionGets(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
		f.RequireSuccess(http.MethodPut, "displaced", "first")
		f.RequireSuccess(http.MethodPut, "displaced", "second")
		client := f.NewRecoveryClient()
		defer client.Close()
		var versionIDs []string
		for _, isDryRun := range []bool{true, false} {
			request := recovery.UndeleteRequest{
				Bucket: testcluster.Bucket, Prefix: "displaced", Since: since, Overwrites: true, IsDryRun: isDryRun, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch",
			}
			_, err := client.Undelete(f.T.Context(), request, func(outcome recovery.UndeletedObject) { versionIDs = append(versionIDs, outcome.VersionID) })
			fixture.RequireNoError(f.T, err)
		}
		if len(versionIDs) != 2 || versionIDs[0] != versionIDs[1] {
			f.T.Fatalf("the version IDs are %v, expected the same one from the dry run and from the restoration", versionIDs)
		}
		if actual := f.RequireSuccess(http.MethodGet, "displaced?versionId="+versionIDs[1], "").Body; actual != "first" {
			f.T.Errorf("the reported version %s has the bytes %q, expected those of the restored one", versionIDs[1], actual)
		}
	})
}
