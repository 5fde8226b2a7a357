package undelete

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// dropTombstones revokes so many access keys that the map drops its deleted buckets.
func dropTombstones(f *fixture.Fixture) {
	for range 200 {
		key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
		fixture.RequireNoError(f.T, err)
		_, err = fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		fixture.RequireNoError(f.T, err)
	}
	time.Sleep(35 * time.Second) // It exceeds epoch_interval.
}

func TestUndeleteRestoresABucketAfter200Revocations(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeys(keys)
		f.RequireSuccess(http.MethodDelete, "", "")
		dropTombstones(f)
		f.RequireSuccess(http.MethodPut, "", "")
		if outcomes, gaps, err := f.UndeleteSince(since); len(outcomes) != len(keys) {
			t.Errorf("undelete gave %d outcomes, gaps %v and error %v, expected %d objects", len(outcomes), gaps, err, len(keys))
		}
	})
}

func TestUndeleteCopiesNoObjectOfAnotherOwner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "private", 3)
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeys(keys)
		f.RequireSuccess(http.MethodDelete, "", "")
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), testcluster.Bucket, "alice")
		fixture.RequireNoError(t, err)
		f.BucketID = bucket.Id
		_, _, err = f.UndeleteSince(since)
		if result := f.ReadObjects(0, keys); result.IntactCount > 0 {
			t.Errorf("the bucket of owner alice has %d objects of owner root after an undelete with error %v, expected 0", result.IntactCount, err)
		}
	})
}

// The log of control never has the creation or the deletion of the bucket, because only surviving replicas had them.
func TestUndeleteRestoresABucketThatOnlySurvivorsOfControlHad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodDelete, "", "")
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now()
		f.WaitForLogWrite()
		f.RequireSuccess(http.MethodPut, "", "")
		f.RequireSuccess(http.MethodPut, "photo", "content")
		f.RequireSuccess(http.MethodDelete, "photo", "")
		f.RequireSuccess(http.MethodDelete, "", "")
		f.LoseAndRecoverMetadata(f.ListReplicaHolders(node.ControlStoreDirectory)[4:]...)
		dropTombstones(f)
		f.RequireSuccess(http.MethodPut, "", "")
		if outcomes, gaps, err := f.UndeleteSince(since); len(outcomes) != 1 || len(gaps) > 0 || err != nil {
			t.Fatalf("undelete gave the outcomes %+v, gaps %q and error %v, expected one object and no gap", outcomes, gaps, err)
		}
		f.RequireSuccess(http.MethodGet, "photo", "")
	})
}
