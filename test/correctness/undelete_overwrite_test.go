package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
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
	f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
	if isVersioned {
		f.requireSuccess(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	}
	// An empty body stands for a deletion.
	writeKeys := func(body string, keys ...string) {
		for _, key := range keys {
			if body == "" {
				f.requireSuccess(http.MethodDelete, key, "")
			} else {
				f.requireSuccess(http.MethodPut, key, body)
			}
		}
	}
	writeKeys("older", "overwritten")
	writeKeys("original", "checkpointed", "unchanged", "recreated")
	time.Sleep(maxLostWrites)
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
			actual, outcome := f.requireSuccess(http.MethodGet, key, "").body, outcomes[key]
			if actual != body || outcome.WrittenAt.IsZero() != (body == "original") || outcome.OmittedWriteAt.IsZero() != (body == "latest" || key == "unchanged") {
				t.Errorf("key %q has the body %q and the outcome %+v, expected %q and the time of any later write", key, actual, outcome, body)
			}
		}
	}
	requireUndeleted(false, map[string]string{"overwritten": "original", "checkpointed": "original", "recreated": "original", "created": "latest", "unchanged": "original"})
	requireUndeleted(true, map[string]string{"overwritten": "latest", "checkpointed": "latest", "recreated": "latest", "created": "latest", "unchanged": "original"})
}

// runAfterUndeleteTime writes "original" to the key "photo", and calls test with a later time.
func runAfterUndeleteTime(t *testing.T, test func(f *fixture, since time.Time)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.requireSuccess(http.MethodPut, "photo", "original")
		time.Sleep(maxLostWrites)
		since := time.Now()
		time.Sleep(2 * time.Second)
		test(f, since)
	})
}

func (f *fixture) requireBody(key, expected string) {
	f.t.Helper()
	if actual := f.requireSuccess(http.MethodGet, key, "").body; actual != expected {
		f.t.Errorf("key %q has the body %q, expected %q", key, actual, expected)
	}
}

func TestUndeleteRestoresTheObjectOfItsTimeAfterVersioningWasEnabled(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture, since time.Time) {
		f.requireSuccess(http.MethodPut, "photo", "latest")
		f.requireSuccess(http.MethodDelete, "photo", "")
		f.requireSuccess(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		outcomes, gaps, err := f.undeleteSince(since)
		if err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].OmittedWriteAt.IsZero() {
			f.t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected one object with an omitted write", outcomes, gaps, err)
		}
		f.requireContents("photo", "original")
		f.requireUndeleted(recovery.UndeleteRequest{Since: since, RestoresLatest: true, Overwrites: true}, "photo")
		f.requireContents("photo", "original latest")
	})
}

func TestUndeleteRestoresTheObjectOfItsTimeFromADeletedBucket(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture, since time.Time) {
		for _, body := range []string{"intermediate", "latest"} {
			f.requireSuccess(http.MethodPut, "created", body)
			f.deleteURLs("photo", "created", "")
			f.requireSuccess(http.MethodPut, "", "")
			f.requireSuccess(http.MethodPut, "photo", body)
		}
		f.deleteURLs("photo")
		for _, request := range []recovery.UndeleteRequest{{}, {RestoresLatest: true, Overwrites: true}, {Overwrites: true}} {
			request.Since = since
			_, err := f.undelete(request)
			requireNoError(f.t, err)
			f.requireBody("created", "latest")
			if request.RestoresLatest {
				f.requireBody("photo", "latest")
			} else {
				f.requireBody("photo", "original")
			}
		}
	})
}

// A restored version keeps its modification time, which precedes the time to restore.
func TestUndeleteRestoresTheObjectThatARestoredVersionReplaced(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture, firstSince time.Time) {
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.deleteURLs(f.putVersions("photo", "restored")...)
		time.Sleep(2 * time.Second)
		since := time.Now()
		time.Sleep(2 * time.Second)
		f.requireUndeleted(recovery.UndeleteRequest{Since: firstSince, Overwrites: true}, "photo")
		f.requireBody("photo", "restored")
		f.deleteURLs("photo")
		if outcomes, gaps, err := f.undeleteSince(since); err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].OmittedWriteAt.IsZero() {
			f.t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected one object with an omitted write", outcomes, gaps, err)
		}
		f.requireBody("photo", "original")
	})
}

// The log lacks an overwrite that precedes the time to restore, so its last value before that time is outdated.
func TestUndeleteAfterAnOverwriteInAnEarlierGap(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture, _ time.Time) {
		f.waitForLogWrite()
		f.requireSuccess(http.MethodPut, "photo", "unlogged")
		f.requireSuccess(http.MethodPut, "overwritten", "unlogged")
		f.putObjects(0, "later", 3) // A restart applies and logs the last entries again.
		f.killWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.failReads(cluster.CheckpointExtent) // No checkpoint closes the gap.
		f.WaitUntilReady()
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		f.requireSuccess(http.MethodPut, "overwritten", "latest")
		f.deleteURLs("photo")
		f.failReads()
		if outcomes, gaps, err := f.undeleteSince(since); len(gaps) > 0 || err != nil {
			f.t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected no gap", outcomes, gaps, err)
		}
		f.requireBody("photo", "unlogged")
		f.deleteURLs("overwritten")
		if outcomes, gaps, err := f.undeleteSince(since); len(gaps) != 1 || err != nil {
			f.t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected the gap that has the object of its time", outcomes, gaps, err)
		}
	})
}
