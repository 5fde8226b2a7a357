package extent

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestLargeUploadDoesNotDelaySmallRecordsOnSharedDrives(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(WriterConfig{})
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
		requireNoError(t, err)
		f.requireReadable(f.startReader(ReaderConfig{}), record)
	})
}

func TestBulkStripesAreNotPacedWithoutRecentSmallStripes(t *testing.T) {
	var pacer bulkPacer
	now := time.Now()
	requireEqual(t, "send duration of the first stripe", pacer.scheduleBulkStripe(now, MaxRecordSize, 0), 0)
	pacer.recordSmallStripe(now, 100)
	requireEqual(t, "send duration after pacingPeriod", pacer.scheduleBulkStripe(now.Add(pacingPeriod), MaxRecordSize, 0), 0)
}

func TestPacingRateGrowsUnderSustainedLoad(t *testing.T) {
	const targetRate = 1e9
	for queueingDelay, timeLimit := range map[time.Duration]time.Duration{0: 3 * time.Second, time.Second: 20 * time.Second} {
		var pacer bulkPacer
		start := time.Now()
		for now := start; pacer.averageRate < targetRate; now = now.Add(pacer.computeDelay(now)) {
			if now.Sub(start) > timeLimit {
				t.Fatalf("rate is %.0f bytes/s after %v with a queueing delay of %v, expected %.0f", pacer.averageRate, timeLimit, queueingDelay, targetRate)
			}
			pacer.recordSmallStripe(now, 100)
			pacer.scheduleBulkStripe(now, MaxRecordSize, queueingDelay)
		}
	}
}
