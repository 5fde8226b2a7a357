// Package pebblestore runs one Pebble database on a drive that can fail. It is the only package that
// knows Pebble's files.
//
// Invariants:
//  1. An I/O error fails the store and never the process. A failed store writes nothing more.
//  2. A corrupt database is moved aside, and the next Open starts an empty one. Only the caller has it deleted.
//  3. A database that lacks a commit, but holds one that began after it returned, is corrupt.
//  4. A sync is acknowledged only if a restart would find its bytes. A change of any other file fails the store.
//  5. A database with a table that was exchanged for another valid one is corrupt.
//  6. A shortage of file descriptors delays an open store, and does not fail it.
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// The entries of Config.Directory.
	databaseDirectory = "database"
	snapshotDirectory = "incoming"

	driveCheckInterval = time.Second
	// flushRetryDelay separates the attempts of pebble.Open to flush a queued ingestion.
	flushRetryDelay = 10 * time.Millisecond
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
	fs            *failStopFS
	fingerprints  *fingerprintFS
	tracking      *trackingFS
	pinned        *pinnedFS
	descriptors   *descriptorFS
	options       *pebble.Options
	database      *pebble.DB
	failure       *failureLatch
	hasQuarantine bool
	space         atomic.Pointer[Space]
	// hasDeletions is set if reclaimSpace may free something.
	hasDeletions atomic.Bool
	writeStall   writeStall
	ledger       ledger
	// isOpening is set during the pebble.Open that can write.
	isOpening atomic.Bool
	// predatesLedger is set before that pebble.Open if no start of release 0.3.0 or later has completed.
	predatesLedger bool
	// storeBytes belongs to MonitorDrive.
	storeBytes uint64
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

func openDatabase(config *Config, initialize func(*Store) error) (*Store, error) {
	s := &Store{config: config, failure: newFailureLatch()}
	s.descriptors = &descriptorFS{FS: config.FS, logger: config.Logger}
	s.pinned = &pinnedFS{FS: s.descriptors, failure: s.failure, lockPath: config.FS.PathJoin(config.Directory, databaseDirectory, "LOCK")}
	s.tracking = newTrackingFS(s.pinned, s.failure)
	s.fingerprints = &fingerprintFS{FS: s.tracking}
	s.fs = &failStopFS{FS: s.fingerprints, failure: s.failure}
	s.options = s.makeOptions()
	err := s.checkLedger()
	if err == nil {
		err = s.tracking.trackDirectory(s.joinPath(databaseDirectory))
	}
	if err == nil {
		s.options.Experimental.CompactionScheduler = newCompactionScheduler(s.failure)
		s.isOpening.Store(true)
		s.database, err = pebble.Open(s.joinPath(databaseDirectory), s.options)
		s.isOpening.Store(false)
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
	s.pinned.pinDirectory()
	s.hasQuarantine, err = findQuarantine(config)
	if err == nil {
		err = s.prepareDatabase(initialize)
	}
	// The rows of a failed store are incomplete, so its failure overrides any result of their check.
	if err = cmp.Or(s.failure.get(), err); err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	s.checkDrive()
	s.checkTables()
	return s, nil
}

// checkLedger opens the database read-only. A writable one would delete the tables that an older MANIFEST
// lacks, and its flush panics if files from before and after a rollback share sequence numbers.
func (s *Store) checkLedger() error {
	directory := s.joinPath(databaseDirectory)
	if _, err := s.fs.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	options := s.options.Clone()
	options.ReadOnly = true
	options.DisableTableStats = true
	database, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return s.checkHasNoWAL(directory)
	}
	if err != nil {
		return err
	}
	hasIngestion, err := new(ledger).load(database)
	if err == nil {
		s.predatesLedger = !hasIngestion
		err = s.loadFingerprints(database)
	}
	return errors.Join(err, database.Close(), s.Err())
}

// checkHasNoWAL finds a lost marker of the MANIFEST. Pebble would replay the WALs into a new database.
func (s *Store) checkHasNoWAL(directory string) error {
	names, err := s.fs.List(directory)
	for _, name := range names {
		if _, _, isWAL := wal.ParseLogFilename(name); isWAL {
			return fmt.Errorf("%w: it has %s but no current MANIFEST", ErrCorrupt, name)
		}
	}
	return errors.Join(err, s.Err())
}

func (s *Store) prepareDatabase(initialize func(*Store) error) error {
	hasIngestion, err := s.ledger.load(s.database)
	if err != nil {
		return err
	}
	if err := errors.Join(initialize(s), s.resetSnapshotDirectory()); err != nil || hasIngestion {
		return err
	}
	// Only the MANIFEST records an ingestion, so this empty one stands for the tables that predate the ledger.
	// Its flush also retires the first WAL of a new database, which has an older format.
	ingestion := s.NewIngestion(0)
	defer ingestion.Discard()
	return ingestion.Commit()
}

// isDamage reports whether an error of pebble.Open shows a damaged or missing file. It lists the
// causes, because a locked store, or one of a newer format, must never be moved aside.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) || // The format marker is missing.
		strings.Contains(err.Error(), "record with this key already exists") || // Two WALs share a sequence number.
		strings.Contains(err.Error(), "object size mismatch") // Pebble has no error value for a truncated table.
}

func (s *Store) joinPath(elements ...string) string {
	return s.fs.PathJoin(append([]string{s.config.Directory}, elements...)...)
}

func (s *Store) makeOptions() *pebble.Options {
	options := MakeOptions(*s.config)
	options.FS, options.Logger = validatingFS{s.fs, s}, pebbleLogger{s.config.Logger, s.failure}
	// A failed store cannot read its tables, so no call may wait inside Pebble for a job that reads them:
	// a compaction, or the flush of a queued ingestion. See journal/store-recovery.md.
	options.L0StopWritesThreshold = math.MaxInt32 // writeStall replaces it.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Pebble then starts a MANIFEST once its edits name as many tables as the database has. Purge needs that.
	options.MaxManifestFileSize = 1
	options.EventListener = &pebble.EventListener{
		// Pebble repeats a failed flush or compaction at once, without a limit.
		BackgroundError: func(err error) {
			s.failure.set(fmt.Errorf("background job of Pebble: %w", err))
			if s.isOpening.Load() { // The listener holds Pebble's mutex, for which no commit waits yet.
				s.fs.servesEmptyTables.Store(true)
				// time.Sleep would deadlock on virtual time, which does not advance while another job waits for that mutex.
				_ = unix.Nanosleep(new(unix.NsecToTimespec(flushRetryDelay.Nanoseconds())), nil) // A signal may shorten it.
			}
		},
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

// Commit applies batch, which the caller still must close. An error has failed the store.
func (s *Store) Commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	s.writeStall.wait(s.failure)
	if err := s.Err(); err != nil { // After a fatal error of Pebble, a commit can block forever.
		return err
	}
	hasDeletions := s.IsSpaceLow() && containsDeletion(batch) // The commit of a large batch empties it.
	streamIndex, operand := s.ledger.beginCommit()
	err := batch.Merge([]byte(batchLedgerKey), operand, nil)
	if err == nil {
		err = batch.Commit(options)
	}
	if hasDeletions {
		s.hasDeletions.Store(true)
	}
	return s.endCommit(streamIndex, err)
}

func (s *Store) endCommit(streamIndex int, err error) error {
	if err != nil {
		s.failure.set(fmt.Errorf("commit: %w", err))
	} else {
		s.ledger.endCommit(streamIndex)
	}
	return s.checkWAL()
}

// checkWAL returns the store's failure. If a WAL was changed, it first flushes the memtables, which still hold
// every acknowledged row of that WAL, and then fails the store.
func (s *Store) checkWAL() error {
	if cause := s.tracking.walFailure.get(); cause != nil {
		s.failure.set(errors.Join(cause, s.flushCommits(context.Background())))
	}
	return s.Err()
}

// flushCommits returns once all earlier commits are in tables, or the store has failed, or ctx has ended.
func (s *Store) flushCommits(ctx context.Context) error {
	if err := s.Err(); err != nil {
		return err
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-s.Failed():
	case <-ctx.Done():
		return ctx.Err()
	}
	return s.Err()
}

// Sync makes all committed batches durable.
func (s *Store) Sync() error {
	if err := s.Err(); err != nil {
		return err
	}
	return errors.Join(s.database.LogData(nil, pebble.Sync), s.checkWAL())
}

// Close closes the database. A corrupt one is moved aside, so that the next open starts empty.
func (s *Store) Close() error {
	s.checkTables()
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
	s.descriptors.lifetime.Store(&ctx)
	var tableChecks sync.WaitGroup // A slow read of a table must not delay the other checks.
	defer tableChecks.Wait()
	tableChecks.Go(func() {
		for timing.Sleep(ctx, driveCheckInterval) {
			s.checkTables()
		}
	})
	tableChecks.Go(func() { s.runReclamation(ctx) })
	ticker := time.NewTicker(driveCheckInterval)
	defer ticker.Stop()
	defer s.writeStall.set(false)
	for {
		select {
		case <-ticker.C:
			metrics := s.database.Metrics()
			s.storeBytes = metrics.DiskSpaceUsage()
			s.checkDrive()
			s.writeStall.set(metrics.Levels[0].Sublevels >= maxLevel0SublevelCount)
		case <-ctx.Done():
			return
		}
	}
}

// checkDrive measures the free space, and detects a directory or a file that was deleted or replaced. Open files
// would continue to serve reads and writes.
func (s *Store) checkDrive() {
	if s.pinned.checkDirectory() != nil {
		return
	}
	s.tracking.checkNextFiles()
	if s.checkWAL() == nil {
		s.measureSpace()
		s.touchLockFile()
	}
}

func (s *Store) checkTables() {
	if s.Err() != nil {
		return
	}
	if err := s.updateFingerprints(); err != nil {
		s.failure.set(fmt.Errorf("update the fingerprints of tables: %w", err))
	}
}
