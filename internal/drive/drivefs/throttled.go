package drivefs

import (
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Speed models a disk with one head. The zero value adds no delay.
type Speed struct {
	// SeekTime is the cost of each read and each sync.
	SeekTime time.Duration
	// JournalSeekCount is the number of further seeks of a write, with which the filesystem records that its
	// blocks are now written: 1 on XFS, and 2 on ext4 (journal/hard-disks.md). Concurrent writes share them.
	JournalSeekCount int
	// BytesPerSecond limits reads and writes; zero is unlimited.
	BytesPerSecond int64
}

// HardDiskSpeed returns the speed of a typical hard disk.
func HardDiskSpeed() Speed { return Speed{SeekTime: 10 * time.Millisecond, BytesPerSecond: 150e6} }

// Throttled wraps an FS for development clusters and tests, so that it can be slowed or made full.
type Throttled struct {
	FS
	isFull atomic.Bool

	mutex         sync.Mutex
	speed         Speed
	busyUntil     time.Time
	commitEndTime time.Time // Of the last queued commit of the journal.
	// speedChanged is closed when speed is replaced.
	speedChanged chan struct{}
	// cachedRanges models the page cache: a repeated read in ModeReadCached costs nothing.
	cachedRanges map[fileRange]bool
}

type fileRange struct {
	name   string
	offset int64
	length int
}

const maxCachedRanges = 256

// NewThrottled returns a wrapper that has no effect until SetSpeed or SetFull is called.
func NewThrottled(inner FS) *Throttled { return &Throttled{FS: inner} }

// SetSpeed applies to operations that start later, which are served one at a time. Waiting operations
// complete at once, so that the queue of a very slow disk does not outlast its fault.
func (t *Throttled) SetSpeed(speed Speed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.speed, t.busyUntil, t.cachedRanges = speed, time.Time{}, map[fileRange]bool{}
	t.commitEndTime = time.Time{}
	if t.speedChanged != nil {
		close(t.speedChanged)
	}
	t.speedChanged = make(chan struct{})
}

// addToCache reports whether the range was cached already.
func (t *Throttled) addToCache(read fileRange) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.speed == (Speed{}) || t.cachedRanges[read] {
		return true
	}
	if len(t.cachedRanges) >= maxCachedRanges {
		clear(t.cachedRanges)
	}
	t.cachedRanges[read] = true
	return false
}

// SetFull makes the drive report no available space, and makes files fail to grow with ENOSPC.
func (t *Throttled) SetFull(isFull bool) { t.isFull.Store(isFull) }

func (t *Throttled) waitForDisk(seekCount, byteCount int) {
	t.mutex.Lock()
	duration := time.Duration(seekCount) * t.speed.SeekTime
	if t.speed.BytesPerSecond > 0 {
		duration += time.Duration(int64(byteCount) * int64(time.Second) / t.speed.BytesPerSecond)
	}
	endTime := t.occupyLocked(duration)
	speedChanged := t.speedChanged
	t.mutex.Unlock()
	waitUntil(endTime, speedChanged)
}

// waitForJournal joins the queued commit of the journal, unless that has started.
func (t *Throttled) waitForJournal() {
	t.mutex.Lock()
	duration := time.Duration(t.speed.JournalSeekCount) * t.speed.SeekTime
	if time.Until(t.commitEndTime) < duration {
		t.commitEndTime = t.occupyLocked(duration)
	}
	endTime := t.commitEndTime
	speedChanged := t.speedChanged
	t.mutex.Unlock()
	waitUntil(endTime, speedChanged)
}

// occupyLocked queues an operation, and returns its end, or the zero time if it takes none.
func (t *Throttled) occupyLocked(duration time.Duration) time.Time {
	if duration <= 0 {
		return time.Time{}
	}
	now := time.Now()
	t.busyUntil = now.Add(duration + max(0, t.busyUntil.Sub(now)))
	return t.busyUntil
}

func waitUntil(endTime time.Time, canceled <-chan struct{}) {
	if duration := time.Until(endTime); duration > 0 {
		select {
		case <-time.After(duration):
		case <-canceled:
		}
	}
}

// Open implements FS.
func (t *Throttled) Open(name string, mode Mode) (File, error) {
	file, err := t.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return &throttledFile{File: file, owner: t, name: name, mode: mode}, nil
}

// Stat implements FS.
func (t *Throttled) Stat(directory string) (Volume, error) {
	volume, err := t.FS.Stat(directory)
	if t.isFull.Load() {
		volume.AvailableBytes = 0
	}
	return volume, err
}

type throttledFile struct {
	File
	owner *Throttled
	name  string
	mode  Mode
	// isSynced is set by a write, after which a sync finds nothing to flush.
	isSynced bool
}

func (f *throttledFile) checkGrowth(size int64) error {
	if !f.owner.isFull.Load() {
		return nil
	}
	if current, err := f.Size(); err != nil || size <= current {
		return err
	}
	return &fs.PathError{Op: "write", Path: f.owner.Path(), Err: syscall.ENOSPC}
}

func (f *throttledFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.mode != ModeReadCached || !f.owner.addToCache(fileRange{f.name, offset, len(data)}) {
		f.owner.waitForDisk(1, len(data))
	}
	return f.File.ReadAt(data, offset)
}

func (f *throttledFile) WriteAt(parts [][]byte, offset int64) error {
	byteCount := countBytes(parts)
	if err := f.checkGrowth(offset + int64(byteCount)); err != nil {
		return err
	}
	// The sync follows the data as a request of its own, so other operations can come between them.
	f.owner.waitForDisk(0, byteCount)
	f.owner.waitForDisk(1, 0)
	f.owner.waitForJournal()
	f.isSynced = true
	return f.File.WriteAt(parts, offset)
}

func (f *throttledFile) Allocate(offset, length int64) error {
	if err := f.checkGrowth(offset + length); err != nil {
		return err
	}
	return f.File.Allocate(offset, length)
}

func (f *throttledFile) Sync() error {
	if !f.isSynced {
		f.owner.waitForDisk(1, 0)
	}
	return f.File.Sync()
}
