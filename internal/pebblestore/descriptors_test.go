package pebblestore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// descriptorLimit refuses the operations that need a descriptor, if isExhausted returns true.
type descriptorLimit struct{ isExhausted atomic.Pointer[func() bool] }

func (l *descriptorLimit) set(isExhausted func() bool) { l.isExhausted.Store(&isExhausted) }

func (l *descriptorLimit) buildConfig() Config {
	inject := func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpList:
			if isExhausted := l.isExhausted.Load(); isExhausted != nil && (*isExhausted)() {
				return syscall.EMFILE
			}
		}
		return nil
	}
	return Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(inject)), Directory: "store", CacheBytes: 1 << 20, MemTableBytes: 64 << 10}
}

func openWithOneTable(t *testing.T, config Config) *testStore {
	s, err := openTestStore(config)
	if err == nil {
		err = s.setRow([]byte("key"), []byte("value"))
	}
	if err == nil {
		err = s.flushCommits(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	s.waitForTableStatistics()
	return s
}

// startMonitor returns once MonitorDrive runs. These tests use real time, because Pebble opens files under its mutex.
func (s *testStore) startMonitor() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	monitor.Go(func() { s.MonitorDrive(ctx) })
	for s.descriptors.lifetime.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	return func() {
		cancel()
		monitor.Wait()
	}
}

func TestShortageOfDescriptorsDelaysAStoreAndDoesNotFailIt(t *testing.T) {
	var limit descriptorLimit
	s := openWithOneTable(t, limit.buildConfig())
	s.descriptors.lifetime.Store(new(t.Context())) // MonitorDrive would call checkTables concurrently with the test.
	var attemptCount atomic.Int64
	limit.set(func() bool { return attemptCount.Add(1)%3 != 0 })
	for round := range 4 {
		if err := s.setRow(fmt.Appendf(nil, "key%d", round), []byte("value")); err != nil {
			t.Fatal(err)
		}
		if err := s.flushCommits(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.checkTables()
	}
	if err := s.Err(); err != nil || attemptCount.Load() == 0 {
		t.Errorf("after %d attempts to open a file, the failure of the store is %v", attemptCount.Load(), err)
	}
	limit.set(func() bool { return false })
	if err := s.Close(); err != nil {
		t.Error(err)
	}
}

func TestStoreClosesAndKeepsItsRowsDuringAShortageOfDescriptors(t *testing.T) {
	var limit descriptorLimit
	config := limit.buildConfig()
	s := openWithOneTable(t, config)
	stopMonitor := s.startMonitor()
	limit.set(func() bool { return true })
	var check sync.WaitGroup
	check.Go(func() { _, _ = s.fingerprints.List(config.Directory) })
	for !s.IsWaitingForDescriptor() {
		time.Sleep(time.Millisecond)
	}
	stopMonitor()
	check.Wait()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := openTestStore(config); !IsDescriptorShortage(err) {
		t.Fatalf("the error of Open is %v, expected a shortage of descriptors", err)
	}
	limit.set(func() bool { return false })
	reopened, err := openTestStore(config)
	if err != nil || reopened.id != s.id {
		t.Fatalf("the store reopened with ID %d and error %v, expected ID %d", reopened.id, err, s.id)
	}
	if err := reopened.Close(); err != nil {
		t.Error(err)
	}
}
