package election

import (
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// IsIncomingVoter reports whether member votes after the current membership change, if any.
func IsIncomingVoter(member *pb.Replica) bool {
	return member.Role == pb.Role_ROLE_VOTER || member.Role == pb.Role_ROLE_INCOMING_VOTER
}

// IsOutgoingVoter reports whether member voted before the current membership change, if any.
func IsOutgoingVoter(member *pb.Replica) bool {
	return member.Role == pb.Role_ROLE_VOTER || member.Role == pb.Role_ROLE_OUTGOING_VOTER
}

// HasQuorum reports whether the replicas that match are a majority of both halves of descriptor.
func HasQuorum(descriptor *pb.Descriptor, matches func(*pb.Replica) bool) bool {
	return holdsInBothHalves(func(voters voterSet) bool {
		matchCount, voterCount := voters.count(descriptor, matches)
		return matchCount >= computeMajority(voterCount)
	})
}

// voterSet selects one half of a joint configuration. Outside one, both halves are all voters.
type voterSet func(member *pb.Replica) bool

// holdsInBothHalves reports whether condition is true of the incoming and of the outgoing voters.
func holdsInBothHalves(condition func(voterSet) bool) bool {
	return condition(IsIncomingVoter) && condition(IsOutgoingVoter)
}

// count returns the number of voters that match, and the number of all voters.
func (s voterSet) count(descriptor *pb.Descriptor, matches func(*pb.Replica) bool) (matchCount, voterCount int) {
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

func matchReplicaIDs(replicaIDs []uint64) func(*pb.Replica) bool {
	return func(member *pb.Replica) bool { return slices.Contains(replicaIDs, member.ReplicaId) }
}
