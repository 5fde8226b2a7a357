package versions

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestBucketCreatedWithObjectLockAcceptsNoUnversionedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		// This is the state that CreateBucket leaves if its gateway stops before it reaches the index.
		_, err := f.Node(0).Control.AddBucket(t.Context(), &clusterpb.Bucket{
			Name: "locked", Owner: "root", Versioning: clusterpb.Versioning_VERSIONING_ENABLED,
			ObjectLock: new(clusterpb.ObjectLockConfiguration), ConfigurationVersion: 1,
		})
		fixture.RequireNoError(t, err)
		if actual := f.SendBucketRequest(1, http.MethodPut, "locked", "key", "content"); actual.Status != http.StatusOK || actual.Header.Get("X-Amz-Version-Id") == "" {
			t.Errorf("PUT returned %+v, expected a version ID", actual)
		}
	})
}

func TestCreateBucketIsRefusedOnlyIfItCreatesNothing(t *testing.T) {
	t.Parallel()
	for expected, stoppedNodes := range map[int][]int{
		http.StatusInternalServerError: {9, 10, 11, 12, 13, 14, 15, 16, 17}, // The index, so the bucket exists.
		http.StatusServiceUnavailable:  {1, 2, 4, 5, 7, 8},                  // The quorum of control.
	} {
		synctest.Test(t, func(t *testing.T) {
			f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
			f.Kill(stoppedNodes...)
			time.Sleep(10 * time.Second)
			if actual := f.SendBucketRequest(0, http.MethodPut, "locked", "", "", "X-Amz-Bucket-Object-Lock-Enabled", "true"); actual.Status != expected {
				t.Errorf("CreateBucket without the nodes %v returned %d, expected %d", stoppedNodes, actual.Status, expected)
			}
		})
	}
}
