package index_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
)

// countBucketRows counts the markers, the outbox states and the configurations in one replica.
func (f *fixture) countBucketRows(route *indexpb.Route) (rowCount int) {
	view, err := f.Server(1).Host().ReadLocal(route.RangeId)
	f.expectSuccess(err)
	defer view.Close()
	for _, kind := range []byte("bps") {
		f.expectSuccess(view.ScanLocalSpan(replication.Span{Start: []byte{kind}, End: []byte{kind + 1}}, func(_, _ []byte) error {
			rowCount++
			return nil
		}))
	}
	return rowCount
}

func (f *fixture) listBucketRowCounts() (rowCounts []int) {
	time.Sleep(time.Second) // The replica applies the last entries.
	for _, status := range f.listRanges() {
		rowCounts = append(rowCounts, f.countBucketRows(status.Route))
	}
	return rowCounts
}

func (f *fixture) deleteBuckets(firstID uint64, bucketCount int) {
	var deletions sync.WaitGroup
	for offset := range uint64(bucketCount) {
		deletions.Go(func() {
			if _, err := f.client.DeleteBucket(f.ctx, firstID+offset); err != nil {
				f.t.Error(err)
			}
		})
	}
	deletions.Wait()
}

func (f *fixture) expectDeletedBucket(deletedID uint64) {
	_, err := f.client.Get(f.ctx, index.Key{BucketID: deletedID, Name: "key"})
	f.expectError(err, index.ErrBucketDeleted)
}

// splitBetweenDeletedBuckets leaves one deleted bucket below the configured one, and 20 above it, of which the first is divided.
func (f *fixture) splitBetweenDeletedBuckets() {
	f.deleteBuckets(bucketID-1, 1)
	f.deleteBuckets(bucketID+1, 20)
	f.expectSuccess(f.client.ConfigureBucket(f.ctx, &clusterpb.Bucket{Id: bucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}))
	f.expectSuccess(f.client.Split(f.ctx, append(makeKeys("", "a", "c"), index.Key{BucketID: bucketID + 1, Name: "a"})))
}

func (f *fixture) expectOnlyOwnBucketRows() {
	expectEqual(f, "bucket rows by range", f.listBucketRowCounts(), []int{1, 1, 1, 2, 20})
	f.expectConsistentReplicas()
	for _, deletedID := range []uint64{bucketID - 1, bucketID + 1, bucketID + 20} {
		f.expectDeletedBucket(deletedID)
	}
}

func TestSplitCopiesNoStateOfOtherBuckets(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.splitBetweenDeletedBuckets()
		f.expectOnlyOwnBucketRows()
	})
}

func TestComparisonDropsTheStateOfOtherBucketsThatAnEarlierReleaseCopied(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.OwnBucketRows - 1) })
		f.splitBetweenDeletedBuckets()
		f.expectConsistentReplicas()
		expectEqual(f, "bucket rows by range before the upgrade", f.listBucketRowCounts(), []int{22, 22, 22, 22, 22})
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.OwnBucketRows) })
		f.expectConsistentReplicas()
		f.expectOnlyOwnBucketRows()
	})
}

func TestRangeWithManyBucketsSplitsBetweenThem(t *testing.T) {
	const bucketCount = 2002
	options := indextest.Options{Settings: func(settings *clusterpb.Settings) { settings.RangeMaxBytes = 1 << 30 }}
	runFixture(t, options, func(f *fixture) {
		f.deleteBuckets(bucketID, bucketCount)
		time.Sleep(11 * time.Second)
		expectEqual(f, "bucket rows by range", f.listBucketRowCounts(), []int{bucketCount / 2, bucketCount / 2})
		f.expectDeletedBucket(bucketID + bucketCount - 1)
	})
}

func TestSplitRemovesTheOutboxHintOfAnotherBucket(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectSuccess(f.client.ConfigureBucket(f.ctx, &clusterpb.Bucket{Id: bucketID, ConfigurationVersion: 1, Feed: &clusterpb.Feed{Id: 1, OutboxLimitBytes: 1 << 20}}))
		f.put("key", 1)
		f.split("")
		time.Sleep(time.Second)
		var anchors []string
		for nodeID := uint32(1); nodeID <= indextest.CellSize; nodeID++ {
			hints, err := f.client.WatchOutboxes(f.ctx, nodeID, &indexpb.WatchOutboxesRequest{BucketIds: []uint64{bucketID}})
			f.expectSuccess(err)
			for _, hint := range hints.Outboxes {
				anchors = append(anchors, string(hint.Anchor))
			}
		}
		expectEqual(f, "anchors of the hints", anchors, []string{string(indexkey.Encode(bucketID, ""))})
	})
}
