package admin_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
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

func TestUploadCountSumsAllBucketsUpToItsLimit(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		const partSize = 7
		node, ctx := f.Node(0), f.t.Context()
		addBucket := func(name string, uploadCount int) {
			bucket, err := node.Control.CreateBucket(ctx, name, "root")
			if err != nil {
				f.t.Fatal(err)
			}
			var uploads errgroup.Group
			uploads.SetLimit(50)
			for i := range uploadCount {
				uploads.Go(func() error {
					key, epoch := index.Key{BucketID: bucket.Id, Name: fmt.Sprint(i)}, node.Control.Map().Header.Epoch
					err := node.Index.CreateUpload(ctx, key, epoch, &indexpb.Upload{UploadId: []byte("id")})
					if err == nil {
						_, err = node.Index.PutPart(ctx, key, epoch, []byte("id"), &indexpb.Part{Number: 1, Size: partSize})
					}
					return err
				})
			}
			if err := uploads.Wait(); err != nil {
				f.t.Fatal(err)
			}
		}
		checkUsage := func(isTruncated bool) {
			time.Sleep(3 * time.Second) // The new buckets reach every map.
			expected := adminapi.UploadUsage{UploadCount: 1000, Bytes: 1000 * partSize, Truncated: isTruncated}
			if actual := call(f, adminapi.CountUploads, adminapi.Empty{}); actual != expected {
				f.t.Errorf("the usage is %+v, expected %+v", actual, expected)
			}
		}
		addBucket("first", 600)
		addBucket("second", 400)
		checkUsage(false)
		addBucket("third", 1)
		checkUsage(true)
	})
}
