package administration

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"golang.org/x/sync/errgroup"
)

// createBuckets returns the IDs of the new buckets "bucket0", "bucket1" and so on.
func createBuckets(f *fixture.Fixture, bucketCount int) (bucketIDs []uint64) {
	for number := range bucketCount {
		bucket, err := f.Node(0).Control.CreateBucket(f.T.Context(), fmt.Sprint("bucket", number), "root")
		fixture.RequireNoError(f.T, err)
		bucketIDs = append(bucketIDs, bucket.Id)
	}
	return bucketIDs
}

// The rows have 16 MB, and the buffer of unarchived changes holds 4 MiB.
func TestBurstOfLargeBucketRowsLeavesNoGapInTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bucketCount, rowBytes = 32, 500_000
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		bucketIDs := createBuckets(f, bucketCount)
		time.Sleep(fixture.MaxLostWrites)
		var changes errgroup.Group
		for _, bucketID := range bucketIDs {
			time.Sleep(200 * time.Microsecond) // The changes form several batches, of which only one may exceed the buffer.
			changes.Go(func() error { return f.Node(0).Control.SetBucketCORS(t.Context(), bucketID, make([]byte, rowBytes)) })
		}
		fixture.RequireNoError(t, changes.Wait())
		time.Sleep(fixture.MaxLostWrites)
		logBytes := 0.0
		for _, nodeIndex := range f.ListNodes() {
			logBytes += f.ReadControlLogBytes(nodeIndex)
		}
		if logBytes < bucketCount*rowBytes {
			t.Errorf("the change log has %.0f bytes, expected at least the %d bytes of the rows", logBytes, bucketCount*rowBytes)
		}
	})
}

func TestBurstOfLifecycleConfigurationsKeepsTheMemoryBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bucketCount, ruleCount, prefixBytes, budgetBytes = 10, 450, 1000, 2 << 20
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		createBuckets(f, bucketCount)
		rule := "<Rule><Status>Enabled</Status><Prefix>" + strings.Repeat("p", prefixBytes) + "</Prefix><Expiration><Days>1</Days></Expiration></Rule>"
		document := "<LifecycleConfiguration>" + strings.Repeat(rule, ruleCount) + "</LifecycleConfiguration>"
		var requests sync.WaitGroup
		for number := range bucketCount {
			requests.Go(func() {
				actual := f.SendBucketRequest(0, http.MethodPut, fmt.Sprint("bucket", number), "?lifecycle", document)
				if actual.Status != http.StatusOK && !strings.Contains(actual.Body, "TooManyBuckets") && !strings.Contains(actual.Body, "SlowDown") {
					t.Errorf("PUT returned %d %q, expected 200, TooManyBuckets or SlowDown", actual.Status, actual.Body)
				}
			})
		}
		requests.Wait()
		storedBytes := 0
		for _, bucket := range f.Node(0).Control.Map().Buckets {
			storedBytes += len(bucket.LifecycleRules) * prefixBytes
		}
		if storedBytes == 0 || storedBytes > budgetBytes {
			t.Errorf("the stored prefixes have %d bytes, expected 1 to %d", storedBytes, budgetBytes)
		}
	})
}
