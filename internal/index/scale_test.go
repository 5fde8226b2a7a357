package index_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
)

var runsSpreadTest = flag.Bool("spread", false, "run TestManyGatewaysSpreadOverAllCells, which takes minutes")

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
	if !*runsSpreadTest {
		t.Skip("set -spread")
	}
	const divisor = 40
	const rate = 113_000 / divisor
	options := indextest.Options{
		CellCount: 4, SiteRoundTrip: 20 * time.Millisecond,
		Settings:  func(settings *clusterpb.Settings) { settings.RangeWriteLimit = 5600 / divisor },
		Configure: func(_ uint32, config *indexserver.Config) { config.TargetRequestRate = 2500.0 / divisor },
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
				t.Log(phase.date, "recovery", report.measureRecoveryTime(), "slowest", slices.Max(report.latencies), "errors", report.errorCount.Load())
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
