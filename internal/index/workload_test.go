package index_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// latencyObjective is the main job's bound on a whole PUT.
const latencyObjective = 250 * time.Millisecond

// makePhotoNames returns a generator of DATE/USER/UUID.jpg with Zipf users.
func makePhotoNames(seed uint64, date string) func() string {
	random := rand.New(rand.NewPCG(seed, 1))
	users := rand.NewZipf(random, 1.1, 1, 60_000_000)
	return func() string {
		high, low := random.Uint64(), random.Uint64()
		return fmt.Sprintf("%s/u%08x/%08x-%04x-%04x-%04x-%012x.jpg", date, uint32(users.Uint64()*2654435761),
			high>>32, uint16(high>>16), uint16(high), low>>48, low<<16>>16)
	}
}

// makeIncreasingNames returns a generator that concurrent loads may share.
func makeIncreasingNames() func() string {
	var count atomic.Int64
	return func() string { return fmt.Sprintf("events/%012d", count.Add(1)) }
}

// makePhotoObject returns a row like that of a 160 KB photo.
func makePhotoObject() *indexpb.Object {
	digests := make([]byte, 20)
	for i := range digests {
		digests[i] = byte(rand.Uint32())
	}
	size := 4000 + rand.Uint32N(312_000)
	return &indexpb.Object{
		Size: uint64(size), Etag: digests[:16], ModifiedMs: 1_800_000_000_000 + rand.Int64N(86_400_000), VersionId: rand.Uint64(),
		ChecksumAlgorithm: 1, ChecksumType: 1, Checksum: digests[16:], ContentType: "image/jpeg",
		Locators: []*clusterpb.Locator{{
			ExtentId: rand.Uint64N(2000)<<44 | rand.Uint64N(4_000_000), Geometry: 0x2412, StripeBlock: rand.Uint32N(15000),
			UnitBlockCount: 1 + rand.Uint32N(58), Offset: rand.Uint32N(4 << 20), Length: size, ChecksumSeed: rand.Uint32(),
		}},
	}
}

// loadReport is the outcome of an open-loop load.
type loadReport struct {
	names      []string
	latencies  []time.Duration // From the scheduled time, in the order of the schedule.
	interval   time.Duration
	errorCount atomic.Int64
}

// runOpenLoop is runOperations for PUTs from the clients in turn.
func runOpenLoop(ctx context.Context, clients []*index.Client, nextName func() string, rate int, duration, schedulingInterval time.Duration) *loadReport {
	return runOperations(nextName, rate, duration, schedulingInterval, func(i int, name string) error {
		_, err := clients[i%len(clients)].Put(ctx, makeKey(name), epoch, makePhotoObject(), index.Conditions{})
		return err
	})
}

// runOperations starts rate operations per second for duration, in a burst every schedulingInterval,
// and waits for all of them.
func runOperations(nextName func() string, rate int, duration, schedulingInterval time.Duration, operate func(i int, name string) error) *loadReport {
	interval := time.Second / time.Duration(rate)
	count := int(duration / interval)
	report := &loadReport{names: make([]string, count), latencies: make([]time.Duration, count), interval: interval}
	var operations sync.WaitGroup
	start := time.Now()
	for i := range count {
		scheduled := start.Add(time.Duration(i) * interval)
		if time.Until(scheduled) > 0 {
			time.Sleep(max(time.Until(scheduled), schedulingInterval))
		}
		report.names[i] = nextName()
		operations.Go(func() {
			if err := operate(i, report.names[i]); err != nil {
				report.errorCount.Add(1)
			}
			report.latencies[i] = time.Since(scheduled)
		})
	}
	operations.Wait()
	return report
}

// measureRecoveryTime returns the end of the last 100 ms of the schedule in which more than 1% of
// the PUTs missed the objective.
func (r *loadReport) measureRecoveryTime() time.Duration {
	return r.measureRecoveryTo(latencyObjective)
}

func (r *loadReport) measureRecoveryTo(maxLatency time.Duration) time.Duration {
	const window = 100 * time.Millisecond
	var recoveryTime time.Duration
	windowLength, missCounts := int(window/r.interval), map[int]int{}
	for i, latency := range r.latencies {
		if latency > maxLatency {
			if missCounts[i/windowLength]++; missCounts[i/windowLength] > windowLength/100 {
				recoveryTime = time.Duration(i/windowLength+1) * window
			}
		}
	}
	return recoveryTime
}
