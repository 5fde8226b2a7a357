package replication

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// syncSampleTicks is how long a finished sync represents the disk.
const syncSampleTicks = 3

// While more than maxIndiscriminateHandOffs replicas are awake, a slow store hands off only the groups that have had
// requests in minActiveTickCount ticks, with at most maxActivityGapTicks between them.
const (
	maxIndiscriminateHandOffs = 128
	minActiveTickCount        = 3
	maxActivityGapTicks       = 10
)

// requestActivity counts the ticks in which a leader has had requests, since the last gap of maxActivityGapTicks.
type requestActivity struct {
	lastTick  uint64
	tickCount int
}

func (a *requestActivity) recordRequests(tick uint64) {
	if tick > a.lastTick+maxActivityGapTicks {
		a.tickCount = 0
	}
	if tick != a.lastTick {
		a.lastTick, a.tickCount = tick, a.tickCount+1
	}
}

// shouldHandOff spares the groups that one scan has woken. Thousands of elections cost far more than the scan, and make
// the next leader slow too. See journal/many-ranges.md.
func (l *leaderState) shouldHandOff() bool {
	h := l.replica.host
	return h.declinesLeadership() && (h.loop.tickedReplicaCount <= maxIndiscriminateHandOffs || l.activity.tickCount >= minActiveTickCount)
}

// SuppressLeaderTransfer keeps a slow store from handing off for five seconds, unless it stalls often. The application
// calls it while requests overload the store, because they would overload the next leader too.
func (h *Host) SuppressLeaderTransfer() {
	h.inbox.postTask(func() { h.slowness.Suppress(h.tickCount) })
}

// IsSlow reports whether the store is much slower than its peers, as of the last tick.
func (h *Host) IsSlow() bool { return h.isSlow.Load() }

// declinesLeadership reports whether the store hands its leaderships off and accepts no transfer.
func (h *Host) declinesLeadership() bool {
	return h.isDraining || h.slowness.IsSlow(h.tickCount) || h.asyncWitnesses.isOutdated.Load()
}

// detectSlowness tells the peers when the store becomes slow. tickLeader then transfers the groups that are awake; see shouldHandOff.
// A quiescent group stays until it gets a request, so thousands of idle ranges cause no elections.
func (h *Host) detectSlowness() {
	wasDeclining := h.declinesLeadership()
	h.slowness.ToleratesJitter = h.config.DisablesEarlyFailover
	h.slowness.Update(h.tickCount, h.logWriter.estimateSyncDuration(), h.peerTable.listLivenessPeers())
	h.isSlow.Store(h.slowness.IsSlow(h.tickCount))
	if !wasDeclining && h.declinesLeadership() {
		h.config.Logger.Warn("store is slow; handing off its leaderships",
			"latency", h.slowness.Latency(), "jitter", h.slowness.Jitter(), "median_peer_latency", h.slowness.MedianPeerLatency())
		h.metrics.slowPeriods.Inc()
		h.sender.sendLivenessHeartbeats()
	}
}

// orderSuccessorsOfSlowStore reorders members if the store is slow. Stores with less than half of its jitter
// come first. Among them, all groups prefer the same store that leads nothing, if possible in this site,
// because each further leader adds Raft rounds to the whole cell.
func (l *leaderState) orderSuccessorsOfSlowStore(members []*pb.Replica) {
	r := l.replica
	h := r.host
	if h.isDraining || !h.declinesLeadership() {
		return
	}
	const otherSiteRank, leaderRank, jitterRank = 1 << 32, 1 << 33, 1 << 34
	ownSite := r.descriptor.FindReplica(r.id).Site
	computeRank := func(member *pb.Replica) uint64 {
		switch p := h.peerTable.peers[member.NodeId]; {
		case p.Jitter() > h.slowness.Jitter()/2:
			return jitterRank
		case p.IsMonitored():
			return leaderRank
		case member.Site != ownSite:
			return otherSiteRank + uint64(member.NodeId-h.nodeID)
		default:
			return uint64(member.NodeId - h.nodeID)
		}
	}
	slices.SortStableFunc(members, func(a, b *pb.Replica) int { return cmp.Compare(computeRank(a), computeRank(b)) })
}

// estimateSyncDuration returns the longer of the unfinished log sync and a recent one, or zero if the log is idle.
func (w *logWriter) estimateSyncDuration() time.Duration {
	duration := time.Duration(max(w.logStallTicks-1, 0)) * tickInterval
	if w.pendingLogWriteCount > 0 || w.host.tickCount <= w.lastSyncTick+syncSampleTicks {
		return max(duration, w.lastSyncDuration)
	}
	return duration
}
