package index_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/timing"
)

// The stores of the second and the third site.
var secondSiteIDs, thirdSiteIDs = []uint32{2, 5, 8}, []uint32{3, 6, 9}

// runSiteReturn writes 4 MB/s to three ranges of one leader whose link carries 120 MB/s. The third site is
// cut off for 8 s. It calls afterReturn, and returns the longest write that began during that call.
func (f *fixture) runSiteReturn(afterReturn func()) (maxLatency time.Duration) {
	const leaderID, rowBytes, interval = 1, 20_000, 5 * time.Millisecond
	f.split("1", "2")
	f.assignLeaders(func(int) uint32 { return leaderID })
	f.Network.SetBandwidth(120e6, leaderID)
	f.Network.Isolate(thirdSiteIDs...)
	returnTime := time.Now().Add(8 * time.Second)
	ctx, cancel := context.WithCancel(f.ctx)
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	tasks.Go(func() {
		for sequence := 0; timing.Sleep(ctx, interval); sequence++ {
			tasks.Go(func() {
				object := makeObject(1)
				object.ContentType = strings.Repeat("x", rowBytes)
				sendTime := time.Now()
				if _, err := f.client.Put(f.ctx, makeKey(fmt.Sprint(sequence%3, "/", sequence)), epoch, object, index.Conditions{}); err != nil {
					f.t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if sendTime.After(returnTime) {
					maxLatency = max(maxLatency, time.Since(sendTime))
				}
			})
		}
	})
	time.Sleep(time.Until(returnTime))
	f.Network.Heal()
	afterReturn()
	cancel()
	tasks.Wait()
	return maxLatency
}

// measureMaxLag returns the most entries by which a replica of the third site is behind that of the first store.
func (f *fixture) measureMaxLag() (entryCount int) {
	for _, nodeID := range thirdSiteIDs {
		leaderStatuses := f.Server(1).Host().ListReplicas()
		for i, status := range f.Server(nodeID).Host().ListReplicas() {
			entryCount = max(entryCount, int(leaderStatuses[i].AppliedIndex)-int(status.AppliedIndex))
		}
	}
	return entryCount
}

func runWithLogsAndSnapshots(t *testing.T, test func(f *fixture)) {
	for name, maxLogBytes := range map[string]int{"log": 64 << 20, "snapshot": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Configure: func(nodeID uint32, config *indexserver.Config) {
				useFastStore(nodeID, config)
				config.MaxLogBytes = maxLogBytes
			}}, test)
		})
	}
}

// Three stores need 96 MB, which takes the link 0.8 s.
func TestCatchUpOfAReturningSiteLeavesHalfOfTheLink(t *testing.T) {
	const minDuration, maxDuration, maxLatency, maxLag = 2 * time.Second, 10 * time.Second, 100 * time.Millisecond, 30
	runWithLogsAndSnapshots(t, func(f *fixture) {
		var duration time.Duration
		latency := f.runSiteReturn(func() {
			for ; f.measureMaxLag() > maxLag && duration <= maxDuration; duration += 100 * time.Millisecond {
				time.Sleep(100 * time.Millisecond)
			}
		})
		f.t.Logf("the catch-up took %v, and the longest write %v", duration, latency)
		if duration < minDuration || duration > maxDuration || latency > maxLatency {
			f.t.Errorf("expected %v to %v, and at most %v", minDuration, maxDuration, maxLatency)
		}
	})
}

// Two stores need 64 MB, which takes the link 0.5 s, and a paced leader at least 2 s.
func TestCatchUpIsNotPacedIfTheQuorumNeedsIt(t *testing.T) {
	const latencyLimit = 2 * time.Second
	runWithLogsAndSnapshots(t, func(f *fixture) {
		maxLatency := f.runSiteReturn(func() {
			f.Network.Isolate(secondSiteIDs...)
			time.Sleep(latencyLimit)
		})
		f.t.Logf("the longest write took %v", maxLatency)
		if maxLatency > latencyLimit {
			f.t.Errorf("expected at most %v", latencyLimit)
		}
	})
}
