package liveness

import (
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// The peak round trip loses 1/peakDecayDivisor at each heartbeat, which is half in 18 s.
	peakDecayDivisor = 128
	// maxPeakRoundTrip already gives a ping timeout above TimeoutTicks.
	maxPeakRoundTrip = TimeoutTicks * TickInterval / pingTimeoutFactor
)

// latencyState holds the measurements of one peer. A time is the uptime of the host that read it.
type latencyState struct {
	roundTrip time.Duration
	// peakRoundTrip is the decaying maximum of the round trips of heartbeats and pings.
	peakRoundTrip   time.Duration
	reportedLatency time.Duration
	// The peer sent its last heartbeat at remoteSendTime, and it arrived at localReceiveTime.
	remoteSendTime, localReceiveTime time.Duration
}

// WriteLatencyFields completes a heartbeat that is sent to the peer at uptime, by a store with localLatency.
func (p *Peer) WriteLatencyFields(heartbeat *pb.Liveness, uptime, localLatency time.Duration) {
	heartbeat.LatencyNanoseconds = int64(localLatency)
	heartbeat.SendTimeNanoseconds = int64(uptime)
	if p.remoteSendTime != 0 {
		heartbeat.EchoTimeNanoseconds = int64(p.remoteSendTime + uptime - p.localReceiveTime)
	}
}

// ReadLatencyFields takes the measurements from a heartbeat of the peer that arrived at uptime.
func (p *Peer) ReadLatencyFields(heartbeat *pb.Liveness, uptime time.Duration) {
	p.reportedLatency = time.Duration(heartbeat.LatencyNanoseconds)
	p.remoteSendTime = time.Duration(heartbeat.SendTimeNanoseconds)
	p.localReceiveTime = uptime
	if heartbeat.EchoTimeNanoseconds != 0 {
		p.roundTrip = uptime - time.Duration(heartbeat.EchoTimeNanoseconds)
		p.peakRoundTrip -= p.peakRoundTrip / peakDecayDivisor
		p.raisePeakRoundTrip(p.roundTrip)
	}
}

// ResponseTime returns the last round trip to the peer plus the latency that it reports for itself.
func (p *Peer) ResponseTime() time.Duration { return p.roundTrip + p.reportedLatency }

func (p *Peer) raisePeakRoundTrip(roundTrip time.Duration) {
	p.peakRoundTrip = max(p.peakRoundTrip, min(roundTrip, maxPeakRoundTrip))
}
