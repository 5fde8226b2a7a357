package replication

import (
	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// announceRemovals tells the replicas that next removes; Raft no longer sends to them. One that
// misses this is told when it next contacts a member. A leader that removes itself tells everyone.
func (l *leaderState) announceRemovals(next *Descriptor) {
	r := l.replica
	for _, member := range r.descriptor.Replicas {
		if next.HasRemoved(member.ReplicaId) || next.HasRemoved(r.id) {
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: next})
			delete(l.followers, member.ReplicaId)
		}
	}
}

// learnDescriptor acts on a committed descriptor of the group, or nil, that a peer has reported.
func (r *replica) learnDescriptor(descriptor *Descriptor) {
	switch {
	case r.isAbandoned() && descriptor != nil && descriptor.ClusterId == r.descriptor.ClusterId:
		r.retireIfSuperseded(descriptor)
	case descriptor.GetGeneration() <= r.descriptor.Generation || !r.may(canRespond):
	case descriptor.ClusterId != r.descriptor.ClusterId:
	case descriptor.HasRemoved(r.id):
		r.retire(descriptor)
	case r.election.IsPolling():
		isNewest := r.election.LearnDescriptor(descriptor)
		if isNewest {
			r.voter.pollTerms()
		}
	case r.leader == nil && (r.leaderID == 0 || descriptor.HasRemoved(r.leaderID)):
		// The outgoing voters may have retired before the incoming ones learned that the
		// joint configuration has ended. Without this they could never elect a leader to tell them.
		if position := (logstore.Position{Index: descriptor.EntryIndex, Term: descriptor.EntryTerm}); position.Index > r.hardState.Commit && r.log.Contains(position) {
			r.history.isCommitTermUnknown = true
			r.stepLocalHeartbeat(election.NoCandidateID, position.Index)
		}
		if r.leaderID != 0 {
			r.campaigner.forgetLeader()
		}
	}
}
