package index_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/timing"
)

// starveStores stalls each store for a third of the time while isStarved returns true for it, until ctx ends.
func (f *fixture) starveStores(ctx context.Context, isStarved func(nodeID uint32) bool) {
	var tasks sync.WaitGroup
	for _, nodeID := range f.ListNodeIDs() {
		random := rand.New(rand.NewPCG(1, uint64(nodeID)))
		tasks.Go(func() {
			for timing.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(50*time.Millisecond))) {
				if isStarved(nodeID) {
					f.Network.Pause(nodeID)
					time.Sleep(min(time.Duration(math.Exp(random.NormFloat64())*float64(15*time.Millisecond)), 300*time.Millisecond))
					f.Network.Resume(nodeID)
				}
			}
		})
	}
	tasks.Wait()
}

func (f *fixture) sumTerms() (sum uint64) {
	for _, status := range f.listRanges() {
		sum += status.Route.Term
	}
	return sum
}

type starvationResult struct {
	putP99, getP99 time.Duration
	electionCount  uint64
}

// measureStarvation writes and reads six ranges from clients in all sites for duration.
func (f *fixture) measureStarvation(duration time.Duration, isStarved func(nodeID uint32, elapsed time.Duration) bool) starvationResult {
	const rangeCount, clientCount = 6, 6
	f.split("1", "2", "3", "4", "5")
	f.assignLeaders(func(rangeIndex int) uint32 { return uint32(rangeIndex%3 + 1) })
	initialTerms := f.sumTerms()
	startTime := time.Now().Add(time.Second)
	ctx, cancel := context.WithDeadline(f.ctx, startTime.Add(duration))
	defer cancel()
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	var putLatencies, getLatencies []time.Duration
	measure := func(latencies *[]time.Duration, operate func() error) {
		sendTime := time.Now()
		if err := operate(); err != nil {
			f.t.Error(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if sendTime.After(startTime) {
			*latencies = append(*latencies, time.Since(sendTime))
		}
	}
	for clientIndex := range clientCount {
		client, _ := f.NewClient(nil)
		random := rand.New(rand.NewPCG(2, uint64(clientIndex)))
		tasks.Go(func() {
			for timing.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(12*time.Millisecond))) {
				key := makeKey(fmt.Sprint(random.IntN(rangeCount), "/", random.Uint64()))
				readDelay := time.Duration(random.Int64N(int64(100 * time.Millisecond)))
				tasks.Go(func() {
					measure(&putLatencies, func() error { return putObject(f.ctx, client, key) })
					time.Sleep(readDelay)
					measure(&getLatencies, func() error { _, err := client.Get(f.ctx, key); return err })
				})
			}
		})
	}
	time.Sleep(time.Until(startTime))
	f.starveStores(ctx, func(nodeID uint32) bool { return isStarved(nodeID, time.Since(startTime)) })
	tasks.Wait()
	findPercentile := func(latencies []time.Duration, percent float64) time.Duration {
		slices.Sort(latencies)
		return latencies[int(float64(len(latencies))*percent/100)].Round(time.Millisecond)
	}
	result := starvationResult{findPercentile(putLatencies, 99), findPercentile(getLatencies, 99), f.sumTerms() - initialTerms}
	f.t.Logf("Put p50 %v, p99 %v, p99.9 %v; Get p50 %v, p99 %v, p99.9 %v; %d elections",
		findPercentile(putLatencies, 50), result.putP99, findPercentile(putLatencies, 99.9),
		findPercentile(getLatencies, 50), result.getP99, findPercentile(getLatencies, 99.9), result.electionCount)
	return result
}

func putObject(ctx context.Context, client *index.Client, key index.Key) error {
	_, err := client.Put(ctx, key, epoch, makeObject(1), index.Conditions{})
	return err
}

func TestStarvedStoresDelayFewRequests(t *testing.T) {
	const rotationInterval = 15 * time.Second
	runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Configure: useFastStore}, func(f *fixture) {
		actual := f.measureStarvation(2*rotationInterval, func(nodeID uint32, elapsed time.Duration) bool {
			return (nodeID-1)/3 == uint32(elapsed/rotationInterval)
		})
		if actual.putP99 > 130*time.Millisecond || actual.getP99 > 80*time.Millisecond || actual.electionCount > 18 {
			f.t.Errorf("result is %+v, expected at most 130 ms, 80 ms and 18 elections", actual)
		}
	})
}

func TestEqualStoresKeepTheirLeaderships(t *testing.T) {
	for isStarved, maxElectionCount := range map[bool]uint64{false: 0, true: 12} {
		t.Run(fmt.Sprint("isStarved=", isStarved), func(t *testing.T) {
			runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Configure: useFastStore}, func(f *fixture) {
				actual := f.measureStarvation(15*time.Second, func(uint32, time.Duration) bool { return isStarved })
				if actual.electionCount > maxElectionCount {
					f.t.Errorf("%d elections, expected at most %d", actual.electionCount, maxElectionCount)
				}
			})
		})
	}
}

// The leader stalls under continuous writes, too rarely for a hand-off, and each time for longer than the limit of a read.
func TestStalledLeaderDelaysNoReadOfAnUnchangedKey(t *testing.T) {
	const leaderID, stallDuration, maxReadLatency = 1, 130 * time.Millisecond, 110 * time.Millisecond
	runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Configure: useFastStore}, func(f *fixture) {
		f.assignLeaders(func(int) uint32 { return leaderID })
		f.put("unchanged", 1)
		time.Sleep(2 * time.Second) // All replicas become confirmed.
		ctx, cancel := context.WithCancel(f.ctx)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		for range cluster.SiteCount {
			client, clientID := f.NewClient(nil)
			tasks.Go(func() {
				for sequence := 0; timing.Sleep(ctx, 7*time.Millisecond); sequence++ {
					tasks.Go(func() {
						startTime := time.Now()
						_, err := client.Get(f.ctx, makeKey("unchanged"))
						// The first reads open the connections.
						if latency := time.Since(startTime); err != nil || latency > maxReadLatency && sequence > 100 {
							t.Errorf("a read of client %d took %v with error %v, expected at most %v", clientID, latency, err, maxReadLatency)
						}
						if err := putObject(f.ctx, client, makeKey(fmt.Sprint(clientID, "/", sequence))); err != nil {
							t.Error(err)
						}
					})
				}
			})
		}
		for range 5 {
			time.Sleep(time.Second)
			f.Network.Pause(leaderID)
			time.Sleep(stallDuration)
			f.Network.Resume(leaderID)
		}
	})
}
