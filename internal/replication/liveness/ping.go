package liveness

import "time"

const (
	// PingTickInterval separates two calls of TickPing, and is the resolution of the timeouts in this file.
	PingTickInterval = 20 * time.Millisecond
	// pingDelayTicks after the last envelope of a monitored peer, it is sent a ping.
	pingDelayTicks = 3
	// The timeout of a ping is pingTimeoutMargin plus the peer's base and peak round trips,
	// and at least minPingTimeout.
	minPingTimeout    = 100 * time.Millisecond
	pingTimeoutMargin = 50 * time.Millisecond
	// If a whole site is silent, the timeout is siteTimeoutPercent of that of a store that never stalls.
	siteTimeoutPercent = 60
)

// PingAction is what the host must do after CheckPing.
type PingAction int

const (
	// NoAction leaves the peer as it is.
	NoAction PingAction = iota
	// SendPing is due when a monitored peer has become silent.
	SendPing
	// ShareSuspicion is due once, when a monitored peer's ping is overdue.
	ShareSuspicion
	// FailOver is due once, when the whole timeout has passed.
	FailOver
)

// pingState is reset by every envelope of the peer.
type pingState struct {
	silentPingTicks int
	// pingTime is zero unless a ping is unanswered. It has been so for pingAge, which only ticks advance.
	pingTime           time.Time
	pingAge            time.Duration
	isSuspected        bool
	isUnresponsive     bool
	hasSharedSuspicion bool
	// isSiteSilent shortens the timeout.
	isSiteSilent bool
}

// Monitor makes the peer's next silence cause a ping. The response to a ping ends the monitoring.
func (p *Peer) Monitor() { p.isMonitored = true }

// IsMonitored reports whether Monitor was called after the peer's last response to a ping.
func (p *Peer) IsMonitored() bool { return p.isMonitored }

// IsUnresponsive reports whether a ping has timed out since the peer's last envelope.
func (p *Peer) IsUnresponsive() bool { return p.isUnresponsive }

// StartPing reports whether the caller must send a ping. A dead peer gets none, and a live peer one at a time.
func (p *Peer) StartPing() bool {
	if !p.isLive || p.hasPendingPing() {
		return false
	}
	p.pingTime = time.Now()
	return true
}

// TickPing advances the ping timeouts by PingTickInterval, and reports whether the peer needs another tick.
func (p *Peer) TickPing() bool {
	if !p.isLive || p.isUnresponsive || !p.isMonitored && !p.hasPendingPing() {
		return false
	}
	p.silentPingTicks++
	if p.hasPendingPing() {
		// The first tick can follow the ping at once.
		p.pingAge = min(p.pingAge+PingTickInterval, time.Since(p.pingTime))
		p.isSuspected = p.hasUsedHalfOf(p.computePingTimeout())
	}
	return true
}

// DetectSiteSilence shortens the timeout of an overdue ping if those of all other live peers in the same
// site are overdue too. The peak round trip allows for stalls of one store, and a whole site does not
// stall. It is called after TickPing of all peers.
func (p *Peer) DetectSiteSilence(peers []*Peer) {
	if !p.hasSite || p.isSiteSilent || !p.isPingOverdue() {
		return
	}
	overdueCount := 0
	for _, other := range peers {
		if !other.isLive || !other.IsInSiteOf(p) {
			continue
		}
		if !other.isPingOverdue() {
			return
		}
		overdueCount++
	}
	p.isSiteSilent = overdueCount > 1
	p.isSuspected = p.isSuspected || p.isSiteSilent
}

// CheckPing returns the action that is due after TickPing.
func (p *Peer) CheckPing() PingAction {
	switch {
	case !p.isLive || p.isUnresponsive:
		return NoAction
	case p.pingAge >= p.computePingTimeout():
		p.isUnresponsive = true
		return FailOver
	case p.isMonitored && p.isPingOverdue() && !p.hasSharedSuspicion:
		p.hasSharedSuspicion = true
		return ShareSuspicion
	case p.isMonitored && p.silentPingTicks >= pingDelayTicks:
		return SendPing
	default:
		return NoAction
	}
}

func (p *Peer) hasPendingPing() bool { return !p.pingTime.IsZero() }

// isPingOverdue reports whether a ping has been unanswered for half of the timeout of a store that never stalls.
func (p *Peer) isPingOverdue() bool { return p.hasUsedHalfOf(p.computeTimeoutFor(p.baseRoundTrip)) }

func (p *Peer) hasUsedHalfOf(timeout time.Duration) bool {
	return p.pingAge >= timeout/2-PingTickInterval/2
}

func (p *Peer) computePingTimeout() time.Duration {
	if p.isSiteSilent {
		return p.computeTimeoutFor(p.baseRoundTrip) * siteTimeoutPercent / 100
	}
	return p.computeTimeoutFor(max(p.peakRoundTrip, p.medianPeakRoundTrip))
}

// shareMedianPeakRoundTrip makes the timeout of each peer allow for the stalls that most live peers have had.
// Such a stall is the likeliest cause of a silence, and the next leader would stall too.
func shareMedianPeakRoundTrip(peers []*Peer) {
	var peaks []time.Duration
	for _, p := range peers {
		if p.isLive {
			peaks = append(peaks, p.peakRoundTrip)
		}
	}
	median := findMedian(peaks)
	for _, p := range peers {
		p.medianPeakRoundTrip = median
	}
}

func (p *Peer) computeTimeoutFor(roundTrip time.Duration) time.Duration {
	if p.roundTrip == 0 {
		return TimeoutTicks * TickInterval // nothing is measured yet
	}
	return max(minPingTimeout, pingTimeoutMargin+min(p.baseRoundTrip, maxPeakRoundTrip)+min(roundTrip, maxPeakRoundTrip))
}
