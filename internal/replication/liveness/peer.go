// Package liveness is the failure detector of a replication host. It decides whether a peer's store is
// live, suspected or unresponsive, and whether the local store is too slow to lead.
//
// The package performs no I/O. The host's event loop reports envelopes and ticks, sends the heartbeats
// and pings, and acts on the decisions, none of which affects safety. Timeouts count ticks, so a process
// that was paused or starved of CPU does not suspect its peers. No type is safe for concurrent use.
package liveness

import (
	"slices"
	"time"
)

const (
	// TickInterval is the duration of the ticks that the parameters named tick count.
	TickInterval = 100 * time.Millisecond
	// HeartbeatIntervalTicks separate two heartbeats to a peer.
	HeartbeatIntervalTicks = 2
	// TimeoutTicks of silence make a store, or a probed leader, dead.
	TimeoutTicks = 10
	// SubscriptionRenewalTicks separate two calls of Subscribe for a peer that is still needed.
	SubscriptionRenewalTicks = 50

	// voteSilenceTicks of silence from the leader's store suffice to vote for another candidate,
	// because followers do not reach TimeoutTicks at the same moment.
	voteSilenceTicks = 5
	// refusalTimeoutDivisor shortens both timeouts for a store whose process has evidently ended.
	refusalTimeoutDivisor = 3
	// subscriptionTicks is how long heartbeats continue after either store last needed them.
	subscriptionTicks = 2 * SubscriptionRenewalTicks
	// returnTicks is how long a peer that was dead may still be applying its backlog or reconnecting.
	returnTicks = 100
)

// Transport reports whether the latest attempt to connect to a node was refused.
type Transport interface {
	IsRefusingConnections(nodeID uint32) bool
}

// Peer is the detector's state for the store of one other node.
type Peer struct {
	nodeID    uint32
	transport Transport
	site      uint32
	hasSite   bool

	isLive      bool
	hasBeenLive bool
	// lastHeardTick is when the last envelope arrived.
	lastHeardTick uint64
	returnEndTick uint64
	// This store needs the peer's heartbeats until localSubscriptionEnd, and the peer needs this
	// store's until remoteSubscriptionEnd.
	localSubscriptionEnd, remoteSubscriptionEnd uint64
	// isMonitored is set from the peer's activity as a leader until it has answered a ping.
	isMonitored bool
	// lateEnvelopeCount counts the envelopes that have waited in a queue, have ended an overdue ping, or have no send time.
	lateEnvelopeCount uint64
	pingState
	latencyState
}

// NewPeer returns the state of a peer that is not live yet.
func NewPeer(nodeID uint32, transport Transport) Peer {
	return Peer{nodeID: nodeID, transport: transport}
}

// SetSite records the site of the peer's node.
func (p *Peer) SetSite(site uint32) {
	p.site = site
	p.hasSite = true
}

// IsInSiteOf reports whether both peers are known to be in the same site.
func (p *Peer) IsInSiteOf(other *Peer) bool {
	return p.hasSite && other.hasSite && p.site == other.site
}

// HasDeadSite reports whether a site has some of peers, and none that is live.
func HasDeadSite(peers []*Peer) bool {
	return slices.ContainsFunc(peers, func(p *Peer) bool {
		return p.hasSite && !slices.ContainsFunc(peers, func(other *Peer) bool { return other.isLive && other.IsInSiteOf(p) })
	})
}

// RecordEnvelope ends the peer's silence and answers its ping. It is called for every envelope.
func (p *Peer) RecordEnvelope(tick uint64) {
	p.lastHeardTick = tick
	if p.hasPendingPing() {
		p.raisePeakRoundTrip(time.Since(p.pingTime))
		p.isMonitored = false
		if p.isPingOverdue() {
			p.lateEnvelopeCount++
		}
	}
	p.pingState = pingState{}
}

// CountLateEnvelopes returns a count that rises with each sign of a queue or a stall.
func (p *Peer) CountLateEnvelopes() uint64 { return p.lateEnvelopeCount }

// MarkLive makes a dead peer live, and discards its earlier measurements.
func (p *Peer) MarkLive(tick uint64) {
	if p.hasBeenLive {
		p.returnEndTick = tick + returnTicks
	}
	p.isLive = true
	p.hasBeenLive = true
	p.latencyState = latencyState{}
}

// MarkDead is called when the peer has expired or restarted.
func (p *Peer) MarkDead() { p.isLive = false }

// IsLive reports whether MarkLive was called after the last MarkDead.
func (p *Peer) IsLive() bool { return p.isLive }

// HasJustReturned reports whether the peer came back from being dead within the last ten seconds.
func (p *Peer) HasJustReturned(tick uint64) bool { return tick < p.returnEndTick }

// HasExpired reports whether the peer is live and must now be marked dead.
func (p *Peer) HasExpired(tick uint64) bool { return p.isLive && p.hasTimedOut(tick, TimeoutTicks) }

// IsSilent reports whether the peer has missed enough heartbeats, or a ping, to be suspected.
func (p *Peer) IsSilent(tick uint64) bool {
	return !p.isLive || p.isSuspected || p.hasTimedOut(tick, voteSilenceTicks)
}

// hasTimedOut reports whether the peer has been silent for timeoutTicks, or for a fraction of that if it
// refuses connections.
func (p *Peer) hasTimedOut(tick, timeoutTicks uint64) bool {
	silentTicks := tick - p.lastHeardTick
	return silentTicks > timeoutTicks || silentTicks > timeoutTicks/refusalTimeoutDivisor && p.transport.IsRefusingConnections(p.nodeID)
}

// Subscribe records that this store needs the peer's heartbeats.
func (p *Peer) Subscribe(tick uint64) { p.localSubscriptionEnd = tick + subscriptionTicks }

// RecordRemoteSubscription records that the peer needs this store's heartbeats.
func (p *Peer) RecordRemoteSubscription(tick uint64) {
	p.remoteSubscriptionEnd = tick + subscriptionTicks
}

// HasLocalSubscription reports whether this store needs the peer's heartbeats.
func (p *Peer) HasLocalSubscription(tick uint64) bool { return tick < p.localSubscriptionEnd }

// HasAnySubscription reports whether either store needs the other's heartbeats. Both then send them.
func (p *Peer) HasAnySubscription(tick uint64) bool {
	return tick < max(p.localSubscriptionEnd, p.remoteSubscriptionEnd)
}

// HasMutualSubscription reports whether each store needs the other's heartbeats.
func (p *Peer) HasMutualSubscription(tick uint64) bool {
	return tick < min(p.localSubscriptionEnd, p.remoteSubscriptionEnd)
}

// IsObsolete reports whether the peer is dead and its subscriptions have ended, so that its state can be dropped.
func (p *Peer) IsObsolete(tick uint64) bool {
	return !p.isLive && tick > max(p.localSubscriptionEnd, p.remoteSubscriptionEnd)
}
