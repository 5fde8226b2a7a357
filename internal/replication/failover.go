package replication

import (
	"time"

	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// activeGroupTicks after its last entry or read, a group no longer fails over early.
const activeGroupTicks = 20

// recordLeaderActivity notes that the leader on nodeID has sent entries or a read round.
func (c *campaigner) recordLeaderActivity(nodeID uint32) {
	h := c.replica.host
	if h.config.DisablesEarlyFailover {
		return
	}
	c.activeEndTick = h.tickCount + activeGroupTicks
	if p := h.peerTable.peers[nodeID]; p != nil {
		c.holdDown.recordRound(h.tickCount, p.CountLateEnvelopes())
		p.Monitor()
		h.failover.startPingTimer()
	}
}

// pingLeader makes the replica fail over as soon as the store of its leader is unresponsive.
func (c *campaigner) pingLeader() {
	r := c.replica
	switch p := r.host.peerTable.peers[r.leaderNodeID]; {
	case p == nil || !p.IsLive() || r.host.config.DisablesEarlyFailover || c.isFailoverHeldDown():
	case p.IsUnresponsive():
		c.failOver()
	default:
		p.Monitor()
		r.host.failover.pingSite(p)
	}
}

// failoverDetector replaces the leader of an active group within a few round trips, long before
// liveness declares its store dead. No safety rule depends on it: it only starts elections earlier.
//
//  1. A follower pings the store of a leader that has had requests and has become silent, or that a
//     client or a candidate suspects, and the other stores of its site. Any envelope answers a ping.
//  2. After half of the timeout the store is suspected, and its followers grant votes to others. All
//     other peers are pinged then, so that those that have failed with it are not ranked as candidates,
//     and the followers report their log positions, so that the first candidate has the longest log.
//  3. After the whole timeout the store is unresponsive. The followers of its active groups forget
//     their leader, and campaign in the order of their ranks, some round trips apart.
//
// A lost packet delays one connection, and a candidate needs the pre-votes of a majority that all
// suspect the leader. A store that stalls raises its peak round trip, and thereby its own timeout,
// except while the other stores of its site are silent too.
// Idle groups wait for liveness, so a false suspicion does not wake them. See journal/failover-time.md.
type failoverDetector struct {
	host *Host
	// pingTimer runs only while a peer is monitored or a campaign is urgent.
	pingTimer          *time.Timer
	isPingTimerRunning bool
	// urgentReplicas count their campaignTicks in round trips.
	urgentReplicas map[*replica]struct{}
	// sinceUrgentTick is the time that has passed towards their next tick.
	sinceUrgentTick time.Duration
}

// pingSite pings leader and, with each new ping of it, the other peers in its site.
func (d *failoverDetector) pingSite(leader *peer) {
	if !d.sendPing(leader) {
		return
	}
	for _, other := range d.host.peerTable.peers {
		if other.IsInSiteOf(&leader.Peer) {
			d.sendPing(other)
		}
	}
}

// sendPing returns false if p is dead or has an unanswered ping.
func (d *failoverDetector) sendPing(p *peer) bool {
	if !p.StartPing() {
		return false
	}
	p.outbox.IsPing = true
	d.host.sender.markUrgentOutput(p)
	d.startPingTimer()
	return true
}

func (d *failoverDetector) startPingTimer() {
	if !d.isPingTimerRunning {
		d.isPingTimerRunning = true
		d.pingTimer.Reset(liveness.PingTickInterval)
	}
}

func (d *failoverDetector) handlePingTick() {
	h := d.host
	d.isPingTimerRunning = false
	d.tickUrgentCampaigns()
	for _, p := range h.peerTable.peers {
		if p.TickPing() {
			d.startPingTimer()
		}
	}
	peers := h.peerTable.listLivenessPeers()
	for _, p := range peers {
		p.DetectSiteSilence(peers)
	}
	// All suspicions are known before any replica ranks the candidates.
	for _, p := range h.peerTable.peers {
		d.checkResponsiveness(p)
	}
}

func (d *failoverDetector) checkResponsiveness(p *peer) {
	switch p.CheckPing() {
	case liveness.FailOver:
		d.visitActiveFollowers(p, (*campaigner).failOver)
	case liveness.ShareSuspicion:
		for _, other := range d.host.peerTable.peers {
			d.sendPing(other)
		}
		d.visitActiveFollowers(p, (*campaigner).reportPosition)
	case liveness.SendPing:
		d.pingSite(p)
	}
}

// visitActiveFollowers visits the replicas that leader's store leads, and that are active or suspect it.
func (d *failoverDetector) visitActiveFollowers(leader *peer, visit func(*campaigner)) {
	for _, r := range d.host.replicaTable.ordered {
		if r.leaderNodeID == leader.nodeID && (r.campaigner.isActive() || r.campaigner.suspicionTicks > 0) && !r.campaigner.isFailoverHeldDown() {
			visit(&r.campaigner)
		}
	}
}

func (c *campaigner) isActive() bool { return c.replica.host.tickCount < c.activeEndTick }

func (c *campaigner) reportPosition() {
	r := c.replica
	last := r.log.LastPosition()
	for _, member := range r.descriptor.Replicas {
		r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_PROBE, Index: last.Index, LogTerm: last.Term})
	}
}

func (c *campaigner) recordReportedPosition(probe *pb.Message) {
	r := c.replica
	if probe.LogTerm == 0 {
		return
	}
	if r.host.tickCount >= c.reportEndTick {
		c.reportedPositions = map[uint64]logstore.Position{}
	}
	c.reportEndTick = r.host.tickCount + retryTicks
	c.reportedPositions[probe.FromReplicaId] = logstore.Position{Index: probe.Index, Term: probe.LogTerm}
}

// compareReportedPosition returns 1 if replicaID has reported a longer log than this one, -1 if a
// shorter one, and otherwise 0.
func (c *campaigner) compareReportedPosition(replicaID uint64) int {
	r := c.replica
	reported, found := c.reportedPositions[replicaID]
	if !found || r.host.tickCount >= c.reportEndTick {
		return 0
	}
	return reported.Compare(r.log.LastPosition())
}

// failOver abandons a leader whose store is unresponsive.
func (c *campaigner) failOver() {
	c.forgetLeader()
	c.expediteCampaign()
	if c.replica.election.IsConfirmed() && c.campaignTicks == 0 {
		c.campaign()
	}
}

func (c *campaigner) expediteCampaign() {
	r := c.replica
	// The deferral of an unconfirmed replica's campaign counts ordinary ticks.
	if !c.isActive() || !r.election.IsConfirmed() {
		return
	}
	c.isCampaignUrgent = true
	r.host.failover.urgentReplicas[r] = struct{}{}
	r.host.failover.startPingTimer()
}

func (d *failoverDetector) tickUrgentCampaigns() {
	for r := range d.urgentReplicas {
		if !r.campaigner.isCampaignUrgent || !r.campaigner.isActive() || !r.may(canVote) {
			r.campaigner.isCampaignUrgent = false
			delete(d.urgentReplicas, r)
		}
	}
	if len(d.urgentReplicas) == 0 {
		d.sinceUrgentTick = 0
		return
	}
	d.startPingTimer()
	interval := min(max(d.host.slowness.Latency(), liveness.PingTickInterval), tickInterval)
	d.sinceUrgentTick += liveness.PingTickInterval
	if d.sinceUrgentTick < interval {
		return
	}
	d.sinceUrgentTick -= interval
	for r := range d.urgentReplicas {
		r.campaigner.campaignTicks--
		if r.campaigner.campaignTicks <= 0 {
			r.campaigner.campaign()
		}
	}
}
