package backup_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/knownissue"
)

func TestFormerCopyOfDeletedVersionIsNotRestoredUnderAnotherKey(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the restored key k has \["content of k" "content of /k"\]`})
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
		f.restoreInto("restored") // It may report the copy whose key is unknown as a failure.
		if history := f.readHistories("restored", describeContent)["k"]; !slices.Equal(history, []string{"content of k"}) {
			f.t.Errorf("the restored key k has %q, expected only its own version", history)
		}
	})
}

func TestLongKeyThatNeedsAliasIsRestored(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the key of 627 bytes failed: .*its alias has 1025 bytes`})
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

func TestManySlowKeysDelayNoOther(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `bucket target has map\[\], expected map\["\d+":\["fast"\]\]`})
	runWithCluster(t, func(f *fixture) {
		const slowKeyCount = 64
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := f.listPartitionKeys(1 + slowKeyCount)
		fastKey, slowKeys := keys[0], keys[1:]
		var slowRequestCount atomic.Int32
		f.failRequests(http.StatusGatewayTimeout, func(r *http.Request) bool {
			if key, _ := parseTargetKey(r); r.Method != http.MethodPut || !slices.Contains(slowKeys, key) {
				return false
			}
			slowRequestCount.Add(1)
			timing.Sleep(r.Context(), 45*time.Second)
			return true
		})
		f.putKeys(slowKeys, "slow")
		f.waitForJob("replication", "the uploads of the slow keys", func(adminapi.Job) bool { return slowRequestCount.Load() >= slowKeyCount })
		f.putObject(source, fastKey, "fast")
		time.Sleep(10 * time.Second)
		f.expectContents(target, map[string][]string{fastKey: {"fast"}})
	})
}
