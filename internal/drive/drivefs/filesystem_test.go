package drivefs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/buffer"
)

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func makePage(value byte) []byte { return bytes.Repeat([]byte{value}, Alignment) }

func readAll(t *testing.T, filesystem FS, name string, mode Mode) []byte {
	t.Helper()
	file, err := filesystem.Open(name, mode)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	requireSuccess(t, err)
	data := buffer.Get(16 * Alignment).Bytes
	count, err := file.ReadAt(data, 0)
	requireSuccess(t, err, file.Close())
	return data[:count]
}

func TestImplementationsConform(t *testing.T) {
	for _, filesystem := range []FS{OS(t.TempDir()), NewMemory("memory", 1), NewThrottled(NewMemory("throttled", 1))} {
		_, createErr := filesystem.Open("a/b", ModeCreate)
		_, listErr := filesystem.List("a")
		_, statErr := filesystem.Stat("a")
		for index, err := range []error{createErr, listErr, statErr, filesystem.Remove("a"), filesystem.SyncDirectory("a"), filesystem.MakeDirectory("a/b")} {
			if !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s: call %d in a missing directory: error %v, expected fs.ErrNotExist", filesystem.Path(), index, err)
			}
		}
		requireSuccess(t, filesystem.MakeDirectory("a"), filesystem.MakeDirectory("a"))
		file, err := filesystem.Open("a/b", ModeCreate)
		requireSuccess(t, err)
		misaligned := append([]byte{0}, makePage(2)...)[1:]
		requireSuccess(t, file.WriteAt([][]byte{makePage(1), misaligned, makePage(3)}, Alignment), file.Truncate(3*Alignment),
			file.Allocate(3*Alignment, Alignment), file.Sync(), file.Close(), filesystem.SyncDirectory("a"))
		for _, mode := range []Mode{ModeRead, ModeReadCached} {
			if !bytes.Equal(readAll(t, filesystem, "a/b", mode), slices.Concat(makePage(0), makePage(1), makePage(2), makePage(0))) {
				t.Errorf("%s: mode %d read other bytes", filesystem.Path(), mode)
			}
		}
		if names, err := filesystem.ListNames("a"); err != nil || !slices.Equal(names, []string{"b"}) {
			t.Errorf("%s: ListNames gave %q and %v, expected b", filesystem.Path(), names, err)
		}
		if entries, err := filesystem.List("a"); err != nil || !slices.Equal(entries, []Entry{{"b", 4 * Alignment}}) {
			t.Errorf("%s: entries %v, error %v", filesystem.Path(), entries, err)
		}
		requireSuccess(t, filesystem.Remove("a/b"), filesystem.Remove("a"))
	}
}

func TestCrashCloneKeepsSyncedStateAndLosesOrTearsTheRest(t *testing.T) {
	memory := NewMemory("memory", 1)
	file, err := memory.Open("synced", ModeCreate)
	requireSuccess(t, err)
	requireSuccess(t, file.WriteAt([][]byte{makePage(1), makePage(1)}, 0), file.Sync(), memory.SyncDirectory("."), file.(*memoryFile).writePages([][]byte{makePage(2)}, Alignment))
	unlisted, err := memory.Open("unlisted", ModeCreate)
	requireSuccess(t, err)
	requireSuccess(t, unlisted.Sync())

	outcomes := map[string]bool{}
	for range 100 {
		crashed := memory.CrashClone()
		data := readAll(t, crashed, "synced", ModeRead)
		if !bytes.HasPrefix(data, makePage(1)) {
			t.Fatal("synced page was lost")
		}
		outcomes[fmt.Sprint("old sectors ", bytes.Contains(data[Alignment:], []byte{1}), ", new sectors ", bytes.Contains(data, []byte{2}))] = true
		outcomes[fmt.Sprint("files ", len(crashed.ListFiles()))] = true
	}
	if len(outcomes) != 5 {
		t.Errorf("outcomes %v, expected a lost, torn and kept page, and a lost and kept entry", outcomes)
	}
}

// BenchmarkSyncedAppend appends to 36 files in $TMPDIR at once, as the drives of a group do, with
// different preallocation limits.
func BenchmarkSyncedAppend(b *testing.B) {
	for _, unitBytes := range []int64{4 << 10, 64 << 10, 256 << 10} {
		for _, aheadBytes := range []int64{0, 1 << 20, 8 << 20} {
			b.Run(fmt.Sprintf("unit=%dKiB/ahead=%dMiB", unitBytes>>10, aheadBytes>>20), func(b *testing.B) {
				directory := b.TempDir()
				defer os.RemoveAll(directory)
				start := time.Now()
				var writers sync.WaitGroup
				for index := range 36 {
					writers.Go(func() {
						if err := appendUnits(OS(directory), fmt.Sprint(index), b.N, unitBytes, aheadBytes); err != nil {
							b.Error(err)
						}
					})
				}
				writers.Wait()
				b.SetBytes(36 * unitBytes)
				b.ReportMetric(float64(36*b.N)/time.Since(start).Seconds(), "syncs/s")
				b.StopTimer()
			})
		}
	}
}

func appendUnits(filesystem FS, name string, count int, unitBytes, aheadBytes int64) error {
	file, err := filesystem.Open(name, ModeCreate)
	if err != nil {
		return err
	}
	defer file.Close()
	unit := buffer.Get(int(unitBytes)).Bytes
	for index := range unit {
		unit[index] = byte(index * 131 >> 3)
	}
	var allocated int64
	for index := range int64(count) {
		if end := (index + 1) * unitBytes; end > allocated {
			end += min(end, aheadBytes)
			err, allocated = file.Allocate(allocated, end-allocated), end
		}
		if err := errors.Join(err, file.WriteAt([][]byte{unit}, index*unitBytes)); err != nil {
			return err
		}
	}
	return nil
}

func TestConcurrentWritesShareACommitOfTheThrottledJournal(t *testing.T) {
	const seekTime = 8 * time.Millisecond
	for fileCount, expectedSeekCount := range map[int]int{1: 3, 4: 6} {
		synctest.Test(t, func(t *testing.T) {
			throttled := NewThrottled(NewMemory("drive", 1))
			throttled.SetSpeed(Speed{SeekTime: seekTime, JournalSeekCount: 2})
			startTime := time.Now()
			var writers sync.WaitGroup
			for index := range fileCount {
				writers.Go(func() {
					if err := appendUnits(throttled, fmt.Sprint(index), 1, 4096, 0); err != nil {
						t.Error(err)
					}
				})
			}
			writers.Wait()
			if actual, expected := time.Since(startTime), time.Duration(expectedSeekCount)*seekTime; actual != expected {
				t.Errorf("writes to %d files took %v, expected %v", fileCount, actual, expected)
			}
		})
	}
}
