package logstore

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxFreeSkipCount is the number of obsolete entries that an iterator may skip without being charged.
	maxFreeSkipCount = 64
	// skipCountPerFlush is the number of skipped entries that cost about as much CPU time as a small flush.
	skipCountPerFlush = 1 << 20
	minFlushInterval  = time.Second
)

// skipBudget bounds the work that reads spend on obsolete entries.
//
// A memtable keeps every version of a row. Pebble can seek past the old versions of a live row, but after
// a tombstone it steps over them one by one, and it also steps over each tombstone of a deleted span.
// Only a flush drops those versions and makes the tombstones eligible for compaction, and a memtable can
// take many minutes to fill. Iterators therefore charge their skipped entries to the budget, and the
// store flushes when it is spent. See journal/hot-key.md.
type skipBudget struct {
	skipCount atomic.Int64 // since the last requested flush
	spent     chan struct{}
}

func newSkipBudget() *skipBudget { return &skipBudget{spent: make(chan struct{}, 1)} }

// charge does nothing on a nil budget.
func (b *skipBudget) charge(skipCount int) {
	if b == nil || skipCount <= maxFreeSkipCount {
		return
	}
	totalCount := b.skipCount.Add(int64(skipCount))
	if totalCount >= skipCountPerFlush {
		timing.Notify(b.spent)
	}
}

// RunFlushes flushes database whenever the budget is spent, until ctx ends or a flush cannot start.
func (b *skipBudget) runFlushes(ctx context.Context, database *pebble.DB) error {
	for timing.Sleep(ctx, minFlushInterval) {
		for b.skipCount.Load() < skipCountPerFlush {
			select {
			case <-b.spent:
			case <-ctx.Done():
				return nil
			}
		}
		flushed, err := database.AsyncFlush()
		if err != nil {
			return fmt.Errorf("flush obsolete entries: %w", err)
		}
		select {
		case <-flushed:
		case <-ctx.Done():
		}
		b.skipCount.Store(0)
	}
	return nil
}

// Iterator is a Pebble iterator that avoids obsolete entries where it can, and otherwise charges them
// to the store's skipBudget.
type Iterator struct {
	*pebble.Iterator
	budget *skipBudget
	// absentKeys holds the keys whose absence took seekRow many steps to establish.
	absentKeys map[string]bool
	// lastSkipCount is the result of countSkips after the last lookup of an absent key.
	lastSkipCount int
}

// Next moves to the next row. A row's prefix is its whole key, so NextPrefix seeks past its old versions.
func (i *Iterator) Next() bool { return i.NextPrefix() }

// Close releases the iterator, and returns its read error, if any.
func (i *Iterator) Close() error {
	i.budget.charge(i.countSkips())
	return i.Iterator.Close()
}

// countSkips returns the internal steps beyond the two that NextPrefix can take per row.
func (i *Iterator) countSkips() int {
	statistics := i.Stats()
	countSteps := func(kind pebble.IteratorStatsKind) int {
		return statistics.ForwardStepCount[kind] + statistics.ReverseStepCount[kind]
	}
	return countSteps(pebble.InternalIterCall) - 2*countSteps(pebble.InterfaceCall)
}

// seekRow returns the row at key. The value is valid until the iterator moves.
func (i *Iterator) seekRow(key []byte) (value []byte, found bool, err error) {
	if i.absentKeys[string(key)] {
		return nil, false, nil
	}
	if i.SeekPrefixGE(key) && bytes.Equal(i.Key(), key) {
		value, err = i.ValueAndErr()
		return value, err == nil, err
	}
	if err := i.Error(); err != nil {
		return nil, false, err
	}
	skipCount := i.countSkips()
	if skipCount-i.lastSkipCount > maxFreeSkipCount {
		if i.absentKeys == nil {
			i.absentKeys = map[string]bool{}
		}
		i.absentKeys[string(key)] = true
	}
	i.lastSkipCount = skipCount
	return nil, false, nil
}

// openIterator returns an iterator over a database or an indexed batch. budget may be nil.
func openIterator(reader pebble.Reader, options *pebble.IterOptions, budget *skipBudget) (*Iterator, error) {
	iterator, err := reader.NewIter(options)
	if err != nil {
		return nil, err
	}
	return &Iterator{Iterator: iterator, budget: budget}, nil
}
