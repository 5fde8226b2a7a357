package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// dropTombstones revokes so many access keys that the map drops its deleted buckets.
func (f *fixture) dropTombstones() {
	for range 200 {
		key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
		requireNoError(f.t, err)
		_, err = callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		requireNoError(f.t, err)
	}
	time.Sleep(35 * time.Second) // It exceeds epoch_interval.
}

func TestUndeleteRestoresABucketAfter200Revocations(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		f.deleteKeys(keys)
		f.requireSuccess(http.MethodDelete, "", "")
		f.dropTombstones()
		f.requireSuccess(http.MethodPut, "", "")
		if outcomes, gaps, err := f.undeleteSince(since); len(outcomes) != len(keys) {
			t.Errorf("undelete gave %d outcomes, gaps %v and error %v, expected %d objects", len(outcomes), gaps, err, len(keys))
		}
	})
}

func TestUndeleteCopiesNoObjectOfAnotherOwner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "private", 3)
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		f.deleteKeys(keys)
		f.requireSuccess(http.MethodDelete, "", "")
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), testcluster.Bucket, "alice")
		requireNoError(t, err)
		f.BucketID = bucket.Id
		_, _, err = f.undeleteSince(since)
		if result := f.readObjects(0, keys); result.IntactCount > 0 {
			t.Errorf("the bucket of owner alice has %d objects of owner root after an undelete with error %v, expected 0", result.IntactCount, err)
		}
	})
}

// The log of control never has the creation or the deletion of the bucket, because only surviving replicas had them.
func TestUndeleteRestoresABucketThatOnlySurvivorsOfControlHad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.requireSuccess(http.MethodDelete, "", "")
		time.Sleep(maxLostWrites)
		since := time.Now()
		f.waitForLogWrite()
		f.requireSuccess(http.MethodPut, "", "")
		f.requireSuccess(http.MethodPut, "photo", "content")
		f.requireSuccess(http.MethodDelete, "photo", "")
		f.requireSuccess(http.MethodDelete, "", "")
		f.loseAndRecoverMetadata(f.listReplicaHolders(node.ControlStoreDirectory)[4:]...)
		f.dropTombstones()
		f.requireSuccess(http.MethodPut, "", "")
		if outcomes, gaps, err := f.undeleteSince(since); len(outcomes) != 1 || len(gaps) > 0 || err != nil {
			t.Fatalf("undelete gave the outcomes %+v, gaps %q and error %v, expected one object and no gap", outcomes, gaps, err)
		}
		f.requireSuccess(http.MethodGet, "photo", "")
	})
}
