package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	storeFormatVersion = 1

	// The entries of Config.Directory.
	databaseDirectory   = "database"
	snapshotDirectory   = "incoming"
	quarantineDirectory = "corrupt"

	driveCheckInterval = time.Second
	// The reserve holds the memtable flushes and compactions that deletes need to free space.
	reserveFraction = 50
	minReserveBytes = 256 << 20
)

// store is the Pebble database of a host, with its identity and health.
type store struct {
	config   *Config
	fs       vfs.FS
	options  *pebble.Options
	database *pebble.DB
	id       uint64
	failure  *failureLatch
	// hasQuarantine reports that this store replaces a corrupt one.
	hasQuarantine bool
	isSpaceLow    atomic.Bool
	filters       filterBudget
	writeStall    writeStall
}

// openStore opens the database, and starts an empty one if it is corrupt.
func openStore(config *Config) (*store, error) {
	s, err := openDatabase(config)
	if errors.Is(err, ErrCorrupt) {
		config.Logger.Error("store is corrupt; starting empty", "directory", config.Directory, "error", err)
		if err = quarantineDatabase(config); err == nil {
			s, err = openDatabase(config)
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

func openDatabase(config *Config) (*store, error) {
	s := &store{config: config, failure: newFailureLatch(), filters: filterBudget{cacheBytes: config.CacheBytes}}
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
	err = errors.Join(s.loadIdentity(), s.resetSnapshotDirectory())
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

func (s *store) joinPath(elements ...string) string {
	return s.fs.PathJoin(append([]string{s.config.Directory}, elements...)...)
}

func (s *store) makeOptions() *pebble.Options {
	options := MakeDatabaseOptions(*s.config)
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

func (s *store) loadIdentity() error {
	key, nodeID := []byte{prefixStore}, s.config.Transport.NodeID()
	identity := &pb.StoreIdentity{}
	err := s.readMessage(key, identity)
	if errors.Is(err, pebble.ErrNotFound) {
		identity = &pb.StoreIdentity{FormatVersion: storeFormatVersion, NodeId: nodeID, StoreId: newRandomID()}
		err = s.writeIdentity(key, identity)
	}
	switch {
	case err != nil:
		return err
	case identity.FormatVersion != storeFormatVersion:
		return fmt.Errorf("format version %d, expected %d", identity.FormatVersion, storeFormatVersion)
	case identity.NodeId != nodeID:
		return fmt.Errorf("the store belongs to node %d, not to node %d", identity.NodeId, nodeID)
	}
	s.id = identity.StoreId
	return nil
}

// writeIdentity requires an empty database. If the marker of the MANIFEST is lost, Pebble creates a
// new database and replays the old WAL into it.
func (s *store) writeIdentity(key []byte, identity *pb.StoreIdentity) error {
	err := scanSpan(s.newIterator, Span{}, func(rowKey, _ []byte) error {
		return fmt.Errorf("%w: it has key %x but no identity", ErrCorrupt, rowKey)
	})
	if err != nil {
		return err
	}
	batch := newBatch(s.database, nil)
	batch.setMessage(key, identity)
	if err := s.commit(batch, pebble.Sync); err != nil {
		return err
	}
	return s.database.Flush() // The first WAL predates the format upgrade; the flush retires it.
}

func (s *store) resetSnapshotDirectory() error {
	path := s.joinPath(snapshotDirectory)
	if err := s.fs.RemoveAll(path); err != nil {
		return err
	}
	return s.fs.MkdirAll(path, 0o755)
}

func (s *store) readMessage(key []byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return errors.Join(message.UnmarshalVT(value), closer.Close())
}

func (s *store) newIterator(span Span) (*pebble.Iterator, error) {
	return s.database.NewIter(span.makeIterOptions())
}

// commit applies and releases batch. An error has failed the store.
func (s *store) commit(batch *Batch, options *pebble.WriteOptions) error {
	s.writeStall.wait(s.failure)
	if err := batch.commit(options); err != nil {
		s.failure.set(fmt.Errorf("commit batch: %w", err))
	}
	return s.failure.get()
}

// sync makes all committed batches durable.
func (s *store) sync() error {
	return errors.Join(s.database.LogData(nil, pebble.Sync), s.failure.get())
}

// ingest durably adds the table files at paths. An ingestion bypasses the WAL, so the flush keeps it from
// outliving earlier batches, such as the deletion of an overlapping replica. Without it, Pebble would
// also block all commits while it flushes the rows that the tables overlap.
func (s *store) ingest(paths []string) error {
	s.writeStall.wait(s.failure)
	if err := errors.Join(s.database.Flush(), s.failure.get()); err != nil {
		return err
	}
	return errors.Join(s.database.Ingest(context.Background(), paths), s.failure.get())
}

// close closes the database. A corrupt one is moved aside, so that the next open starts empty.
func (s *store) close() error {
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

// monitorDrive checks the drive, and whether compactions keep up, until ctx ends.
func (s *store) monitorDrive(ctx context.Context) {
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
func (s *store) checkDrive() {
	if _, err := s.fs.Stat(s.joinPath(databaseDirectory, "LOCK")); err != nil {
		s.failure.set(fmt.Errorf("store directory is gone: %w", err))
	}
	if usage, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		reserve := min(max(usage.TotalBytes/reserveFraction, minReserveBytes), usage.TotalBytes/4)
		s.isSpaceLow.Store(usage.AvailBytes < reserve)
	}
}

// newRandomID returns a nonzero ID that no other process, earlier or later, is expected to draw.
func newRandomID() uint64 { return max(rand.Uint64(), 1) }
