package extent_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

// isolateOtherSites returns once the transport refuses requests to the two other sites, which are online in the map.
func (f *fixture) isolateOtherSites(record storedRecord) {
	f.Network.Isolate(slices.Concat(f.listSiteNodes(1), f.listSiteNodes(2))...)
	_, err := f.startReader(readerConfig{Background: true}).Read(f.t.Context(), record.Locator, 0, len(record.data))
	extenttest.RequireError(f.t, err, extent.ErrUnavailable)
}

func runWithReaderCutOff(t *testing.T, test func(f *fixture, record storedRecord)) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(500_000)[0]
		f.isolateOtherSites(record)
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

// The retry receives every segment, fails the checksum, and passes the same segments to the recovery from the whole stripe.
func TestRetriedReadRecoversWrongBytes(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(500_000)[0]
		f.forgeBlock(record.Locator.ExtentId, getGeometry(record).DataSlot(0), record.Locator.StripeBlock+1, 100)
		f.isolateOtherSites(record)
		time.AfterFunc(4*time.Second, f.Network.Heal)
		f.requireReadable(f.startReader(readerConfig{}), record)
	})
}

// Retries of one read find different drives reachable. Each read must return its bytes or ErrUnavailable.
func TestReadsDuringChangingPartitionsAreExact(t *testing.T) {
	for name, failedSites := range map[string][]int{"three sites": nil, "two sites": {1}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				for _, site := range failedSites {
					for slot := range erasure.AllSlots(12).InSite(site).All() {
						f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
					}
				}
				record := f.writeSealedRecords(300_000)[0]
				f.forgeBlock(record.Locator.ExtentId, getGeometry(record).DataSlot(0), record.Locator.StripeBlock+1, 100)
				reader, random := f.startReader(readerConfig{}), rand.New(rand.NewPCG(1, 0))
				var reads sync.WaitGroup
				var successCount atomic.Int32
				for range 30 {
					f.Network.Heal()
					for _, index := range random.Perm(12)[:random.IntN(12)] {
						f.Network.Isolate(f.Nodes[index].ID)
					}
					offset := random.IntN(len(record.data))
					expected := record.data[offset:][:1+random.IntN(len(record.data)-offset)]
					reads.Go(func() {
						data, err := reader.Read(t.Context(), record.Locator, offset, len(expected))
						defer data.Release()
						if err == nil && bytes.Equal(data.Bytes, expected) {
							successCount.Add(1)
						} else if !errors.Is(err, extent.ErrUnavailable) {
							t.Errorf("the read of %d bytes at offset %d returned %d other bytes and the error %v", len(expected), offset, len(data.Bytes), err)
						}
					})
					time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
				}
				f.Network.Heal()
				reads.Wait()
				if successCount.Load() < 15 {
					t.Errorf("%d of 30 reads succeeded, expected at least 15", successCount.Load())
				}
			})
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
