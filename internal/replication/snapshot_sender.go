package replication

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	maxSendingSnapshots = 9
	snapshotChunkBytes  = 2 << 20
	snapshotCallTimeout = 20 * time.Second
	// snapshotPendingTick is the retry tick of a snapshot that is queued or being sent.
	snapshotPendingTick = math.MaxUint64
)

type snapshotJob struct {
	replica   *replica
	recipient *pb.Replica
	// isDirect is set after a delegate has failed.
	isDirect bool
}

func computeChunkChecksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// snapshotScheduler decides when a replica sends a snapshot to another member.
type snapshotScheduler struct {
	replica *replica
	// snapshotRetryTicks holds, by recipient, the tick before which no snapshot is started.
	snapshotRetryTicks   map[uint64]uint64
	runningSnapshotCount int
}

// handleSnapshotRequest serves a replica that does not exist yet or has diverged. A snapshot holds
// only committed state, so any verified replica may send one. Without a leader all do: the missing replicas
// may be the ones whose votes the group needs.
func (s *snapshotScheduler) handleSnapshotRequest(replicaID uint64) {
	r := s.replica
	if member := r.descriptor.FindReplica(replicaID); member != nil && (r.leader != nil || r.leaderID == 0) {
		s.scheduleSnapshot(member)
	}
}

func (s *snapshotScheduler) isSnapshotPending(replicaID uint64) bool {
	return s.snapshotRetryTicks[replicaID] == snapshotPendingTick
}

func (s *snapshotScheduler) scheduleSnapshot(recipient *pb.Replica) {
	r := s.replica
	h := r.host
	if !h.peerTable.isMemberLive(recipient) || h.tickCount < s.snapshotRetryTicks[recipient.ReplicaId] {
		return
	}
	if s.snapshotRetryTicks == nil {
		s.snapshotRetryTicks = map[uint64]uint64{}
	}
	s.snapshotRetryTicks[recipient.ReplicaId] = snapshotPendingTick
	h.snapshots.snapshotQueue = append(h.snapshots.snapshotQueue, snapshotJob{replica: r, recipient: recipient})
	h.snapshots.startQueuedSnapshots()
}

// snapshotSender streams the queued snapshots, at most maxSendingSnapshots at once.
type snapshotSender struct {
	host                 *Host
	snapshotQueue        []snapshotJob
	sendingSnapshotCount int
	delegations          map[*snapshotDelegation]struct{}
}

func (s *snapshotSender) startQueuedSnapshots() {
	h := s.host
	for len(s.snapshotQueue) > 0 && s.sendingSnapshotCount < maxSendingSnapshots {
		job := s.snapshotQueue[0]
		r, recipient := job.replica, job.recipient
		s.snapshotQueue = s.snapshotQueue[1:]
		if !r.may(canServe) || !h.peerTable.isMemberLive(recipient) || r.descriptor.FindReplica(recipient.ReplicaId) == nil {
			delete(r.snapshots.snapshotRetryTicks, recipient.ReplicaId)
			continue
		}
		s.sendingSnapshotCount++
		r.snapshots.runningSnapshotCount++
		if delegate := r.snapshots.chooseDelegate(recipient); delegate != nil && !job.isDirect {
			s.delegateSnapshot(r, recipient, delegate)
			continue
		}
		s.startTransfer(r, recipient, false, func(index uint64, err error) {
			h.inbox.postTask(func() { r.snapshots.finishSnapshot(recipient, index, err) })
		})
	}
}

// startTransfer sends the applied state of r on another goroutine, which passes the result of sendSnapshot to finish.
func (s *snapshotSender) startTransfer(r *replica, recipient *pb.Replica, isPaced bool, finish func(index uint64, err error)) {
	h := s.host
	// A failed read of the history panics, which must not leave the view open.
	history, err := r.log.PrependTermArchive(r.log.ExtendTermHistory(r.hardState.Commit))
	failStoreOnError(err)
	view, err := h.store.OpenView(r.descriptor)
	failStoreOnError(err)
	observerParts := h.config.Observer.ExportState(r.groupID)
	offer := &pb.SnapshotOffer{
		Sender: h.identity, SessionId: newRandomID(), ToReplicaId: recipient.ReplicaId,
		GroupDescriptor: view.Descriptor(), Applied: &pb.LogPosition{}, TermHistory: history,
	}
	if r.comparer.originNodeID != 0 {
		offer.Origin = &pb.CopyOrigin{NodeId: r.comparer.originNodeID}
	}
	h.goroutines.Go(func() {
		defer view.Close()
		finish(s.sendSnapshot(view, observerParts, offer, recipient, isPaced))
	})
}

func (s *snapshotScheduler) finishSnapshot(recipient *pb.Replica, index uint64, err error) {
	r := s.replica
	h := r.host
	h.snapshots.sendingSnapshotCount--
	s.runningSnapshotCount--
	// The delay also lets requests that were sent before the snapshot arrived expire.
	s.snapshotRetryTicks[recipient.ReplicaId] = h.tickCount + retryTicks
	if err != nil {
		r.getLogger().Debug("snapshot not delivered", "peer_node_id", recipient.NodeId, "error", err)
	} else if r.leader != nil {
		// The recipient durably has the committed entries up to index, which is what this response says. A delegate can
		// have those of a later term, which differ from the uncommitted entries of a deposed leader.
		index = min(index, r.hardState.Commit)
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(recipient.ReplicaId), Term: new(r.hardState.Term), Index: &index})
		r.wake()
	}
	h.snapshots.startQueuedSnapshots()
}

// sendSnapshot streams observerParts and view, one chunk at a time, and returns its applied index.
func (s *snapshotSender) sendSnapshot(view *View, observerParts iter.Seq[[]byte], offer *pb.SnapshotOffer, recipient *pb.Replica, isPaced bool) (uint64, error) {
	h := s.host
	value, _, err := view.Get(logstore.MakeStateKey(view.Descriptor().GroupId, logstore.SuffixApplied))
	if err = errors.Join(err, offer.Applied.UnmarshalVT(value)); err != nil {
		return 0, fmt.Errorf("read the applied position: %w", err)
	}
	ctx, cancel := context.WithTimeout(h.ctx, snapshotCallTimeout)
	response, err := h.methods.snapshotOffer.Call(ctx, h.config.Transport, recipient.NodeId, rpc.LaneRepair, offer)
	cancel()
	if errors.Is(err, rpc.ErrRemote) {
		return 0, fmt.Errorf("%w: %w", errSnapshotRefused, err)
	}
	if err != nil || response.IsUpToDate {
		return offer.Applied.Index, err
	}

	chunk, payload := &pb.SnapshotChunk{SessionId: offer.SessionId}, []byte(nil)
	sendChunk := func() error {
		h.loop.catchUp.waitForSnapshotChunk(h.ctx, len(payload), isPaced)
		ctx, cancel := context.WithTimeout(h.ctx, snapshotCallTimeout)
		defer cancel()
		chunk.PayloadCrc32C = computeChunkChecksum(payload)
		_, reply, err := h.methods.snapshotChunk.CallWithPayload(ctx, h.config.Transport, recipient.NodeId, rpc.LaneRepair, chunk, rpc.Payload{Bytes: payload})
		reply.Release()
		chunk.Sequence++
		payload = payload[:0] // a reply proves that the transport has finished with it
		return err
	}
	addRow := func(key, value []byte) error {
		if payload = logstore.AppendField(logstore.AppendField(payload, key), value); len(payload) < snapshotChunkBytes {
			return nil
		}
		return sendChunk()
	}
	for part := range observerParts {
		if err := addRow([]byte{logstore.PrefixObserverRecord}, part); err != nil {
			return 0, err
		}
	}
	if err := h.config.scanDataRows(view, addRow); err != nil {
		return 0, err
	}
	chunk.IsLast = true
	return offer.Applied.Index, sendChunk()
}
