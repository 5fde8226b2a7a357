package liveness

import (
	"slices"
	"time"
)

const (
	// A store is slow above slownessMargin plus slownessFactor times the median latency of its peers.
	slownessFactor = 2
	slownessMargin = 60 * time.Millisecond
	// It is also slow above jitterMargin plus slownessFactor times the median jitter of its peers.
	jitterMargin = 12 * time.Millisecond
	// slownessOnsetTicks of continuous slowness start the penalty.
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
// A store that is starved of CPU in short pauses is fast most of the time, so its latency never stays
// high. It is recognized by its jitter, the average delay that the pauses add to its round trips.
type SlownessDetector struct {
	medianRoundTrip    time.Duration
	medianPeerLatency  time.Duration
	latency            time.Duration
	jitter             time.Duration
	slowTickCount      int
	suppressionEndTick uint64
	penaltyEndTick     uint64
	// The last envelope arrived at the uptime lastInputTime. The last gap between envelopes that exceeded
	// PingTickInterval lasted for inputGap, and ended at inputGapEnd.
	lastInputTime, inputGap, inputGapEnd time.Duration
}

// RecordEnvelope is called for every envelope of any peer.
func (d *SlownessDetector) RecordEnvelope(uptime time.Duration) {
	if gap := uptime - d.lastInputTime; gap > PingTickInterval {
		d.inputGap = gap
		d.inputGapEnd = uptime
	}
	d.lastInputTime = uptime
}

// findInputGap returns the duration of a gap between envelopes that has just ended at uptime, or zero.
func (d *SlownessDetector) findInputGap(uptime time.Duration) time.Duration {
	if uptime-d.inputGapEnd > PingTickInterval {
		return 0
	}
	return d.inputGap
}

// Update compares the store, whose log currently takes syncDuration to sync, with the live ones among
// peers. It is called once per tick.
func (d *SlownessDetector) Update(tick uint64, syncDuration time.Duration, peers []*Peer) {
	var roundTrips, peerLatencies, jitters, peerJitters []time.Duration
	for _, p := range peers {
		if p.isLive {
			roundTrips = append(roundTrips, p.roundTrip)
			peerLatencies = append(peerLatencies, p.reportedLatency)
			jitters = append(jitters, p.jitter)
			peerJitters = append(peerJitters, p.reportedJitter)
		}
	}
	if len(roundTrips) == 0 {
		return
	}
	d.medianRoundTrip = findMedian(roundTrips)
	d.medianPeerLatency = findMedian(peerLatencies)
	d.latency = max(d.medianRoundTrip, syncDuration)
	d.jitter = findMedian(jitters)
	hasHighLatency := d.latency > slownessFactor*d.medianPeerLatency+slownessMargin
	hasHighJitter := d.jitter > slownessFactor*findMedian(peerJitters)+jitterMargin
	if !hasHighLatency && !hasHighJitter || tick < d.suppressionEndTick {
		d.slowTickCount = 0
		return
	}
	d.slowTickCount++
	// The peers' reports are older than this store's measurement by up to a round trip.
	if d.slowTickCount >= slownessOnsetTicks+int(d.medianRoundTrip/TickInterval) {
		d.penaltyEndTick = tick + slownessPenaltyTicks
	}
}

// Suppress ignores the slowness of the next five seconds.
func (d *SlownessDetector) Suppress(tick uint64) { d.suppressionEndTick = tick + slownessPenaltyTicks }

// IsSlow reports whether the store must hand off its leaderships and accept no transfer.
func (d *SlownessDetector) IsSlow(tick uint64) bool { return tick < d.penaltyEndTick }

// Latency returns the store's own latency at the last Update.
func (d *SlownessDetector) Latency() time.Duration { return d.latency }

// Jitter returns the median jitter of the round trips to the live peers at the last Update.
func (d *SlownessDetector) Jitter() time.Duration { return d.jitter }

// MedianRoundTrip returns the median round trip to the live peers at the last Update.
func (d *SlownessDetector) MedianRoundTrip() time.Duration { return d.medianRoundTrip }

// MedianPeerLatency returns the median of the latencies that the live peers had reported at the last Update.
func (d *SlownessDetector) MedianPeerLatency() time.Duration { return d.medianPeerLatency }

func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}
