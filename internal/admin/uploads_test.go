package admin_test

import (
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

// The index commits the deletion of a bucket before the map shows it.
func TestUploadCountSkipsBucketThatIsBeingDeleted(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		bucket, err := f.Node(0).Control.CreateBucket(f.t.Context(), "deleted", "root")
		if err == nil {
			_, err = f.Node(0).Index.DeleteBucket(f.t.Context(), bucket.Id)
		}
		if err != nil {
			f.t.Fatal(err)
		}
		if usage := call(f, adminapi.CountUploads, adminapi.Empty{}); usage.UploadCount != 0 {
			f.t.Errorf("UploadCount is %d, expected 0", usage.UploadCount)
		}
	})
}
