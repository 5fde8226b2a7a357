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
	// The base round trip follows a lasting increase over about baseDriftDivisor heartbeats, of
	// which each counts for at most maxBaseExcess.
	baseDriftDivisor   = 16
	maxBaseExcess      = 250 * time.Millisecond
	reportDriftDivisor = 256
	// An envelope is late if its delay exceeds the base delay by maxExcessDelay. That base rises by 1/clockDriftDivisor of the elapsed time.
	maxExcessDelay    = 40 * time.Millisecond
	clockDriftDivisor = 1000
)

// latencyState holds the measurements of one peer. A time is the uptime of the host that read it.
type latencyState struct {
	roundTrip time.Duration
	// peakRoundTrip is the decaying maximum of the round trips of heartbeats and pings.
	peakRoundTrip time.Duration
	// medianPeakRoundTrip is the median of peakRoundTrip over all live peers.
	medianPeakRoundTrip time.Duration
	// baseReportedLatency is the minimum of reportedLatency over about reportDriftDivisor heartbeats.
	reportedLatency, baseReportedLatency time.Duration
	// baseRoundTrip is the recent minimum of the round trips.
	baseRoundTrip time.Duration
	// lastDelay is the one-way delay of the last envelope, and includes the offset between the two clocks.
	// It is valid if hasSendTimes is set. Releases before 0.5.0 send none, and define the jitter otherwise.
	lastDelay      time.Duration
	hasSendTimes   bool
	reportedJitter time.Duration
	// baseDelay is the minimum of lastDelay, as of baseDelayTime.
	baseDelay, baseDelayTime time.Duration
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

// ReadLatencyFields takes the measurements from a heartbeat of the peer that arrived at uptime.
func (p *Peer) ReadLatencyFields(heartbeat *pb.Liveness, uptime time.Duration) {
	p.reportedLatency = time.Duration(heartbeat.LatencyNanoseconds)
	if p.baseReportedLatency == 0 || p.reportedLatency < p.baseReportedLatency {
		p.baseReportedLatency = p.reportedLatency
	}
	p.baseReportedLatency += (p.reportedLatency - p.baseReportedLatency) / reportDriftDivisor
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
			p.updateBaseRoundTrip()
		}
	}
}

func (p *Peer) updateBaseRoundTrip() {
	if p.baseRoundTrip == 0 || p.roundTrip < p.baseRoundTrip {
		p.baseRoundTrip = p.roundTrip
	}
	p.baseRoundTrip += min(p.roundTrip-p.baseRoundTrip, maxBaseExcess) / baseDriftDivisor
}

// RecordDelay is called for every envelope, which the peer sent at its sendTime and the store of local handles
// at uptime. The envelope was due after the delay of the previous one, so a lasting delay is no stall.
func (p *Peer) RecordDelay(sendTime, uptime time.Duration, local *SlownessDetector) {
	dueTime := uptime
	if p.hasSendTimes {
		dueTime = sendTime + p.lastDelay
	}
	local.stalls.recordEnvelope(p, dueTime, uptime)
	p.lastDelay = uptime - sendTime
	if p.baseDelay += (uptime - p.baseDelayTime) / clockDriftDivisor; !p.hasSendTimes || p.lastDelay < p.baseDelay {
		p.baseDelay = p.lastDelay
	}
	p.baseDelayTime = uptime
	p.hasSendTimes = sendTime != 0
	if !p.hasSendTimes || p.lastDelay-p.baseDelay > maxExcessDelay {
		p.lateEnvelopeCount++
	}
}

// Jitter returns the peer's last report of SlownessDetector.Jitter.
func (p *Peer) Jitter() time.Duration { return p.reportedJitter }

// ResponseTime returns the last round trip to the peer plus the latency that it reports for itself.
func (p *Peer) ResponseTime() time.Duration { return p.roundTrip + p.reportedLatency }

func (p *Peer) raisePeakRoundTrip(roundTrip time.Duration) {
	p.peakRoundTrip = max(p.peakRoundTrip, min(roundTrip, maxPeakRoundTrip))
}
