package object_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// stalledClient neither sends nor accepts a byte until its context ends.
type stalledClient struct{ ctx context.Context }

func (c stalledClient) Read([]byte) (int, error) {
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

func (c stalledClient) Write(data []byte) (int, error) { return c.Read(data) }

func (c stalledClient) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

func TestStalledLargeTransfersDoNotBlockPhotos(t *testing.T) {
	const stalledCount, videoSize = 30, 16 << 20
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, Log: io.Discard})
		client, store := cluster.NewS3Client(0), cluster.Node(0).Store
		address := object.Address{BucketID: cluster.BucketID, Key: "video"}
		if result := client.Put(address.Key, 1, videoSize); result.Outcome != history.OK {
			t.Fatal(result.Err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var transfers sync.WaitGroup
		defer transfers.Wait()
		defer cancel()
		video, err := store.Get(ctx, address)
		if err != nil {
			t.Fatal(err)
		}
		for range stalledCount {
			transfers.Go(func() { _ = store.WriteRange(ctx, stalledClient{ctx}, video, 0, video.Size) })
			transfers.Go(func() {
				_, _ = store.Put(ctx, address, object.Content{Body: stalledClient{ctx}, Size: videoSize}, object.Metadata{}, object.Conditions{})
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		written, read, streamed := client.Put("photo", 2, 600_000), client.Get("photo"), client.Get(address.Key)
		if written.Outcome != history.OK || read.Outcome != history.OK || streamed.Outcome != history.OK || time.Since(startTime) > time.Second {
			t.Fatalf("after %s: PUT error %v, GET error %v, video GET error %v", time.Since(startTime), written.Err, read.Err, streamed.Err)
		}
	})
}
