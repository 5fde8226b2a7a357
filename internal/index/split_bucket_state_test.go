package index_test

import (
	"testing"

	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/test/knownissue"
)

func (f *fixture) countLocalRows(name string) (rowCount int) {
	route := f.locate(name)
	view, err := f.Server(route.LeaderNodeId).Host().Read(f.ctx, route.RangeId)
	f.expectSuccess(err)
	defer view.Close()
	f.expectSuccess(view.ScanLocal(nil, func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func TestSplitCopiesNoStateOfOtherBuckets(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `an empty range within one bucket has \d+ local rows`})
	// A range has about 70 local rows of its own, most of which are its journal.
	const otherBucketCount, maxRowCount = 200, 100
	runFixture(t, indextest.Options{}, func(f *fixture) {
		for offset := range uint64(otherBucketCount) {
			_, err := f.client.DeleteBucket(f.ctx, bucketID+1+offset)
			f.expectSuccess(err)
		}
		f.split("a", "c")
		f.expectVersion("b", 0) // The client finds the leader.
		if rowCount := f.countLocalRows("b"); rowCount > maxRowCount {
			f.t.Errorf("an empty range within one bucket has %d local rows after the deletion of %d other buckets, expected at most %d", rowCount, otherBucketCount, maxRowCount)
		}
	})
}
