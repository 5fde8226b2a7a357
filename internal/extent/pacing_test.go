package extent_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/extent/extenttest"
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
