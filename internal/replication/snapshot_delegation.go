package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// A leader lets a follower in the recipient's site send a snapshot, so that the replacement of a voter does not cross the
// links between sites. A snapshot holds only committed state, but a follower's can be ahead of the leader's. The transfer
// occupies one of the leader's maxSendingSnapshots, and the leader retains its log meanwhile.

// delegateReadyTimeout lets a follower apply the entry that has added the recipient, and hear from that store.
const delegateReadyTimeout = 2 * time.Second

// errSnapshotRefused is the recipient's answer to an offer, which it would give to any sender.
var errSnapshotRefused = rpc.NewError(110, "snapshot refused")

// snapshotDelegation is a transfer that another store runs for this one.
type snapshotDelegation struct {
	nodeID uint32
	cancel context.CancelFunc
}

// chooseDelegate returns the follower that sends the next snapshot to recipient, or nil if the replica does so itself.
func (s *snapshotScheduler) chooseDelegate(recipient *pb.Replica) *pb.Replica {
	r := s.replica
	h := r.host
	isEnabled := h.config.DelegatesSnapshots != nil && h.config.DelegatesSnapshots()
	if !isEnabled || r.leader == nil || r.descriptor.FindReplica(r.id).GetSite() == recipient.Site || !r.leader.hasQuorumWithoutCatchUp() {
		return nil
	}
	var candidates []*pb.Replica
	for _, member := range r.descriptor.Replicas {
		if member.Site == recipient.Site && member.NodeId != recipient.NodeId && member.Role != pb.Role_ROLE_LEARNER &&
			!h.peerTable.isPeerSilent(member.NodeId) && r.leader.isFollowerCurrent(member) {
			candidates = append(candidates, member)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[r.groupID%uint64(len(candidates))]
}

// delegateSnapshot repeats the job without a delegate if that fails for a reason of its own.
func (s *snapshotSender) delegateSnapshot(r *replica, recipient, delegate *pb.Replica) {
	h := s.host
	request := &pb.SnapshotDelegation{
		Sender: h.identity, GroupId: r.groupID, ToReplicaId: recipient.ReplicaId, MinIndex: r.log.Truncated.Index, IsPaced: h.loop.catchUp.isLimited(),
	}
	ctx, cancel := context.WithCancel(h.ctx)
	delegation := &snapshotDelegation{delegate.NodeId, cancel}
	s.delegations[delegation] = struct{}{}
	h.goroutines.Go(func() {
		defer cancel()
		position, err := h.methods.snapshotDelegation.Call(ctx, h.config.Transport, delegate.NodeId, rpc.LaneRepair, request)
		h.inbox.postTask(func() {
			delete(s.delegations, delegation)
			if err == nil || errors.Is(err, errSnapshotRefused) {
				r.snapshots.finishSnapshot(recipient, position.GetIndex(), err)
				return
			}
			r.getLogger().Debug("delegated snapshot failed", "peer_node_id", delegate.NodeId, "error", err)
			s.sendingSnapshotCount--
			r.snapshots.runningSnapshotCount--
			s.snapshotQueue = append(s.snapshotQueue, snapshotJob{replica: r, recipient: recipient, isDirect: true})
			s.startQueuedSnapshots()
		})
	})
}

// abandonDelegations ends the waits for a dead store. They have no timeout, because a transfer can take long.
func (s *snapshotSender) abandonDelegations(nodeID uint32) {
	for delegation := range s.delegations {
		if delegation.nodeID == nodeID {
			delegation.cancel()
		}
	}
}

// handleDelegation returns the position up to which the recipient durably has the committed entries.
func (s *snapshotSender) handleDelegation(ctx context.Context, request *pb.SnapshotDelegation) (*pb.LogPosition, error) {
	h := s.host
	if err := h.config.checkSender(request.Sender); err != nil {
		return nil, err
	}
	type outcome struct {
		index uint64
		err   error
	}
	outcomes := make(chan outcome, 1)
	tryStart := func() (isStarted bool, err error) {
		r := h.replicaTable.byGroupID[request.GroupId]
		if r == nil || !r.may(canServe) || r.applied.Index < request.MinIndex {
			return false, nil
		}
		recipient := r.descriptor.FindReplica(request.ToReplicaId)
		if recipient == nil || !h.peerTable.isMemberLive(recipient) {
			return false, nil
		}
		s.startTransfer(r, recipient, request.IsPaced, func(index uint64, err error) { outcomes <- outcome{index, err} })
		return true, nil
	}
	for deadline := time.Now().Add(delegateReadyTimeout); ; {
		if isStarted, _ := callOnLoop(h, tryStart); isStarted {
			break
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, tickInterval) {
			return nil, fmt.Errorf("the store cannot send group %d at index %d to replica %d", request.GroupId, request.MinIndex, request.ToReplicaId)
		}
	}
	select {
	case result := <-outcomes:
		return &pb.LogPosition{Index: result.index}, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-h.ctx.Done():
		return nil, ErrClosed
	}
}
