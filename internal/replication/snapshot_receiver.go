package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const maxReceivingSnapshots = 16

var (
	errReplicaUpToDate = errors.New("replica has already applied the snapshot's position")
	errSessionEnded    = errors.New("snapshot session has ended")
)

// snapshotSession is an accepted snapshot. Its goroutine stages the rows while the old replica, if
// any, keeps running; the replica is stopped only for the last chunk and the atomic install.
type snapshotSession struct {
	nodeID uint32
	offer  *pb.SnapshotOffer
	chunks chan snapshotDelivery
	// abandoned is closed once the sender is known to have died or restarted.
	abandoned   chan struct{}
	isAbandoned bool
	// usesReserve is set if the store was low on space at the offer.
	usesReserve bool
}

type snapshotDelivery struct {
	chunk *pb.SnapshotChunk
	call  rpc.ServerCall[*rpc.Empty]
}

// installPlan is what the event loop knows about the stopped replica that a snapshot replaces.
type installPlan struct {
	replica   *replica
	hardState logstore.HardState
	// previousEndKey exceeds the snapshot's end key if the snapshot skips a split.
	previousEndKey []byte
	// keepsLogSuffix is set if the log continues the snapshot, so that it may hold acknowledged entries.
	keepsLogSuffix bool
	err            error
}

// snapshotReceiver admits and installs snapshots. Its sessions reserve their key spans.
type snapshotReceiver struct {
	host             *Host
	snapshotSessions map[uint64]*snapshotSession
}

func (s *snapshotReceiver) handleSnapshotOffer(ctx context.Context, offer *pb.SnapshotOffer) (*pb.SnapshotOfferResponse, error) {
	if offer.GroupDescriptor == nil || offer.Applied.GetIndex() == 0 {
		return nil, errors.New("snapshot offer lacks a descriptor or an applied position")
	}
	session := &snapshotSession{
		nodeID: rpc.PeerFromContext(ctx), offer: offer,
		chunks: make(chan snapshotDelivery, 1), abandoned: make(chan struct{}),
	}
	return callOnLoop(s.host, func() (*pb.SnapshotOfferResponse, error) {
		err := s.admitSnapshot(session)
		if errors.Is(err, errReplicaUpToDate) {
			return &pb.SnapshotOfferResponse{IsUpToDate: true}, nil
		}
		return &pb.SnapshotOfferResponse{}, err
	})
}

func (s *snapshotReceiver) admitSnapshot(session *snapshotSession) error {
	h := s.host
	if err := s.validateSnapshot(session); err != nil {
		return err
	}
	if len(s.snapshotSessions) >= maxReceivingSnapshots {
		return fmt.Errorf("store is receiving %d snapshots", len(s.snapshotSessions))
	}
	if err := s.addSnapshotSession(session); err != nil {
		return err
	}
	h.goroutines.Go(func() {
		s.receiveSnapshot(session)
		h.inbox.postTask(func() { s.endSnapshotSession(session) })
	})
	return nil
}

func (s *snapshotReceiver) addSnapshotSession(session *snapshotSession) error {
	for _, other := range s.snapshotSessions {
		if other.offer.GroupDescriptor.Overlaps(session.offer.GroupDescriptor) {
			return fmt.Errorf("store is receiving an overlapping snapshot of group %d", other.offer.GroupDescriptor.GroupId)
		}
	}
	if err := s.host.space.admitSnapshot(session); err != nil {
		return err
	}
	s.snapshotSessions[session.offer.SessionId] = session
	return nil
}

// abandonSnapshots ends the sessions of a dead sender, which would block other senders.
func (s *snapshotReceiver) abandonSnapshots(nodeID uint32) {
	for _, session := range s.snapshotSessions {
		if session.nodeID == nodeID && !session.isAbandoned {
			session.isAbandoned = true
			close(session.abandoned)
		}
	}
}

// validateSnapshot is called when the snapshot is offered, and again before it is installed.
func (s *snapshotReceiver) validateSnapshot(session *snapshotSession) error {
	h := s.host
	offer, descriptor := session.offer, session.offer.GroupDescriptor
	if err := h.config.checkClusterID("snapshot", descriptor.ClusterId); err != nil {
		return err
	}
	if p := h.peerTable.peers[session.nodeID]; p == nil || p.runID != offer.Sender.GetRunId() {
		return fmt.Errorf("snapshot is not from the current run of node %d", session.nodeID)
	}
	if descriptor.FindReplica(offer.ToReplicaId).GetStoreId() != h.store.ID() {
		return fmt.Errorf("replica %d belongs to another store", offer.ToReplicaId)
	}
	if tombstone := h.tombstones[descriptor.GroupId]; tombstone != nil && tombstone.HasRemoved(offer.ToReplicaId) {
		return fmt.Errorf("replica %d has been removed", offer.ToReplicaId)
	}
	if other := h.replicaTable.findOverlapping(descriptor); other != nil {
		// It is a parent that has yet to apply a split, or that was removed and has not been told.
		other.campaigner.suspectLeader()
		other.retireIfSuperseded(descriptor)
		if other.retirement != nil {
			other.retirement.addNodes(descriptor)
		}
		return fmt.Errorf("snapshot overlaps the replica of group %d", other.groupID)
	}
	switch r := h.replicaTable.byGroupID[descriptor.GroupId]; {
	case r == nil:
	case r.id != offer.ToReplicaId:
		r.learnDescriptor(descriptor)
		return fmt.Errorf("store holds replica %d, not %d", r.id, offer.ToReplicaId)
	case !r.may(canRespond):
		return errors.New("replica is contradicted, or is being replaced or deleted")
	case !r.history.checkSnapshotOffer(session.nodeID, offer):
		return errors.New("snapshot contradicts committed entries of the replica")
	default:
		return r.validateSnapshotIndex(offer.Applied.Index)
	}
	return nil
}

func (r *replica) validateSnapshotIndex(index uint64) error {
	switch {
	case !r.isDiverged && index <= r.applied.Index:
		return errReplicaUpToDate
	case index < r.applied.Index || r.leader != nil:
		return fmt.Errorf("replica leads, or is ahead of snapshot index %d", index)
	}
	return nil
}

func (s *snapshotReceiver) handleSnapshotChunk(chunk *pb.SnapshotChunk, call rpc.ServerCall[*rpc.Empty]) {
	delivery := snapshotDelivery{chunk, call}
	s.host.inbox.postTask(func() {
		session := s.snapshotSessions[chunk.SessionId]
		if session == nil || session.nodeID != call.Peer || len(session.chunks) > 0 {
			delivery.finish(errSessionEnded)
			return
		}
		session.chunks <- delivery
	})
}

func (d snapshotDelivery) finish(err error) {
	d.call.Payload.Release()
	if err != nil {
		d.call.Fail(err)
	} else {
		d.call.Reply(&rpc.Empty{})
	}
}

func (s *snapshotReceiver) endSnapshotSession(session *snapshotSession) {
	delete(s.snapshotSessions, session.offer.SessionId)
	if len(session.chunks) > 0 {
		(<-session.chunks).finish(errSessionEnded)
	}
}

func (s *snapshotReceiver) receiveSnapshot(session *snapshotSession) {
	var stager *snapshotStager
	var stagedBytes uint64
	budgetBytes := s.host.space.computeSnapshotBudget(session)
	for sequence := uint64(0); ; sequence++ {
		var delivery snapshotDelivery
		select {
		case delivery = <-session.chunks:
		case <-time.After(snapshotCallTimeout):
			return
		case <-session.abandoned:
			return
		case <-s.host.ctx.Done():
			return
		}
		chunk, payload := delivery.chunk, delivery.call.Payload.Bytes
		if stager == nil {
			stager = s.newSnapshotStager(session.offer, chunk.IsLast)
			stager.originNodeID = s.findOrigin(session)
			defer stager.Discard()
		}
		stagedBytes += uint64(len(payload))
		var err error
		switch {
		case chunk.Sequence != sequence || chunk.PayloadCrc32C != computeChunkChecksum(payload):
			err = fmt.Errorf("snapshot chunk %d is damaged or is not the expected chunk %d", chunk.Sequence, sequence)
		case stagedBytes > budgetBytes:
			err = fmt.Errorf("%w: the snapshot exceeds %d bytes", errSpaceLow, budgetBytes)
			s.host.config.Logger.Warn("a snapshot does not fit into the reserve", "group_id", session.offer.GroupDescriptor.GroupId, "max_bytes", budgetBytes)
			s.host.inbox.postTask(func() { s.host.space.recordExceededBudget(session.offer.GroupDescriptor.GroupId) })
		case chunk.IsLast:
			err = s.installSnapshot(session, stager, payload)
		default:
			err = stager.addRows(payload)
		}
		delivery.finish(err)
		if err != nil || chunk.IsLast {
			return
		}
	}
}

func (s *snapshotReceiver) installSnapshot(session *snapshotSession, stager *snapshotStager, lastPayload []byte) error {
	h := s.host
	plans := make(chan installPlan, 1)
	h.inbox.postTask(func() { s.planInstall(session, plans) })
	var plan installPlan
	select {
	case plan = <-plans:
	case <-h.ctx.Done():
		return ErrClosed
	}
	if errors.Is(plan.err, errReplicaUpToDate) {
		return nil
	}
	if plan.err != nil {
		return plan.err
	}
	h.config.FaultHook.Reach(PointSnapshotBeforeInstall)
	descriptor, applied := session.offer.GroupDescriptor, logstore.DecodePosition(session.offer.Applied)
	stateMachine, err := s.commitSnapshot(stager, lastPayload, descriptor, applied, plan)
	if err != nil {
		// It is unknown whether the stopped replica's state is still in the store.
		if h.ctx.Err() == nil {
			h.store.Fail(fmt.Errorf("install snapshot of group %d: %w", descriptor.GroupId, err))
		}
		return err
	}
	h.config.FaultHook.Reach(PointSnapshotAfterInstall)
	h.inbox.postTask(func() {
		r := plan.replica
		r.stateMachine.Store(&stateMachine)
		r.descriptor, r.applied, r.hardState, r.isDiverged = descriptor, applied, plan.hardState, false
		r.changeDigests.reset(session.offer.Applied)
		r.history.historyPoll = nil
		r.comparer.needsComparison = isForLearner(session.offer)
		r.comparer.isUncomparedCopy = applied.Term >= firstLeaderTerm // A group without entries has just been created.
		r.comparer.originNodeID, r.comparer.checksum = stager.originNodeID, nil
		r.history.isCommitTermUnknown = true
		if !plan.keepsLogSuffix {
			r.log = logstore.NewLog(h.store, r.groupID, session.offer.Applied)
		} else if applied.Index > r.log.Truncated.Index {
			r.log.Truncate(applied.Index)
		}
		r.history.protectedIndex = min(r.history.protectedIndex, r.log.LastIndex()) // protectLogs also runs during the install.
		r.log.TermHistory = session.offer.TermHistory
		failStoreOnError(r.log.ArchiveTermHistory())
		r.election.LearnDescriptor(descriptor)
		h.metrics.installedSnapshots.Inc()
		r.subscribeToMembers()
		r.resume()
	})
	return nil
}

// planInstall stops the replica, creating it if necessary to reserve its span, and sends one plan.
func (s *snapshotReceiver) planInstall(session *snapshotSession, plans chan<- installPlan) {
	h := s.host
	if err := s.validateSnapshot(session); err != nil {
		plans <- installPlan{err: err}
		return
	}
	descriptor, applied := session.offer.GroupDescriptor, logstore.DecodePosition(session.offer.Applied)
	r := h.replicaTable.byGroupID[descriptor.GroupId]
	isNew := r == nil
	if isNew {
		// It starts as a polling replica: the store may have held it before a rollback.
		var err error
		r, err = h.groups.newReplica(descriptor, logstore.HardState{}, session.offer.Applied, logstore.NewLog(h.store, descriptor.GroupId, session.offer.Applied))
		failStoreOnError(err)
		r.voter.confirmSkippedChild()
		h.replicaTable.add(r)
	}
	r.drainReady()
	r.stop(stateSuspended, func() {
		if err := r.validateSnapshotIndex(applied.Index); err != nil && !isNew {
			r.resume() // its last apply task has overtaken the snapshot
			plans <- installPlan{err: err}
			return
		}
		plan := installPlan{replica: r, hardState: r.hardState, previousEndKey: r.descriptor.EndKey}
		plan.keepsLogSuffix = r.log.Contains(applied) && r.log.HistoryDigest(applied.Index) == session.offer.Applied.HistoryDigest
		plan.hardState.Commit = max(plan.hardState.Commit, applied.Index)
		// The snapshot of a new group precedes firstLeaderTerm, whose leader has already counted this replica's vote.
		if term := max(applied.Term, firstLeaderTerm); plan.hardState.Term < term {
			plan.hardState.Term, plan.hardState.Vote = term, election.NoCandidateID
		}
		plans <- plan
	})
}

func (s *snapshotReceiver) commitSnapshot(stager *snapshotStager, lastPayload []byte, descriptor *Descriptor, applied logstore.Position, plan installPlan) (StateMachine, error) {
	h := s.host
	if err := stager.addRows(lastPayload); err != nil {
		return nil, err
	}
	if err := s.importObserverState(stager.offer, stager.observerParts); err != nil {
		return nil, err
	}
	obsoleteLog := logstore.MakeGroupSpan(logstore.PrefixLog, descriptor.GroupId)
	if plan.keepsLogSuffix {
		obsoleteLog.End = logstore.MakeLogKey(descriptor.GroupId, applied.Index+1)
	}
	obsoleteSpans := []Span{obsoleteLog}
	if !bytes.Equal(plan.previousEndKey, descriptor.EndKey) {
		// The children of the skipped splits arrive as snapshots of their own.
		obsoleteSpans = append(obsoleteSpans, h.config.Application.RowSpans(descriptor.EndKey, plan.previousEndKey)...)
	}
	if err := stager.commit(obsoleteSpans, plan.hardState); err != nil {
		return nil, err
	}
	return h.groups.newStateMachine(descriptor)
}
