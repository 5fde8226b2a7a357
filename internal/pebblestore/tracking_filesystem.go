package pebblestore

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxCheckedFileCount bounds the files that one call of checkNextFiles examines.
const maxCheckedFileCount = 1024

var errFileChanged = errors.New("a file of the open store was deleted, replaced, truncated or overwritten")

// expectedFile is what a restart must find at a path.
type expectedFile struct {
	id      fileID
	minSize int64
}

// trackingFS verifies that a restart would find the files on which the database depends. Reads, writes and
// syncs of an open file do not show that: they succeed after another program has deleted or replaced it.
//
// A mismatch fails the store, but not with ErrCorrupt. The next Open decides whether rows are missing.
type trackingFS struct {
	vfs.FS
	failure *failureLatch
	// walFailure receives the mismatch of a WAL instead, because a flush can still save its rows.
	walFailure *failureLatch
	// uncheckedPaths remain in the current pass of checkNextFiles, which has one caller at a time.
	uncheckedPaths []string

	mutex sync.Mutex
	files map[string]expectedFile
}

func newTrackingFS(fs vfs.FS, failure *failureLatch) *trackingFS {
	return &trackingFS{FS: fs, failure: failure, walFailure: newFailureLatch(), files: map[string]expectedFile{}}
}

func (fs *trackingFS) isTracked(path string) bool {
	name := fs.PathBase(path)
	return canHoldKeys(name) || strings.HasPrefix(name, markerPrefix)
}

// trackDirectory records the files that exist before Pebble opens directory.
func (fs *trackingFS) trackDirectory(directory string) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if path := fs.PathJoin(directory, name); fs.isTracked(path) {
			info, err := fs.Stat(path)
			if err != nil {
				return err
			}
			fs.setExpected(path, expectedFile{getFileID(info), info.Size()})
		}
	}
	return err
}

func (fs *trackingFS) setExpected(path string, expected expectedFile) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[path] = expected
}

func (fs *trackingFS) getExpected(path string) (expected expectedFile, found bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	expected, found = fs.files[path]
	return expected, found
}

// untrackFile precedes the operation that removes path.
func (fs *trackingFS) untrackFile(path string) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.files, path)
}

func (fs *trackingFS) compareFile(path string, expected expectedFile) error {
	switch info, err := fs.Stat(path); {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%w: %w", errFileChanged, err)
	case err != nil:
		return err
	case getFileID(info) != expected.id:
		return fmt.Errorf("%w: %s has another inode", errFileChanged, path)
	case info.Size() < expected.minSize:
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", errFileChanged, path, info.Size(), expected.minSize)
	}
	return nil
}

func (fs *trackingFS) reportFailure(path string, cause error) {
	if isWALName(fs.PathBase(path)) && errors.Is(cause, errFileChanged) {
		fs.walFailure.set(cause)
	} else {
		fs.failure.set(cause)
	}
}

// checkNextFiles continues a pass over all tracked files.
func (fs *trackingFS) checkNextFiles() {
	if len(fs.uncheckedPaths) == 0 {
		fs.mutex.Lock()
		fs.uncheckedPaths = slices.Collect(maps.Keys(fs.files))
		fs.mutex.Unlock()
	}
	paths := fs.uncheckedPaths[:min(len(fs.uncheckedPaths), maxCheckedFileCount)]
	fs.uncheckedPaths = fs.uncheckedPaths[len(paths):]
	for _, path := range paths {
		expected, found := fs.getExpected(path)
		if !found {
			continue
		}
		if err := fs.compareFile(path, expected); err != nil {
			if _, isStillTracked := fs.getExpected(path); isStillTracked {
				fs.reportFailure(path, err)
			}
		}
	}
}

func (fs *trackingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.untrackFile(name)
	file, err := fs.FS.Create(name, category)
	if err != nil || !fs.isTracked(name) {
		return file, err
	}
	return newTrackedFile(fs, name, file)
}

func (fs *trackingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.untrackFile(oldName)
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	if errors.Is(err, os.ErrNotExist) { // The flush that saves the rows of deleted WALs needs a new one.
		return fs.Create(newName, category)
	}
	if err != nil {
		return nil, err
	}
	return newTrackedFile(fs, newName, file)
}

// Link tracks the table that an ingestion adds to the database.
func (fs *trackingFS) Link(oldName, newName string) error {
	err := fs.FS.Link(oldName, newName)
	if expected, found := fs.getExpected(oldName); found && err == nil {
		fs.setExpected(newName, expected)
	}
	return err
}

func (fs *trackingFS) Remove(name string) error {
	fs.untrackFile(name)
	return fs.FS.Remove(name)
}

func (fs *trackingFS) Unwrap() vfs.FS { return fs.FS }
