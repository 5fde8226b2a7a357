package index_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/replication"
)

// runWithSlowPeers delays each sync of the other two stores in the site of the leader. They stay reachable.
func runWithSlowPeers(t *testing.T, test func(f *fixture)) {
	const syncLatency = 2 * time.Second
	var isSlow atomic.Bool
	options := indextest.Options{SiteRoundTrip: time.Millisecond, Configure: func(nodeID uint32, config *indexserver.Config) {
		config.FaultHook = func(point fault.Point) {
			if point == replication.PointLogBeforeSync && (nodeID == 5 || nodeID == 8) && isSlow.Load() {
				time.Sleep(syncLatency)
			}
		}
	}}
	runFixture(t, options, func(f *fixture) {
		f.prepareRemoteLeader()
		isSlow.Store(true)
		defer isSlow.Store(false)
		test(f)
	})
}

// measureCheckedRequests returns the sorted latencies of roundCount rounds of a conditional PUT and a GET.
func (f *fixture) measureCheckedRequests(roundCount int, interval time.Duration) (latencies []time.Duration) {
	for round := range roundCount {
		name := strconv.Itoa(round)
		startTime := time.Now()
		f.expectSuccess(f.putIf(name, index.Conditions{IfAbsent: true}))
		f.expectVersion(name, 2)
		latencies = append(latencies, time.Since(startTime))
		time.Sleep(interval)
	}
	slices.Sort(latencies)
	return latencies
}

func TestSlowPeersInTheSiteOfTheLeaderDelayFewRequests(t *testing.T) {
	runWithSlowPeers(t, func(f *fixture) {
		const roundCount, limit = 100, 40 * time.Millisecond
		if latency := f.measureCheckedRequests(roundCount, 100*time.Millisecond)[roundCount*8/10]; latency > limit {
			f.t.Errorf("the 80th percentile of the latency is %v, expected at most %v", latency, limit)
		}
	})
}

// The peers catch up between the rounds, so each round waits for both, which raises the average latency of the checks.
func TestSlowPeersDoNotRaiseTheHedgeDelayWithoutLimit(t *testing.T) {
	runWithSlowPeers(t, func(f *fixture) {
		const limit = 600 * time.Millisecond // The longest hedge delay is 160 ms, and it doubles for the second peer.
		if latency := slices.Max(f.measureCheckedRequests(12, 6*time.Second)); latency > limit {
			f.t.Errorf("the maximum latency is %v, expected at most %v", latency, limit)
		}
	})
}
