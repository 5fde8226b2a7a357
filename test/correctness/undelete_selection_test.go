package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/metadatarecovery/restore"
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

func (f *fixture) undeleteSelection(request restore.UndeleteRequest) error {
	client := f.NewRecoveryClient()
	defer client.Close()
	request.Bucket = testcluster.Bucket
	request.ScratchFS = vfs.NewMem()
	request.ScratchDirectory = "scratch"
	_, err := client.Undelete(f.t.Context(), request, func(outcome restore.UndeletedObject) {
		if outcome.Error != "" || request.AccessKeyID != "" && outcome.DeletedBy != request.AccessKeyID {
			f.t.Errorf("the outcome is %+v, expected a success for access key %q", outcome, request.AccessKeyID)
		}
	})
	return err
}

func TestUndeleteEndsAtItsEndTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		f.deleteKeys(keys[:2])
		until := time.Now().Add(time.Second)
		time.Sleep(2 * time.Second)
		f.requireSuccess(http.MethodPut, keys[1], "again")
		f.deleteKeys(keys[1:])
		if f.undeleteSelection(restore.UndeleteRequest{Since: until, Until: since}) == nil {
			t.Error("an end time before the start was accepted")
		}
		requireNoError(t, f.undeleteSelection(restore.UndeleteRequest{Since: since, Until: until}))
		f.requireKeys(0, keys[:1], keys[1:])
	})
}

func TestUndeleteSelectsTheDeletionsOfOneAccessKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "photo", 7)
		created, err := callAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		requireNoError(t, err)
		selected := config.RootKey{AccessKey: created.ID, SecretKey: created.Secret}
		other := f.RootKey
		deleteAs := func(requester config.RootKey, paths ...string) {
			f.RootKey = requester
			for _, path := range paths {
				f.requireSuccess(http.MethodDelete, path, "")
			}
		}
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		deleteAs(selected, keys[0])
		deleteAs(other, keys[3])
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		const nullVersion = "?versionId=null"
		deleteAs(selected, keys[1], keys[2]+nullVersion, keys[4])
		// The other access key permanently deletes a hidden version, and hides one that is then deleted with its marker.
		deleteAs(other, keys[4]+nullVersion, keys[5])
		markerID := f.sendRequest(0, http.MethodDelete, keys[6], "").header.Get("x-amz-version-id")
		deleteAs(selected, keys[6]+nullVersion, keys[6]+"?versionId="+markerID)
		requireNoError(t, f.undeleteSelection(restore.UndeleteRequest{Since: since, AccessKeyID: selected.AccessKey}))
		f.requireKeys(0, keys[:3], keys[3:])
		f.requireSuccess(http.MethodGet, keys[6]+nullVersion, "")
		if status := f.sendRequest(0, http.MethodGet, keys[4]+nullVersion, "").status; status != http.StatusNotFound {
			t.Errorf("the version that the other access key deleted gave status %d, expected 404", status)
		}
	})
}
