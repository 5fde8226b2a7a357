package replication

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/replication/snapshot"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	maxSendingSnapshots = 9
	snapshotCallTimeout = 20 * time.Second
	// snapshotPendingTick is the retry tick of a snapshot that is queued or being sent.
	snapshotPendingTick = math.MaxUint64
)

type snapshotJob struct {
	replica   *replica
	recipient *pb.Replica
}

// snapshotSender streams the queued snapshots, at most maxSendingSnapshots at once.
type snapshotSender struct {
	host                 *Host
	snapshotQueue        []snapshotJob
	sendingSnapshotCount int
}

// handleSnapshotRequest serves a replica that does not exist yet or has diverged. A snapshot holds
// only committed state, so any verified replica may send one. Without a leader all do: the missing replicas
// may be the ones whose votes the group needs.
func (r *replica) handleSnapshotRequest(replicaID uint64) {
	if member := r.descriptor.FindReplica(replicaID); member != nil && (r.leader != nil || r.leaderID == 0) {
		r.scheduleSnapshot(member)
	}
}

func (r *replica) isSnapshotPending(replicaID uint64) bool {
	return r.snapshotRetryTicks[replicaID] == snapshotPendingTick
}

func (r *replica) scheduleSnapshot(recipient *pb.Replica) {
	h := r.host
	if !h.peerTable.isMemberLive(recipient) || h.tickCount < r.snapshotRetryTicks[recipient.ReplicaId] {
		return
	}
	if r.snapshotRetryTicks == nil {
		r.snapshotRetryTicks = map[uint64]uint64{}
	}
	r.snapshotRetryTicks[recipient.ReplicaId] = snapshotPendingTick
	h.snapshots.snapshotQueue = append(h.snapshots.snapshotQueue, snapshotJob{r, recipient})
	h.snapshots.startQueuedSnapshots()
}

func (s *snapshotSender) startQueuedSnapshots() {
	h := s.host
	for len(s.snapshotQueue) > 0 && s.sendingSnapshotCount < maxSendingSnapshots {
		r, recipient := s.snapshotQueue[0].replica, s.snapshotQueue[0].recipient
		s.snapshotQueue = s.snapshotQueue[1:]
		if !r.state.has(canServe) || !h.peerTable.isMemberLive(recipient) || r.descriptor.FindReplica(recipient.ReplicaId) == nil {
			delete(r.snapshotRetryTicks, recipient.ReplicaId)
			continue
		}
		view, err := h.store.OpenView(r.descriptor)
		failStoreOnError(err)
		observerParts := h.config.Observer.ExportState(r.groupID)
		s.sendingSnapshotCount++
		r.runningSnapshotCount++
		history := r.log.ExtendTermHistory(r.hardState.Commit)
		isLeader := r.leader != nil
		h.goroutines.Go(func() {
			defer view.Close()
			index, err := s.sendSnapshot(view, observerParts, history, recipient, isLeader)
			h.inbox.postTask(func() { r.finishSnapshot(recipient, index, err) })
		})
	}
}

func (r *replica) finishSnapshot(recipient *pb.Replica, index uint64, err error) {
	h := r.host
	h.snapshots.sendingSnapshotCount--
	r.runningSnapshotCount--
	// The delay also lets requests that were sent before the snapshot arrived expire.
	r.snapshotRetryTicks[recipient.ReplicaId] = h.tickCount + retryTicks
	if err != nil {
		r.getLogger().Debug("snapshot not delivered", "peer_node_id", recipient.NodeId, "error", err)
	} else if r.leader != nil {
		// The recipient durably has the committed entries up to index, which is what this response says.
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(recipient.ReplicaId), Term: new(r.hardState.Term), Index: &index})
		r.leader.updateFollowerProgress() // The log must now be retained for the recipient.
		r.wake()
	}
	h.snapshots.startQueuedSnapshots()
}

// sendSnapshot streams observerParts and view, one chunk at a time, and returns its applied index.
// Only a leader paces it: a group without one may need the recipient's vote.
func (s *snapshotSender) sendSnapshot(view *View, observerParts iter.Seq[[]byte], history *pb.TermHistory, recipient *pb.Replica, isLeader bool) (uint64, error) {
	h := s.host
	offer := &pb.SnapshotOffer{
		Sender: h.identity, SessionId: newRandomID(), ToReplicaId: recipient.ReplicaId,
		GroupDescriptor: view.Descriptor(), Applied: &pb.LogPosition{}, TermHistory: history,
	}
	value, _, err := view.Get(logstore.MakeStateKey(view.Descriptor().GroupId, logstore.SuffixApplied))
	if err = errors.Join(err, offer.Applied.UnmarshalVT(value)); err != nil {
		return 0, fmt.Errorf("read the applied position: %w", err)
	}
	ctx, cancel := context.WithTimeout(h.ctx, snapshotCallTimeout)
	response, err := h.methods.snapshotOffer.Call(ctx, h.config.Transport, recipient.NodeId, rpc.LaneRepair, offer)
	cancel()
	if err != nil || response.IsUpToDate {
		return offer.Applied.Index, err
	}

	encoder := snapshot.Encoder{SessionID: offer.SessionId, Send: func(chunk *pb.SnapshotChunk, payload []byte) error {
		if isLeader && !chunk.IsLast { // The move of a small range does not wait.
			h.loop.catchUp.waitForSnapshotChunk(h.ctx, len(payload))
		}
		ctx, cancel := context.WithTimeout(h.ctx, snapshotCallTimeout)
		defer cancel()
		_, reply, err := h.methods.snapshotChunk.CallWithPayload(ctx, h.config.Transport, recipient.NodeId, rpc.LaneRepair, chunk, rpc.Payload{Bytes: payload})
		reply.Release()
		return err // A reply proves that the transport has finished with payload.
	}}
	for part := range observerParts {
		if err := encoder.AddObserverPart(part); err != nil {
			return 0, err
		}
	}
	if err := h.config.scanDataRows(view, encoder.AddRow); err != nil {
		return 0, err
	}
	return offer.Applied.Index, encoder.Finish()
}
