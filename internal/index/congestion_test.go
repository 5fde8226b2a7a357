package index_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

// The model has the real clients and stores. A store receives storeCapacity packets per second from
// gateways, and its Raft traffic waits in the same queue.
const (
	modelGatewayCount = 432
	modelDate         = "2027/01/08"
	storeCapacity     = 6000
	readsPerWrite     = 0.45
	// indexBudget is what remains of the objective after the data path.
	indexBudget = 150 * time.Millisecond
)

func runCapacityModel(t *testing.T, test func(f *fixture, clients []*index.Client, oldNames []string)) {
	skipUnlessLong(t)
	options := limitWrites(4000, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		clients := make([]*index.Client, modelGatewayCount)
		for i := range clients {
			clients[i], _ = f.NewClient(nil)
		}
		f.Network.SetServiceTime(func(from, to uint32) time.Duration {
			if from < indextest.FirstClientID || to >= indextest.FirstClientID {
				return 0
			}
			return time.Second / storeCapacity
		})
		// The gateways learn the route and the distance to the leader.
		oldNames := runOpenLoop(f.ctx, clients, makePhotoNames(1, modelDate), 1000, 2*time.Second, burstInterval).names
		runOperations(makeIncreasingNames(), len(clients), time.Second, burstInterval, func(i int, _ string) error {
			_, err := clients[i].Get(f.ctx, makeKey(oldNames[i]))
			return err
		})
		time.Sleep(3 * time.Second)
		test(f, clients, oldNames)
	})
}

// runMainJob offers PUTs, and reads with their prefetch, from random gateways. It returns the report
// of the PUTs and the share of the reads that made a prefetch.
func (f *fixture) runMainJob(clients []*index.Client, oldNames []string, putRate int, duration time.Duration) (report *loadReport, prefetchShare float64) {
	ctx, cancel := context.WithTimeout(f.ctx, duration+5*time.Second)
	defer cancel()
	var reads sync.WaitGroup
	var prefetchCount atomic.Int64
	var readReport *loadReport
	reads.Go(func() {
		readReport = runOperations(makePhotoNames(rand.Uint64(), modelDate), int(readsPerWrite*float64(putRate)), duration, time.Millisecond, func(i int, name string) error {
			// The other reads stand for those of objects that are so recent that only the leader has them.
			if i%4 != 0 {
				name = oldNames[i%len(oldNames)]
			}
			client := clients[rand.IntN(len(clients))]
			var onPeek func(*indexpb.Object)
			if client.IsPeekUseful() {
				prefetchCount.Add(1)
				onPeek = func(*indexpb.Object) {}
			}
			if _, err := client.ReadVersion(ctx, makeKey(name), nil, onPeek); !errors.Is(err, index.ErrNotFound) {
				return err
			}
			return nil
		})
	})
	report = runOperations(makePhotoNames(rand.Uint64(), modelDate), putRate, duration, time.Millisecond, func(_ int, name string) error {
		_, err := clients[rand.IntN(len(clients))].Put(ctx, makeKey(name), epoch, makePhotoObject(), index.Conditions{})
		return err
	})
	reads.Wait()
	if putErrorCount, readErrorCount := report.errorCount.Load(), readReport.errorCount.Load(); putErrorCount+readErrorCount > 0 {
		f.t.Errorf("%d PUTs and %d reads failed", putErrorCount, readErrorCount)
	}
	return report, float64(prefetchCount.Load()) / float64(len(readReport.names))
}

func (r *loadReport) measureShareAbove(maxLatency time.Duration) float64 {
	count := 0
	for _, latency := range r.latencies {
		if latency > maxLatency {
			count++
		}
	}
	return float64(count) / float64(len(r.latencies))
}

// Without congestion control, more than half of these PUTs fail.
func TestColdStepFromManyGateways(t *testing.T) {
	runCapacityModel(t, func(f *fixture, clients []*index.Client, oldNames []string) {
		report, _ := f.runMainJob(clients, oldNames, 20_000, 5*time.Second)
		ranges := f.listRanges()
		recoveryTime, leaderCount := report.measureRecoveryTo(indexBudget), countDistinct(ranges, getLeaderID)
		t.Log("recovery", recoveryTime, "ranges", len(ranges), "leaders", leaderCount)
		if recoveryTime > 2*time.Second || leaderCount < indextest.CellSize {
			t.Errorf("expected a recovery within 2s, and all stores as leaders")
		}
	})
}

// Each store has the load that it had at 40,000 PUT/s with four cells.
func TestStallsOfLeadersCostOnlyTheirDuration(t *testing.T) {
	runCapacityModel(t, func(f *fixture, clients []*index.Client, oldNames []string) {
		const putRate, duration = 10_000, 4 * time.Second
		f.splitAtQuantiles(oldNames, indextest.CellSize)
		f.assignLeaders(func(rangeIndex int) uint32 { return uint32(rangeIndex) + 1 })
		f.runMainJob(clients, oldNames, putRate, time.Second)
		var stalls sync.WaitGroup
		var stalledTime time.Duration
		stalls.Go(func() {
			for i := range uint32(6) {
				stall := time.Duration(6-i) * 50 * time.Millisecond
				f.Network.Stall(i+1, stall)
				stalledTime += stall
				time.Sleep(600 * time.Millisecond)
			}
		})
		report, prefetchShare := f.runMainJob(clients, oldNames, putRate, duration)
		stalls.Wait()
		// A store needs about half as long again to work off its queue.
		slowShare, maxSlowShare := report.measureShareAbove(indexBudget), 1.5*stalledTime.Seconds()/duration.Seconds()/indextest.CellSize
		t.Log("share of slow PUTs", slowShare, "share of reads with a prefetch", prefetchShare)
		if slowShare > maxSlowShare || prefetchShare < 0.98 {
			t.Errorf("expected shares of at most %.3f and at least 0.98", maxSlowShare)
		}
	})
}
