package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// The event loop reads and encodes the entries that a returning follower lacks, and meanwhile serves
// no request. While it has requests, it does so for only about catchUpBytes in each catchUpInterval.
const (
	catchUpBytes    = 1 << 20
	catchUpInterval = 20 * time.Millisecond
)

type catchUpBudget struct {
	intervalStart time.Time
	usedBytes     int
}

// admitCatchUp reports whether a leader may now read byteCount bytes of applied entries from the store.
func (h *Host) admitCatchUp(byteCount int) bool {
	budget := &h.catchUpBudget
	if time.Since(budget.intervalStart) >= catchUpInterval {
		*budget = catchUpBudget{intervalStart: time.Now()}
	}
	if budget.usedBytes >= catchUpBytes && h.busyReplicaCount > 0 {
		return false
	}
	budget.usedBytes += byteCount
	h.metrics.catchUpBytes.Add(float64(byteCount))
	return true
}

// holdHeartbeatResponse reports whether Raft must not see response yet.
//
// Until Raft has found the end of a follower's log, it answers every heartbeat response with another
// copy of up to maxAppendBytes. A follower that returns answers hundreds of queued read rounds at once.
// So one response per tick passes. The last of the others, which confirms all their reads, waits for the
// follower's next acknowledgment or for the next tick.
func (r *replica) holdHeartbeatResponse(response *pb.Message) bool {
	if !r.isProbing(response.FromReplicaId) {
		return false
	}
	follower := r.leader.getFollower(response.FromReplicaId)
	if r.host.tickCount < follower.nextProbeTick {
		follower.heldResponse = response
		return true
	}
	follower.nextProbeTick = r.host.tickCount + 1
	return false
}

func (r *replica) releaseHeartbeatResponse(follower *followerState) {
	if response := follower.heldResponse; response != nil {
		follower.heldResponse = nil
		if !r.holdHeartbeatResponse(response) {
			r.step(decodeRaftMessage(response))
		}
	}
}

func (r *replica) isProbing(followerID uint64) (isProbing bool) {
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || replicaID == followerID && progress.State == tracker.StateProbe
	})
	return isProbing
}
