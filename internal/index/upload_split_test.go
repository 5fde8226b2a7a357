package index_test

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestRangeOfIncompleteUploadsSplitsBySize(t *testing.T) {
	const maxBytes, secondCount, uploadsPerSecond = 128 << 10, 60, 20
	options := indextest.Options{Settings: func(settings *clusterpb.Settings) { settings.RangeMaxBytes = maxBytes }}
	runFixture(t, options, func(f *fixture) {
		nextName := makePhotoNames(1, "album")
		for range secondCount {
			var uploads sync.WaitGroup
			for range uploadsPerSecond {
				name := nextName()
				for len(name) < 600 {
					name += rand.Text()
				}
				uploads.Go(func() {
					if err := f.client.CreateUpload(f.ctx, makeKey(name), epoch, &indexpb.Upload{UploadId: []byte("upload"), InitiatedMs: 99}); err != nil {
						f.t.Error(err)
					}
				})
			}
			uploads.Wait()
			time.Sleep(time.Second)
		}
		if ranges := f.listRanges(); len(ranges) == 1 {
			if ranges[0].SizeBytes < 2*maxBytes {
				f.t.Fatalf("the uploads take only %d bytes, expected at least %d", ranges[0].SizeBytes, 2*maxBytes)
			}
			f.t.Errorf("the range of uploads has %d bytes and has not split, expected a split at %d", ranges[0].SizeBytes, maxBytes)
		}
	})
}
