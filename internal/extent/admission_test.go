package extent_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/flow"
)

const photoSize = 200_000

// offerUploads offers uploadsPerSecond photos for duration, and waits for the admitted ones. It returns
// the number refused, and the longest latency of any.
func (f *fixture) offerUploads(t *testing.T, writer *writer.Writer, uploadsPerSecond int, duration time.Duration) (refusedCount int, maxLatency time.Duration) {
	var mutex sync.Mutex
	var uploads sync.WaitGroup
	recordOutcome := func(err error, latency time.Duration) {
		mutex.Lock()
		defer mutex.Unlock()
		maxLatency = max(maxLatency, latency)
		if errors.Is(err, flow.ErrStorageOverloaded) {
			refusedCount++
		} else if err != nil {
			t.Error(err)
		}
	}
	record := f.makeRecord(photoSize)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(uploadsPerSecond)) {
		if err := writer.Admit(0, photoSize); err != nil {
			recordOutcome(err, 0)
			continue
		}
		upload, startTime := writer.NewUpload(), time.Now()
		pending := upload.Append(record)
		uploads.Go(func() {
			defer upload.Release()
			_, err := pending.Wait(t.Context())
			recordOutcome(err, time.Since(startTime))
		})
	}
	uploads.Wait()
	return refusedCount, maxLatency
}

func TestOverloadIsRefusedWithBoundedLatencyAndEndsWithTheLoad(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		const capacityPerSecond, secondCount = 30, 20 // Six data slots at 1 MB/s.
		writer := f.startWriter(writerConfig{})
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 1e6})
		refusedCount, maxLatency := f.offerUploads(t, writer, 2*capacityPerSecond, secondCount*time.Second)
		if admittedCount := 2*capacityPerSecond*secondCount - refusedCount; admittedCount < capacityPerSecond*secondCount*9/10 || maxLatency > 4*time.Second {
			t.Fatalf("%d uploads admitted with a latency of up to %v, expected 90%% of %d and at most 4s", admittedCount, maxLatency, capacityPerSecond*secondCount)
		}
		refusedCount, _ = f.offerUploads(t, writer, capacityPerSecond/2, 5*time.Second)
		extenttest.RequireEqual(t, "refusals after the overload", refusedCount, 0)
	})
}

func TestUploadsOutlastAStallOfAllDrives(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		time.AfterFunc(time.Second, func() { f.setDriveSpeed(drivefs.Speed{SeekTime: time.Minute}) })
		time.AfterFunc(4*time.Second, func() { f.setDriveSpeed(drivefs.Speed{}) })
		refusedCount, maxLatency := f.offerUploads(t, writer, 50, 6*time.Second)
		if refusedCount != 0 || maxLatency < 2*time.Second {
			t.Fatalf("%d uploads refused and a latency of up to %v, expected none and over 2s", refusedCount, maxLatency)
		}
	})
}

func TestBacklogOfAStallIsRefusedIfTheDrivesCannotCatchUp(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		time.AfterFunc(time.Second, func() { f.setDriveSpeed(drivefs.Speed{SeekTime: time.Minute}) })
		time.AfterFunc(3*time.Second, func() { f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 4e6}) })
		if _, maxLatency := f.offerUploads(t, writer, 360, 6*time.Second); maxLatency > 4*time.Second {
			t.Fatalf("latency of up to %v, expected at most 4s", maxLatency)
		}
	})
}

func TestLargeUploadsAloneAreNotRefused(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 1e6})
		for range 12 {
			extenttest.RequireNoError(t, writer.Admit(0, format.MaxRecordSize))
			f.startWrite(writer.NewUpload(), format.MaxRecordSize)
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestLargeUploadsStayLimitedWhileSmallOnesAreRefused(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		const partCount, partSize = 6, 8 << 20
		writer := f.startWriter(writerConfig{})
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 1e6})
		record := f.makeRecord(minBulkRecordSize)
		lastError := make(chan error, 1)
		time.AfterFunc(4*time.Second, func() {
			upload := writer.NewUpload()
			defer upload.Release()
			for range partSize / minBulkRecordSize {
				upload.Append(record)
			}
			time.Sleep(9 * time.Second)
			var err error
			for range partCount {
				err = writer.Admit(0, partSize)
			}
			lastError <- err
		})
		f.offerUploads(t, writer, 60, 14*time.Second)
		err := <-lastError
		if !errors.Is(err, flow.ErrStorageOverloaded) {
			t.Fatalf("admission of part %d returned %v, expected %v", partCount, err, flow.ErrStorageOverloaded)
		}
	})
}

func TestDrivesThatBecomeSlowDoNotReceiveFullWindows(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		const recordCount, maxSentBytes = 20, 10 << 20
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, minBulkRecordSize)
		f.setDriveSpeed(drivefs.Speed{SeekTime: 900 * time.Millisecond})
		var waitForLastRecord func() (storedRecord, error)
		for range recordCount {
			waitForLastRecord = f.startWrite(writer.NewUpload(), minBulkRecordSize)
			time.Sleep(40 * time.Millisecond)
		}
		if sentBytes := recordCount*minBulkRecordSize - writer.MeasureBacklog().QueuedBytes; sentBytes > maxSentBytes {
			t.Errorf("%d bytes were sent without an acknowledgment, expected at most %d", sentBytes, maxSentBytes)
		}
		_, err := waitForLastRecord()
		extenttest.RequireNoError(t, err)
	})
}

// Index requests and heartbeats wait behind the units that were sent.
func TestNarrowLinkDoesNotReceiveFullWindows(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		const recordCount = 12
		writer := f.startWriter(writerConfig{})
		f.Network.SetBandwidth(15e6, drivetest.ClientNodeID)
		var waits []func() (storedRecord, error)
		for range recordCount {
			waits = append(waits, f.startWrite(writer.NewUpload(), format.MaxRecordSize))
		}
		for acknowledgedCount, wait := range waits {
			if inFlightCount := recordCount - acknowledgedCount - writer.MeasureBacklog().QueuedBytes/format.MaxRecordSize; inFlightCount > 2 {
				t.Errorf("%d records are in flight after %d acknowledgments, expected at most 2", inFlightCount, acknowledgedCount)
			}
			_, err := wait()
			extenttest.RequireNoError(t, err)
		}
	})
}
