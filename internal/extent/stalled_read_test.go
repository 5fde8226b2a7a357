package extent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

// runWithReaderCutOff runs test once the transport refuses requests to the two other sites, which are online in the map.
func runWithReaderCutOff(t *testing.T, test func(f *fixture, record storedRecord)) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(500_000)[0]
		f.Network.Isolate(slices.Concat(f.listSiteNodes(1), f.listSiteNodes(2))...)
		_, err := f.startReader(readerConfig{Background: true}).Read(t.Context(), record.Locator, 0, len(record.data))
		extenttest.RequireError(t, err, extent.ErrUnavailable)
		test(f, record)
	})
}

func TestReadWaitsForTheEndOfAPartition(t *testing.T) {
	for _, remainingTime := range []time.Duration{0, time.Second, 4 * time.Second} {
		runWithReaderCutOff(t, func(f *fixture, record storedRecord) {
			time.AfterFunc(remainingTime, f.Network.Heal)
			f.requireReadable(f.startReader(readerConfig{}), record)
			extenttest.RequireEqual(f.t, "failed reads", f.getCounter("tristore_extent_failed_reads_total"), 1) // The background read.
		})
	}
}

func TestReadInALastingPartitionFailsWithoutRepeatedRequests(t *testing.T) {
	runWithReaderCutOff(t, func(f *fixture, record storedRecord) {
		const readCounter = "tristore_extent_shard_reads_total"
		startTime, startCount := time.Now(), f.getCounter(readCounter)
		_, err := f.startReader(readerConfig{}).Read(f.t.Context(), record.Locator, 0, len(record.data))
		extenttest.RequireError(f.t, err, extent.ErrUnavailable)
		if duration, readCount := time.Since(startTime), f.getCounter(readCounter)-startCount; duration > 12*time.Second || readCount > 2*12 {
			f.t.Errorf("the read took %v and %v requests, expected at most 12s and two for each slot", duration, readCount)
		}
	})
}
