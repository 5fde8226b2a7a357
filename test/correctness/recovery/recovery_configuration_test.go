package recovery

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRecoveredRangesKeepVersionsIfControlReportsVersioning(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key := f.PutObjects(0, "photo", 1)[0]
		time.Sleep(fixture.MaxLostWrites)
		f.SetDrivesFull(true) // That keeps the configuration out of the log.
		time.Sleep(fixture.MaxLostWrites)
		enableVersioning := func(bucket *clusterpb.Bucket) { bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED }
		fixture.RequireNoError(t, f.Node(0).Store.ConfigureBucket(t.Context(), f.BucketID, enableVersioning))
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			filesystem := f.Disks(nodeIndex).Index
			fixture.RequireNoError(t, filesystem.RemoveAll(filesystem.PathDir(f.GetDatabaseDirectory(nodeIndex, node.IndexStoreDirectory))))
		}
		f.Start(f.ListNodes()...)
		f.SetDrivesFull(false)
		time.Sleep(5 * time.Second)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)

		if overwrite := f.SendRequest(0, http.MethodPut, key, "new"); overwrite.Status != http.StatusOK {
			t.Fatalf("the overwrite gave %+v", overwrite)
		}
		if previous := f.SendRequest(0, http.MethodGet, key+"?versionId=null", ""); previous.Body != string(fixture.GenerateContent(key)) {
			t.Errorf("the previous version has status %d and %d bytes, expected the first content", previous.Status, len(previous.Body))
		}
	})
}
