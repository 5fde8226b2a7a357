package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

func isJoint(descriptor *Descriptor) bool {
	for _, member := range descriptor.Replicas {
		if member.Role == pb.Role_ROLE_INCOMING_VOTER {
			return true
		}
	}
	return false
}

func makeConfState(descriptor *Descriptor) *raftpb.ConfState {
	state, joint := &raftpb.ConfState{AutoLeave: new(false)}, isJoint(descriptor)
	for _, member := range descriptor.Replicas {
		if election.IsIncomingVoter(member) {
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if joint && election.IsOutgoingVoter(member) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
		if member.Role == pb.Role_ROLE_LEARNER {
			state.Learners = append(state.Learners, member.ReplicaId)
		}
	}
	return state
}
