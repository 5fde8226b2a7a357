package index_test

import (
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestUploadListingOmitsMetadata(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		key, text := makeKey("video"), strings.Repeat("x", 256)
		f.expectSuccess(f.client.CreateUpload(f.ctx, key, epoch, &indexpb.Upload{
			UploadId: []byte("id"), InitiatedMs: 1, ContentType: text, Headers: []*indexpb.Header{{Value: text}}, Tags: []*clusterpb.Tag{{Value: text}},
		}))
		uploads, _, err := f.client.ListUploads(f.ctx, index.ListQuery{BucketID: key.BucketID, Limit: 1}, nil)
		f.expectSuccess(err)
		if expected := (&indexpb.Upload{UploadId: []byte("id"), InitiatedMs: 1}); !uploads[0].Upload.EqualVT(expected) {
			t.Errorf("the listed upload has %d bytes, expected %v", uploads[0].Upload.SizeVT(), expected)
		}
	})
}
