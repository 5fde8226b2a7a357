package replication

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A metadata recovery creates its groups in a new incarnation, which is the high part of the generation and of the
// replica IDs. Their descriptors are therefore newer than all earlier ones for the same keys, and have removed
// every earlier replica. Such a replica retires when it learns of one, whatever its history.
const (
	incarnationGenerationShift = 32
	incarnationReplicaIDShift  = 20
)

// GetIncarnation returns the number of the recovery from which a descriptor with that generation descends, or zero.
func GetIncarnation(generation uint64) uint64 { return generation >> incarnationGenerationShift }

// AssignIncarnation sets the generation and the replica IDs of the first descriptor of a recovered group.
func AssignIncarnation(descriptor *Descriptor, incarnation uint64) {
	descriptor.Generation = incarnation << incarnationGenerationShift
	descriptor.NextReplicaId = incarnation << incarnationReplicaIDShift
	for _, member := range descriptor.Replicas {
		member.ReplicaId = descriptor.NextReplicaId
		descriptor.NextReplicaId++
	}
}

func (r *replica) isSupersededBy(descriptor *Descriptor) bool {
	return GetIncarnation(descriptor.Generation) > GetIncarnation(r.descriptor.Generation)
}

// retireIfSuperseded starts the retirement of r if descriptor was recovered in its place.
func (r *replica) retireIfSuperseded(descriptor *Descriptor) {
	if r.lifecycle != stateRunning && r.lifecycle != stateAbandoned || !r.isSupersededBy(descriptor) {
		return
	}
	// The tombstone removes no replica: if r has missed a split, its group may still serve other keys.
	r.retire(r.descriptor)
	r.retirement.addNodes(descriptor)
}

// RetireSuperseded stops the replicas of an earlier incarnation that overlap successor. They ask its voters for
// the proof that lets them delete their rows. It returns when they are stopped, or the host is.
func (h *Host) RetireSuperseded(successor *Descriptor) {
	_, _ = callOnLoop(h, func() (struct{}, error) {
		position, _ := h.replicaTable.search(successor.StartKey)
		for _, r := range h.replicaTable.ordered[max(position-1, 0):] {
			if r.descriptor.Overlaps(successor) {
				r.retireIfSuperseded(successor)
			} else if bytes.Compare(r.startKey, successor.StartKey) > 0 {
				break
			}
		}
		return struct{}{}, nil
	})
}

// RestoreSpec defines a group that a metadata recovery creates.
type RestoreSpec struct {
	// Descriptor has passed AssignIncarnation, and its first replica is on this store.
	Descriptor *Descriptor
	// ChangeDigest is that of the state which the rows continue, or zero if there is no such state.
	ChangeDigest uint64
	// ScanRows calls set for the rows in span in ascending order. The keys are those of a Change.
	ScanRows func(span Span, set func(key, value []byte)) error
	// Finish adjusts the rows, which batch can read, before the group starts.
	Finish func(batch *Batch) error
}

// RestoreGroup creates a group with the given rows. This store leads it, and the other members receive it
// as a snapshot. The only local replicas that may overlap the descriptor are abandoned or retiring ones, which it replaces.
func (h *Host) RestoreGroup(spec RestoreSpec) error {
	descriptor := spec.Descriptor
	if err := h.config.checkClusterID("recovered group", descriptor.ClusterId); err != nil {
		return err
	}
	if len(descriptor.Replicas) == 0 || descriptor.Replicas[0].StoreId != h.store.ID() {
		return fmt.Errorf("the first replica of recovered group %d is not on store %016x", descriptor.GroupId, h.store.ID())
	}
	if err := h.deleteStoppedReplicas(descriptor); err != nil {
		return err
	}
	if !h.store.Acquire() {
		return ErrClosed
	}
	defer h.store.Release()
	// The session keeps snapshots and other restorations out of the span.
	session := &snapshotSession{offer: &pb.SnapshotOffer{SessionId: newRandomID(), GroupDescriptor: descriptor}}
	if _, err := callOnLoop(h, func() (struct{}, error) { return struct{}{}, h.receiver.reserveSpan(session) }); err != nil {
		return err
	}
	defer h.inbox.postTask(func() { h.receiver.endSnapshotSession(session) })
	if err := h.receiver.ingestRows(session.offer.SessionId, spec); err != nil {
		return err
	}
	batch := h.store.NewBatch(descriptor)
	batch.BeginEntry(initialIndex, 0, false)
	err := spec.Finish(batch)
	batch.CloseIterators()
	if err != nil {
		return errors.Join(err, batch.Discard())
	}
	_, err = callOnLoop(h, func() (struct{}, error) {
		h.groups.startCreatedGroup(batch, cmp.Or(spec.ChangeDigest, newRandomID())).getLogger().Warn("restored a group from a recovery point", "voter_node_ids", descriptor.VoterNodeIDs())
		return struct{}{}, nil
	})
	return err
}

func (s *snapshotReceiver) reserveSpan(session *snapshotSession) error {
	h := s.host
	descriptor := session.offer.GroupDescriptor
	if other := cmp.Or(h.replicaTable.byGroupID[descriptor.GroupId], h.replicaTable.findOverlapping(descriptor)); other != nil {
		return fmt.Errorf("recovered group %d overlaps the replica of group %d", descriptor.GroupId, other.groupID)
	}
	return s.addSnapshotSession(session)
}

// ingestRows stores rows that no replica owns yet. If the restoration then fails, the next owner replaces them.
func (s *snapshotReceiver) ingestRows(sessionID uint64, spec RestoreSpec) error {
	h := s.host
	ingestion := h.store.NewIngestion(sessionID)
	defer ingestion.Discard()
	for _, span := range h.config.listDataSpans(spec.Descriptor) {
		ingestion.BeginSpan(span.Start, span.End)
		if IsLocalRow(span.Start) {
			span = GetLocalRowSpan()
		}
		err := spec.ScanRows(span, func(key, value []byte) { ingestion.Set(logstore.MakeStoreKey(spec.Descriptor.GroupId, key), value) })
		if err != nil {
			return err
		}
	}
	return ingestion.Commit()
}

// ReadSurvivor returns a view of the applied entries of a replica that cannot be verified, because its group
// has lost its quorum. It refuses one that is known to differ from the other replicas.
func (h *Host) ReadSurvivor(groupID uint64) (*View, error) {
	descriptor, err := callOnLoop(h, func() (*Descriptor, error) {
		switch r := h.replicaTable.byGroupID[groupID]; {
		case r == nil:
			return nil, ErrGroupNotFound
		case r.isDiverged || r.lifecycle == stateContradicted:
			return nil, fmt.Errorf("the replica of group %d has diverged or is contradicted", groupID)
		default:
			return r.descriptor, nil
		}
	})
	if err != nil {
		return nil, err
	}
	return h.store.OpenView(descriptor)
}
