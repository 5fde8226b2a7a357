package extent_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/extent/extenttest"
)

func TestAfterSendTaskRunsBeforeTheDrivesRespond(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 100)
		// The other uploads make the record wait for its stripe.
		defer f.startSmallUploads(t, writer, time.Second, 100*time.Millisecond)()
		time.Sleep(500*time.Millisecond + time.Microsecond)
		upload := writer.NewUpload()
		defer upload.Release()
		record := f.makeRecord(100)
		defer record.Data.Release()
		pending := upload.Append(record)
		taskTimes := make(chan time.Time, 2)
		pending.AfterSend(func() { taskTimes <- time.Now() })
		_, err := pending.Wait(t.Context())
		extenttest.RequireNoError(t, err)

		times, _ := upload.SmallRecordTimes()
		extenttest.RequireEqual(t, "calls of the task", len(taskTimes), 1)
		if taskTime := <-taskTimes; !taskTime.Equal(times.StripeSent) || !taskTime.Before(times.Acknowledged) {
			t.Errorf("task ran at %v, expected StripeSent and before Acknowledged of %+v", taskTime, times)
		}
	})
}
