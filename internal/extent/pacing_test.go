package extent_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/flow"
)

func TestLargeUploadDoesNotDelaySmallRecordsOnSharedDrives(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 10e6})
		f.writeRecords(writer, 100)
		upload := writer.NewUpload()
		defer upload.Release()
		var waitForLastRecord func() (storedRecord, error)
		for range 16 {
			waitForLastRecord = f.startWrite(upload, minBulkRecordSize)
		}
		const unitWriteTime = 70 * time.Millisecond // Of a full stripe. Without pacing, four are queued.
		for range 10 {
			f.writeRecordWithin(writer, 100, oneRoundTrip+unitWriteTime)
		}
		record, err := waitForLastRecord()
		extenttest.RequireNoError(t, err)
		f.requireReadable(f.startReader(readerConfig{}), record)
	})
}

// startSmallUploads starts an upload of 100 bytes every 2 ms for duration. Each takes commitLatency to
// commit. The returned function waits for them, and returns the locators' stripe blocks and the latencies.
func (f *fixture) startSmallUploads(t *testing.T, target *writer.Writer, duration, commitLatency time.Duration) func() ([]uint32, []time.Duration) {
	const uploadInterval = 2 * time.Millisecond
	stripeBlocks := make([]uint32, duration/uploadInterval)
	latencies := make([]time.Duration, len(stripeBlocks))
	var uploads sync.WaitGroup
	for index := range stripeBlocks {
		uploads.Go(func() {
			time.Sleep(time.Duration(index) * uploadInterval)
			start := time.Now()
			upload := target.NewUpload()
			defer upload.Release()
			record, err := f.startWrite(upload, 100)()
			if err == nil {
				_, err = upload.PrepareCommit(t.Context())
			}
			if err != nil {
				t.Errorf("upload %d: %v", index, err)
			}
			time.Sleep(commitLatency)
			stripeBlocks[index] = record.Locator.GetStripeBlock()
			latencies[index] = time.Since(start)
		})
	}
	return func() ([]uint32, []time.Duration) {
		uploads.Wait()
		return stripeBlocks, latencies
	}
}

func TestLargeRecordsJoinSmallStripesUnderLoad(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		smallExtentID := f.writeRecords(writer, 100)[0].Locator.ExtentId
		waitForSmallUploads := f.startSmallUploads(t, writer, time.Second, siteRoundTrip)
		time.Sleep(200 * time.Millisecond)
		reader := f.startReader(readerConfig{})
		for _, record := range f.writeRecords(writer, minBulkRecordSize, minBulkRecordSize, minBulkRecordSize) {
			extenttest.RequireEqual(t, "extent of a large record", record.Locator.ExtentId, smallExtentID)
			f.requireReadable(reader, record)
		}
		fullRecord := f.writeRecords(writer, format.MaxRecordSize)[0]
		extenttest.RequireEqual(t, "a full stripe is in the bulk extent", fullRecord.Locator.ExtentId != smallExtentID, true)
		waitForSmallUploads()
		// No further small stripe follows.
		f.writeRecordWithin(writer, minBulkRecordSize, flow.DefaultConfig().Stripes.MaxJoinDelay+oneRoundTrip)
	})
}

func TestStripeIntervalUsesOnlyTheLatencyThatCommitsLeave(t *testing.T) {
	const (
		ms           = time.Millisecond
		baseInterval = maxBaseInterval + 12*maxIntervalPerSlot
	)
	config := flow.DefaultConfig().Stripes
	for _, test := range []struct{ commitLatency, minInterval, maxLatency time.Duration }{
		{100 * ms, 70 * ms, config.TargetLatency + 5*ms},
		{170 * ms, baseInterval - 2*ms, baseInterval + oneRoundTrip + 170*ms},
	} {
		runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
			stripeBlocks, latencies := f.startSmallUploads(t, f.startWriter(writerConfig{}), 6*time.Second, test.commitLatency)()
			firstIndex := len(latencies) / 2
			interval := 3 * time.Second / time.Duration(len(slices.Compact(stripeBlocks[firstIndex:])))
			if latency := slices.Max(latencies[firstIndex:]); interval < test.minInterval || latency > test.maxLatency {
				t.Errorf("commits of %v: stripe interval %v and latency %v, expected at least %v and at most %v",
					test.commitLatency, interval, latency, test.minInterval, test.maxLatency)
			}
		})
	}
}
