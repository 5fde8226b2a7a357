package index_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

// One of four cells at full size: each of 156 gateways commits a stripe every 35 ms, and a quarter of its keys are in this cell.
const (
	fullSizeGatewayCount = 156
	stripeInterval       = 35 * time.Millisecond
)

// offerStripes offers putRate PUTs per second in bursts of one gateway each, and readsPerWrite times as many reads of oldNames.
func (f *fixture) offerStripes(clients []*index.Client, oldNames []string, putRate int, duration time.Duration) (puts, reads *loadReport) {
	var readers sync.WaitGroup
	readers.Go(func() {
		reads = runOperations(makeIncreasingNames(), int(readsPerWrite*float64(putRate)), duration, 100*time.Microsecond, func(int, string) error {
			_, err := clients[rand.IntN(len(clients))].Get(f.ctx, makeKey(oldNames[rand.IntN(len(oldNames))]))
			return err
		})
	})
	putsPerStripe := max(1, int(float64(putRate)*stripeInterval.Seconds())/len(clients))
	puts = runOperations(makePhotoNames(rand.Uint64(), modelDate), putRate, duration, 100*time.Microsecond, func(i int, name string) error {
		_, err := clients[i/putsPerStripe%len(clients)].Put(f.ctx, makeKey(name), epoch, makePhotoObject(), index.Conditions{})
		return err
	})
	readers.Wait()
	return puts, reads
}

func (r *loadReport) findQuantile(quantile float64) time.Duration {
	return slices.Sorted(slices.Values(r.latencies))[int(quantile*float64(len(r.latencies)))].Round(100 * time.Microsecond)
}

// Each leader has the load that it has at 80,000 PUT/s with four cells.
func TestManyGatewaysCommitAndReadInOneRoundTrip(t *testing.T) {
	const putRatePerLeader, maxCommitMedian, maxReadMedian = 2200, 33 * time.Millisecond, 29 * time.Millisecond
	clientCount, leaderCount, duration := fullSizeGatewayCount/3, indextest.CellSize/3, 400*time.Millisecond
	if *runsLongTests {
		clientCount, leaderCount, duration = fullSizeGatewayCount, indextest.CellSize, 3*time.Second
	}
	options := limitWrites(0, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		clients := f.addGateways(clientCount)
		oldNames := runOpenLoop(f.ctx, clients, makePhotoNames(1, modelDate), 500, time.Second, burstInterval).names
		f.splitAtQuantiles(oldNames, leaderCount)
		f.assignLeaders(func(rangeIndex int) uint32 { return uint32(rangeIndex) + 1 })
		f.offerStripes(clients, oldNames, putRatePerLeader*leaderCount/4, 2*duration)
		puts, reads := f.offerStripes(clients, oldNames, putRatePerLeader*leaderCount, duration)
		t.Log("commit p50 and p99", puts.findQuantile(0.5), puts.findQuantile(0.99), "read", reads.findQuantile(0.5), reads.findQuantile(0.99))
		if puts.errorCount.Load()+reads.errorCount.Load() > 0 || puts.findQuantile(0.5) > maxCommitMedian || reads.findQuantile(0.5) > maxReadMedian {
			t.Errorf("expected no failure, and medians of at most %v and %v", maxCommitMedian, maxReadMedian)
		}
	})
}
