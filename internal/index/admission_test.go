package index_test

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
)

// dataPathLatency is the time from the admission of a PUT to its commit.
const dataPathLatency = 70 * time.Millisecond

// admissionReport counts the PUTs that were offered after the settling time.
type admissionReport struct {
	successCount, refusedCount, expiredCount, lateCount atomic.Int64
	latencySum                                          atomic.Int64  // Of the commits, in nanoseconds.
	maxLatency                                          time.Duration // Of all PUTs.
}

func (f *fixture) addGateways(count int) []*index.Client {
	clients := make([]*index.Client, count)
	for i := range clients {
		clients[i], _ = f.NewClient(nil)
	}
	return clients
}

// offerAdmittedPuts offers PUTs as gateways do: admission, the data path, and then the commit.
func (f *fixture) offerAdmittedPuts(clients []*index.Client, nextName func() string, rate int, settlingTime, duration time.Duration) *admissionReport {
	report := new(admissionReport)
	start := time.Now()
	load := runOperations(nextName, rate, settlingTime+duration, 10*time.Millisecond, func(_ int, name string) error {
		counts := report
		if time.Since(start) < settlingTime {
			counts = new(admissionReport)
		}
		client := clients[rand.IntN(len(clients))]
		if errors.Is(client.AdmitWrite(makeKey(name)), flow.ErrRangeOverloaded) {
			counts.refusedCount.Add(1)
			return nil
		}
		time.Sleep(dataPathLatency)
		commitTime := time.Now()
		_, err := client.Put(f.ctx, makeKey(name), epoch, makePhotoObject(), index.Conditions{})
		if err == nil {
			counts.latencySum.Add(int64(time.Since(commitTime)))
		}
		switch {
		case errors.Is(err, index.ErrOverloaded):
			counts.expiredCount.Add(1)
		case err != nil:
			f.t.Error(err)
		case time.Since(commitTime) > latencyObjective-dataPathLatency:
			counts.lateCount.Add(1)
		default:
			counts.successCount.Add(1)
		}
		return nil
	})
	for _, latency := range load.latencies {
		report.maxLatency = max(report.maxLatency, latency)
	}
	f.t.Logf("%d PUTs within the objective, %d late, %d refused, %d expired; latency up to %v",
		report.successCount.Load(), report.lateCount.Load(), report.refusedCount.Load(), report.expiredCount.Load(), report.maxLatency)
	return report
}

func TestExcessOfIncreasingKeysIsRefusedAtAdmission(t *testing.T) {
	const writeLimit, secondCount = 1000, 6
	options := limitWrites(writeLimit, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		report := f.offerAdmittedPuts(f.addGateways(18), makeIncreasingNames(), writeLimit*3/2, 6*time.Second, secondCount*time.Second)
		successCount := report.successCount.Load()
		if successCount < writeLimit*secondCount*9/10 || report.lateCount.Load() > successCount/100 || report.expiredCount.Load() > 0 {
			t.Error("expected 90% of the write limit within the objective, at most 1% late, and no refusal after the data path")
		}
		if rangeCount := len(f.listRanges()); rangeCount != 1 || report.maxLatency > 2*time.Second {
			t.Errorf("%d ranges, expected one range and a latency of at most 2s", rangeCount)
		}
	})
}

func TestHotKeyOrPrefixDoesNotSlowItsNeighbors(t *testing.T) {
	const writeLimit, settlingTime, duration = 500, 6 * time.Second, 4 * time.Second
	for name, nextHotName := range map[string]func() string{"key": func() string { return "album/cover" }, "prefix": makeIncreasingNames()} {
		t.Run(name, func(t *testing.T) {
			options := limitWrites(writeLimit, true)
			options.Configure = useFastStore
			runFixture(t, options, func(f *fixture) {
				clients := f.addGateways(3)
				var hotLoad sync.WaitGroup
				hotLoad.Go(func() { f.offerAdmittedPuts(clients, nextHotName, 2*writeLimit, settlingTime, duration) })
				report := f.offerAdmittedPuts(clients, makePhotoNames(1, "album"), 25, settlingTime, duration)
				hotLoad.Wait()
				if report.successCount.Load() < 98 {
					t.Error("expected 98 of 100 other PUTs within the objective")
				}
			})
		})
	}
}

func TestStepOnADivisiblePrefixIsNotRefused(t *testing.T) {
	options := limitWrites(100, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		report := f.offerAdmittedPuts(f.addGateways(3), makePhotoNames(1, modelDate), 1000, 0, 4*time.Second)
		if report.refusedCount.Load()+report.expiredCount.Load() > 0 {
			t.Error("expected no refusal")
		}
	})
}

func TestFailoverOfABusyRangeIsNotRefused(t *testing.T) {
	options := limitWrites(0, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		f.put("first", 1)
		leaderID := getLeaderID(f.listRanges()[0])
		time.AfterFunc(time.Second, func() { f.Network.Isolate(leaderID) })
		report := f.offerAdmittedPuts(f.addGateways(3), makeIncreasingNames(), 500, 0, 6*time.Second)
		if report.refusedCount.Load()+report.expiredCount.Load() > 0 || report.lateCount.Load() == 0 {
			t.Error("expected delayed PUTs and no refusal")
		}
	})
}
