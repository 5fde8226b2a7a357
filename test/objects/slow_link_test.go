package objects

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

func TestSmallRequestsSucceedWhileLargeUploadsSaturateTheLink(t *testing.T) {
	const (
		bytesPerSecond = 15_000_000
		uploaderCount  = 40
		duration       = 15 * time.Second
		maxLatency     = time.Second
	)
	runWithCluster(t, func(t *testing.T, f *fixture) {
		small, large := generateBytes(1, 20_000), make([]byte, 8<<20)
		f.putObject("before", small)
		f.Network.SetBandwidth(bytesPerSecond, f.ListNodeIDs(0)...)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var requests sync.WaitGroup
		var uploadCount atomic.Int64
		for uploader := range uploaderCount {
			requests.Go(func() {
				for timing.Sleep(ctx, 100*time.Millisecond) { // A refused upload is retried.
					if f.putThrough(f.store(), fmt.Sprint("large-", uploader), large) == nil {
						uploadCount.Add(1)
					}
				}
			})
		}
		for number := 0; timing.Sleep(ctx, 100*time.Millisecond); number++ {
			requests.Go(func() {
				key, startTime := fmt.Sprint("small-", number), time.Now()
				err := f.putThrough(f.store(), key, small)
				if err == nil {
					_, err = f.store().Get(t.Context(), f.toAddress(key))
				}
				if latency := time.Since(startTime); err != nil || latency > maxLatency {
					t.Errorf("the PUT and HEAD of %s return %v after %v, expected success within %v", key, err, latency, maxLatency)
				}
			})
		}
		requests.Wait()
		// The shards have twice the bytes of the objects.
		if actual, expected := uploadCount.Load(), int64(0.8*bytesPerSecond/2*duration.Seconds())/int64(len(large)); actual < expected {
			t.Errorf("%d large uploads have succeeded, expected at least %d", actual, expected)
		}
	})
}
