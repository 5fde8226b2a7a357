package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestRecoveredRangesKeepVersionsIfControlReportsVersioning(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key := f.putObjects(0, "photo", 1)[0]
		time.Sleep(maxLostWrites)
		f.setDrivesFull(true) // That keeps the configuration out of the log.
		time.Sleep(maxLostWrites)
		enableVersioning := func(bucket *clusterpb.Bucket) { bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED }
		requireNoError(t, f.Node(0).Store.ConfigureBucket(t.Context(), f.BucketID, enableVersioning))
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			filesystem := f.Disks(nodeIndex).Index
			requireNoError(t, filesystem.RemoveAll(filesystem.PathDir(f.getDatabaseDirectory(nodeIndex, node.IndexStoreDirectory))))
		}
		f.Start(f.ListNodes()...)
		f.setDrivesFull(false)
		time.Sleep(5 * time.Second)
		_, err := f.recoverMetadata()
		requireNoError(t, err)

		if overwrite := f.sendRequest(0, http.MethodPut, key, "new"); overwrite.status != http.StatusOK {
			t.Fatalf("the overwrite gave %+v", overwrite)
		}
		if previous := f.sendRequest(0, http.MethodGet, key+"?versionId=null", ""); previous.body != string(generateContent(key)) {
			t.Errorf("the previous version has status %d and %d bytes, expected the first content", previous.status, len(previous.body))
		}
	})
}
