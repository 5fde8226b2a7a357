// Package pebblestore runs one Pebble database on a drive that can fail. It is the only package that
// knows Pebble's files.
//
// Invariants:
//  1. An I/O error fails the store and never the process. A failed store writes nothing more.
//  2. A corrupt database is moved aside, and the next Open starts an empty one.
package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The entries of Config.Directory.
	databaseDirectory   = "database"
	snapshotDirectory   = "incoming"
	quarantineDirectory = "corrupt"

	driveCheckInterval = time.Second
	// The reserve holds the memtable flushes and compactions that deletes need to free space.
	reserveFraction = 50
	minReserveBytes = 256 << 20
)

// ErrCorrupt reports that the store holds damaged data. The next Open moves it aside and starts empty.
var ErrCorrupt = errors.New("store is corrupt")

// Config configures a Store. All fields are required.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheBytes is the size of the block cache.
	CacheBytes int64
	// MemTableBytes is the size of one memtable.
	MemTableBytes uint64
	Logger        *slog.Logger
}

// Store is a Pebble database with its health.
type Store struct {
	config        *Config
	fs            vfs.FS
	options       *pebble.Options
	database      *pebble.DB
	failure       *failureLatch
	hasQuarantine bool
	isSpaceLow    atomic.Bool
	writeStall    writeStall
}

// Open opens the database and calls initialize with it. If either fails with ErrCorrupt, Open moves the
// database aside and repeats both with an empty one.
func Open(config Config, initialize func(*Store) error) (*Store, error) {
	s, err := openDatabase(&config, initialize)
	if errors.Is(err, ErrCorrupt) {
		config.Logger.Error("store is corrupt; starting empty", "directory", config.Directory, "error", err)
		if err = quarantineDatabase(&config); err == nil {
			s, err = openDatabase(&config, initialize)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	}
	return s, nil
}

func quarantineDatabase(config *Config) error {
	destination := config.FS.PathJoin(config.Directory, quarantineDirectory)
	if err := config.FS.RemoveAll(destination); err != nil {
		return err
	}
	if err := config.FS.Rename(config.FS.PathJoin(config.Directory, databaseDirectory), destination); err != nil {
		return err
	}
	return syncDirectory(config.FS, config.Directory)
}

func openDatabase(config *Config, initialize func(*Store) error) (*Store, error) {
	s := &Store{config: config, failure: newFailureLatch()}
	s.fs = &failStopFS{FS: config.FS, failure: s.failure}
	s.options = s.makeOptions()
	err := checkDatabaseFiles(config.FS, s.joinPath(databaseDirectory))
	if err == nil {
		s.database, err = pebble.Open(s.joinPath(databaseDirectory), s.options)
	}
	if err != nil {
		if cause := s.failure.get(); cause != nil {
			return nil, cause
		}
		if isDamage(err) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, err
	}
	err = errors.Join(initialize(s), s.resetSnapshotDirectory())
	// The rows of a failed store are incomplete, so its failure overrides any verdict on them.
	if err = cmp.Or(s.failure.get(), err); err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	_, err = s.fs.Stat(s.joinPath(quarantineDirectory))
	s.hasQuarantine = err == nil
	s.checkDrive()
	return s, nil
}

// checkDatabaseFiles returns ErrCorrupt for damage that pebble.Open accepts. The store would then lack
// rows below its applied indexes, which Raft cannot detect. See journal/store-recovery.md.
func checkDatabaseFiles(fs vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fs)
	if errors.Is(err, os.ErrNotExist) {
		return nil // pebble.Open creates the directory.
	}
	if err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(directory, fs)
	if err != nil {
		return err
	}
	defer lock.Close()
	var manifest manifestSummary
	if description.Exists {
		if manifest, err = readManifest(fs, description.ManifestFilename); err != nil {
			return err
		}
	}
	return checkSyncMarkers(fs, directory, manifest)
}

// isDamage reports whether an error of pebble.Open shows a damaged or missing file. It lists the
// causes, because a locked store, or one of a newer format, must never be moved aside.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) || // The format marker is missing.
		strings.Contains(err.Error(), "object size mismatch") // Pebble has no error value for a truncated table.
}

func (s *Store) joinPath(elements ...string) string {
	return s.fs.PathJoin(append([]string{s.config.Directory}, elements...)...)
}

func (s *Store) makeOptions() *pebble.Options {
	options := MakeOptions(*s.config)
	options.FS, options.Logger = s.fs, pebbleLogger{s.config.Logger, s.failure}
	// A failed store cannot read its tables, so no call may wait inside Pebble for a job that reads them:
	// a compaction, or the flush of a queued ingestion. See journal/store-recovery.md.
	options.L0StopWritesThreshold = math.MaxInt32 // writeStall replaces it.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EventListener = &pebble.EventListener{
		// Pebble repeats a failed flush or compaction at once, without a limit.
		BackgroundError: func(err error) { s.failure.set(fmt.Errorf("background job of Pebble: %w", err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.failure.set(fmt.Errorf("%w: file %s: %w", ErrCorrupt, info.Path, info.Details))
		},
	}
	options.EnsureDefaults()
	return options
}

func (s *Store) resetSnapshotDirectory() error {
	path := s.joinPath(snapshotDirectory)
	if err := s.fs.RemoveAll(path); err != nil {
		return err
	}
	return s.fs.MkdirAll(path, 0o755)
}

// Database returns the database. A caller commits to it only through Commit.
func (s *Store) Database() *pebble.DB { return s.database }

// Fail fails the store with cause, unless it has already failed.
func (s *Store) Fail(cause error) { s.failure.set(cause) }

// Failed is closed when the store fails.
func (s *Store) Failed() <-chan struct{} { return s.failure.failed }

// Err returns the cause of the store's failure, or nil.
func (s *Store) Err() error { return s.failure.get() }

// HasQuarantine reports that this store replaces a corrupt one.
func (s *Store) HasQuarantine() bool { return s.hasQuarantine }

// IsSpaceLow reports that only the reserve of the store's drive is free.
func (s *Store) IsSpaceLow() bool { return s.isSpaceLow.Load() }

// Commit calls commitBatch once writes are not stalled. An error has failed the store.
func (s *Store) Commit(commitBatch func(*pebble.WriteOptions) error, options *pebble.WriteOptions) error {
	s.writeStall.wait(s.failure)
	if err := commitBatch(options); err != nil {
		s.failure.set(fmt.Errorf("commit batch: %w", err))
	}
	return s.failure.get()
}

// Sync makes all committed batches durable.
func (s *Store) Sync() error {
	return errors.Join(s.database.LogData(nil, pebble.Sync), s.failure.get())
}

// ingest durably adds the table files at paths. An ingestion bypasses the WAL, so the flush keeps it from
// outliving earlier batches, such as the deletion of an overlapping replica. Without it, Pebble would
// also block all commits while it flushes the rows that the tables overlap.
func (s *Store) ingest(paths []string) error {
	s.writeStall.wait(s.failure)
	if err := errors.Join(s.database.Flush(), s.failure.get()); err != nil {
		return err
	}
	return errors.Join(s.database.Ingest(context.Background(), paths), s.failure.get())
}

// Close closes the database. A corrupt one is moved aside, so that the next open starts empty.
func (s *Store) Close() error {
	cause := s.failure.get()
	err := s.database.Close()
	if errors.Is(cause, ErrCorrupt) {
		return quarantineDatabase(s.config)
	}
	if cause != nil {
		return nil // err can only be a consequence of cause
	}
	return err
}

// MonitorDrive checks the drive, and whether compactions keep up, until ctx ends.
func (s *Store) MonitorDrive(ctx context.Context) {
	ticker := time.NewTicker(driveCheckInterval)
	defer ticker.Stop()
	defer s.writeStall.set(false)
	for {
		select {
		case <-ticker.C:
			s.checkDrive()
			s.writeStall.set(s.database.Metrics().Levels[0].Sublevels >= maxLevel0SublevelCount)
		case <-ctx.Done():
			return
		}
	}
}

// checkDrive measures the free space, and detects a deleted directory, whose open files would
// continue to accept writes.
func (s *Store) checkDrive() {
	if _, err := s.fs.Stat(s.joinPath(databaseDirectory, "LOCK")); err != nil {
		s.failure.set(fmt.Errorf("store directory is gone: %w", err))
	}
	if usage, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		reserve := min(max(usage.TotalBytes/reserveFraction, minReserveBytes), usage.TotalBytes/4)
		s.isSpaceLow.Store(usage.AvailBytes < reserve)
	}
}
