package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

const (
	// markerPrefix begins the names of the files in which Pebble records its current MANIFEST and format.
	markerPrefix = "marker."
	// optionsPrefix begins the name of the file in which Pebble records the options of its last start.
	optionsPrefix  = "OPTIONS-"
	manifestPrefix = "MANIFEST-"
	tableSuffix    = ".sst"
)

func isWALName(name string) bool {
	_, _, isWAL := wal.ParseLogFilename(name)
	return isWAL
}

// canHoldKeys reports whether name is that of a WAL, a MANIFEST or a table.
func canHoldKeys(name string) bool {
	return isWALName(name) || strings.HasPrefix(name, manifestPrefix) || strings.HasSuffix(name, tableSuffix)
}

// failStopFS reports the first I/O error to the store, and from then on discards every mutation
// while reporting success. Pebble answers a failed WAL or MANIFEST write with a panic or an exit,
// so it must never see one. The files stay as a crash at that moment would have left them, and a
// failed sync is never retried. Callers check the store's failure after every commit.
type failStopFS struct {
	vfs.FS
	failure *failureLatch
	// unrecyclableNames are the files whose contents must not survive in a new WAL.
	unrecyclableNames atomic.Pointer[[]string]
	// shrinksWALs makes each new WAL start empty, instead of with the size of a recycled one.
	shrinksWALs atomic.Bool
	// servesEmptyTables is set once a background job has failed the store during pebble.Open.
	servesEmptyTables atomic.Bool
}

// mutate runs operation unless the store has failed.
func (fs *failStopFS) mutate(verb, name string, operation func() error) {
	if fs.failure.get() != nil {
		return
	}
	if err := operation(); err != nil {
		fs.failure.set(fmt.Errorf("%s %s: %w", verb, name, err))
	}
}

func (fs *failStopFS) openForWrite(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	fs.mutate("open", name, func() (err error) {
		file, err = open()
		return err
	})
	if file == nil {
		var err error
		if file, err = newEmptyFile(); err != nil {
			return nil, err
		}
	}
	return &failStopFile{File: file, fs: fs, name: name, isNewWAL: isWALName(fs.PathBase(name))}, nil
}

// newEmptyFile returns a file in memory.
func newEmptyFile() (vfs.File, error) {
	return vfs.NewMem().Create("empty", vfs.WriteCategoryUnspecified)
}

// newEmptyTable returns a valid table in memory.
func newEmptyTable() (vfs.File, error) {
	memory := vfs.NewMem()
	file, err := memory.Create("empty", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{}).Close(); err != nil {
		return nil, err
	}
	return memory.Open("empty")
}

// syncBeforeMarkerChange syncs the directory of name if that is a marker, which is about to be created or removed. Pebble
// creates a MANIFEST, creates its marker and removes the previous marker with no directory sync in between, so a power
// loss could leave a marker without its MANIFEST, or no marker. The removal may be the first step of the next process.
func (fs *failStopFS) syncBeforeMarkerChange(name string) {
	if strings.HasPrefix(fs.PathBase(name), markerPrefix) {
		directory := fs.PathDir(name)
		fs.mutate("sync", directory, func() error { return syncDirectory(fs.FS, directory) })
	}
}

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.syncBeforeMarkerChange(name)
	return fs.openForWrite(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if names := fs.unrecyclableNames.Load(); fs.shrinksWALs.Load() || names != nil && slices.Contains(*names, fs.PathBase(oldName)) {
		fs.mutate("remove", oldName, func() error { return fs.FS.Remove(oldName) })
		return fs.Create(newName, category)
	}
	return fs.openForWrite(newName, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	return fs.openForWrite(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Open fails the store on an I/O error, because Pebble retries a failed compaction without a delay.
// An OPTIONS file reads as empty: it has no checksum, Pebble refuses a store if some of its values are
// damaged, and those never change.
//
// pebble.Open repeats the flush of a queued ingestion, which reads tables, until it succeeds. After a failed attempt it
// therefore gets empty tables. No caller sees their rows, because the store is not returned.
func (fs *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), optionsPrefix) {
		return newEmptyFile()
	}
	if fs.servesEmptyTables.Load() && strings.HasSuffix(name, tableSuffix) {
		return newEmptyTable()
	}
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			fs.failure.set(fmt.Errorf("open %s: %w", name, err))
		}
		return nil, err
	}
	if strings.HasPrefix(fs.PathBase(name), manifestPrefix) {
		// A killed process can leave its last edit unsynced, and Pebble deletes the WALs that the edit flushed.
		fs.mutate("sync", name, file.Sync)
	}
	return &failStopFile{File: file, fs: fs, name: name}, nil
}

// List fails the store on an error, and returns no names. pebble.Open would return that error while its
// compactions run, and those then panic.
func (fs *failStopFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	if err != nil {
		fs.failure.set(fmt.Errorf("list %s: %w", directory, err))
		return nil, nil
	}
	return names, nil
}

func (fs *failStopFS) Rename(oldName, newName string) error {
	fs.mutate("rename", oldName, func() error { return fs.FS.Rename(oldName, newName) })
	return nil
}

// Link and Remove return their errors, which Pebble tolerates.
func (fs *failStopFS) Link(oldName, newName string) error {
	if fs.failure.get() != nil {
		return nil
	}
	return fs.FS.Link(oldName, newName)
}

func (fs *failStopFS) Remove(name string) error {
	fs.syncBeforeMarkerChange(name)
	if fs.failure.get() != nil {
		return nil
	}
	return fs.FS.Remove(name)
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type failStopFile struct {
	vfs.File
	fs       *failStopFS
	name     string
	isNewWAL bool
}

func (f *failStopFile) Write(data []byte) (int, error) {
	f.fs.mutate("write", f.name, func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

// ReadAt also fails the store at the end of a table. Pebble reads there only if the table was truncated, and
// does not report that as corruption.
func (f *failStopFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if err != nil && (!errors.Is(err, io.EOF) || strings.HasSuffix(f.name, tableSuffix)) {
		f.fs.failure.set(fmt.Errorf("read %s at offset %d: %w", f.name, offset, err))
	}
	return count, err
}

// Stat turns an error of a recycled WAL, at which Pebble would panic, into a failure of the store.
func (f *failStopFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err == nil || !f.isNewWAL {
		return info, err
	}
	f.fs.failure.set(fmt.Errorf("stat %s: %w", f.name, err))
	empty, err := newEmptyFile()
	if err != nil {
		return nil, err
	}
	defer empty.Close()
	return empty.Stat()
}

// Preallocate does nothing. Pebble would reserve 110% of the largest memtable for every WAL file, also
// while the store is nearly empty. See journal/code-review.md.
func (f *failStopFile) Preallocate(_, _ int64) error { return nil }

func (f *failStopFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *failStopFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *failStopFile) runSync(syncFile func() error) error {
	f.fs.mutate("sync", f.name, syncFile)
	return nil
}

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	f.fs.mutate("sync", f.name, func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}

func (f *failStopFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.fs.failure.set(fmt.Errorf("close %s: %w", f.name, err))
	}
	return nil
}
