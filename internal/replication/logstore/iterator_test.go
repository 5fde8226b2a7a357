package logstore

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/pebblestore"
)

const obsoleteEntryCount = 50_000

// skipFixture is a database whose memtable is flushed only by its skipBudget.
type skipFixture struct {
	*testing.T
	database *pebble.DB
	budget   *skipBudget
}

func runWithSkipFixture(t *testing.T, test func(*skipFixture)) {
	synctest.Test(t, func(t *testing.T) {
		database, err := pebble.Open("", pebblestore.MakeOptions(pebblestore.Config{Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(), CacheBytes: 64 << 20, MemTableBytes: 32 << 20}))
		f := &skipFixture{T: t, database: database, budget: newSkipBudget()}
		f.requireSuccess(err)
		defer database.Close()
		for range 8 { // Each memtable is twice as large as its predecessor.
			f.writeRows(1, func(batch *Batch, _ int) { batch.Set([]byte{0}, nil) })
			f.requireSuccess(database.Flush())
		}
		ctx, cancel := context.WithCancel(t.Context())
		var flusher sync.WaitGroup
		defer flusher.Wait()
		defer cancel()
		flusher.Go(func() {
			if err := f.budget.runFlushes(ctx, database); err != nil {
				t.Error(err)
			}
		})
		test(f)
	})
}

func makeNumberedKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte{MinRowKeyByte}, uint32(number))
}

func (f *skipFixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *skipFixture) writeRows(count int, write func(batch *Batch, index int)) {
	batch := newBatch(f.database, nil)
	for index := range count {
		write(batch, index)
	}
	batch.CloseIterators()
	f.requireSuccess(batch.writes.Commit(pebble.NoSync))
}

// countSteps returns the entries that read steps over.
func (f *skipFixture) countSteps(read func(*Iterator)) int {
	iterator, err := openIterator(f.database, &pebble.IterOptions{LowerBound: makeNumberedKey(0)}, f.budget)
	f.requireSuccess(err)
	defer iterator.Close()
	read(iterator)
	return iterator.Stats().ForwardStepCount[pebble.InternalIterCall]
}

// requireStepsToEnd repeats read until it has spent the budget, after which it must be cheap.
func (f *skipFixture) requireStepsToEnd(read func(*Iterator)) {
	f.Helper()
	if actual := f.countSteps(read); actual < obsoleteEntryCount || actual > obsoleteEntryCount*2+maxFreeSkipCount {
		f.Fatalf("the first read took %d steps, expected one pass over the obsolete entries", actual)
	}
	for range skipCountPerFlush / obsoleteEntryCount {
		f.countSteps(read)
	}
	time.Sleep(2 * minFlushInterval)
	if actual := f.countSteps(read); actual > maxFreeSkipCount {
		f.Errorf("a read took %d steps after the budget was spent, expected at most %d", actual, maxFreeSkipCount)
	}
}

func TestScanSeeksPastOldVersions(t *testing.T) {
	runWithSkipFixture(t, func(f *skipFixture) {
		f.writeRows(obsoleteEntryCount, func(batch *Batch, index int) { batch.Set(makeNumberedKey(index%3), nil) })
		rowCount := 0
		stepCount := f.countSteps(func(iterator *Iterator) {
			for valid := iterator.First(); valid; valid = iterator.Next() {
				rowCount++
			}
		})
		if rowCount != 3 || stepCount > 6 {
			f.Errorf("the scan returned %d rows in %d steps, expected 3 in at most 6", rowCount, stepCount)
		}
	})
}

func TestLookupsOfDeletedKeyDropItsOldVersions(t *testing.T) {
	runWithSkipFixture(t, func(f *skipFixture) {
		key := makeNumberedKey(1)
		f.writeRows(obsoleteEntryCount, func(batch *Batch, _ int) { batch.Set(key, nil) })
		f.writeRows(1, func(batch *Batch, _ int) { batch.Delete(key) })
		f.requireStepsToEnd(func(iterator *Iterator) {
			for range 10 {
				if _, found, err := iterator.seekRow(key); found || err != nil {
					f.Fatalf("the lookup of a deleted key returned %v and %v", found, err)
				}
			}
		})
	})
}

func TestScansOfDeletedSpanDropItsTombstones(t *testing.T) {
	runWithSkipFixture(t, func(f *skipFixture) {
		f.writeRows(obsoleteEntryCount+1, func(batch *Batch, index int) { batch.Set(makeNumberedKey(index), nil) })
		f.requireSuccess(f.database.Compact(f.Context(), makeNumberedKey(0), makeNumberedKey(obsoleteEntryCount), false))
		f.writeRows(obsoleteEntryCount, func(batch *Batch, index int) { batch.Delete(makeNumberedKey(index)) })
		f.requireStepsToEnd(func(iterator *Iterator) {
			if !iterator.First() || iterator.Next() {
				f.Fatal("the scan did not return exactly one row")
			}
		})
	})
}

func TestBatchGetSeesEveryEarlierWrite(t *testing.T) {
	const keyCount, batchCount, stepCount = 12, 200, 100
	runWithSkipFixture(t, func(f *skipFixture) {
		random := rand.New(rand.NewPCG(1, 2))
		var expected [keyCount]string
		for batchIndex := range batchCount {
			f.writeRows(stepCount, func(batch *Batch, stepIndex int) {
				number := random.IntN(keyCount)
				key := makeNumberedKey(number)
				switch choice := random.IntN(100); {
				case choice < 25:
					expected[number] = fmt.Sprint(batchIndex, stepIndex)
					batch.Set(key, []byte(expected[number]))
				case choice < 35:
					for range 2 * maxFreeSkipCount { // The iterator then remembers the key as absent.
						batch.Delete(key)
					}
					expected[number] = ""
				case choice == 35:
					batch.DeleteSpan(Span{Start: key, End: makeNumberedKey(keyCount)})
					clear(expected[number:])
				default:
					actual, found, err := batch.Get(key)
					if err != nil || string(actual) != expected[number] || found != (expected[number] != "") {
						f.Errorf("batch %d, step %d: key %d has %q, %v and %v, expected %q", batchIndex, stepIndex, number, actual, found, err, expected[number])
					}
				}
			})
			if batchIndex%10 == 0 {
				f.requireSuccess(f.database.Flush())
			}
		}
	})
}
