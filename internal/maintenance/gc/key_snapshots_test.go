package gc

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestSnapshotFindsEveryOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawLocator := func() *clusterpb.Locator {
		return &clusterpb.Locator{StripeBlock: random.Uint32N(3), Offset: random.Uint32N(30), Length: random.Uint32N(12)}
	}
	for range 20_000 {
		var locators []*clusterpb.Locator
		for range random.IntN(8) {
			locators = append(locators, drawLocator())
		}
		record := drawLocator()
		expected := slices.ContainsFunc(locators, func(other *clusterpb.Locator) bool {
			return other.StripeBlock == record.StripeBlock && other.Offset < record.Offset+record.Length && record.Offset < other.Offset+other.Length
		})
		if actual := newKeySnapshot(index.References{Locators: locators}).overlaps(record); actual != expected {
			t.Fatalf("the overlap of %v with %v is %t, expected %t", record, locators, actual, expected)
		}
	}
}

// A read of the index takes virtual time, so a batch that takes none has used the retained snapshot.
func TestKeyWithManyRecordsIsReadAgainOnlyAfterItsFloorIsRaised(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		key, object := makeRecordKey(0), &indexpb.Object{}
		var entries []format.RecordEntry
		for offset := range uint32(minRetainedSpanCount + 2) {
			locator := f.locators[0].CloneVT()
			locator.Offset, locator.Length = offset, 1
			entries = append(entries, format.RecordEntry{Owner: format.Owner{BucketID: key.BucketID, Key: key.Name}, Locator: locator})
		}
		commitEntries := func(count int) {
			object.Size, object.Locators = uint64(count), nil
			for _, entry := range entries[:count] {
				object.Locators = append(object.Locators, entry.Locator)
			}
			_, err := f.Index.Put(f.t.Context(), key, f.row.Epoch, object, index.Conditions{})
			f.requireNoError(err)
		}
		snapshots := keySnapshots{}
		requireBatch := func(entryIndex int, expectsReference, expectsRead bool) {
			start := time.Now()
			referenced, err := f.selectReferenced(f.t.Context(), entries[entryIndex:entryIndex+1], f.row.Epoch, snapshots)
			f.requireNoError(err)
			if hasRead := time.Since(start) > 0; (len(referenced) == 1) != expectsReference || hasRead != expectsRead {
				f.t.Errorf("entry %d has references %v and hasRead %t, expected %t and %t", entryIndex, referenced, hasRead, expectsReference, expectsRead)
			}
		}
		commitEntries(minRetainedSpanCount)
		requireBatch(0, true, true)
		requireBatch(1, true, false)
		commitEntries(minRetainedSpanCount + 1)
		requireBatch(minRetainedSpanCount, true, true)
		requireBatch(minRetainedSpanCount+1, false, false)
	})
}
