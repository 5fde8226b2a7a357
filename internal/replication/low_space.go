package replication

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// A store that is low on space compares its logs with their rows every logCheckTicks, from minCheckedLogBytes on.
	logCheckTicks      = 20
	minCheckedLogBytes = 256 << 10
	// snapshotBackoffTicks follow a snapshot that exceeded its budget.
	snapshotBackoffTicks = 100
	// suspensionDelay lets the peers learn that the store is low on space, and lets it hand off its leaderships.
	suspensionDelay = 3 * time.Second
)

var errSpaceLow = errors.New("store is low on space")

// spaceGuard keeps a store that is low on space from exhausting its drive, and lets deletions empty it.
// See journal/bug-full-index-stays-full.md and journal/bug-only-full-index-drive-keeps-growing.md.
type spaceGuard struct {
	host             *Host
	allowsSuspension atomic.Bool
	// The other fields belong to the event loop. A suspended store sends nothing, so its leaders send it no entries.
	isSuspended, isCheckingLogs bool
	// snapshotRetryTicks holds, by group ID, the tick before which the store takes no snapshot in its reserve.
	snapshotRetryTicks map[uint64]uint64
}

// AllowSuspension lets the store stop following its groups once half of its reserve is spent, while they have a quorum
// without it. The application allows it only on a store that is the only one of its groups to be low on space.
func (h *Host) AllowSuspension(isAllowed bool) { h.space.allowsSuspension.Store(isAllowed) }

func (g *spaceGuard) handleTick() {
	h := g.host
	isLow := h.IsSpaceLow()
	if isLow && !g.isCheckingLogs && h.tickCount%logCheckTicks == 0 {
		g.startLogCheck()
	}
	space := h.GetSpace()
	isSuspended := isLow && g.allowsSuspension.Load() && (g.isSuspended || space.IsCritical && space.LowDuration >= suspensionDelay) &&
		!slices.ContainsFunc(h.replicaTable.ordered, (*replica).isRequiredForQuorum)
	if isSuspended != g.isSuspended {
		h.config.Logger.Warn("a store that has spent half of its reserve follows its groups only while they need it", "is_following", !isSuspended)
	}
	g.isSuspended = isSuspended
}

// startLogCheck truncates the logs that are retained for absent replicas, and are over twice as large as their groups'
// rows. A larger snapshot might not fit into the reserve of those replicas, and neither might one that is large for this store.
func (g *spaceGuard) startLogCheck() {
	h := g.host
	logBytes := map[*replica]int{}
	for _, r := range h.replicaTable.ordered {
		if byteCount := r.measureDispensableLog(); byteCount >= minCheckedLogBytes {
			logBytes[r] = byteCount
		}
	}
	g.isCheckingLogs = true
	h.goroutines.Go(func() {
		defer h.inbox.postTask(func() { g.isCheckingLogs = false })
		for r, byteCount := range logBytes {
			if !g.isSnapshotWithin(r.groupID, int(min(uint64(byteCount)/2, h.GetSpace().FreeBytes/4))) {
				continue
			}
			h.inbox.postTask(func() {
				if r.measureDispensableLog() >= byteCount {
					r.truncateLog(r.findLastDispensableIndex())
				}
			})
		}
	})
}

// isSnapshotWithin reports whether the rows of groupID have at most maxBytes, as a snapshot sends them: without compression.
func (g *spaceGuard) isSnapshotWithin(groupID uint64, maxBytes int) bool {
	h := g.host
	view, err := h.ReadLocal(groupID)
	if err != nil {
		return false
	}
	defer view.Close()
	if storedBytes, err := h.EstimateDiskUsage(view.Descriptor()); err != nil || storedBytes > uint64(maxBytes) {
		return false
	}
	return h.config.scanDataRows(view, func(key, value []byte) error {
		if maxBytes -= len(key) + len(value); maxBytes < 0 {
			return errSpaceLow
		}
		return h.ctx.Err()
	}) == nil
}

// findLastDispensableIndex excludes the entries that a live follower or the recipient of a snapshot still needs.
func (r *replica) findLastDispensableIndex() uint64 {
	if !r.may(canCampaign) || r.history.historyPoll != nil || r.snapshots.runningSnapshotCount > 0 {
		return 0
	}
	if r.leader != nil {
		return min(r.applied.Index, r.leader.liveMatchIndex)
	}
	return min(r.applied.Index, r.log.FindSuffixStart(minCheckedLogBytes/2))
}

func (r *replica) measureDispensableLog() int {
	if index := r.findLastDispensableIndex(); index > r.log.Truncated.Index {
		return r.log.EndOffset(index) - r.log.EndOffset(r.log.Truncated.Index)
	}
	return 0
}

func (r *replica) isRequiredForQuorum() bool {
	h := r.host
	return r.may(canRespond) && !election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
		return member.NodeId != h.nodeID && h.peerTable.isMemberLive(member) && h.peerTable.peers[member.NodeId].isCurrent
	})
}

// admitSnapshot lets a store that is low on space take one snapshot at a time, and only for a voter. That snapshot
// may be the only way for deletions to reach the store.
func (g *spaceGuard) admitSnapshot(session *snapshotSession) error {
	h := g.host
	if session.usesReserve = h.IsSpaceLow(); !session.usesReserve {
		return nil
	}
	offer := session.offer
	isRestoration := offer.ToReplicaId == 0
	if isRestoration || isForLearner(offer) || len(h.receiver.snapshotSessions) > 0 || h.tickCount < g.snapshotRetryTicks[offer.GroupDescriptor.GroupId] {
		return errSpaceLow
	}
	return nil
}

// computeSnapshotBudget returns the most bytes that session may stage. It may be called from any goroutine.
func (g *spaceGuard) computeSnapshotBudget(session *snapshotSession) uint64 {
	if !session.usesReserve {
		return math.MaxUint64
	}
	return g.host.GetSpace().FreeBytes / 2
}

func (g *spaceGuard) recordExceededBudget(groupID uint64) {
	if g.snapshotRetryTicks == nil {
		g.snapshotRetryTicks = map[uint64]uint64{}
	}
	g.snapshotRetryTicks[groupID] = g.host.tickCount + snapshotBackoffTicks
}
