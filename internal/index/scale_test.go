package index_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
)

var runsLongTests = flag.Bool("long", false, "run the simulations that take minutes")

func skipUnlessLong(t *testing.T) {
	if !*runsLongTests {
		t.Skip("set -long")
	}
}

// useFastStore replaces the crashable filesystem, which is slow under this much data.
func useFastStore(_ uint32, config *indexserver.Config) {
	config.FS, config.MemTableBytes, config.CacheBytes = vfs.NewMem(), 32<<20, 128<<20
}

// A hot prefix at 40,000 writes per second. Computation takes no virtual time, so this measures the protocol alone.
func TestHotPrefixAtFullRate(t *testing.T) {
	skipUnlessLong(t)
	for _, presplit := range []bool{false, true} {
		t.Run(fmt.Sprint("presplit=", presplit), func(t *testing.T) {
			options := limitWrites(4000, !presplit)
			options.Configure = useFastStore
			runFixture(t, options, func(f *fixture) {
				clients := []*index.Client{f.client, nil, nil}
				clients[1], _ = f.NewClient(nil)
				clients[2], _ = f.NewClient(nil)
				for i, date := range []string{"2027/01/08", "2027/01/09"} {
					duration, maxRecoveryTime := 2500*time.Millisecond, 2*time.Second
					if presplit {
						duration, maxRecoveryTime = []time.Duration{5 * time.Second, time.Second}[i], []time.Duration{maxRecoveryTime, 0}[i]
					}
					report := runOpenLoop(f.ctx, clients, makePhotoNames(uint64(i), date), 40_000, duration, 5*time.Millisecond)
					t.Log(date, "recovery", report.measureRecoveryTime(), "slowest", slices.Max(report.latencies), "ranges", len(f.listRanges()))
					if report.errorCount.Load() > 0 || report.measureRecoveryTime() > maxRecoveryTime {
						t.Errorf("%d PUTs failed on %s, expected none and a recovery within %v", report.errorCount.Load(), date, maxRecoveryTime)
					}
				}
			})
		})
	}
}

// describeSpread returns the offered writes per second of each store, by cell.
func (f *fixture) describeSpread() (ratesByCell [][]int, rangeCount int) {
	ratesByCell = make([][]int, len(f.Source.Map().Cells))
	for i := range ratesByCell {
		ratesByCell[i] = make([]int, indextest.CellSize)
	}
	ranges := f.listRanges()
	for _, status := range ranges {
		if leaderID := getLeaderID(status); leaderID != 0 {
			ratesByCell[(leaderID-1)/indextest.CellSize][(leaderID-1)%indextest.CellSize] += int(status.OfferedWritesPerSecond)
		}
	}
	return ratesByCell, len(ranges)
}

// The main job at a fortieth of its rates. Each gateway sends too little to batch, so the leaders'
// load is in messages. PUTs stand in for the reads.
func TestManyGatewaysSpreadOverAllCells(t *testing.T) {
	skipUnlessLong(t)
	const divisor = 40
	const rate = 113_000 / divisor
	options := indextest.Options{
		CellCount: 4, SiteRoundTrip: 20 * time.Millisecond,
		Settings: func(settings *clusterpb.Settings) { settings.RangeWriteLimit = 5600 / divisor },
		Configure: func(nodeID uint32, config *indexserver.Config) {
			useFastStore(nodeID, config)
			config.TargetRequestRate = 2500.0 / divisor
		},
	}
	runFixture(t, options, func(f *fixture) {
		clients := make([]*index.Client, 150)
		for i := range clients {
			clients[i], _ = f.NewClient(nil)
		}
		for _, phase := range []struct {
			date    string
			seconds int
		}{{"2027/01/08", 20}, {"2027/01/09", 3}} {
			var load sync.WaitGroup
			load.Go(func() {
				report := runOpenLoop(f.ctx, clients, makePhotoNames(1, phase.date), rate, time.Duration(phase.seconds)*time.Second, burstInterval)
				t.Log(phase.date, "recovery", report.measureRecoveryTime(), "p99", slices.Sorted(slices.Values(report.latencies))[len(report.latencies)*99/100], "errors", report.errorCount.Load())
			})
			var ratesByCell [][]int
			for second := range phase.seconds {
				time.Sleep(950 * time.Millisecond)
				var rangeCount int
				ratesByCell, rangeCount = f.describeSpread()
				t.Log(phase.date, second+1, rangeCount, strings.Trim(fmt.Sprint(ratesByCell), "[]"))
			}
			load.Wait()
			if busiest := slices.Max(slices.Concat(ratesByCell...)); busiest > 2*rate/len(f.ListNodeIDs()) {
				t.Errorf("the busiest store leads %d writes per second on %s", busiest, phase.date)
			}
		}
	})
}
