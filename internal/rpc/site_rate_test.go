package rpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// sharedLink is a first-in, first-out link between two sites.
type sharedLink struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	busyUntil      time.Time
}

// addCall returns the latency of a call that transfers byteCount bytes.
func (l *sharedLink) addCall(byteCount int) time.Duration {
	const roundTrip = 20 * time.Millisecond
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyUntil = time.Now().Add(max(time.Until(l.busyUntil), 0) + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)))
	return time.Until(l.busyUntil) + roundTrip
}

// measureSharedLink lets nodeCount nodes download background transfers of 1 MiB over one link, half of which clients use.
// It returns the background's share of the other half and the p99 of the clients' latency, after a warm-up.
func measureSharedLink(t *testing.T, nodeCount int, bytesPerSecond float64) (spareShare float64, clientP99 time.Duration) {
	const warmUpTime, measuredTime, clientInterval = 20 * time.Second, 40 * time.Second, 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		link, startTime := &sharedLink{bytesPerSecond: bytesPerSecond}, time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), warmUpTime+measuredTime)
		defer cancel()
		var backgroundBytes atomic.Int64
		var workers sync.WaitGroup
		schedulers := make([]*Scheduler, nodeCount)
		for index := range schedulers {
			scheduler := newScheduler(newMetrics(nil).linkWaitSeconds)
			schedulers[index] = scheduler
			handshakeTime := 60 * time.Millisecond
			scheduler.SetProbe(func(_ uint32, done func(error)) bool {
				defer func() { handshakeTime = 0 }()
				time.AfterFunc(handshakeTime+link.addCall(0), func() { done(nil) })
				return true
			})
			for range 8 {
				workers.Go(func() {
					for ctx.Err() == nil {
						grant, err := scheduler.Acquire(ctx, Transfer{Priority: PriorityBackground, Direction: Receive, Site: 1, NodeID: 2, ByteCount: 1 << 20, Deadline: time.Now()})
						if err == nil {
							time.Sleep(link.addCall(1 << 20))
							grant.Release(0, nil)
							if time.Since(startTime) > warmUpTime && ctx.Err() == nil {
								backgroundBytes.Add(1 << 20)
							}
						}
					}
				})
			}
		}
		var latencies []time.Duration
		for ; ctx.Err() == nil; time.Sleep(clientInterval) {
			for _, scheduler := range schedulers {
				scheduler.RecordClientRequest()
			}
			if latency := link.addCall(int(bytesPerSecond / 2 * clientInterval.Seconds())); time.Since(startTime) > warmUpTime {
				latencies = append(latencies, latency)
			}
		}
		workers.Wait()
		time.Sleep(time.Minute) // The last probes end.
		slices.Sort(latencies)
		spareShare, clientP99 = float64(backgroundBytes.Load())/measuredTime.Seconds()/(bytesPerSecond/2), latencies[len(latencies)*99/100]
	})
	return spareShare, clientP99
}

func TestNodesTogetherTakeOnlySpareCapacityOfSiteLink(t *testing.T) {
	for nodeCount, bytesPerSecond := range map[int]float64{1: 125e6, 8: 40e6, 100: 125e6, 300: 1750e6} {
		spareShare, clientP99 := measureSharedLink(t, nodeCount, bytesPerSecond)
		if spareShare < 0.65 || clientP99 > 200*time.Millisecond {
			t.Errorf("%d nodes on %.0f MB/s take %.2f of the spare capacity, and the clients' p99 is %v, expected at least 0.65 and at most 200ms", nodeCount, bytesPerSecond/1e6, spareShare, clientP99)
		}
	}
}

func TestMinimumRateAppliesToEarlierTransfersOfTheSite(t *testing.T) {
	const earlierCount, minBytesPerSecond = 16, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(newMetrics(nil).linkWaitSeconds)
		scheduler.SetProbe(func(uint32, func(error)) bool { return false })
		scheduler.queues[PriorityBackground][Receive].siteRates[1] = &siteRate{bytesPerSecond: minSiteRate}
		runTransfer := func(minBytesPerSecond uint64) {
			transfer := Transfer{Priority: PriorityBackground, Direction: Receive, Site: 1, ByteCount: 1 << 20, Deadline: time.Now(), MinBytesPerSecond: minBytesPerSecond}
			if grant, err := scheduler.Acquire(t.Context(), transfer); err == nil {
				grant.Discard()
			}
		}
		for range earlierCount {
			go runTransfer(0)
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		runTransfer(minBytesPerSecond)
		if waitTime := time.Since(startTime); waitTime > 7*time.Second {
			t.Errorf("a transfer with a minimum of 4 MiB/s waited %v behind %d MiB, expected at most 7s", waitTime, earlierCount)
		}
	})
}

func TestRateRecoversFromALongerRouteButNotFromAQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		roundTrip, jitter time.Duration
		expectsRecovery   bool
	}{
		"longer route":    {70 * ms, 2 * ms, true},
		"queue of TCP":    {70 * ms, 40 * ms, false},
		"full deep queue": {300 * ms, 0, false},
	} {
		rate, now := &siteRate{bytesPerSecond: initialSiteRate}, time.Now()
		rate.recordProbe(now, 20*ms, sharedProbeDelay, nil)
		for index := range 600 { // One minute.
			now = now.Add(100 * ms)
			rate.recordProbe(now, test.roundTrip+test.jitter*time.Duration(index%10)/10, sharedProbeDelay, nil)
		}
		if hasRecovered := rate.bytesPerSecond > minSiteRate; hasRecovered != test.expectsRecovery || hasRecovered && rate.bytesPerSecond < initialSiteRate {
			t.Errorf("%s: the rate after a minute is %.0f bytes per second, and a recovery is expected: %v", name, rate.bytesPerSecond, test.expectsRecovery)
		}
	}
}
