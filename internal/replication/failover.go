package replication

import (
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"

	"github.com/tristore/tristore/internal/replication/liveness"
)

// activeGroupTicks after its last entry or read, a group no longer fails over early.
const activeGroupTicks = 20

// failoverState replaces the leader of an active group within a few round trips, long before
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
type failoverState struct {
	// pingTimer runs only while a peer is monitored or a campaign is urgent.
	pingTimer          *time.Timer
	isPingTimerRunning bool
	// urgentReplicas count their campaignTicks in round trips.
	urgentReplicas map[*replica]struct{}
	// sinceUrgentTick is the time that has passed towards their next tick.
	sinceUrgentTick time.Duration
}

// replicaFailoverState is a replica's part of failoverState.
type replicaFailoverState struct {
	// activeEndTick is when the group counts as idle, unless its leader sends more entries or reads.
	activeEndTick uint64
	// isCampaignUrgent makes campaignTicks count round trips, until there is a leader or the group is idle.
	isCampaignUrgent bool
	// lastLeaderTerm is the last term whose leader the replica knew.
	lastLeaderTerm uint64
	// reportedPositions holds, by replica ID, the log positions of followers that suspect the leader.
	// They are valid until reportEndTick.
	reportedPositions map[uint64]logPosition
	reportEndTick     uint64
}

// recordLeaderActivity notes that the leader on nodeID has sent entries or a read round.
func (r *replica) recordLeaderActivity(nodeID uint32) {
	h := r.host
	if h.config.DisablesEarlyFailover {
		return
	}
	r.activeEndTick = h.tickCount + activeGroupTicks
	if p := h.peers[nodeID]; p != nil {
		p.Monitor()
		h.startPingTimer()
	}
}

// pingLeader makes the replica fail over as soon as the store of its leader is unresponsive.
func (r *replica) pingLeader() {
	switch p := r.host.peers[r.leaderNodeID]; {
	case p == nil || !p.IsLive() || r.host.config.DisablesEarlyFailover:
	case p.IsUnresponsive():
		r.failOver()
	default:
		p.Monitor()
		r.host.pingSite(p)
	}
}

// pingSite pings leader and, with each new ping of it, the other peers in its site.
func (h *Host) pingSite(leader *peer) {
	if !h.sendPing(leader) {
		return
	}
	for _, other := range h.peers {
		if other.IsInSiteOf(&leader.Peer) {
			h.sendPing(other)
		}
	}
}

// sendPing returns false if p is dead or has an unanswered ping.
func (h *Host) sendPing(p *peer) bool {
	if !p.StartPing() {
		return false
	}
	p.outbox.IsPing = true
	h.markUrgentOutput(p)
	h.startPingTimer()
	return true
}

func (h *Host) startPingTimer() {
	if !h.isPingTimerRunning {
		h.isPingTimerRunning = true
		h.pingTimer.Reset(liveness.PingTickInterval)
	}
}

func (h *Host) handlePingTick() {
	h.isPingTimerRunning = false
	h.tickUrgentCampaigns()
	for _, p := range h.peers {
		if p.TickPing() {
			h.startPingTimer()
		}
	}
	peers := h.listLivenessPeers()
	for _, p := range peers {
		p.DetectSiteSilence(peers)
	}
	// All suspicions are known before any replica ranks the candidates.
	for _, p := range h.peers {
		h.checkResponsiveness(p)
	}
}

func (h *Host) checkResponsiveness(p *peer) {
	switch p.CheckPing() {
	case liveness.FailOver:
		h.visitActiveFollowers(p, (*replica).failOver)
	case liveness.ShareSuspicion:
		for _, other := range h.peers {
			h.sendPing(other)
		}
		h.visitActiveFollowers(p, (*replica).reportPosition)
	case liveness.SendPing:
		h.pingSite(p)
	}
}

// visitActiveFollowers visits the replicas that leader's store leads, and that are active or suspect it.
func (h *Host) visitActiveFollowers(leader *peer, visit func(*replica)) {
	for _, r := range h.replicaTable.ordered {
		if r.leaderNodeID == leader.nodeID && (r.isActive() || r.suspicionTicks > 0) {
			visit(r)
		}
	}
}

func (r *replica) isActive() bool { return r.host.tickCount < r.activeEndTick }

func (r *replica) reportPosition() {
	last := r.log.lastPosition()
	for _, member := range r.descriptor.Replicas {
		r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_PROBE, Index: last.index, LogTerm: last.term})
	}
}

func (r *replica) recordReportedPosition(probe *pb.Message) {
	if probe.LogTerm == 0 {
		return
	}
	if r.host.tickCount >= r.reportEndTick {
		r.reportedPositions = map[uint64]logPosition{}
	}
	r.reportEndTick = r.host.tickCount + retryTicks
	r.reportedPositions[probe.FromReplicaId] = logPosition{probe.Index, probe.LogTerm}
}

// compareReportedPosition returns 1 if replicaID has reported a longer log than this one, -1 if a
// shorter one, and otherwise 0.
func (r *replica) compareReportedPosition(replicaID uint64) int {
	reported, found := r.reportedPositions[replicaID]
	if !found || r.host.tickCount >= r.reportEndTick {
		return 0
	}
	return reported.compare(r.log.lastPosition())
}

// failOver abandons a leader whose store is unresponsive.
func (r *replica) failOver() {
	r.forgetLeader()
	r.expediteCampaign()
	if r.election.IsConfirmed() && r.campaignTicks == 0 {
		r.campaign()
	}
}

func (r *replica) expediteCampaign() {
	// The deferral of an unconfirmed replica's campaign counts ordinary ticks.
	if !r.isActive() || !r.election.IsConfirmed() {
		return
	}
	r.isCampaignUrgent = true
	r.host.urgentReplicas[r] = struct{}{}
	r.host.startPingTimer()
}

func (h *Host) tickUrgentCampaigns() {
	for r := range h.urgentReplicas {
		if !r.isCampaignUrgent || !r.isActive() || !r.may(canVote) {
			r.isCampaignUrgent = false
			delete(h.urgentReplicas, r)
		}
	}
	if len(h.urgentReplicas) == 0 {
		h.sinceUrgentTick = 0
		return
	}
	h.startPingTimer()
	interval := min(max(h.slowness.Latency(), liveness.PingTickInterval), tickInterval)
	h.sinceUrgentTick += liveness.PingTickInterval
	if h.sinceUrgentTick < interval {
		return
	}
	h.sinceUrgentTick -= interval
	for r := range h.urgentReplicas {
		r.campaignTicks--
		if r.campaignTicks <= 0 {
			r.campaign()
		}
	}
}
