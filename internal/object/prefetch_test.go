package object_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestPrefetchSavesARoundTripAndNeverServesAnOldVersion(t *testing.T) {
	const siteRTT, size, keyCount = 20 * time.Millisecond, 160_000, 6
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, SiteRTT: siteRTT, Log: io.Discard})
		client := cluster.NewS3Client(0)
		put := func(key string, writeID uint64) {
			if result := client.Put(key, writeID, size); result.Outcome != history.OK {
				t.Fatal(result.Err)
			}
		}
		download := func(store *object.Store, get func(context.Context, object.Address) (*object.Object, error), key string) ([]byte, time.Duration) {
			start, body := time.Now(), new(bytes.Buffer)
			current, err := get(t.Context(), object.Address{BucketID: cluster.BucketID, Key: key})
			if err == nil {
				err = store.WriteRange(t.Context(), body, current, 0, current.Size)
			}
			if err != nil {
				t.Fatal(err)
			}
			return body.Bytes(), time.Since(start)
		}
		// The two gateways are in one site, and have separate caches.
		plain, prefetching := cluster.Node(1).Store, cluster.Node(4).Store
		var plainTime, prefetchingTime time.Duration
		for i := range uint64(keyCount + 1) {
			key := fmt.Sprint("key", i)
			put(key, 2*i+1)
			time.Sleep(time.Second)
			_, plainElapsed := download(plain, plain.Get, key)
			oldBody, prefetchingElapsed := download(prefetching, prefetching.GetForDownload, key)
			if i > 0 { // The first download opens connections.
				plainTime, prefetchingTime = plainTime+plainElapsed/keyCount, prefetchingTime+prefetchingElapsed/keyCount
			}
			// Followers learn of a commit after its writer does, so the peek finds the old row.
			put(key, 2*i+2)
			actual, _ := download(prefetching, prefetching.GetForDownload, key)
			if expected, _ := download(plain, plain.Get, key); !bytes.Equal(actual, expected) || bytes.Equal(actual, oldBody) {
				t.Fatalf("download of %s after an overwrite is not the new version", key)
			}
		}
		t.Logf("mean download time is %v, and %v with prefetch", plainTime, prefetchingTime)
		if prefetchingTime >= plainTime {
			t.Errorf("prefetch did not shorten downloads")
		}
	})
}
