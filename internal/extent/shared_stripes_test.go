package extent_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
)

// startPhotoUploads uploads 250 KB every 3 ms for duration. The returned function waits for the uploads.
func (f *fixture) startPhotoUploads(target *writer.Writer, duration time.Duration) (wait func()) {
	const uploadInterval, commitLatency = 3 * time.Millisecond, 50 * time.Millisecond
	var uploads sync.WaitGroup
	for delay := time.Duration(0); delay < duration; delay += uploadInterval {
		uploads.Go(func() {
			time.Sleep(delay)
			upload := target.NewUpload()
			defer upload.Release()
			if _, err := f.startWrite(upload, 250_000)(); err != nil {
				f.t.Errorf("upload after %v: %v", delay, err)
			}
			time.Sleep(commitLatency)
		})
	}
	return uploads.Wait
}

func TestLargeRecordsFillTheStripesOfFrequentSmallOnes(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		defer f.startPhotoUploads(writer, 2500*time.Millisecond)()
		time.Sleep(2 * time.Second)
		records := f.writeRecords(writer, slices.Repeat([]int{minBulkRecordSize}, 4)...)
		extenttest.RequireEqual(t, "opened extents", f.getCounter("tristore_extent_opened_total"), 1)
		f.requireReadable(f.startReader(readerConfig{}), records...)
	})
}

func TestLargeRecordsOfAFailedSmallStripeAreWrittenAgain(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		row := f.getRow(f.writeRecords(writer, 100)[0].Locator.ExtentId)
		waitForPhotos := f.startPhotoUploads(writer, 2500*time.Millisecond)
		time.Sleep(2 * time.Second)
		upload := writer.NewUpload()
		defer upload.Release()
		record := f.makeRecord(minBulkRecordSize)
		var waits []func(context.Context) (*clusterpb.Locator, error)
		for range 8 {
			waits = append(waits, upload.Append(record).Wait)
		}
		for slot := 0; slot < 12; slot += cluster.SiteCount {
			_, err := f.Client.FenceExtent(t.Context(), f.locateShard(row.Id, slot), row.GroupGeneration)
			extenttest.RequireNoError(t, err)
		}
		reader := f.startReader(readerConfig{})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		for _, wait := range waits {
			locator, err := wait(ctx)
			extenttest.RequireNoError(t, err)
			f.requireReadable(reader, storedRecord{format.RecordEntry{Owner: record.Owner, Locator: locator}, record.Data.Bytes})
		}
		waitForPhotos()
		extenttest.RequireEqual(t, "failovers", f.getCounter("tristore_extent_failovers_total"), 1)
		extenttest.RequireEqual(t, "queued bytes", writer.MeasureBacklog().QueuedBytes, 0)
	})
}

func TestEachStreamStaysInItsOwnGroup(t *testing.T) {
	runWithCluster(t, 12, 4, func(t *testing.T, f *fixture) {
		f.updateHeader(func(header *clusterpb.Header) { header.Settings.ExtentMaxBytes = 1 })
		writer := f.startWriter(writerConfig{})
		sizesByGroup := map[uint32][]int{}
		for _, size := range slices.Repeat([]int{100, 100, minBulkRecordSize}, 4) {
			groupID := cluster.ExtentGroupID(f.writeRecords(writer, size)[0].Locator.ExtentId)
			sizesByGroup[groupID] = slices.Compact(append(sizesByGroup[groupID], size))
			if len(sizesByGroup) > preferredGroupCount || len(sizesByGroup[groupID]) > 1 {
				t.Fatalf("the record sizes by group are %v, expected one group for each size", sizesByGroup)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}
