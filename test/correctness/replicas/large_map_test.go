package replicas

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The ratio is that of the largest map, of about 60 MiB, on a link of 25 Mbit/s.
func TestNodeStartsWhenItsMapTakesSecondsToArrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeIndex, bucketCount, documentBytes, transferSeconds = 11, 32, 64 << 10, 20
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 4})
		for number := range bucketCount {
			bucket, err := f.Node(0).Control.CreateBucket(t.Context(), fmt.Sprint("bucket", number), "root")
			fixture.RequireNoError(t, err)
			fixture.RequireNoError(t, f.Node(0).Control.SetBucketCORS(t.Context(), bucket.Id, make([]byte, documentBytes)))
		}
		f.Shutdown(nodeIndex)
		f.Network.SetBandwidth(bucketCount*documentBytes/transferSeconds, f.ListNodeIDs(nodeIndex)...)
		f.Start(nodeIndex)
		time.Sleep(2 * time.Minute)
		if err := f.Node(nodeIndex).CheckReady(); err != nil {
			t.Fatalf("the node is not ready: %v", err)
		}
	})
}
