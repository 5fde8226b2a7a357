package replication

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// minSuspensionLowDuration leaves time for a compaction to free space, and for the peers to report theirs.
const minSuspensionLowDuration = time.Minute

// updateSuspension keeps a follower from exhausting its reserve with the writes that a quorum of other stores
// admits. A suspended store sends no envelope, so its leaders stop sending entries, as to a dead one. It still
// hears its peers, and resumes as soon as one of its groups needs it, or once its reserve is free.
func (h *Host) updateSuspension() {
	space := h.GetSpace()
	isSuspended := h.config.SuspendsWhenFull && space != nil && space.LowDuration >= minSuspensionLowDuration &&
		(space.IsReserveLow || h.isSuspended) && !slices.ContainsFunc(h.replicaTable.ordered, (*replica).isNeededWithoutSpace)
	if isSuspended != h.isSuspended {
		h.isSuspended = isSuspended
		h.config.Logger.Warn("the store's drive is full; the store follows its groups only while they need it", "is_suspended", isSuspended)
	}
}

// isNeededWithoutSpace reports whether r is retiring, which frees space, or the other voters that are current and
// have space are no quorum.
func (r *replica) isNeededWithoutSpace() bool {
	h := r.host
	return r.retirement != nil || !election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
		p := h.peers[member.NodeId]
		return member.NodeId != h.nodeID && h.isMemberLive(member) && p.isCurrent && !p.isSpaceLow
	})
}
