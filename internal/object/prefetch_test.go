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

// download returns the bytes of key, and the time that it took to read them.
func download(t *testing.T, cluster *testcluster.Cluster, store *object.Store, get func(context.Context, object.Address) (*object.Object, error), key string) ([]byte, time.Duration) {
	t.Helper()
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

func TestDownloadOfANewObjectTakesTwoRoundTrips(t *testing.T) {
	const siteRTT, size = 70 * time.Millisecond, 160_000
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, SiteRTT: siteRTT, Log: io.Discard})
		for nodeIndex := range len(cluster.Config.Nodes) {
			client, store := cluster.NewS3Client(nodeIndex), cluster.Node(nodeIndex).Store
			for i := range 4 {
				key := fmt.Sprint("key", nodeIndex, "-", i)
				if result := client.Put(key, 1, size); result.Outcome != history.OK {
					t.Fatal(result.Err)
				}
				// The first download measures the distance to the index.
				if _, elapsed := download(t, cluster, store, store.GetForDownload, key); i > 0 && elapsed > siteRTT*5/2 {
					t.Errorf("the download of %s took %v of virtual time, expected two round trips of %v", key, elapsed, siteRTT)
				}
			}
		}
	})
}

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
		// The two gateways are in one site, and have separate caches.
		plain, prefetching := cluster.Node(1).Store, cluster.Node(4).Store
		var plainTime, prefetchingTime time.Duration
		for i := range uint64(keyCount + 1) {
			key := fmt.Sprint("key", i)
			put(key, 2*i+1)
			time.Sleep(time.Second)
			_, plainElapsed := download(t, cluster, plain, plain.Get, key)
			oldBody, prefetchingElapsed := download(t, cluster, prefetching, prefetching.GetForDownload, key)
			if i > 0 { // The first download opens connections.
				plainTime, prefetchingTime = plainTime+plainElapsed/keyCount, prefetchingTime+prefetchingElapsed/keyCount
			}
			// Followers learn of a commit after its writer does, so the peek finds the old row.
			put(key, 2*i+2)
			actual, _ := download(t, cluster, prefetching, prefetching.GetForDownload, key)
			if expected, _ := download(t, cluster, plain, plain.Get, key); !bytes.Equal(actual, expected) || bytes.Equal(actual, oldBody) {
				t.Fatalf("download of %s after an overwrite is not the new version", key)
			}
		}
		t.Logf("mean download time is %v, and %v with prefetch", plainTime, prefetchingTime)
		if prefetchingTime >= plainTime {
			t.Errorf("prefetch did not shorten downloads")
		}
	})
}
