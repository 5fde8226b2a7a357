package extent_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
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
		const unitWriteTime = 70 * time.Millisecond // Of a full stripe. Without scheduling, four are queued.
		for range 10 {
			f.writeRecordWithin(writer, 100, oneRoundTrip+unitWriteTime)
		}
		record, err := waitForLastRecord()
		extenttest.RequireNoError(t, err)
		f.requireReadable(f.startReader(readerConfig{}), record)
	})
}

// repackRecords reads inputs, writes them as one stripe and verifies it.
func (f *fixture) repackRecords(inputs []storedRecord) {
	ctx, dependencies := f.t.Context(), f.dependencies
	var entries []format.RecordEntry
	for _, input := range inputs {
		entries = append(entries, input.RecordEntry)
	}
	records, failures := f.startReader(readerConfig{Dependencies: dependencies, Background: true, Class: drive.ClassRepack}).ReadRecords(ctx, entries)
	extenttest.RequireNoError(f.t, errors.Join(failures...))
	output, err := packer.New(dependencies, 1).Open(ctx, cluster.AllocationRequest{RepackWidth: 36})
	extenttest.RequireNoError(f.t, err)
	defer output.Close(ctx)
	extenttest.RequireNoError(f.t, output.AppendStripe(ctx, records))
	extenttest.RequireNoError(f.t, output.Seal(ctx))
	extenttest.RequireNoError(f.t, output.Verify(ctx, func(format.RecordEntry, []byte) error { return nil }))
}

// probeSlot reads blockCount blocks of slot every 10 ms while task runs, and returns the longest latency.
func (f *fixture) probeSlot(record storedRecord, slot int, blockCount uint32, task func()) (maxLatency time.Duration) {
	shard := drive.LocateShard(f.Source.Map(), record.Locator.ExtentId, slot)
	read := func() {
		startTime := time.Now()
		f.Client.Scheduler().RecordSmallTransfer(rpc.Receive, 0)
		blocks, err := f.Client.Read(f.t.Context(), drive.ClassClient, shard, 0, blockCount)
		if err != nil {
			f.t.Error(err)
		}
		blocks.Release()
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	read()
	ctx, cancel := context.WithCancel(f.t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()
	reads.Go(func() {
		for timing.Sleep(ctx, 10*time.Millisecond) {
			read()
		}
	})
	task()
	return
}

func TestRepackingDoesNotDelayReadsOnSharedLink(t *testing.T) {
	const expected = 50 * time.Millisecond
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(slices.Repeat([]int{1_000_000}, 8)...)
		f.Network.SetBandwidth(50e6, f.Transport.NodeID())
		if actual := f.probeSlot(records[0], 0, 12, func() { f.repackRecords(records) }); actual > expected {
			t.Errorf("the slowest read takes %v, expected at most %v", actual, expected)
		}
	})
}

func TestLargeDownloadsFillASlowLinkWithoutBlockingSmallReads(t *testing.T) {
	const bytesPerSecond, recordCount, expectedLatency = 30_000_000, 16, 200 * time.Millisecond
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(slices.Repeat([]int{format.MaxRecordSize}, recordCount)...)
		f.Network.SetBandwidth(bytesPerSecond, f.Transport.NodeID())
		reader := f.startReader(readerConfig{})
		startTime := time.Now()
		latency := f.probeSlot(records[0], 0, 12, func() {
			var downloads sync.WaitGroup
			for _, record := range records {
				downloads.Go(func() { f.requireReadable(reader, record) })
			}
			downloads.Wait()
		})
		if latency > expectedLatency {
			t.Errorf("the slowest small read takes %v, expected at most %v", latency, expectedLatency)
		}
		const transferTime = recordCount * format.MaxRecordSize * time.Second / bytesPerSecond
		if actual := time.Since(startTime); actual > transferTime*12/10 {
			t.Errorf("the downloads take %v, expected at most 20%% more than %v", actual, transferTime)
		}
	})
}

func TestSplitUnitIsSyncedOnlyIfEveryRequestSucceeds(t *testing.T) {
	const operationCount = 5 // A sixth of 8 MB takes three writes, and two of them first allocate space.
	// Operations are numbered from 1, so none fails in the first iteration.
	for failedOperation := range int64(operationCount + 1) {
		runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
			f.writeSealedRecords(100)                          // Transfers are split only beside clients.
			f.Network.SetBandwidth(50e6, f.Transport.NodeID()) // The drive would merge requests that arrive together.
			var writeCount atomic.Int64
			f.Nodes[0].Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
				if operation == drivefs.OperationWrite && strings.HasPrefix(name, "shards/") && writeCount.Add(1) == failedOperation {
					return syscall.ENOSPC
				}
				return nil
			})
			ctx, dependencies := t.Context(), f.dependencies
			output, err := packer.New(dependencies, 1).Open(ctx, cluster.AllocationRequest{RepackWidth: 12})
			extenttest.RequireNoError(t, err)
			defer output.Close(ctx)
			err = output.AppendStripe(ctx, []format.Record{f.makeRecord(4_000_000), f.makeRecord(4_000_000)})
			if failedOperation > 0 {
				extenttest.RequireEqual(t, "the append fails with ErrNoSpace", errors.Is(err, drive.ErrNoSpace), true)
				return
			}
			extenttest.RequireNoError(t, err)
			extenttest.RequireEqual(t, "write operations of one unit", writeCount.Load(), operationCount)
			extenttest.RequireNoError(t, output.Seal(ctx))
			extenttest.RequireNoError(t, output.Verify(ctx, func(format.RecordEntry, []byte) error { return nil }))
		})
	}
}

// startSmallUploads starts an upload of 100 bytes every 2 ms for duration. Each takes commitLatency to
// commit. The returned function waits for them, and returns the latencies.
func (f *fixture) startSmallUploads(t *testing.T, target *writer.Writer, duration, commitLatency time.Duration) func() []time.Duration {
	const uploadInterval = 2 * time.Millisecond
	latencies := make([]time.Duration, duration/uploadInterval)
	var uploads sync.WaitGroup
	for index := range latencies {
		uploads.Go(func() {
			time.Sleep(time.Duration(index) * uploadInterval)
			start := time.Now()
			upload := target.NewUpload()
			defer upload.Release()
			_, err := f.startWrite(upload, 100)()
			if err == nil {
				_, err = upload.PrepareCommit(t.Context())
			}
			if err != nil {
				t.Errorf("upload %d: %v", index, err)
			}
			time.Sleep(commitLatency)
			latencies[index] = time.Since(start)
		})
	}
	return func() []time.Duration {
		uploads.Wait()
		return latencies
	}
}

func TestFastCommitsDoNotLengthenTheStripeInterval(t *testing.T) {
	const expected = maxStripeInterval + oneRoundTrip + siteRoundTrip
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		latencies := f.startSmallUploads(t, f.startWriter(writerConfig{}), 6*time.Second, siteRoundTrip)()
		if actual := slices.Max(latencies[len(latencies)/2:]); actual > expected {
			t.Errorf("the slowest upload takes %v, expected at most %v", actual, expected)
		}
	})
}

func TestLargeUploadFillsASlowLinkWithoutBlockingSmallRecords(t *testing.T) {
	const bytesPerSecond, recordCount = 15_000_000, 20
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 100)
		f.Network.SetBandwidth(bytesPerSecond, f.Transport.NodeID())
		upload := writer.NewUpload()
		defer upload.Release()
		startTime := time.Now()
		var waitForLastRecord func() (storedRecord, error)
		for range recordCount {
			waitForLastRecord = f.startWrite(upload, format.MaxRecordSize)
		}
		for range 20 {
			f.writeRecordWithin(writer, 100, 500*time.Millisecond)
		}
		_, err := waitForLastRecord()
		extenttest.RequireNoError(t, err)
		const transferTime = 2 * recordCount * format.MaxRecordSize * time.Second / bytesPerSecond
		if actual := time.Since(startTime); actual > transferTime*11/10 {
			t.Errorf("the large upload takes %v, expected at most 10%% more than %v", actual, transferTime)
		}
	})
}
