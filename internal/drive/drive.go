package drive

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/worker"
)

// environment is what the drives of one Service share.
type environment struct {
	readHistory   readHistory
	config        Config
	metrics       *metrics
	openFileCount atomic.Int32
	goroutines    sync.WaitGroup
	writerPool    *worker.Pool // Runs the fileWriters.
}

// drive is one formatted directory, from its opening to its failure or closing. It has no goroutine
// while it is idle.
type drive struct {
	*environment
	identity
	filesystem pinnedFS
	// root describes the directory when it was opened. It distinguishes the drive from a copy.
	root      drivefs.Volume
	openingID uint64 // As in clusterpb.DriveReport.
	logger    *slog.Logger
	scheduler *scheduler

	superblockStall stallCounter
	readStall       readStallCounter
	hasReadError    atomic.Bool
	hasWriteError   atomic.Bool

	// superblockToken is held while the superblock is written. It guards the next three fields.
	superblockToken    chan struct{}
	nextSuperblockCopy int
	durableSequence    uint64
	durableHeader      []byte // Of the superblock with durableSequence. It includes the checksum of the fences.

	mutex       sync.Mutex
	failure     error // Set once; afterwards every request fails.
	fences      *drivepb.Fences
	writers     map[fileKey]*fileWriter
	queuedBytes int
	// deletionTimes has the recently deleted extents by ID.
	deletionTimes map[uint64]time.Time
	// syncedGroups has the groups whose directories are known to be durable.
	syncedGroups map[uint32]bool
	// groupBytes has the total file size of each group. Every listing of the group corrects it.
	groupBytes map[uint32]int64
	fileTables map[uint32]*fileTable // By group.
	volume     drivefs.Volume
	// refusedBytes is the size of the last write that was refused for lack of space.
	refusedBytes int64
}

// openDrive makes both superblock copies equal to loaded and durable.
func openDrive(shared *environment, filesystem drivefs.FS, root drivefs.Volume, loaded superblock, staleCopy int) (*drive, error) {
	d := &drive{
		environment: shared, identity: loaded.identity, root: root, openingID: rand.Uint64(),
		logger:          shared.config.Logger.With("drive", fmt.Sprintf("%016x", loaded.driveID), "path", filesystem.Path()),
		scheduler:       newScheduler(shared.config.Source),
		superblockToken: make(chan struct{}, 1), nextSuperblockCopy: max(staleCopy, 0),
		fences: loaded.fences, deletionTimes: map[uint64]time.Time{},
		writers: map[fileKey]*fileWriter{}, syncedGroups: map[uint32]bool{}, groupBytes: map[uint32]int64{}, fileTables: map[uint32]*fileTable{},
	}
	d.filesystem = pinnedFS{FS: filesystem, checkDirectory: d.checkDirectory}
	if d.fences.GroupGenerations == nil {
		d.fences.GroupGenerations = map[uint32]uint64{}
	}
	if d.fences.ExtentGenerations == nil {
		d.fences.ExtentGenerations = map[uint64]uint64{}
	}
	// The previous process may have ended before it synced what loadSuperblock read.
	if err := d.persistFences(); err != nil && !errors.Is(err, ErrNoSpace) {
		return nil, err
	}
	if err := filesystem.SyncDirectory("."); err != nil {
		return nil, err
	}
	return d, d.checkDirectory()
}

// checkDirectory fails the drive if its directory was deleted, emptied, unmounted or swapped. It runs
// periodically, before each modification of a path, and before any answer that depends on a file's absence.
func (d *drive) checkDirectory() error {
	root, err := d.filesystem.Stat(".")
	if err == nil {
		err = checkIdentity(d.filesystem, d.identity)
	}
	if err == nil && (root.DeviceID != d.root.DeviceID || root.Inode != d.root.Inode) {
		err = fmt.Errorf("directory %s was replaced by a copy of drive %016x", d.filesystem.Path(), d.driveID)
	}
	if err == nil {
		_, err = d.refreshVolume()
	}
	return d.classifyPathError(err)
}

// checkAccess is checkDirectory, and also fails a read-only drive. Otherwise an idle one would count as
// redundancy until its next write.
func (d *drive) checkAccess() error {
	if err := d.checkDirectory(); err != nil {
		return err
	}
	return d.classifyPathError(checkWritable(d.filesystem.FS))
}

// classifyPathError fails the drive after an error that modified nothing, so the drive may be opened again.
func (d *drive) classifyPathError(err error) error {
	if err != nil && !isResourceShortage(err) {
		return d.fail(fmt.Errorf("%w: %w", errDirectoryChanged, err))
	}
	return err
}

var errDirectoryChanged = errors.New("drive directory is not accessible")

func (d *drive) refreshVolume() (drivefs.Volume, error) {
	volume, err := d.filesystem.Stat(shardsDirectory)
	if err == nil {
		d.mutex.Lock()
		d.volume = volume
		d.mutex.Unlock()
	}
	return volume, d.classifyPathError(err)
}

// computeReserve returns the space that writes of the class must leave available. Clients stop first;
// the rest is for repair and rewrites, and the last part for fences and filesystem metadata.
func (d *drive) computeReserve(volume drivefs.Volume, class Class) int64 {
	if d.config.ReserveBytes == 0 {
		return ComputeDefaultReserve(volume.CapacityBytes, class)
	}
	return scaleReserve(d.config.ReserveBytes, class)
}

// ComputeDefaultReserve returns the space that writes of class must leave available without Config.ReserveBytes.
func ComputeDefaultReserve(capacityBytes int64, class Class) int64 {
	return scaleReserve(min(capacityBytes/20, maxDefaultReserveBytes), class)
}

// ComputeRecoveryExtentReserve returns the space that writes to recovery extents must leave available. It is below
// compactionReserve, because a compaction frees no space until the change log has its relocations.
func ComputeRecoveryExtentReserve(compactionReserve int64) int64 { return compactionReserve / 2 }

// scaleReserve converts the reserve of clients to that of class.
func scaleReserve[T int64 | uint64](reserve T, class Class) T {
	if class != ClassClient {
		return reserve / 8
	}
	return reserve
}

// lacksInodes reports whether a new file would use the inode reserve of class.
func lacksInodes(volume drivefs.Volume, class Class) bool {
	return volume.LacksInodes(scaleReserve(volume.ComputeInodeReserve(), class))
}

// isResourceShortage reports whether err is caused by the process and not by the drive.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// isReadOnlyRefusal reports whether a read-only filesystem refused an operation before it modified anything.
func isReadOnlyRefusal(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && errors.Is(pathErr, syscall.EROFS) && (pathErr.Op == "open" || pathErr.Op == "mkdir" || pathErr.Op == "remove")
}

// classifyWriteError returns the error to report for a failed modification, and fails the drive unless
// the cause is a lack of space or of process resources, or the loss of one file.
func (d *drive) classifyWriteError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrNoSpace), errors.Is(err, ErrFenced), errors.Is(err, ErrAbsent), errors.Is(err, ErrUnavailable), isResourceShortage(err):
		return err
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	case errors.Is(err, fs.ErrNotExist), isReadOnlyRefusal(err):
		return d.classifyPathError(err)
	default:
		d.hasWriteError.Store(true)
		return d.fail(err)
	}
}

// fail rejects all further requests, closes the files, and returns an ErrUnavailable.
func (d *drive) fail(cause error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure == nil {
		d.failure = fmt.Errorf("%w: %w", ErrUnavailable, cause)
		if !errors.Is(cause, errServiceClosed) {
			d.logger.Error("drive failed", "error", cause)
			d.metrics.failures.Inc()
		}
		d.scheduler.close(d.failure)
		for _, writer := range d.writers {
			writer.enqueueLocked(operation{run: writer.closeFile})
		}
	}
	return d.failure
}

func (d *drive) getFailure() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failure
}

// isQuiescent reports whether the drive has failed and has stopped modifying its directory.
func (d *drive) isQuiescent() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failure != nil && len(d.writers) == 0 && len(d.superblockToken) == 0
}
