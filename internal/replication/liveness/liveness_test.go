package liveness

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

type fakeTransport struct{ isRefusing bool }

func (f fakeTransport) IsRefusingConnections(uint32) bool { return f.isRefusing }

// newLivePeer returns a peer that was last heard at tick 0.
func newLivePeer(roundTrip, reportedLatency time.Duration) *Peer {
	p := NewPeer(1, fakeTransport{})
	p.MarkLive(0)
	p.ReadLatencyFields(&pb.Liveness{LatencyNanoseconds: int64(reportedLatency), EchoTimeNanoseconds: int64(time.Second)}, time.Second+roundTrip)
	return &p
}

// findFirstTick returns the first tick from startTick at which condition holds, or 0 if there is none below 1,000.
func findFirstTick(startTick uint64, condition func(tick uint64) bool) uint64 {
	for tick := startTick; tick < 1000; tick++ {
		if condition(tick) {
			return tick
		}
	}
	return 0
}

func TestPeerIsSilentBeforeItExpires(t *testing.T) {
	for isRefusing, expected := range map[bool][2]uint64{false: {106, 111}, true: {102, 104}} {
		p := NewPeer(1, fakeTransport{isRefusing})
		p.RecordEnvelope(100)
		p.MarkLive(100)
		if actual := [2]uint64{findFirstTick(100, p.IsSilent), findFirstTick(100, p.HasExpired)}; actual != expected {
			t.Errorf("isRefusing=%v: the peer is silent and expired at ticks %v, expected %v", isRefusing, actual, expected)
		}
	}
}

func TestOnlyAPeerThatWasDeadHasJustReturned(t *testing.T) {
	p := newLivePeer(time.Millisecond, 0)
	if p.HasJustReturned(0) {
		t.Error("HasJustReturned is true after the first contact")
	}
	p.MarkDead()
	p.MarkLive(20)
	endTick := findFirstTick(20, func(tick uint64) bool { return !p.HasJustReturned(tick) })
	if endTick != 120 || p.ResponseTime() != 0 {
		t.Errorf("the return ends at tick %d with response time %v, expected 120 and no measurement", endTick, p.ResponseTime())
	}
}

func TestDeadPeerIsKeptUntilBothSubscriptionsEnd(t *testing.T) {
	p := NewPeer(1, fakeTransport{})
	p.Subscribe(10)
	p.RecordRemoteSubscription(40)
	if actual := findFirstTick(1, p.IsObsolete); actual != 141 {
		t.Errorf("the peer is obsolete at tick %d, expected 141", actual)
	}
}

func TestRoundTripExcludesClockOffsetAndHoldTime(t *testing.T) {
	local, remote := newLivePeer(0, 0), newLivePeer(0, 0)
	var request, response pb.Liveness
	remote.WriteLatencyFields(&request, time.Second, &SlownessDetector{})
	local.ReadLatencyFields(&request, time.Hour)
	local.WriteLatencyFields(&response, time.Hour+150*time.Millisecond, &SlownessDetector{latency: 3 * time.Millisecond})
	remote.ReadLatencyFields(&response, time.Second+170*time.Millisecond)
	if actual := remote.ResponseTime(); actual != 23*time.Millisecond {
		t.Errorf("the response time is %v, expected a round trip of 20 ms plus a latency of 3 ms", actual)
	}
}

func TestPingActionsFollowTheRoundTrip(t *testing.T) {
	for roundTripMs, expectedMs := range map[time.Duration]map[PingAction]int64{
		0:   {SendPing: 60, ShareSuspicion: 560, FailOver: 1060}, // Not measured.
		1:   {SendPing: 60, ShareSuspicion: 100, FailOver: 160},
		70:  {SendPing: 60, ShareSuspicion: 160, FailOver: 260},
		900: {SendPing: 60, ShareSuspicion: 580, FailOver: 1120},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newLivePeer(roundTripMs*time.Millisecond, 0)
			p.Monitor()
			actualMs := map[PingAction]int64{}
			for elapsed := PingTickInterval; elapsed < 2*time.Second; elapsed += PingTickInterval {
				time.Sleep(PingTickInterval)
				p.TickPing()
				action := p.CheckPing()
				if action == SendPing && !p.StartPing() || action == NoAction {
					continue
				}
				actualMs[action] = elapsed.Milliseconds()
			}
			if !maps.Equal(actualMs, expectedMs) {
				t.Errorf("round trip %d ms: the actions were last due at %v ms, expected %v", roundTripMs, actualMs, expectedMs)
			}
		})
	}
}

func TestLateResponseEndsTheSuspicionAndRaisesTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newLivePeer(time.Millisecond, 0)
		p.Monitor()
		p.StartPing()
		for range 15 {
			time.Sleep(PingTickInterval)
			p.TickPing()
			p.CheckPing()
		}
		if !p.IsSilent(0) || !p.IsUnresponsive() {
			t.Fatalf("300 ms after the ping the state is %+v, expected an unresponsive peer", p.pingState)
		}
		p.RecordEnvelope(3)
		if p.IsSilent(3) || p.IsUnresponsive() || p.IsMonitored() || p.computePingTimeout() != 351*time.Millisecond {
			t.Errorf("after the response the state is %+v, expected a responsive peer with a ping timeout of 351 ms", *p)
		}
	})
}

func TestSlownessIsRelativeToTheLivePeers(t *testing.T) {
	const roundTrip, slowSync = 20 * time.Millisecond, 200 * time.Millisecond
	fast, slow, dead := newLivePeer(roundTrip, roundTrip), newLivePeer(roundTrip, slowSync), newLivePeer(roundTrip, slowSync)
	dead.MarkDead()
	for name, test := range map[string]struct {
		peers                            []*Peer
		slowSyncTicks, expectedSlowTicks uint64
		isSuppressed                     bool
	}{
		"short stall":      {peers: []*Peer{fast}, slowSyncTicks: 4},
		"lasting stall":    {peers: []*Peer{fast, fast, slow}, slowSyncTicks: 5, expectedSlowTicks: 50},
		"dead slow peers":  {peers: []*Peer{fast, dead, dead}, slowSyncTicks: 15, expectedSlowTicks: 60},
		"slow cluster":     {peers: []*Peer{fast, slow, slow}, slowSyncTicks: 40},
		"no live peer":     {peers: []*Peer{dead}, slowSyncTicks: 40},
		"suppressed stall": {peers: []*Peer{fast}, slowSyncTicks: 40, isSuppressed: true},
	} {
		var detector SlownessDetector
		if test.isSuppressed {
			detector.Suppress(0)
		}
		var slowTicks uint64
		for tick := range uint64(200) {
			syncDuration := time.Millisecond
			if tick < test.slowSyncTicks {
				syncDuration = slowSync
			}
			detector.Update(tick, syncDuration, test.peers)
			if detector.IsSlow(tick) {
				slowTicks++
			}
		}
		if slowTicks != test.expectedSlowTicks {
			t.Errorf("%s: the store was slow for %d ticks, expected %d", name, slowTicks, test.expectedSlowTicks)
		}
	}
}

func TestSuppressionDoesNotKeepAStarvedLeader(t *testing.T) {
	peers := []*Peer{newLivePeer(20*time.Millisecond, 0)}
	peers[0].hasSendTimes = true
	for stallTimePerTick, expected := range map[time.Duration]bool{10 * time.Millisecond: false, maxStallSample: true} {
		var detector SlownessDetector
		for tick := range uint64(20) {
			detector.Suppress(tick)
			detector.stalls.stallTime = stallTimePerTick
			detector.Update(tick, 0, peers)
		}
		if actual := detector.IsSlow(20); actual != expected {
			t.Errorf("IsSlow is %v after stalls of %v per tick, expected %v", actual, stallTimePerTick, expected)
		}
	}
}

func TestEchoOfAnEarlierRunIsNoMeasurement(t *testing.T) {
	p := newLivePeer(70*time.Millisecond, 0)
	expected := p.computePingTimeout()
	p.ReadLatencyFields(&pb.Liveness{EchoTimeNanoseconds: int64(time.Hour)}, 2*time.Second)
	if actual := p.computePingTimeout(); actual != expected {
		t.Errorf("the ping timeout is %v, expected %v", actual, expected)
	}
}

func TestPingJustBeforeATickIsNotOverdueWithinItsRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newLivePeer(22*time.Millisecond, 0)
		p.StartPing()
		for _, delay := range []time.Duration{time.Millisecond, PingTickInterval} {
			time.Sleep(delay)
			p.TickPing()
		}
		if p.IsSilent(0) {
			t.Error("the peer is suspected 21 ms after a ping, with a round trip of 22 ms")
		}
	})
}

func TestOnlyRepeatedStallsOfAllInputMakeAStoreSlow(t *testing.T) {
	const ms = time.Millisecond
	stallRepeatedly := func(sendTime time.Duration) time.Duration { return max(0, 40*ms-sendTime%(100*ms)) }
	for name, test := range map[string]struct {
		computeDelay     func(sendTime time.Duration) time.Duration
		delayedPeerCount int
		reportedJitter   time.Duration
		expected         bool
	}{
		"repeated stalls":     {stallRepeatedly, 3, 0, true},
		"stalls of two peers": {stallRepeatedly, 2, 0, false},
		"starved cluster":     {stallRepeatedly, 3, 11 * ms, false},
		"one long stall":      {func(sendTime time.Duration) time.Duration { return max(0, 700*ms-sendTime) }, 3, 0, false},
		"lasting delay":       {func(time.Duration) time.Duration { return 300 * ms }, 3, 0, false},
	} {
		var detector SlownessDetector
		peers := []*Peer{newLivePeer(ms, ms), newLivePeer(ms, ms), newLivePeer(ms, ms)}
		sendTimes := make([]time.Duration, len(peers))
		// Each peer sends an envelope every 10 ms. The delays begin after one second, and last for another.
		for uptime := ms; uptime < 2*time.Second; uptime += ms {
			for i, p := range peers {
				p.reportedJitter = test.reportedJitter
				for ; sendTimes[i] <= uptime; sendTimes[i] += 10 * ms {
					if i < test.delayedPeerCount && sendTimes[i] >= time.Second && sendTimes[i]+test.computeDelay(sendTimes[i]-time.Second) > uptime {
						break
					}
					p.RecordDelay(time.Hour+sendTimes[i], uptime, &detector)
				}
			}
			if uptime%TickInterval == 0 {
				detector.Update(uint64(uptime/TickInterval), ms, peers)
			}
		}
		if actual := detector.IsSlow(20); actual != test.expected {
			t.Errorf("%s: IsSlow is %v with a jitter of %v, expected %v", name, actual, detector.Jitter(), test.expected)
		}
	}
}

// A peer of release 0.4.0 sends no send times, and reports a jitter that ignores its disk.
func TestModeratelySlowDiskIsComparedOnlyWithPeersThatSendTimes(t *testing.T) {
	for sendTime, expected := range map[time.Duration]bool{0: false, time.Second: true} {
		var detector SlownessDetector
		p := newLivePeer(20*time.Millisecond, 20*time.Millisecond)
		p.RecordDelay(sendTime, time.Hour, &detector)
		for tick := range uint64(10) {
			detector.Update(tick, 30*time.Millisecond, []*Peer{p})
		}
		if actual := detector.IsSlow(10); actual != expected {
			t.Errorf("sendTime=%v: IsSlow is %v, expected %v", sendTime, actual, expected)
		}
	}
}

func TestPingTimeoutAllowsForTheStallsOfMostPeers(t *testing.T) {
	const roundTrip, stall = 20 * time.Millisecond, 300 * time.Millisecond
	for otherRoundTrips, expected := range map[[2]time.Duration]time.Duration{
		{roundTrip, stall}: 100 * time.Millisecond,
		{stall, stall}:     370 * time.Millisecond,
	} {
		p := newLivePeer(roundTrip, 0)
		new(SlownessDetector).Update(0, 0, []*Peer{p, newLivePeer(otherRoundTrips[0], 0), newLivePeer(otherRoundTrips[1], 0)})
		if actual := p.computePingTimeout(); actual != expected {
			t.Errorf("other peers' round trips are %v: the ping timeout is %v, expected %v", otherRoundTrips, actual, expected)
		}
	}
}

func TestCongestionOfThePeersMakesNoStoreSlow(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		hasBacklog  bool
		peerLatency time.Duration
		expected    bool
	}{
		"idle peers":                 {true, 20 * ms, true},
		"congested peers":            {true, 60 * ms, false},
		"stalls before the increase": {false, 60 * ms, true},
	} {
		var detector SlownessDetector
		p := newLivePeer(20*ms, 20*ms)
		p.hasSendTimes = true
		for tick := range uint64(20) {
			if tick == 5 { // The report arrives late.
				p.ReadLatencyFields(&pb.Liveness{LatencyNanoseconds: int64(test.peerLatency)}, 2*time.Second)
			}
			if test.hasBacklog {
				detector.RecordBacklog(tick)
			}
			detector.stalls.stallTime = maxStallSample
			detector.Update(tick, 0, []*Peer{p})
		}
		if actual := detector.IsSlow(20); actual != test.expected {
			t.Errorf("%s: IsSlow is %v, expected %v", name, actual, test.expected)
		}
	}
}
