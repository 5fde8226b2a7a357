package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
