package replication

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// announceRemovals tells the replicas that next removes; Raft no longer sends to them. One that
// misses this is told when it next contacts a member. A leader that removes itself tells everyone.
func (r *replica) announceRemovals(next *Descriptor) {
	for _, member := range r.descriptor.Replicas {
		if next.HasRemoved(member.ReplicaId) || next.HasRemoved(r.id) {
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: next})
			delete(r.leader.followers, member.ReplicaId)
		}
	}
}

// learnDescriptor acts on a committed descriptor of the group, or nil, that a peer has reported.
func (r *replica) learnDescriptor(descriptor *Descriptor) {
	switch {
	case descriptor.GetGeneration() <= r.descriptor.Generation || r.isFrozen:
	case descriptor.HasRemoved(r.id):
		r.destroy(descriptor)
	case r.election.IsPolling():
		isNewest := r.election.LearnDescriptor(descriptor)
		if isNewest {
			r.pollTerms()
		}
	case r.leader == nil && (r.leaderID == 0 || descriptor.HasRemoved(r.leaderID)):
		// The outgoing voters may have deleted themselves before the incoming ones learned that the
		// joint configuration has ended. Without this they could never elect a leader to tell them.
		if position := (logPosition{descriptor.EntryIndex, descriptor.EntryTerm}); position.index > r.hardState.commit && r.log.contains(position) {
			r.stepLocalHeartbeat(election.NoCandidateID, position.index)
		}
		if r.leaderID != 0 {
			r.forgetLeader()
		}
	}
}

// destroy deletes the replica, which descriptor has removed. The tombstone keeps a delayed snapshot
// from creating it again, and keeps the group from being bootstrapped again.
func (r *replica) destroy(descriptor *Descriptor) {
	h := r.host
	r.freeze(func() {
		batch := newBatch(h.store.database, nil)
		for _, span := range append(h.listDataSpans(r.descriptor), makeGroupSpan(prefixState, r.groupID), makeGroupSpan(prefixLog, r.groupID)) {
			batch.clearSpan(span)
		}
		batch.setMessage(makeGroupPrefix(prefixTombstone, r.groupID), descriptor)
		failStoreOnError(h.store.commit(batch, pebble.NoSync))
		h.tombstones[r.groupID] = descriptor
		h.directory.remove(r)
		if h.config.OnReplicaRemoved != nil {
			h.config.OnReplicaRemoved(r.groupID)
		}
	})
}
