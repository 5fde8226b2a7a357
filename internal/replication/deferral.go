package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A Raft round costs its envelopes, syncs and wake-ups, whatever it holds. The rules in this file let
// work for which no request waits join a later round. They only delay it, so safety does not depend
// on them. See journal/raft-batching.md.
const (
	// secondaryInterval separates the envelopes to a secondary follower. It is shorter than the silence
	// after which that follower sends a ping, and the answer to a ping carries all deferred messages.
	secondaryInterval = 28 * time.Millisecond
	// minDeferralRoundTrip is the median round trip from which a leader has secondary followers. Below it,
	// the choice of the fastest syncs determines the commit latency.
	minDeferralRoundTrip = 10 * time.Millisecond
	// A read waits for a follower's sync if that takes at most 1/syncsPerRoundTrip of a round trip.
	syncsPerRoundTrip = 4
	// maxDeferredApplyBytes bounds the time for which one deferred task occupies an apply worker.
	maxDeferredApplyBytes = 32 << 10
)

// selectSecondaryFollowers marks the followers beyond the fastest quorum. They get several rounds
// in one envelope, so a failure in that quorum delays a commit by about secondaryInterval.
func (r *replica) selectSecondaryFollowers() {
	h := r.host
	var candidates []*pb.Replica
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaId == r.id {
			continue
		}
		follower := r.leader.getFollower(member.ReplicaId)
		follower.isSecondary = false
		if follower.isCaughtUp && r.canLead(member) && !h.isPeerSilent(member.NodeId) && !h.peers[member.NodeId].HasJustReturned(h.tickCount) {
			candidates = append(candidates, member)
		}
	}
	if h.slowness.MedianRoundTrip() < minDeferralRoundTrip {
		return
	}
	slices.SortFunc(candidates, func(a, b *pb.Replica) int {
		// The unsigned differences give each leader another order, which spreads the syncs.
		return cmp.Or(cmp.Compare(h.peers[a.NodeId].estimateResponseTime(), h.peers[b.NodeId].estimateResponseTime()),
			cmp.Compare(a.NodeId-h.nodeID, b.NodeId-h.nodeID))
	})
	for i, member := range candidates {
		r.leader.getFollower(member.ReplicaId).isSecondary = election.HasQuorum(r.descriptor, func(other *pb.Replica) bool {
			return other.ReplicaId == r.id || slices.Contains(candidates[:i], other)
		})
	}
}

// estimateResponseTime is rounded, so that jitter does not change the order of the followers.
func (p *peer) estimateResponseTime() time.Duration {
	responseTime := p.ResponseTime()
	if p.IsMonitored() {
		responseTime += maxBatchInterval // it leads too, and holds its responses for its own round
	}
	return responseTime.Round(maxBatchInterval)
}

// canDeferRound reports whether an append or a read round for followerID can wait for a later envelope.
func (r *replica) canDeferRound(followerID uint64) bool {
	if r.leader == nil || r.leader.transferTicks > 0 {
		return false
	}
	follower := r.leader.getFollower(followerID)
	if !follower.isSecondary || follower.commitIndex < r.leader.urgentIndex {
		return false
	}
	p := r.host.peers[r.findNodeID(followerID)]
	return p != nil && time.Since(p.lastSendTime) < secondaryInterval
}

// canDeferReadResponse reports whether the response to a read round can share the envelope that
// acknowledges the entries of the same round.
func (h *Host) canDeferReadResponse() bool {
	return h.logStallTicks <= 1 && h.lastSyncDuration*syncsPerRoundTrip < h.slowness.MedianRoundTrip()
}

// canDeferApply reports whether the committed entries can wait for those that follow them, or for
// the next tick. A follower's rows serve only peeks.
func (r *replica) canDeferApply() bool {
	isBusyFollower := r.leader == nil && r.leaderID != 0 && r.log.lastIndex() > r.hardState.commit
	if !isBusyFollower || len(r.proposals) > 0 || r.lastApplyTick != r.host.tickCount {
		return false
	}
	byteCount := 0
	for _, entry := range r.committedEntries {
		byteCount += len(entry.Data)
		if !hasApplicationCommands(entry) || byteCount >= maxDeferredApplyBytes {
			return false
		}
	}
	return true
}
