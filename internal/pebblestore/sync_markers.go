package pebblestore

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A sync marker is an empty file whose name states how many bytes of a MANIFEST, or of a WAL that has a
// successor, were synced. It is created after that sync, so no crash can leave a file shorter than its
// marker states. See docs/formats/replication.md and journal/store-recovery.md.
const syncMarkerPrefix = "synced-v1."

func makeSyncMarkerName(fileName string, syncedSize int64) string {
	return fmt.Sprintf("%s%s.%d", syncMarkerPrefix, fileName, syncedSize)
}

func parseSyncMarkerName(name string) (fileName string, syncedSize int64, isMarker bool) {
	name, isMarker = strings.CutPrefix(name, syncMarkerPrefix)
	separator := strings.LastIndexByte(name, '.')
	syncedSize, err := strconv.ParseInt(name[separator+1:], 10, 64)
	return name[:max(separator, 0)], syncedSize, isMarker && err == nil
}

// syncMarkers maintains the markers of the files that one open database has written.
type syncMarkers struct {
	mutex sync.Mutex
	// markerPaths has the path of each file's marker, by the path of that file.
	markerPaths map[string]string
	// newestWAL is the last WAL that was created, or nil.
	newestWAL *failStopFile
}

// markManifest follows a sync of file. The marker is durable before Pebble acts on the synced edit.
func (m *syncMarkers) markManifest(fs vfs.FS, file *failStopFile) error {
	if err := m.mark(fs, file); err != nil {
		return err
	}
	return syncDirectory(fs, fs.PathDir(file.name))
}

// markPreviousWAL follows the creation of next. Pebble has synced and closed the previous WAL by then,
// and syncs the directory before it writes to next, so the marker needs no sync of its own.
func (m *syncMarkers) markPreviousWAL(fs vfs.FS, next *failStopFile) error {
	m.mutex.Lock()
	previous := m.newestWAL
	m.newestWAL = next
	m.mutex.Unlock()
	if previous == nil {
		return nil // pebble.Open has flushed the earlier WALs.
	}
	return m.mark(fs, previous)
}

func (m *syncMarkers) mark(fs vfs.FS, file *failStopFile) error {
	path := fs.PathJoin(fs.PathDir(file.name), makeSyncMarkerName(fs.PathBase(file.name), file.syncedSize.Load()))
	switch previousPath := m.swapMarkerPath(file.name, path); previousPath {
	case path:
		return nil
	case "":
		marker, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return marker.Close()
	default:
		return fs.Rename(previousPath, path)
	}
}

// unmark removes the marker of an obsolete file. checkSyncMarkers removes any marker that remains.
func (m *syncMarkers) unmark(fs vfs.FS, filePath string) error {
	if path := m.swapMarkerPath(filePath, ""); path != "" {
		return fs.Remove(path)
	}
	return nil
}

// swapMarkerPath returns the previous path of the marker of filePath. An empty path stands for no marker.
func (m *syncMarkers) swapMarkerPath(filePath, path string) (previousPath string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousPath = m.markerPaths[filePath]
	switch {
	case path == "":
		delete(m.markerPaths, filePath)
	case m.markerPaths == nil:
		m.markerPaths = map[string]string{filePath: path}
	default:
		m.markerPaths[filePath] = path
	}
	return previousPath
}

// checkSyncMarkers returns ErrCorrupt if the current MANIFEST, or a WAL that it has not flushed, is
// shorter than its marker states. It removes the markers of all other files. Pebble itself rejects a
// WAL that has a successor and an invalid end.
func checkSyncMarkers(fs vfs.FS, directory string, manifest manifestSummary) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		fileName, syncedSize, isMarker := parseSyncMarkerName(name)
		if !isMarker {
			continue
		}
		var size int64
		switch number, _, isWAL := wal.ParseLogFilename(fileName); {
		case fileName == manifest.fileName:
			size = manifest.validSize
		case isWAL && manifest.needsWAL(number):
			if size, err = getFileSize(fs, fs.PathJoin(directory, fileName)); err != nil {
				return err
			}
		default:
			if err := fs.Remove(fs.PathJoin(directory, name)); err != nil {
				return err
			}
			continue
		}
		if size < syncedSize {
			return fmt.Errorf("%w: %s has %d of its %d synced bytes", ErrCorrupt, fileName, size, syncedSize)
		}
	}
	return nil
}

// getFileSize returns 0 for a missing file.
func getFileSize(fs vfs.FS, path string) (int64, error) {
	info, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
