package undelete

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// deleteWithShortQuarantine deletes the two versions of the key "photo" after since, and returns the extent of the older one.
func deleteWithShortQuarantine(t *testing.T) (f *fixture.Fixture, since time.Time, extentID uint64) {
	f = fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "20s",
	}})
	f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
	urls := f.PutVersions("photo", "older")
	extentID = f.GetExtentID("photo")
	urls = append(urls, f.PutVersions("photo", "newer")...)
	time.Sleep(fixture.MaxLostWrites)
	since = time.Now()
	time.Sleep(2 * time.Second)
	f.DeleteURLs(urls...)
	return f, since, extentID
}

// The command waits after its first restoration, for longer than the quarantine and the lease of its hold.
func TestUndeleteHoldsTheQuarantineWhileItRuns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, since, extentID := deleteWithShortQuarantine(t)
		client := f.NewRecoveryClient()
		defer client.Close()
		delay := cluster.QuarantineHoldLease + time.Minute
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: since, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		_, err := client.Undelete(t.Context(), request, func(outcome recovery.UndeletedObject) {
			if outcome.Error != "" {
				t.Errorf("the outcome is %+v, expected no error", outcome)
			}
			time.Sleep(delay)
			delay = 0
		})
		fixture.RequireNoError(t, err)
		f.RequireContents("photo", "older newer")
		time.Sleep(fixture.MaxLostWrites)
		fixture.RequireNoError(t, f.CheckFilesDeleted(extentID))
	})
}

func TestHoldOfAKilledUndeleteExpires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, since, extentID := deleteWithShortQuarantine(t)
		fixture.RequireNoError(t, f.Node(0).Control.ModifyHeader(t.Context(), func(header *clusterpb.Header) {
			header.QuarantineHolds = []*clusterpb.QuarantineHold{{SinceMs: since.UnixMilli(), RenewedMs: time.Now().UnixMilli()}}
		}))
		time.Sleep(cluster.QuarantineHoldLease - fixture.MaxLostWrites)
		if f.CheckFilesDeleted(extentID) == nil {
			t.Error("the files were deleted during the lease")
		}
		f.WaitUntil(func() error { return f.CheckFilesDeleted(extentID) })
	})
}
