package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// purgeSpanBytes bounds the tables of one manual compaction, and thus the free space that it needs.
	purgeSpanBytes = 256 << 20
	// unusedKeySuffixBytes exceeds the length of every key of a caller.
	unusedKeySuffixBytes = 8 << 10
	// The pause between the flushes that retire files grows by the step, up to the maximum.
	retirementPauseStep = 2 * time.Millisecond
	maxRetirementPause  = time.Second
	// Between two pauses, a store flushes once for this many tables until its MANIFEST is replaced.
	tablesPerRetirementFlush = 32
)

// Purge removes from all files of the database the keys and values that were deleted or overwritten before
// the call. Commits continue meanwhile. ctx must end when the store fails. See journal/erasure-period.md.
func (s *Store) Purge(ctx context.Context) error {
	if err := s.flushMemTable(ctx); err != nil {
		return err
	}
	// A compaction keeps what an open snapshot can read.
	for s.database.Metrics().Snapshots.Count > 0 {
		if !timing.Sleep(ctx, maxRetirementPause) {
			return ctx.Err()
		}
	}
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	var lastSequence pebble.SeqNum
	for _, table := range tables {
		lastSequence = max(lastSequence, table.LargestSeqNum)
	}
	if err := s.compactSpans(ctx, divideKeySpace(tables, purgeSpanBytes)); err != nil {
		return err
	}
	if err := s.rewriteMovedTables(ctx, lastSequence); err != nil {
		return err
	}
	return errors.Join(s.retireFiles(ctx), s.Err())
}

func (s *Store) compactSpans(ctx context.Context, spans []pebble.KeyRange) error {
	for _, span := range spans {
		if err := s.database.Compact(ctx, span.Start, span.End, false); err != nil {
			return fmt.Errorf("compact tables: %w", err)
		}
	}
	return nil
}

// flushMemTable writes a table, an edit of the MANIFEST and a new WAL, also if the store is idle.
func (s *Store) flushMemTable(ctx context.Context) error {
	batch := s.database.NewBatch()
	if err := errors.Join(s.Commit(batch, pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	return s.flushCommits(ctx)
}

func (s *Store) listTables(options ...pebble.SSTablesOption) ([]pebble.SSTableInfo, error) {
	levels, err := s.database.SSTables(options...)
	return slices.Concat(levels...), err
}

// divideKeySpace returns adjacent spans, with inclusive ends and about spanBytes each, that cover tables.
func divideKeySpace(tables []pebble.SSTableInfo, spanBytes uint64) []pebble.KeyRange {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	var spans []pebble.KeyRange
	var byteCount uint64
	start := []byte{0}
	for index, table := range tables {
		byteCount += table.Size
		isComplete := byteCount >= spanBytes || index == len(tables)-1
		if end := table.Largest.UserKey; isComplete && !bytes.Equal(start, end) {
			spans = append(spans, pebble.KeyRange{Start: start, End: end})
			start = end
			byteCount = 0
		}
	}
	return spans
}

// rewriteMovedTables drops the tombstones up to lastSequence, which contain their keys. A compaction keeps
// them if it can move their table without rewriting it, so this makes another table overlap each such one.
func (s *Store) rewriteMovedTables(ctx context.Context, lastSequence pebble.SeqNum) error {
	tables, err := s.listTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	moved := map[pebble.TableNum]bool{}
	for _, table := range tables {
		if table.SmallestSeqNum > lastSequence || table.Properties.NumDeletions == 0 && !table.Virtual {
			continue
		}
		moved[table.FileNum] = true
		unusedKey := slices.Concat(table.Smallest.UserKey, make([]byte, unusedKeySuffixBytes))
		batch := s.database.NewBatch()
		if err := errors.Join(batch.Delete(unusedKey, nil), s.Commit(batch, pebble.NoSync), batch.Close()); err != nil {
			return err
		}
		if err := s.database.Compact(ctx, table.Smallest.UserKey, append(unusedKey, 0), false); err != nil {
			return fmt.Errorf("rewrite table %s: %w", table.FileNum, err)
		}
	}
	tables, err = s.listTables()
	for _, table := range tables {
		if moved[table.FileNum] {
			return fmt.Errorf("table %s still holds tombstones after a compaction", table.FileNum)
		}
	}
	return err
}

// retireFiles returns once no present WAL, MANIFEST or replaced table exists. A recycled WAL keeps its old
// contents beyond the new ones, a MANIFEST has the first and last key of every past table, and an iterator
// keeps replaced tables. Pebble has no call that starts a MANIFEST, so this flushes until it does.
func (s *Store) retireFiles(ctx context.Context) error {
	names, err := s.fs.List(s.joinPath(databaseDirectory))
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !canHoldKeys(name) })
	s.fs.unrecyclableNames.Store(new(slices.Clone(names)))
	tableCount := len(names)
	for pause := retirementPauseStep; len(names) > 0; pause = min(pause+retirementPauseStep, maxRetirementPause) {
		// A MANIFEST ends after about one flush per three tables. The checks between the flushes list every file.
		flushCount := 1
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestPrefix) }) {
			flushCount += tableCount / tablesPerRetirementFlush
		}
		for range flushCount {
			if err := s.flushMemTable(ctx); err != nil {
				return err
			}
		}
		if err := s.removeEarlierManifests(names); err != nil {
			return err
		}
		if !timing.Sleep(ctx, pause) {
			return fmt.Errorf("wait for the removal of %s: %w", names[0], ctx.Err())
		}
		names, err = s.selectUnretiredFiles(names)
		if err != nil {
			return err
		}
	}
	return syncDirectory(s.fs, s.joinPath(databaseDirectory))
}

// selectUnretiredFiles returns those of names that exist and are not live tables.
func (s *Store) selectUnretiredFiles(names []string) ([]string, error) {
	isCandidate := map[string]bool{}
	for _, name := range names {
		isCandidate[name] = true
	}
	liveNames, err := listTableNames(s.database)
	existing, listErr := s.fs.List(s.joinPath(databaseDirectory))
	return slices.DeleteFunc(existing, func(name string) bool { return !isCandidate[name] || liveNames[name] }), errors.Join(err, listErr, s.Err())
}

// removeEarlierManifests removes those of names that precede the current MANIFEST. Pebble would keep one.
func (s *Store) removeEarlierManifests(names []string) error {
	directory := s.joinPath(databaseDirectory)
	description, err := pebble.Peek(directory, s.fs)
	if err != nil || !description.Exists { // A listing can miss a marker that is being replaced.
		return err
	}
	current := s.fs.PathBase(description.ManifestFilename)
	for _, name := range names {
		if !strings.HasPrefix(name, manifestPrefix) || cmp.Or(cmp.Compare(len(name), len(current)), cmp.Compare(name, current)) >= 0 {
			continue
		}
		// The marker of the current one must be durable first.
		if err := syncDirectory(s.fs, directory); err != nil {
			return err
		}
		if err := s.fs.Remove(s.fs.PathJoin(directory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
