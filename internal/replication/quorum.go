package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

func isIncomingVoter(member *pb.Replica) bool {
	return member.Role == pb.Role_ROLE_VOTER || member.Role == pb.Role_ROLE_INCOMING_VOTER
}

func isOutgoingVoter(member *pb.Replica) bool {
	return member.Role == pb.Role_ROLE_VOTER || member.Role == pb.Role_ROLE_OUTGOING_VOTER
}

func isJoint(descriptor *Descriptor) bool {
	for _, member := range descriptor.Replicas {
		if member.Role == pb.Role_ROLE_INCOMING_VOTER {
			return true
		}
	}
	return false
}

// voterSet selects one half of a joint configuration. Outside one, both halves are all voters.
type voterSet func(member *pb.Replica) bool

// holdsInBothHalves reports whether condition is true of the incoming and of the outgoing voters.
func holdsInBothHalves(condition func(voterSet) bool) bool {
	return condition(isIncomingVoter) && condition(isOutgoingVoter)
}

// count returns the number of voters that match, and the number of all voters.
func (s voterSet) count(descriptor *Descriptor, matches func(*pb.Replica) bool) (matchCount, voterCount int) {
	for _, member := range descriptor.Replicas {
		if s(member) {
			voterCount++
			if matches(member) {
				matchCount++
			}
		}
	}
	return matchCount, voterCount
}

func computeMajority(voterCount int) int { return voterCount/2 + 1 }

// hasQuorum reports whether the replicas that match are a majority of both halves.
func hasQuorum(descriptor *Descriptor, matches func(*pb.Replica) bool) bool {
	return holdsInBothHalves(func(voters voterSet) bool {
		matchCount, voterCount := voters.count(descriptor, matches)
		return matchCount >= computeMajority(voterCount)
	})
}

func makeConfState(descriptor *Descriptor) *raftpb.ConfState {
	state, joint := &raftpb.ConfState{AutoLeave: new(false)}, isJoint(descriptor)
	for _, member := range descriptor.Replicas {
		if isIncomingVoter(member) {
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if joint && isOutgoingVoter(member) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
		if member.Role == pb.Role_ROLE_LEARNER {
			state.Learners = append(state.Learners, member.ReplicaId)
		}
	}
	return state
}
