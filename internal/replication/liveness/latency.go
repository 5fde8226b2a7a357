package liveness

import (
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// The peak round trip loses 1/peakDecayDivisor at each heartbeat, which is half in 18 s.
	peakDecayDivisor = 128
	// A base and a peak of maxPeakRoundTrip already give a ping timeout above TimeoutTicks.
	maxPeakRoundTrip = TimeoutTicks * TickInterval / 2
	// The jitter averages about jitterSampleCount heartbeats, which take 6 s. One stall, of any length,
	// adds one sample of at most maxJitterSample, because the heartbeats that it delays arrive together.
	jitterSampleCount = 32
	maxJitterSample   = 250 * time.Millisecond
	// The base round trip follows a lasting increase over about baseDriftDivisor heartbeats.
	baseDriftDivisor = 16
)

// latencyState holds the measurements of one peer. A time is the uptime of the host that read it.
type latencyState struct {
	roundTrip time.Duration
	// peakRoundTrip is the decaying maximum of the round trips of heartbeats and pings.
	peakRoundTrip   time.Duration
	reportedLatency time.Duration
	// jitter is the average time by which the round trips exceed baseRoundTrip, their recent minimum.
	jitter, baseRoundTrip time.Duration
	reportedJitter        time.Duration
	// The peer sent its last heartbeat at remoteSendTime, and it arrived at localReceiveTime.
	remoteSendTime, localReceiveTime time.Duration
}

// WriteLatencyFields completes a heartbeat that is sent to the peer at uptime, by the store of local.
func (p *Peer) WriteLatencyFields(heartbeat *pb.Liveness, uptime time.Duration, local *SlownessDetector) {
	heartbeat.LatencyNanoseconds = int64(local.latency)
	heartbeat.JitterNanoseconds = int64(local.jitter)
	heartbeat.SendTimeNanoseconds = int64(uptime)
	if p.remoteSendTime != 0 {
		heartbeat.EchoTimeNanoseconds = int64(p.remoteSendTime + uptime - p.localReceiveTime)
	}
}

// ReadLatencyFields takes the measurements from a heartbeat of the peer that arrived at uptime, at the store of local.
func (p *Peer) ReadLatencyFields(heartbeat *pb.Liveness, uptime time.Duration, local *SlownessDetector) {
	p.reportedLatency = time.Duration(heartbeat.LatencyNanoseconds)
	p.reportedJitter = time.Duration(heartbeat.JitterNanoseconds)
	isInBurst := uptime-p.localReceiveTime < PingTickInterval
	p.remoteSendTime = time.Duration(heartbeat.SendTimeNanoseconds)
	p.localReceiveTime = uptime
	// An echo time above uptime is that of an earlier run, whose end the peer has not noticed yet.
	if echoTime := time.Duration(heartbeat.EchoTimeNanoseconds); echoTime != 0 && echoTime <= uptime {
		p.roundTrip = uptime - echoTime
		p.peakRoundTrip -= p.peakRoundTrip / peakDecayDivisor
		p.raisePeakRoundTrip(p.roundTrip)
		if !isInBurst || p.baseRoundTrip == 0 {
			p.updateJitter(local.findInputGap(uptime))
		}
	}
}

// updateJitter counts a delay only as far as no peer was heard during inputGap. A lost packet delays
// one connection, and mostly those of a leader, so it would otherwise depose every leader in turn.
func (p *Peer) updateJitter(inputGap time.Duration) {
	if p.baseRoundTrip == 0 || p.roundTrip < p.baseRoundTrip {
		p.baseRoundTrip = p.roundTrip
	}
	excess := min(p.roundTrip-p.baseRoundTrip, maxJitterSample)
	p.baseRoundTrip += excess / baseDriftDivisor
	p.jitter += (min(excess, inputGap) - p.jitter) / jitterSampleCount
}

// ResponseTime returns the last round trip to the peer plus the latency that it reports for itself.
func (p *Peer) ResponseTime() time.Duration { return p.roundTrip + p.reportedLatency }

func (p *Peer) raisePeakRoundTrip(roundTrip time.Duration) {
	p.peakRoundTrip = max(p.peakRoundTrip, min(roundTrip, maxPeakRoundTrip))
}
