package object_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// Enough uploads are concurrent for their last records to be hashed together.
func TestConcurrentUploadsGetTheirOwnDigests(t *testing.T) {
	const uploadCount = 64
	sizes := []int{1, 63, 64, 4096, 16385, 70_001, 300_000, 1 << 20, 1<<20 + 100}
	content := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, Log: io.Discard})
		store := cluster.Node(0).Store
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for index := range uploadCount {
			uploads.Go(func() {
				size := sizes[index%len(sizes)]
				address := object.Address{BucketID: cluster.BucketID, Key: fmt.Sprint("photo", index)}
				client := slowClient{content: content[index:][:size], burstBytes: math.MaxInt}
				if _, err := transferSlowly(t.Context(), store, address, client, size); err != nil {
					t.Errorf("upload %d of %d bytes: %v", index, size, err)
				}
				mismatched := object.Content{Body: &client, Size: int64(size), MD5: make([]byte, md5.Size)}
				if _, err := store.Put(t.Context(), address, mismatched, object.Metadata{}, object.Conditions{}); !errors.Is(err, object.ErrBadDigest) {
					t.Errorf("upload %d with a wrong digest returned %v, expected %v", index, err, object.ErrBadDigest)
				}
			})
		}
	})
}
