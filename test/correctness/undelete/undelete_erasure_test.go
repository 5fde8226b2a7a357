package undelete

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The request has the former name of the bucket, which a metadata recovery records when it restores one.
func TestUndeleteFindsABucketThatAnErasureHasDropped(t *testing.T) {
	runAfterUndeleteTime(t, func(f *fixture.Fixture, since time.Time) {
		ctx, control := f.T.Context(), f.Node(0).Control
		_, err := control.ModifyBucket(ctx, f.BucketID, func(bucket *clusterpb.Bucket) { bucket.FormerName = "former" })
		fixture.RequireNoError(f.T, err)
		f.DeleteURLs("photo", "")
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(f.T, err)
		time.Sleep(10 * time.Second)
		if bucket := control.Map().Buckets[f.BucketID]; bucket != nil {
			f.T.Fatalf("the map still has the deleted bucket %v", bucket)
		}
		f.RequireSuccess(http.MethodPut, "", "")
		client := f.NewRecoveryClient()
		defer client.Close()
		request := recovery.UndeleteRequest{Bucket: "former", Destination: testcluster.Bucket, Since: since, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		_, err = client.Undelete(ctx, request, func(recovery.UndeletedObject) {})
		fixture.RequireNoError(f.T, err)
		requireBody(f, "photo", "original")
	})
}
