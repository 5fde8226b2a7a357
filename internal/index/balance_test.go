package index_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/rpc"
)

// splitAtQuantiles divides names into rangeCount ranges, and returns the first name of each.
func (f *fixture) splitAtQuantiles(names []string, rangeCount int) (firstNames []string) {
	names = slices.Sorted(slices.Values(names))
	for i := range rangeCount {
		firstNames = append(firstNames, names[i*len(names)/rangeCount])
	}
	f.split(firstNames[1:]...)
	return firstNames
}

func generateNames(nextName func() string, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = nextName()
	}
	return names
}

// measureImbalance returns the largest relative difference between the number of names that a cell
// leads and the mean. It does not depend on the stores' own measurements.
func (f *fixture) measureImbalance(names []string) (imbalance float64) {
	ranges, counts := f.listRanges(), make([]float64, len(f.Source.Map().Cells))
	for _, name := range names {
		key := indexkey.Encode(bucketID, name)
		i := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Route.StartKey, key) > 0 }) - 1
		counts[(max(getLeaderID(ranges[i]), 1)-1)/indextest.CellSize]++
	}
	for _, count := range counts {
		imbalance = max(imbalance, math.Abs(count*float64(len(counts))/float64(len(names))-1))
	}
	return imbalance
}

func TestAddedCellsTakeAnEvenShare(t *testing.T) {
	skipUnlessLong(t)
	const putRate, rangeCount = 1500, 48
	options := indextest.Options{
		Settings: func(settings *clusterpb.Settings) {
			settings.RangeWriteLimit, settings.RangeMaxBytes, settings.DisablePresplit = 200, 256<<10, true
		},
		Configure: func(_ uint32, config *indexserver.Config) { config.FS, config.MemTableBytes = vfs.NewMem(), 1<<20 },
	}
	runFixture(t, options, func(f *fixture) {
		oldNames := generateNames(makePhotoNames(1, "2027/01/07"), 60_000)
		busyNames := generateNames(makePhotoNames(2, "2027/01/08"), 10_000)
		f.splitAtQuantiles(oldNames, 2*rangeCount)
		f.split("2027/01/08")
		f.splitAtQuantiles(busyNames, rangeCount)
		f.runLoad(makePhotoNames(1, "2027/01/07"), len(oldNames)/6, 6*time.Second)

		ctx, stopLoad := context.WithCancel(f.ctx)
		var load sync.WaitGroup
		defer load.Wait()
		defer stopLoad()
		load.Go(func() {
			for nextIndex := 0; ctx.Err() == nil; {
				nextName := func() string { nextIndex++; return busyNames[nextIndex%len(busyNames)] }
				if report := runOpenLoop(f.ctx, []*index.Client{f.client}, nextName, putRate, time.Second, 250*time.Millisecond); report.errorCount.Load() > 0 {
					t.Errorf("%d PUTs failed", report.errorCount.Load())
				}
			}
		})
		time.Sleep(5 * time.Second)
		for range 2 {
			f.AddCell()
			time.Sleep(30 * time.Second)
			// One range is 6% of a cell's load, and sampling noise moves one now and then.
			const sampleCount, maxImbalance = 10, 0.1
			var loadImbalance, sizeImbalance float64
			for range sampleCount {
				time.Sleep(3 * time.Second)
				loadImbalance += f.measureImbalance(busyNames) / sampleCount
				sizeImbalance += f.measureImbalance(slices.Concat(oldNames, busyNames)) / sampleCount
			}
			t.Logf("%d cells differ from their mean by up to %.3f in load and %.3f in size", len(f.Source.Map().Cells), loadImbalance, sizeImbalance)
			if max(loadImbalance, sizeImbalance) > maxImbalance {
				t.Errorf("expected at most %v", maxImbalance)
			}
		}
	})
}

// No write follows the move, so no compaction removes the rows that have left.
func TestSizeOfACellExcludesRangesThatHaveLeft(t *testing.T) {
	runFixture(t, indextest.Options{CellCount: 2}, func(f *fixture) {
		f.splitAtQuantiles(f.runLoad(makePhotoNames(1, "album"), 10_000, 600*time.Millisecond).names, 2)
		transport := f.NewTransport()
		measureSize := func() uint64 {
			time.Sleep(15 * time.Second)
			load, err := indexpb.GetLoadMethod.Call(f.ctx, transport, 1, rpc.LaneMetadata, &rpc.Empty{})
			f.expectSuccess(err)
			return load.SizeBytes
		}
		initialSize := measureSize()
		f.expectSuccess(f.client.Move(f.ctx, makeKey("z"), 2))
		if actual := measureSize(); actual < initialSize/3 || actual > initialSize*2/3 {
			t.Errorf("the cell has %d bytes, expected about half of %d", actual, initialSize)
		}
	})
}

// The collector and the auditor read an idle cluster at such rates.
func TestSparseReadsMoveNothingUnderALowWriteLimit(t *testing.T) {
	options := limitWrites(10, true)
	options.CellCount = 2
	runFixture(t, options, func(f *fixture) {
		names := f.splitAtQuantiles(generateNames(makePhotoNames(1, "album"), 10), 10)
		f.gatherLeaderships(1)
		for readIndex := range 200 {
			if _, err := f.client.Get(f.ctx, makeKey(names[readIndex%len(names)])); !errors.Is(err, index.ErrNotFound) {
				t.Fatalf("the read returned %v, expected ErrNotFound", err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		for _, status := range f.listRanges() {
			if status.CellId != 1 || getLeaderID(status) != 1 {
				t.Errorf("a range has cell %d and leader %d, expected 1 and 1", status.CellId, getLeaderID(status))
			}
		}
	})
}
