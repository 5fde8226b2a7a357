package replication

import (
	"slices"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A slow follower costs nothing, but a slow leader delays every request of its groups, and liveness
// does not notice. So each store measures its own latency, the worse of its log sync and its median
// round trip to its peers, and gives up its leaderships while that is far above its peers'. The
// comparison is relative, so a cluster that is slow everywhere moves nothing.
const (
	slownessFactor = 2
	slownessMargin = 60 * time.Millisecond
	// slownessOnsetTicks of continuous slowness start the hand-off.
	slownessOnsetTicks = 5
	// slownessPenaltyTicks without slowness end it.
	slownessPenaltyTicks = 50
	// syncSampleTicks is how long a finished sync represents the disk.
	syncSampleTicks = 3
)

// slownessState belongs to the event loop.
type slownessState struct {
	startTime          time.Time
	lastSyncDuration   time.Duration
	lastSyncTick       uint64
	medianRoundTrip    time.Duration
	latency            time.Duration
	slowTickCount      int
	suppressionEndTick uint64
	penaltyEndTick     uint64
}

// peerLatency holds the measurements of one peer. Times are offsets from the start of their host.
type peerLatency struct {
	roundTrip time.Duration
	// peakRoundTrip is the decaying maximum of the round trips of heartbeats and pings.
	peakRoundTrip   time.Duration
	reportedLatency time.Duration
	// The peer sent its last heartbeat at remoteSendTime, and it arrived at localReceiveTime.
	remoteSendTime, localReceiveTime time.Duration
}

// SuppressLeaderTransfer suspends the hand-off for five seconds. The application calls it while requests
// overload the store, because they would overload the next leader too.
func (h *Host) SuppressLeaderTransfer() {
	h.inbox.postTask(func() { h.suppressionEndTick = h.tickCount + slownessPenaltyTicks })
}

// declinesLeadership reports whether the store hands its leaderships off and accepts no transfer.
func (h *Host) declinesLeadership() bool { return h.isDraining || h.tickCount < h.penaltyEndTick }

func (h *Host) writeLatencyFields(p *peer, liveness *pb.Liveness) {
	now := time.Since(h.startTime)
	liveness.LatencyNanoseconds, liveness.SendTimeNanoseconds = int64(h.latency), int64(now)
	if p.remoteSendTime != 0 {
		liveness.EchoTimeNanoseconds = int64(p.remoteSendTime + now - p.localReceiveTime)
	}
}

func (h *Host) readLatencyFields(p *peer, liveness *pb.Liveness) {
	now := time.Since(h.startTime)
	p.reportedLatency = time.Duration(liveness.LatencyNanoseconds)
	p.remoteSendTime, p.localReceiveTime = time.Duration(liveness.SendTimeNanoseconds), now
	if liveness.EchoTimeNanoseconds != 0 {
		p.roundTrip = now - time.Duration(liveness.EchoTimeNanoseconds)
		p.peakRoundTrip -= p.peakRoundTrip / peakDecayDivisor
		p.recordRoundTrip(p.roundTrip)
	}
}

func (h *Host) detectSlowness() {
	var roundTrips, peerLatencies []time.Duration
	for _, p := range h.peers {
		if p.isLive {
			roundTrips, peerLatencies = append(roundTrips, p.roundTrip), append(peerLatencies, p.reportedLatency)
		}
	}
	if len(roundTrips) == 0 {
		return
	}
	roundTrip := findMedian(roundTrips)
	h.medianRoundTrip = roundTrip
	h.latency = max(roundTrip, time.Duration(max(h.logStallTicks-1, 0))*tickInterval)
	if h.pendingLogWriteCount > 0 || h.tickCount <= h.lastSyncTick+syncSampleTicks {
		h.latency = max(h.latency, h.lastSyncDuration)
	}
	peerLatency := findMedian(peerLatencies)
	if h.latency <= slownessFactor*peerLatency+slownessMargin || h.tickCount < h.suppressionEndTick {
		h.slowTickCount = 0
		return
	}
	// The peers' reports are older than this store's measurement by up to a round trip.
	if h.slowTickCount++; h.slowTickCount < slownessOnsetTicks+int(roundTrip/tickInterval) {
		return
	}
	wasDeclining := h.declinesLeadership()
	h.penaltyEndTick = h.tickCount + slownessPenaltyTicks
	if !wasDeclining {
		h.config.Logger.Warn("store is slow; handing off its leaderships", "latency", h.latency, "median_peer_latency", peerLatency)
		h.metrics.slowPeriods.Inc()
		h.sendLivenessHeartbeats()
		h.drainLeaderships()
	}
}

func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}
