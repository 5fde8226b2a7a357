package liveness

import (
	"slices"
	"time"
)

const (
	// A store is slow above slownessMargin plus slownessFactor times the median latency of its peers.
	slownessFactor = 2
	slownessMargin = 60 * time.Millisecond
	// It is also slow above jitterMargin plus slownessFactor times the lower quartile of its peers' jitters.
	// Three long stalls within half a second exceed the margin, and so do stalls for 5% of the time.
	jitterMargin = 10 * time.Millisecond
	// tolerantJitterMargin corresponds to six long stalls in each second.
	tolerantJitterMargin = 3 * jitterMargin
	// Both limits rise by congestionFactor times the median increase of the latencies that the peers report.
	congestionFactor = 2
	// That margin decays over congestionDecayTicks, because the queues of an overload empty and fill again.
	congestionDecayTicks = 50
	// The jitter is a moving average over jitterWindowTicks.
	jitterWindowTicks = 10
	// stallWeight multiplies the stall time, because a stall delays a commit on its way in and on its way out.
	stallWeight = 2
	// slownessOnsetTicks of continuously high latency start the penalty.
	slownessOnsetTicks = 5
	// slownessPenaltyTicks without slowness end it.
	slownessPenaltyTicks = 50
)

// SlownessDetector decides whether the local store is too slow to lead.
//
// A slow follower costs nothing, but a slow leader delays every request of its groups, and it still
// sends heartbeats. So each store measures its own latency, the worse of its log sync and its median
// round trip to its peers, and gives up its leaderships while that is far above its peers'. The
// comparison is relative, so a cluster that is slow everywhere moves nothing.
//
// A store that is starved of CPU in short pauses, or whose disk is only sometimes slow, is fast most of the
// time, so its latency never stays high. It is recognized by its jitter: the average per tick of its stall
// time plus the duration of a log sync. Every store measures that, leader or not, so a leadership does not
// move to another such store. See journal/starved-index-stores.md.
type SlownessDetector struct {
	// ToleratesJitter selects tolerantJitterMargin, for groups whose elections are expensive.
	ToleratesJitter bool

	medianRoundTrip    time.Duration
	medianPeerLatency  time.Duration
	latency            time.Duration
	jitter             time.Duration
	congestionMargin   time.Duration
	jitterTickCount    int
	backlogEndTick     uint64
	slowTickCount      int
	suppressionEndTick uint64
	penaltyEndTick     uint64
	stalls             stallMeter
}

// Update compares the store, whose log currently takes syncDuration to sync, with the live ones among
// peers. It is called once per tick.
func (d *SlownessDetector) Update(tick uint64, syncDuration time.Duration, peers []*Peer) {
	previousJitter := d.jitter
	d.jitter += (stallWeight*d.stalls.takeStallTime() + min(syncDuration, maxStallSample) - d.jitter) / jitterWindowTicks
	var roundTrips, peerLatencies, peerQueueDelays, peerJitters []time.Duration
	for _, p := range peers {
		if !p.isLive {
			continue
		}
		roundTrips = append(roundTrips, p.roundTrip)
		peerLatencies = append(peerLatencies, p.reportedLatency)
		peerQueueDelays = append(peerQueueDelays, p.reportedLatency-p.baseReportedLatency)
		if p.hasSendTimes {
			peerJitters = append(peerJitters, p.reportedJitter)
		}
	}
	if len(roundTrips) == 0 {
		return
	}
	shareMedianPeakRoundTrip(peers)
	d.medianRoundTrip = findMedian(roundTrips)
	d.medianPeerLatency = findMedian(peerLatencies)
	d.latency = max(d.medianRoundTrip, syncDuration)
	// Queues on the links of most peers delay this store's input too, and a leader's most of all.
	d.congestionMargin = max(congestionFactor*findMedian(peerQueueDelays), d.congestionMargin-d.congestionMargin/congestionDecayTicks)
	d.slowTickCount++
	if tick < d.suppressionEndTick || d.latency <= slownessFactor*d.medianPeerLatency+slownessMargin+d.congestionMargin {
		d.slowTickCount = 0
	}
	// The peers' reports are older than this store's measurement by up to a round trip.
	onsetTicks := slownessOnsetTicks + int(d.medianRoundTrip/TickInterval)
	hasHighLatency := d.slowTickCount >= onsetTicks
	d.jitterTickCount++
	if len(peerJitters) == 0 || d.jitter <= d.computeJitterLimit(tick, peerJitters)+d.congestionMargin {
		d.jitterTickCount = 0
	}
	// A backlog can be the start of the peers' congestion, which they have yet to report.
	if tick >= d.backlogEndTick {
		onsetTicks = 1
	}
	// A jitter that only decays does not prolong the penalty.
	hasHighJitter := d.jitterTickCount >= onsetTicks && d.jitter >= previousJitter
	if hasHighLatency || hasHighJitter {
		d.penaltyEndTick = tick + slownessPenaltyTicks
	}
}

// computeJitterLimit does not use the median, which is high while starvation moves from some stores to others.
func (d *SlownessDetector) computeJitterLimit(tick uint64, peerJitters []time.Duration) time.Duration {
	margin := jitterMargin
	if d.ToleratesJitter || tick < d.suppressionEndTick {
		margin = tolerantJitterMargin
	}
	slices.Sort(peerJitters)
	return slownessFactor*peerJitters[len(peerJitters)/4] + margin
}

// Suppress ignores the latency of the next five seconds, and selects tolerantJitterMargin for them. It cannot ignore
// the jitter, because the backlog after each stall of a starved store looks like an overload.
func (d *SlownessDetector) Suppress(tick uint64) { d.suppressionEndTick = tick + slownessPenaltyTicks }

// RecordBacklog notes that a group which the store leads is offered more than it commits.
func (d *SlownessDetector) RecordBacklog(tick uint64) { d.backlogEndTick = tick + slownessOnsetTicks }

// IsSlow reports whether the store must hand off its leaderships and accept no transfer.
func (d *SlownessDetector) IsSlow(tick uint64) bool { return tick < d.penaltyEndTick }

// Latency returns the store's own latency at the last Update.
func (d *SlownessDetector) Latency() time.Duration { return d.latency }

// Jitter returns the store's own jitter at the last Update.
func (d *SlownessDetector) Jitter() time.Duration { return d.jitter }

// MedianRoundTrip returns the median round trip to the live peers at the last Update.
func (d *SlownessDetector) MedianRoundTrip() time.Duration { return d.medianRoundTrip }

// MedianPeerLatency returns the median of the latencies that the live peers had reported at the last Update.
func (d *SlownessDetector) MedianPeerLatency() time.Duration { return d.medianPeerLatency }

func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}
