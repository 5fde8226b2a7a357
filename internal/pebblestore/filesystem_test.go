package pebblestore

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestEmptyStoreOccupiesLittleDiskSpace(t *testing.T) {
	const maxAllocatedBytes = 1 << 20
	config := Config{FS: vfs.Default, Directory: t.TempDir(), MemTableBytes: 32 << 20}
	opened, err := openTestStore(config)
	if err != nil {
		t.Fatal(err)
	}
	var allocatedBytes int64
	err = errors.Join(opened.Close(), filepath.Walk(config.Directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	}))
	if err != nil || allocatedBytes > maxAllocatedBytes {
		t.Fatalf("the store occupies %d bytes (error %v), expected at most %d", allocatedBytes, err, maxAllocatedBytes)
	}
}

// Pebble creates a MANIFEST and the marker that names it, and only then syncs their directory.
func TestStoreOpensAfterPowerLossAtEveryDirectorySync(t *testing.T) {
	const clonesPerSync = 16
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	config := Config{Directory: "/store", MemTableBytes: 256 << 10}
	openAndClose := func(filesystem vfs.FS) error {
		config.FS = filesystem
		opened, err := openDatabase(&config, new(testStore).loadIdentity)
		if err != nil {
			return err
		}
		return opened.Close()
	}
	recorder := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && filepath.Base(operation.Path) == databaseDirectory {
			mutex.Lock()
			defer mutex.Unlock()
			for range clonesPerSync {
				crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	})
	if err := errors.Join(openAndClose(disk), openAndClose(errorfs.Wrap(disk, recorder))); err != nil || len(crashedDisks) == 0 {
		t.Fatalf("recorded %d crashed disks, error %v", len(crashedDisks), err)
	}
	for index, crashed := range crashedDisks {
		if err := openAndClose(crashed); err != nil {
			t.Fatalf("crashed disk %d: %v", index, err)
		}
	}
}

func TestBackgroundErrorOfPebbleFailsStore(t *testing.T) {
	disk := vfs.NewMem()
	var isFailing atomic.Bool
	config := Config{Directory: "/store", MemTableBytes: 256 << 10}
	// Pebble reads the size of a table when it opens it for a compaction.
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileStat && filepath.Ext(operation.Path) == ".sst" {
			return syscall.EIO
		}
		return nil
	}))
	opened, err := openTestStore(config)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	isFailing.Store(true)
	for range opened.options.L0CompactionThreshold {
		if err := errors.Join(opened.database.Set([]byte("key"), nil, nil), opened.database.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	select {
	case <-opened.failure.failed:
	case <-time.After(time.Minute):
	}
	if failure := opened.failure.get(); !errors.Is(failure, syscall.EIO) {
		t.Fatalf("store failure %v, expected EIO", failure)
	}
}

func TestOpenErrorFailsStoreUnlessFileIsMissing(t *testing.T) {
	filesystem := &failStopFS{FS: vfs.NewMem(), failure: newFailureLatch()}
	if _, err := filesystem.Open("000001.sst"); !errors.Is(err, fs.ErrNotExist) || filesystem.failure.get() != nil {
		t.Fatalf("missing file: error %v, store failure %v", err, filesystem.failure.get())
	}
	filesystem.FS = errorfs.Wrap(filesystem.FS, errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO }))
	if _, err := filesystem.Open("000001.sst"); !errors.Is(err, syscall.EIO) || !errors.Is(filesystem.failure.get(), syscall.EIO) {
		t.Fatalf("error %v, store failure %v, expected EIO for both", err, filesystem.failure.get())
	}
}
