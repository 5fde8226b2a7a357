package correctness

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// createBuckets returns the IDs of the new buckets "bucket0", "bucket1" and so on.
func (f *fixture) createBuckets(bucketCount int) (bucketIDs []uint64) {
	for number := range bucketCount {
		bucket, err := f.Node(0).Control.CreateBucket(f.t.Context(), fmt.Sprint("bucket", number), "root")
		requireNoError(f.t, err)
		bucketIDs = append(bucketIDs, bucket.Id)
	}
	return bucketIDs
}

// readControlLogBytes returns the bytes that a node has written to the change log of control.
func (f *fixture) readControlLogBytes(nodeIndex int) (byteCount float64) {
	families, err := f.Node(nodeIndex).Gather()
	requireNoError(f.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "tristore_backup_log_bytes_total" && metric.Label[0].GetValue() == node.ControlStoreDirectory {
				byteCount += metric.Counter.GetValue()
			}
		}
	}
	return byteCount
}

// The rows have 16 MB, and the buffer of unarchived changes holds 4 MiB.
func TestBurstOfLargeBucketRowsLeavesNoGapInTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bucketCount, rowBytes = 32, 500_000
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		bucketIDs := f.createBuckets(bucketCount)
		time.Sleep(maxLostWrites)
		var changes errgroup.Group
		for _, bucketID := range bucketIDs {
			time.Sleep(200 * time.Microsecond) // The changes form several batches, of which only one may exceed the buffer.
			changes.Go(func() error { return f.Node(0).Control.SetBucketCORS(t.Context(), bucketID, make([]byte, rowBytes)) })
		}
		requireNoError(t, changes.Wait())
		time.Sleep(maxLostWrites)
		logBytes := 0.0
		for _, nodeIndex := range f.ListNodes() {
			logBytes += f.readControlLogBytes(nodeIndex)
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
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.createBuckets(bucketCount)
		rule := "<Rule><Status>Enabled</Status><Prefix>" + strings.Repeat("p", prefixBytes) + "</Prefix><Expiration><Days>1</Days></Expiration></Rule>"
		document := "<LifecycleConfiguration>" + strings.Repeat(rule, ruleCount) + "</LifecycleConfiguration>"
		var requests sync.WaitGroup
		for number := range bucketCount {
			requests.Go(func() {
				actual := f.sendBucketRequest(0, http.MethodPut, fmt.Sprint("bucket", number), "?lifecycle", document)
				if actual.status != http.StatusOK && !strings.Contains(actual.body, "TooManyBuckets") && !strings.Contains(actual.body, "SlowDown") {
					t.Errorf("PUT returned %d %q, expected 200, TooManyBuckets or SlowDown", actual.status, actual.body)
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
