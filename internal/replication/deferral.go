package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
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
	// syncMargin allows for a late timer, and for the hand-offs to and from the log writer.
	syncMargin = 1500 * time.Microsecond
	// maxDeferredApplyBytes bounds the time for which one deferred task occupies an apply worker.
	maxDeferredApplyBytes = 32 << 10
)

// selectSecondaryFollowers marks the followers beyond the fastest quorum. They get several rounds
// in one envelope, so a failure in that quorum delays a commit by about secondaryInterval.
func (l *leaderState) selectSecondaryFollowers() {
	r := l.replica
	// A follower with quorum reads needs every round at once, but holds its acknowledgments for its own polls.
	secondaries := r.listSecondaryMembers(func(member *pb.Replica) bool {
		follower := l.getFollower(member.ReplicaId)
		return follower.isCaughtUp && !follower.isRegressed && r.host.tickCount >= follower.readingEndTick
	})
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaId != r.id {
			l.getFollower(member.ReplicaId).isSecondary = slices.Contains(secondaries, member) && !r.committer.isNeededBySubscriber(member)
		}
	}
}

// listSecondaryMembers returns the responsive voters that match isCandidate, and that this replica does
// not need for its fastest quorum of such voters.
func (r *replica) listSecondaryMembers(isCandidate func(*pb.Replica) bool) []*pb.Replica {
	h := r.host
	if h.slowness.MedianRoundTrip() < minDeferralRoundTrip {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(r.descriptor.Replicas), func(member *pb.Replica) bool {
		return member.NodeId == h.nodeID || !h.peerTable.isResponsiveVoter(member) || !isCandidate(member)
	})
	slices.SortFunc(candidates, func(a, b *pb.Replica) int {
		// The unsigned differences give each leader another order, which spreads the syncs.
		return cmp.Or(cmp.Compare(h.peerTable.peers[a.NodeId].estimateResponseTime(), h.peerTable.peers[b.NodeId].estimateResponseTime()),
			cmp.Compare(a.NodeId-h.nodeID, b.NodeId-h.nodeID))
	})
	for i := range candidates {
		isPrimary := func(member *pb.Replica) bool {
			return member.ReplicaId == r.id || slices.Contains(candidates[:i], member)
		}
		if election.HasQuorum(r.descriptor, isPrimary) {
			return candidates[i:]
		}
	}
	return nil
}

func (t *peerTable) isResponsiveVoter(member *pb.Replica) bool {
	if !election.IsIncomingVoter(member) || !t.isMemberLive(member) || t.isPeerSilent(member.NodeId) {
		return false
	}
	p := t.peers[member.NodeId]
	return !p.declinesLeadership && !p.HasJustReturned(t.host.tickCount)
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
	return r.host.sender.hasSentRecently(r.findNodeID(followerID))
}

// canDeferReadResponse reports whether the response to a read round or a poll of nodeID can share the
// envelope that acknowledges the entries of the same round.
func (w *logWriter) canDeferReadResponse(nodeID uint32) bool {
	h := w.host
	p := h.peerTable.peers[nodeID]
	return p != nil && p.awaitsAcknowledgment && w.logStallTicks <= 1 && w.lastSyncDuration*syncsPerRoundTrip < h.slowness.MedianRoundTrip()
}

// computeSyncDelay returns the time from the envelopes of a round to the store's only sync of that round. The
// sync should end just before the next round, whose envelopes then acknowledge the other leaders' entries
// that have arrived meanwhile. The store's own entries can wait as long, because their commit takes a round trip.
func (w *logWriter) computeSyncDelay(roundInterval time.Duration) time.Duration {
	if w.host.slowness.MedianRoundTrip() < roundInterval {
		return 0
	}
	return roundInterval - w.lastSyncDuration*3/2 - syncMargin
}

// canDeferApply reports whether the committed entries can wait for those that follow them, or for
// the next tick. That is so on a follower without quorum reads, cross-checks and expected commands.
func (a *applier) canDeferApply() bool {
	r := a.replica
	isBusyFollower := r.leader == nil && r.leaderID != 0 && r.log.LastIndex() > r.hardState.Commit
	if !isBusyFollower || r.committer.isSubscribed() || len(r.requests.proposals) > 0 || len(a.applyWaiters) > 0 || a.lastApplyTick != r.host.tickCount || r.host.tickCount < r.quorumReads.readingEndTick {
		return false
	}
	byteCount := 0
	for _, entry := range a.committedEntries {
		byteCount += len(entry.Data)
		if !logstore.HasApplicationCommands(entry) || byteCount >= maxDeferredApplyBytes {
			return false
		}
	}
	return true
}
