package pebblestore

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/tristore/tristore/internal/timing"
)

const (
	minReclamationPause = 2 * time.Second
	// One compaction of a reclamation reads about this fraction of the free space, which its output needs.
	reclamationSpanDivisor = 8
	// WALs of up to this fraction of a memtable are not worth their flushes.
	keptWALDivisor = 16
	// Pebble widens a compaction at each end of its span by up to about eleven tables, or to all of its base level.
	maxWidenedTableCount = 24
	maxBaseLevelBytes    = 96 << 20
)

// runReclamation frees the space of deleted rows while the store is low on space, until ctx ends. Pebble flushes and compacts
// only as writes arrive, and a full store gets few. It is idle for at least half of the time.
func (s *Store) runReclamation(ctx context.Context) {
	for pause := minReclamationPause; timing.Sleep(ctx, pause); {
		startTime := time.Now()
		if s.IsSpaceLow() && s.hasDeletions.Load() && s.canCompact() {
			s.hasDeletions.Store(false)
			if err := s.reclaimSpace(ctx); err != nil && ctx.Err() == nil {
				s.failure.set(fmt.Errorf("reclaim space: %w", err))
			}
		}
		pause = max(minReclamationPause, time.Since(startTime))
	}
}

// reclaimSpace moves all tombstones to the last level. It rewrites no table there that nothing overlaps.
func (s *Store) reclaimSpace(ctx context.Context) error {
	if err := s.flushMemTable(ctx); err != nil {
		return err
	}
	if err := s.shrinkWALs(ctx); err != nil {
		return err
	}
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	for _, span := range divideKeySpace(tables, computeSpanBytes(s.GetSpace().FreeBytes)) {
		if !s.canCompact() {
			s.hasDeletions.Store(true)
			return nil
		}
		if err := s.compactSpans(ctx, []pebble.KeyRange{span}); err != nil {
			return err
		}
	}
	return nil
}

func computeSpanBytes(freeBytes uint64) uint64 {
	return min(freeBytes/reclamationSpanDivisor, purgeSpanBytes)
}

// canCompact reports whether the drive now has space for a flush and for the largest compaction that it or a span can
// start. A store that exhausts its drive cannot even reopen.
func (s *Store) canCompact() bool {
	usage, usageErr := s.fs.GetDiskUsage(s.config.Directory)
	tables, err := s.listTables()
	if usageErr != nil || err != nil {
		return false
	}
	var totalBytes, largestBytes uint64
	for _, table := range tables {
		totalBytes, largestBytes = totalBytes+table.Size, max(largestBytes, table.Size)
	}
	metrics := s.database.Metrics()
	inputBytes := uint64(metrics.Levels[0].TablesSize) + max(maxBaseLevelBytes, maxWidenedTableCount*largestBytes+computeSpanBytes(usage.AvailBytes))
	return metrics.WAL.Size+min(totalBytes, inputBytes) < usage.AvailBytes
}

// shrinkWALs replaces the WALs, which Pebble would recycle forever with the size that a burst of deletions has given them.
func (s *Store) shrinkWALs(ctx context.Context) error {
	names, err := s.fs.List(s.joinPath(databaseDirectory))
	if err != nil {
		return err
	}
	var walCount int
	var walBytes uint64
	for _, name := range names {
		if _, _, isWAL := wal.ParseLogFilename(name); !isWAL {
			continue
		}
		if info, err := s.fs.Stat(s.joinPath(databaseDirectory, name)); err == nil { // Pebble may have renamed it.
			walCount, walBytes = walCount+1, walBytes+uint64(info.Size())
		}
	}
	if walBytes <= s.config.MemTableBytes/keptWALDivisor {
		return nil
	}
	s.fs.shrinksWALs.Store(true)
	defer s.fs.shrinksWALs.Store(false)
	for range walCount {
		if err := s.flushMemTable(ctx); err != nil {
			return err
		}
	}
	return nil
}

func containsDeletion(batch *pebble.Batch) bool {
	for reader := batch.Reader(); ; {
		kind, _, _, isValid, _ := reader.Next() // The commit reports a damaged batch.
		if !isValid || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindMerge {
			return isValid
		}
	}
}
