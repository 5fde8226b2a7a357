package logstore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/pebblestore"
)

func TestLookupsUseFiltersOnlyIfTheyFitInTheCache(t *testing.T) {
	const rowCount, lookupCount, memTableBytes = 200_000, 2000, 256 << 10
	makeKey := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte{MinRowKeyByte}, uint32(i)) }
	for name, test := range map[string]struct{ cacheBytes, maxBytesPerLookup int64 }{
		"they fit":        {8 << 20, 500},
		"they do not fit": {128 << 10, 2 * unfilteredLookupBytes},
	} {
		t.Run(name, func(t *testing.T) {
			database, err := pebble.Open("", pebblestore.MakeOptions(pebblestore.Config{Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(), CacheBytes: test.cacheBytes, MemTableBytes: memTableBytes}))
			if err != nil {
				t.Fatal(err)
			}
			defer database.Close()
			rows := newBatch(database, nil)
			for i := range rowCount {
				rows.Set(makeKey(2*i), nil)
			}
			if err := errors.Join(rows.writes.Commit(pebble.NoSync), database.Compact(t.Context(), makeKey(0), makeKey(2*rowCount), false)); err != nil {
				t.Fatal(err)
			}
			budget, readBytes := &filterBudget{cacheBytes: test.cacheBytes}, uint64(0)
			for range lookupCount {
				batch := &Batch{database: database, filters: budget}
				if _, found, err := batch.PeekCommitted(makeKey(2*rand.IntN(rowCount) + 1)); found || err != nil {
					t.Fatalf("lookup of an absent key returned %v and %v", found, err)
				}
				statistics := batch.committedRows.Stats().InternalStats
				readBytes += statistics.BlockBytes - statistics.BlockBytesInCache
				batch.CloseIterators()
			}
			if actual := int64(readBytes / lookupCount); actual > test.maxBytesPerLookup {
				t.Errorf("a lookup read %d bytes, expected at most %d", actual, test.maxBytesPerLookup)
			}
		})
	}
}
