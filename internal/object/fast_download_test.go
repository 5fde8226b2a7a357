package object_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// storeParts returns an object with content, whose parts have partSizes.
func storeParts(t *testing.T, cluster *testcluster.Cluster, content []byte, partSizes ...int) *object.Object {
	store, address := cluster.Node(0).Store, object.Address{BucketID: cluster.BucketID, Key: "video"}
	uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
	if err != nil {
		t.Fatal(err)
	}
	parts := make([]object.Part, len(partSizes))
	for index, size := range partSizes {
		parts[index], err = store.PutPart(t.Context(), address, uploadID, index+1, object.Content{Body: plainBody{bytes.NewReader(content[:size])}, Size: int64(size)})
		if err != nil {
			t.Fatal(err)
		}
		content = content[size:]
	}
	if _, err := store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: parts}); err != nil {
		t.Fatal(err)
	}
	stored, err := store.Get(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

func TestFastDownloadReadsFurtherAheadAndMayBecomeSlow(t *testing.T) {
	const partSize, size, siteRTT = 8 << 20, 72<<20 + 1001, 70 * time.Millisecond
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, SiteRTT: siteRTT, Log: io.Discard, ModifyConfig: func(file *config.Cluster) { file.MemoryLimit = 1 << 30 }})
		stored := storeParts(t, cluster, content, partSize, partSize, partSize+1000, partSize, partSize, partSize, partSize, 2*partSize, 1)
		download := func(offset, length, burstBytes int) time.Duration {
			client, startTime := slowClient{content: content[offset:][:length], burstBytes: burstBytes}, time.Now()
			if err := cluster.Node(0).Store.WriteRange(t.Context(), &client, stored, int64(offset), int64(length)); err != nil || client.offset != length {
				t.Fatalf("%d of %d bytes at offset %d, with a pause every %d bytes: error %v", client.offset, length, offset, burstBytes, err)
			}
			return time.Since(startTime)
		}
		download(12_345, size-100_000, size)
		download(partSize-1, 50_000_000, 21_000_000)
		download(0, size, 30_000_000)
		time.Sleep(5 * time.Second) // Small transfers limit the link's window for a second.
		// Nine records at a time need eight round trips.
		if actual := download(0, size, 2*size); actual > 6*siteRTT {
			t.Errorf("the download takes %v, expected at most %v", actual, 6*siteRTT)
		}
		if actual := cluster.Node(0).Store.CountFastDownloads(); actual != 0 {
			t.Errorf("%d fast downloads are counted after the last one has ended, expected 0", actual)
		}
	})
}
