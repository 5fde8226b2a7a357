package pebblestore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

// injectingFS also injects errors into recycled WALs, whose files errorfs does not wrap.
type injectingFS struct {
	vfs.FS
	inject func(errorfs.Op) error
}

func injectErrors(disk vfs.FS, inject func(errorfs.Op) error) vfs.FS {
	return injectingFS{errorfs.Wrap(disk, errorfs.InjectorFunc(inject)), inject}
}

func (fs injectingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operation.Path = newName
		return fs.inject(operation)
	})), nil
}

// requireReturn runs call, and ends the test if it hangs.
func requireReturn(t *testing.T, description string, call func() error) error {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-time.After(time.Minute):
		t.Fatalf("%s has not returned", description)
		return nil
	}
}

// The flush stands for any call that is inside Pebble when the store fails, such as a stalled commit.
func TestStoreThatFailsDuringIngestionClosesAndReopens(t *testing.T) {
	for operationCount, hasFailed := int64(0), true; hasFailed; operationCount++ {
		image := newStoreImage(t)
		var isArmed atomic.Bool
		var operationIndex atomic.Int64
		opened, err := image.open(injectErrors(image.disk, func(errorfs.Op) error {
			if isArmed.Load() && operationIndex.Add(1) > operationCount {
				return syscall.EIO
			}
			return nil
		}))
		image.requireNoError(err)
		// With these keys around the ingested span, Pebble must read their table to choose a level.
		image.requireNoError(opened.database.Set([]byte("x"), nil, nil), writeRow(opened, 0, writeSynced))
		isArmed.Store(true)
		image.requireNoError(requireReturn(t, fmt.Sprintf("a store that failed after %d operations", operationCount), func() error {
			hasFailed = writeRow(opened, 1, ingestOverMemTable) != nil
			err := opened.database.Flush()
			if closeErr := opened.Close(); !errors.Is(closeErr, syscall.EIO) {
				return errors.Join(err, closeErr)
			}
			return err
		}))
		opened, err = image.open(image.disk)
		image.requireNoError(err)
		rowCount, err := countRows(opened)
		image.requireNoError(err, opened.Close())
		if opened.id != image.storeID || rowCount == 0 || !hasFailed && rowCount != 2 {
			t.Fatalf("EIO after %d operations: store %x has %d rows, expected store %x with its acknowledged rows",
				operationCount, opened.id, rowCount, image.storeID)
		}
	}
}

func TestIOErrorDuringOpenNeverMovesStoreAside(t *testing.T) {
	image := newStoreImage(t)
	image.recordHistory(true)
	readRows := func(disk vfs.FS) (storeID uint64, rowCount int) {
		opened, err := image.open(disk)
		image.requireNoError(err)
		rowCount, err = countRows(opened)
		image.requireNoError(err, opened.Close())
		return opened.id, rowCount
	}
	_, expectedRowCount := readRows(image.disk.CrashClone(vfs.CrashCloneCfg{}))
	for _, errorCount := range []int64{1, math.MaxInt32} {
		for operationCount, wasInjected := int64(0), true; wasInjected; operationCount++ {
			disk := image.disk.CrashClone(vfs.CrashCloneCfg{})
			var operationIndex atomic.Int64
			description := fmt.Sprintf("a start with %d errors after %d operations", errorCount, operationCount)
			_ = requireReturn(t, description, func() error { // Pebble tolerates some errors.
				opened, err := image.open(injectErrors(disk, func(errorfs.Op) error {
					if index := operationIndex.Add(1) - operationCount; index > 0 && index <= errorCount {
						return syscall.EIO
					}
					return nil
				}))
				if err != nil {
					return err
				}
				return opened.Close()
			})
			wasInjected = operationIndex.Load() > operationCount
			if storeID, rowCount := readRows(disk); storeID != image.storeID || rowCount != expectedRowCount {
				t.Fatalf("%s left store %x with %d rows, expected store %x with %d", description, storeID, rowCount, image.storeID, expectedRowCount)
			}
		}
	}
}

func TestWritesStallUntilCompactionsCatchUpOrFail(t *testing.T) {
	for _, readError := range []error{nil, syscall.EIO} {
		t.Run(fmt.Sprint("read error=", readError), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				image := newStoreImage(t)
				var isArmed atomic.Bool
				readsResumed := make(chan struct{})
				opened, err := image.open(injectErrors(image.disk, func(operation errorfs.Op) error {
					if isArmed.Load() && operation.Kind == errorfs.OpOpen && path.Ext(operation.Path) == ".sst" {
						<-readsResumed
						return readError
					}
					return nil
				}))
				image.requireNoError(err)
				isArmed.Store(true)
				ctx, cancel := context.WithCancel(t.Context())
				var monitor sync.WaitGroup
				monitor.Go(func() { opened.MonitorDrive(ctx) })
				const rowCount = 2 * maxLevel0SublevelCount
				result := make(chan error, 1)
				go func() {
					var err error
					for index := 0; index < rowCount && err == nil; index++ {
						time.Sleep(driveCheckInterval / 10)
						err = writeRow(opened, index, writeLargeBatch) // Each one is flushed to a sublevel.
					}
					result <- err
				}()
				time.Sleep(rowCount * driveCheckInterval)
				if len(result) > 0 {
					t.Errorf("wrote %d rows without a compaction, expected a stall", rowCount)
				}
				close(readsResumed)
				if err := <-result; !errors.Is(err, readError) {
					t.Errorf("write error %v, expected %v", err, readError)
				}
				cancel()
				monitor.Wait()
				image.requireNoError(opened.Close())
			})
		})
	}
}

func TestStatErrorOfRecycledWALFailsStore(t *testing.T) {
	image := newStoreImage(t)
	var isArmed atomic.Bool
	opened, err := image.open(injectErrors(image.disk, func(operation errorfs.Op) error {
		if isArmed.Load() && operation.Kind == errorfs.OpFileStat && path.Ext(operation.Path) == ".log" {
			return syscall.EIO
		}
		return nil
	}))
	image.requireNoError(err)
	isArmed.Store(true)
	for index := 0; index < 100 && err == nil; index++ {
		err = errors.Join(writeRow(opened, index, writeSynced), opened.database.Flush())
	}
	image.requireNoError(opened.Close())
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("write error %v, expected EIO", err)
	}
}

func TestFailedStoreDoesNotRepeatCompactionsBeforeClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxErrorCount = 1000
		image := newStoreImage(t)
		var isArmed atomic.Bool
		var errorCount atomic.Int64
		readsResumed := make(chan struct{})
		opened, err := image.open(injectErrors(image.disk, func(operation errorfs.Op) error {
			if isArmed.Load() && operation.Kind == errorfs.OpOpen && path.Ext(operation.Path) == ".sst" {
				<-readsResumed
				if errorCount.Add(1) < maxErrorCount { // The limit turns a hang into a failure.
					return syscall.EIO
				}
			}
			return nil
		}))
		image.requireNoError(err)
		synctest.Wait()
		isArmed.Store(true)
		for index := range 10 {
			image.requireNoError(writeRow(opened, index, writeLargeBatch))
			synctest.Wait()
		}
		close(readsResumed)
		time.Sleep(time.Minute)
		if !errors.Is(opened.Err(), syscall.EIO) || errorCount.Load() >= maxErrorCount {
			t.Errorf("store has failure %v after %d attempts to open a table, expected EIO after a few", opened.Err(), errorCount.Load())
		}
		image.requireNoError(opened.Close())
	})
}

func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// makeDiskWithQueuedIngestion returns a store as release 0.1.0 could leave it. Its WAL has rows, and then an
// ingestion inside their span and inside that of the only table.
func makeDiskWithQueuedIngestion(image *storeImage) *vfs.MemFS {
	disk, flushResumed := vfs.NewCrashableMem(), make(chan struct{})
	var isArmed atomic.Bool
	config := image.config
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && operation.Kind == errorfs.OpCreate && path.Ext(operation.Path) == tableSuffix {
			<-flushResumed
		}
		return nil
	}))
	options := MakeOptions(config)
	options.Logger = pebbleLogger{slog.New(slog.DiscardHandler), newFailureLatch()}
	options.EnsureDefaults()
	database, err := pebble.Open(testDatabasePath, options)
	image.requireNoError(err)
	image.requireNoError(database.Set([]byte("x"), nil, nil), database.Set([]byte("z"), nil, nil), database.Flush())
	isArmed.Store(true)
	for _, key := range []string{string([]byte{MinKeyByte}), "m", "n"} {
		image.requireNoError(database.Set([]byte(key), binary.BigEndian.AppendUint64(nil, image.storeID), pebble.Sync))
	}
	var paths []string
	for _, key := range []string{"m", "y"} {
		paths = append(paths, "/"+key+tableSuffix)
		file, err := disk.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		image.requireNoError(err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, database.TableFormat()))
		image.requireNoError(writer.Set([]byte(key), nil), writer.Close())
	}
	image.requireNoError(database.Ingest(context.Background(), paths))
	crashed := cloneDisk(disk)
	close(flushResumed)
	image.requireNoError(database.Close())
	return crashed
}

func TestStartWithAQueuedIngestionReturnsAfterIOErrors(t *testing.T) {
	image := newStoreImage(t)
	original := makeDiskWithQueuedIngestion(image)
	for _, errorDuration := range []time.Duration{0, 3 * flushRetryDelay} {
		for firstIndex, wasInjected := int64(1), true; wasInjected; firstIndex++ {
			disk := cloneDisk(original)
			var operationCount atomic.Int64
			var endTime atomic.Pointer[time.Time]
			description := fmt.Sprintf("the start with errors for %v from operation %d", errorDuration, firstIndex)
			_ = requireReturn(t, description, func() error {
				opened, err := image.open(injectErrors(disk, func(errorfs.Op) error {
					if operationCount.Add(1) == firstIndex {
						endTime.Store(new(time.Now().Add(errorDuration)))
						return syscall.EIO
					}
					if end := endTime.Load(); end != nil && time.Now().Before(*end) {
						return syscall.EIO
					}
					return nil
				}))
				if err != nil {
					return err
				}
				return opened.Close()
			})
			wasInjected = operationCount.Load() >= firstIndex
			opened, err := image.open(disk)
			image.requireNoError(err)
			if opened.id != image.storeID {
				t.Errorf("%s left store %x, expected %x", description, opened.id, image.storeID)
			}
			image.requireNoError(opened.Close())
		}
	}
}

// Virtual time does not advance while a goroutine waits for the mutex that the listener holds.
func TestRetryDelayOfAStartNeedsNoVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := newStoreImage(t)
		opened, err := image.open(image.disk)
		image.requireNoError(err)
		defer opened.Close()
		opened.isOpening.Store(true)
		const callCount = 10 // A signal may shorten some of the delays.
		var before, after unix.Timespec
		startTime := time.Now()
		image.requireNoError(unix.ClockGettime(unix.CLOCK_MONOTONIC, &before))
		for range callCount {
			opened.options.EventListener.BackgroundError(syscall.EIO)
		}
		image.requireNoError(unix.ClockGettime(unix.CLOCK_MONOTONIC, &after))
		if delay := time.Duration(after.Nano() - before.Nano()); delay < flushRetryDelay {
			t.Errorf("%d calls of the listener took %v of real time, expected at least %v", callCount, delay, flushRetryDelay)
		}
		if delay := time.Since(startTime); delay != 0 {
			t.Errorf("the listener waited for %v of virtual time", delay)
		}
	})
}

func TestStartWithAQueuedIngestionOverADamagedTableReturns(t *testing.T) {
	image := newStoreImage(t)
	original := makeDiskWithQueuedIngestion(image)
	names, err := original.List(testDatabasePath)
	image.requireNoError(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != tableSuffix }) {
		info, err := original.Stat(path.Join(testDatabasePath, name))
		image.requireNoError(err)
		for offset := int64(0); offset < info.Size()-8; offset += 37 {
			disk := cloneDisk(original)
			file, err := disk.OpenReadWrite(path.Join(testDatabasePath, name), vfs.WriteCategoryUnspecified)
			image.requireNoError(err)
			_, err = file.WriteAt([]byte("damage"), offset)
			image.requireNoError(err, file.Close())
			description := fmt.Sprintf("the start with damage at offset %d of %s", offset, name)
			image.requireNoError(requireReturn(t, description, func() error {
				opened, err := image.open(disk)
				if err != nil {
					return err
				}
				if offset == 0 && !opened.HasQuarantine() {
					t.Errorf("%s has not moved the store aside", description)
				}
				return opened.Close()
			}))
		}
	}
}
