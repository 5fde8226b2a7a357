package objects

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

// abandonUpload starts an upload with one part, and returns a function that reads it.
func (f *fixture) abandonUpload(key string) (readUpload func() error) {
	address := f.toAddress(key)
	uploadID, err := f.store().CreateUpload(f.t.Context(), address, object.Upload{})
	requireError(f.t, err, nil)
	_, err = f.store().PutPart(f.t.Context(), address, uploadID, 1, newContent(generateBytes(1, 100_000)))
	requireError(f.t, err, nil)
	return func() error {
		_, _, _, err := f.store().GetUpload(f.t.Context(), address, uploadID, 0, 1)
		return err
	}
}

func TestAbandonedUploadIsKeptWhileDeletionsAreSuspended(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		requireError(t, f.Node(0).Control.ChangeMap(t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
			header := current.Header.CloneVT()
			header.DeletionsSuspendedReason = "a replica is contradicted"
			return &clusterpb.MapUpdate{Header: header}, nil
		}), nil)
		readUpload := f.abandonUpload("video")
		time.Sleep(45 * time.Second)
		if !f.Node(0).Control.Map().AreDeletionsSuspended() {
			t.Fatal("the suspension has ended")
		}
		requireError(t, readUpload(), nil)
	}, "abandoned_upload_age=30s")
}

func TestAbortRuleOverridesAbandonedUploadAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		requireError(t, f.store().ConfigureBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.LifecycleRules = []*clusterpb.LifecycleRule{{Id: "videos", Enabled: true, Prefix: "video", UploadDays: 30}, {Id: "disabled", UploadDays: 30}}
		}), nil)
		readVideo, readPhoto := f.abandonUpload("video"), f.abandonUpload("photo")
		time.Sleep(45 * time.Second)
		requireError(t, readVideo(), nil)
		requireError(t, readPhoto(), object.ErrNoSuchUpload)
	}, "abandoned_upload_age=30s")
}
