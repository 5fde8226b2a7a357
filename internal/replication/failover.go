package replication

import (
	"slices"
	"time"
)

const (
	// pingTickInterval is the resolution of the timeouts in this file. They are counted in ticks, so a
	// process that was itself paused does not blame its peers.
	pingTickInterval = 20 * time.Millisecond
	// pingDelayTicks after the last envelope of a leader with requests, its followers send it a ping.
	pingDelayTicks = 3
	// The timeout of a ping is pingTimeoutMargin plus pingTimeoutFactor times the peer's peak round trip,
	// and at least minPingTimeout.
	minPingTimeout    = 100 * time.Millisecond
	pingTimeoutMargin = 50 * time.Millisecond
	pingTimeoutFactor = 2
	// The peak round trip loses 1/peakDecayDivisor at each liveness heartbeat, which is half in 18 s.
	peakDecayDivisor = 128
	// maxPeakRoundTrip already gives a ping timeout above that of liveness.
	maxPeakRoundTrip = livenessTimeoutTicks * tickInterval / pingTimeoutFactor
	// activeGroupTicks after its last entry or read, a group no longer fails over early.
	activeGroupTicks = 20
)

// failoverState replaces the leader of an active group within a few round trips, long before
// liveness declares its store dead. No safety rule depends on it: it only starts elections earlier.
//
//  1. A follower pings the store of a leader that has had requests and has become silent, or that a
//     client or a candidate doubts. Any envelope from that store answers the ping.
//  2. After half of the timeout the store is suspected, and its followers grant votes to others. All
//     other peers are pinged then, so that those that have failed with it are not ranked as candidates.
//  3. After the whole timeout the store is unresponsive. The followers of its active groups forget
//     their leader, and campaign in the order of their ranks, some round trips apart.
//
// A lost packet delays one connection, and a candidate needs the pre-votes of a majority that all
// suspect the leader. A store that stalls raises its peak round trip, and thereby its own timeout.
// Idle groups wait for liveness, so a false suspicion does not wake them. See journal/failover-time.md.
type failoverState struct {
	// pingTimer runs only while a peer is monitored or a campaign is urgent.
	pingTimer          *time.Timer
	isPingTimerRunning bool
	// urgentReplicas count their campaignTicks in round trips.
	urgentReplicas []*replica
	// sinceUrgentTick is the time that has passed towards their next tick.
	sinceUrgentTick time.Duration
}

// peerResponsiveness is reset by every envelope of the peer.
type peerResponsiveness struct {
	silentPingTicks int
	// pingTime is zero unless a ping is unanswered. It has been so for pingAge, in whole ticks.
	pingTime       time.Time
	pingAge        time.Duration
	isSuspected    bool
	isUnresponsive bool
}

func (p *peer) recordRoundTrip(roundTrip time.Duration) {
	p.peakRoundTrip = max(p.peakRoundTrip, min(roundTrip, maxPeakRoundTrip))
}

func (p *peer) computePingTimeout() time.Duration {
	if p.roundTrip == 0 {
		return pingTimeoutFactor * maxPeakRoundTrip // nothing is measured yet
	}
	return max(minPingTimeout, pingTimeoutMargin+pingTimeoutFactor*p.peakRoundTrip)
}

// recordResponse is called for every envelope, before its messages.
func (p *peer) recordResponse() {
	if !p.pingTime.IsZero() {
		p.recordRoundTrip(time.Since(p.pingTime))
		p.isMonitored = false
	}
	p.peerResponsiveness = peerResponsiveness{}
}

// recordLeaderActivity notes that the leader on nodeID has sent entries or a read round.
func (r *replica) recordLeaderActivity(nodeID uint32) {
	h := r.host
	r.activeEndTick = h.tickCount + activeGroupTicks
	if p := h.peers[nodeID]; p != nil {
		p.isMonitored = true
		h.startPingTimer()
	}
}

// pingLeader makes the replica fail over as soon as the store of its leader is unresponsive.
func (r *replica) pingLeader() {
	switch p := r.host.peers[r.leaderNodeID]; {
	case p == nil || !p.isLive:
	case p.isUnresponsive:
		r.failOver()
	default:
		p.isMonitored = true
		r.host.sendPing(p)
	}
}

func (h *Host) sendPing(p *peer) {
	if p.isLive && p.pingTime.IsZero() {
		p.pingTime = time.Now()
		p.outbox.IsPing = true
		h.markOutput(p)
		h.hasUrgentOutput = true
		h.startPingTimer()
	}
}

func (h *Host) startPingTimer() {
	if !h.isPingTimerRunning {
		h.isPingTimerRunning = true
		h.pingTimer.Reset(pingTickInterval)
	}
}

func (h *Host) handlePingTick() {
	h.isPingTimerRunning = false
	h.tickUrgentCampaigns()
	for _, p := range h.peers {
		if p.isLive && !p.isUnresponsive && (p.isMonitored || !p.pingTime.IsZero()) {
			p.tickPing()
			h.startPingTimer()
		}
	}
	// All suspicions are known before any replica ranks the candidates.
	for _, p := range h.peers {
		if p.isLive && !p.isUnresponsive {
			h.checkResponsiveness(p)
		}
	}
}

func (p *peer) tickPing() {
	p.silentPingTicks++
	if !p.pingTime.IsZero() {
		p.pingAge += pingTickInterval
		p.isSuspected = p.pingAge >= p.computePingTimeout()/2-pingTickInterval/2
	}
}

func (h *Host) checkResponsiveness(p *peer) {
	switch {
	case p.pingAge >= p.computePingTimeout():
		p.isUnresponsive = true
		for _, r := range h.directory.ordered {
			if r.leaderNodeID == p.nodeID && (h.tickCount < r.activeEndTick || r.suspicionTicks > 0) {
				r.failOver()
			}
		}
	case p.isMonitored && p.isSuspected:
		for _, other := range h.peers {
			h.sendPing(other)
		}
	case p.isMonitored && p.silentPingTicks >= pingDelayTicks:
		h.sendPing(p)
	}
}

// failOver abandons a leader whose store is unresponsive.
func (r *replica) failOver() {
	r.forgetLeader()
	r.expediteCampaign()
	if r.isCampaignUrgent && r.campaignTicks == 0 {
		r.campaign()
	}
}

func (r *replica) expediteCampaign() {
	if !r.election.IsConfirmed() {
		return // deferCampaign counts ordinary ticks
	}
	r.isCampaignUrgent = true
	r.host.urgentReplicas = append(r.host.urgentReplicas, r)
	r.host.startPingTimer()
}

func (h *Host) tickUrgentCampaigns() {
	h.urgentReplicas = slices.DeleteFunc(h.urgentReplicas, func(r *replica) bool { return !r.isCampaignUrgent || r.node == nil })
	if len(h.urgentReplicas) == 0 {
		h.sinceUrgentTick = 0
		return
	}
	h.startPingTimer()
	interval := min(max(h.latency, pingTickInterval), tickInterval)
	h.sinceUrgentTick += pingTickInterval
	if h.sinceUrgentTick < interval {
		return
	}
	h.sinceUrgentTick -= interval
	for _, r := range h.urgentReplicas {
		r.campaignTicks--
		if r.campaignTicks <= 0 {
			r.campaign()
		}
	}
}
